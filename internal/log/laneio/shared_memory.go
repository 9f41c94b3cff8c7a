package laneio

import (
	"context"

	"golang.org/x/sync/semaphore"

	"driftlog/internal/log/archive"
)

// sharedMemory is an [archive.Memory]. Whoever needs more than all of it has it alone.
type sharedMemory struct {
	bytes int64
	free  *semaphore.Weighted
}

// NewSharedMemory returns so many bytes for requests to take, and to wait for.
func NewSharedMemory(bytes int64) archive.Memory {
	return sharedMemory{bytes, semaphore.NewWeighted(bytes)}
}

func (m sharedMemory) Take(ctx context.Context, bytes int64) error {
	return m.free.Acquire(ctx, min(bytes, m.bytes))
}

func (m sharedMemory) TryTake(bytes int64) bool { return m.free.TryAcquire(min(bytes, m.bytes)) }

func (m sharedMemory) Give(bytes int64) { m.free.Release(min(bytes, m.bytes)) }
