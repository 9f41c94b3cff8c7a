package laneio

import (
	"sync/atomic"
	"time"

	"driftlog/internal/lane"
)

// signs can be read without the lane's lock, which a checkpoint may hold for longer than a ping can wait.
type signs struct {
	since, bytes      atomic.Int64
	visited, strained atomic.Bool
	producersPercent  atomic.Int64
	// packFailing and spillFailing are of those chores' last rounds. Appends have waited behind such a failure for blocked.
	packFailing, spillFailing atomic.Bool
	blocked                   atomic.Int64
	// checkpoints is nil until that chore, which alone sets it, has begun.
	checkpoints atomic.Pointer[lane.Checkpoints]
}

func (s *signs) follow(o *lane.Owner) {
	if since, bytes := o.Undecided(); int64(since) != s.since.Load() {
		s.since.Store(int64(since))
		s.bytes.Store(bytes)
	}
	if strained := o.Strained(); strained != s.strained.Load() {
		s.strained.Store(strained)
	}
}

// visit is on the hot path, so it rarely writes.
func (s *signs) visit() {
	if !s.visited.Load() {
		s.visited.Store(true)
	}
}

// TakeSigns takes no lock.
func (l *Lane) TakeSigns() lane.Signs {
	age := max(0, time.Since(l.began)-time.Duration(l.signs.since.Load()))
	signs := lane.Signs{Lane: l.ID, Undecided: age, Bytes: l.signs.bytes.Load(), Visited: l.signs.visited.Swap(false)}
	signs.Strained, signs.ProducersPercent = l.signs.strained.Load(), l.signs.producersPercent.Load()
	if blocked := time.Duration(l.signs.blocked.Load()); blocked > age {
		signs.Undecided, signs.Bytes = blocked, l.config.Tail.PackBytes()
	}
	if checkpoints := l.signs.checkpoints.Load(); checkpoints != nil {
		checkpoints.Show(&signs, time.Since(l.began))
	}
	return signs
}
