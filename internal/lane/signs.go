package lane

import (
	"sync/atomic"
	"time"

	"driftlog/internal/format"
)

// Signs are how an owner's work is going, for its node to judge itself by.
type Signs struct {
	Lane format.LaneID
	// Undecided is the age of the oldest put or probe that the store has not decided, and Bytes its size.
	// Appends that wait for a pack or a spill which the store will not take count as one such put.
	Undecided time.Duration
	Bytes     int64
	// Visited says that a client has appended or read since they were last taken.
	Visited bool
}

// Undecided is when the oldest request that still matters was sent, or Never, and its size.
func (o *Owner) Undecided() (since time.Duration, bytes int64) {
	switch {
	case o.phase == ended:
		return Never, 0
	case o.sent > 0:
		f := o.flights[0]
		return f.sentAt, int64(len(f.head) + len(f.body))
	}
	return o.probingSince, 0
}

// signs can be read without the lane's lock, which a checkpoint may hold for longer than a ping can wait.
type signs struct {
	since, bytes atomic.Int64
	visited      atomic.Bool
	// packFailing and spillFailing are of those chores' last rounds. Appends have waited behind such a failure for blocked.
	packFailing, spillFailing atomic.Bool
	blocked                   atomic.Int64
}

func (s *signs) follow(o *Owner) {
	if since, bytes := o.Undecided(); int64(since) != s.since.Load() {
		s.since.Store(int64(since))
		s.bytes.Store(bytes)
	}
}

// visit is on the hot path, so it rarely writes.
func (s *signs) visit() {
	if !s.visited.Load() {
		s.visited.Store(true)
	}
}

// TakeSigns takes no lock.
func (l *Lane) TakeSigns() Signs {
	age := max(0, time.Since(l.began)-time.Duration(l.signs.since.Load()))
	signs := Signs{Lane: l.ID, Undecided: age, Bytes: l.signs.bytes.Load(), Visited: l.signs.visited.Swap(false)}
	if blocked := time.Duration(l.signs.blocked.Load()); blocked > age {
		signs.Undecided, signs.Bytes = blocked, l.config.Tail.packBytes()
	}
	return signs
}
