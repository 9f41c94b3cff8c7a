// Package audittopic serves the audit log as a topic of one partition. Any node does so, straight from the store, and no lane knows of it.
package audittopic

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"driftlog/internal/audit"
	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/reading"
	"driftlog/internal/timing"
)

const (
	// lookInterval is how often a node looks for new records, while any consumer waits for some.
	lookInterval = timing.Brief
	// maxReadBytes bounds one read, and maxReads those that are under way.
	maxReadBytes, maxReads = 256 << 10, 4
	// LeaderEpoch never rises, since no leader has anything that another lacks.
	LeaderEpoch = 0
)

// A Reader is a node's [reading.Router] with the audit log's partition added.
type Reader struct {
	*reading.Router
	log     *audit.Log
	loading *semaphore.Weighted

	mu sync.Mutex
	// lookedAt is when the last look for the log's end began, and foundEnd says that one has succeeded.
	lookedAt time.Time
	foundEnd bool
}

func New(lanes *reading.Router, log *audit.Log) *Reader {
	return &Reader{Router: lanes, log: log, loading: semaphore.NewWeighted(maxReads)}
}

// Read waits for the store if it is asked for the audit log.
func (r *Reader) Read(ctx context.Context, reads []lane.Read, maxBytes int) lane.Watch {
	for i := range reads {
		if reads[i].Partition == format.AuditPartition {
			return r.readBoth(ctx, reads, maxBytes)
		}
	}
	return r.Router.Read(ctx, reads, maxBytes)
}

func (r *Reader) readBoth(ctx context.Context, reads []lane.Read, maxBytes int) lane.Watch {
	var lanesChanged <-chan struct{}
	own := apart(reads, func(read *lane.Read) format.Partition { return read.Partition }, func(others []lane.Read) {
		lanesChanged = r.Router.Read(ctx, others, maxBytes).Changed
	})
	found := 0
	for i := range reads {
		found += reads[i].Bytes
	}
	for _, read := range own {
		read.Err = r.read(ctx, read, min(read.MaxBytes, maxBytes-found, maxReadBytes), found == 0)
		found += read.Bytes
	}
	changed := make(chan struct{})
	go func() {
		defer close(changed)
		select {
		case <-lanesChanged:
		case <-time.After(lookInterval):
		}
	}()
	return lane.Watch{Changed: changed}
}

// apart has the lanes answer their items, if there are any, and returns the audit log's.
func apart[T any](items []T, partition func(*T) format.Partition, answer func([]T)) (own []*T) {
	var others []T
	var places []*T
	for i := range items {
		if item := &items[i]; partition(item) == format.AuditPartition {
			own = append(own, item)
		} else {
			others, places = append(others, *item), append(places, item)
		}
	}
	if len(others) > 0 {
		answer(others)
	}
	for i, place := range places {
		*place = others[i]
	}
	return own
}

// read gives the first batch of a reply whatever its size.
func (r *Reader) read(ctx context.Context, read *lane.Read, room int, first bool) (err error) {
	read.Reset()
	if read.End, err = r.end(ctx, read.Offset); err != nil {
		return err
	}
	if read.Start = 0; read.Offset < 0 || read.Offset > read.End {
		return lane.ErrOutOfRange
	}
	if read.Offset == read.End || room <= 0 && !first {
		return nil
	}
	if err := r.loading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.loading.Release(1)
	slots, err := r.log.Read(ctx, read.Offset, room)
	for i, slot := range slots {
		b := batch.Of(slot.Records, slot.Millis)
		if slot.First >= read.End || read.Bytes+len(b) > room && (i > 0 || !first) {
			break
		}
		b.Place(slot.First, LeaderEpoch)
		read.Batches, read.Bytes = append(read.Batches, b), read.Bytes+len(b)
	}
	return err
}

// end is recent for a reader that has reached it, and certain for one that seems to be past it. Waiting readers share their looks.
func (r *Reader) end(ctx context.Context, offset int64) (int64, error) {
	known, now := r.log.KnownEnd(), time.Now()
	r.mu.Lock()
	looks := !r.foundEnd || offset > known || now.Sub(r.lookedAt) >= lookInterval
	if looks {
		r.lookedAt = now
	}
	r.mu.Unlock()
	if !looks {
		return known, nil
	}
	end, err := r.log.End(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.foundEnd = err == nil
	return end, err
}

func (r *Reader) Lookup(ctx context.Context, lookups []lane.Lookup) {
	if !slices.ContainsFunc(lookups, func(l lane.Lookup) bool { return l.Partition == format.AuditPartition }) {
		r.Router.Lookup(ctx, lookups)
		return
	}
	own := apart(lookups, func(l *lane.Lookup) format.Partition { return l.Partition }, func(others []lane.Lookup) { r.Router.Lookup(ctx, others) })
	end, err := r.log.End(ctx)
	for _, l := range own {
		if l.Offset, l.Timestamp, l.Epoch, l.Err = -1, -1, LeaderEpoch, err; err == nil {
			l.Err = r.answer(ctx, l, end)
		}
	}
}

func (r *Reader) answer(ctx context.Context, l *lane.Lookup, end int64) error {
	millis := l.Argument
	switch l.Question {
	case lane.Earliest:
		l.Offset = 0
	case lane.Latest, lane.EndOfEpoch:
		l.Offset = end
	case lane.NewestTime:
		if millis = math.MaxInt64; end > 0 {
			last, err := r.log.Read(ctx, end-1, 0)
			if err != nil {
				return err
			}
			millis = last[0].Millis
		}
		fallthrough
	case lane.AtTime:
		slot, err := r.log.Search(ctx, millis, end)
		if slot != nil {
			l.Offset, l.Timestamp = slot.First, slot.Millis
		}
		return err
	}
	return nil
}
