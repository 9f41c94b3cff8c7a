package laneio

import (
	"sync/atomic"
	"time"

	"driftlog/internal/log/lane"
)

// signs can be read without the lane's lock, which a checkpoint may hold for longer than a ping can wait.
type signs struct {
	since atomic.Int64
	// These are [lane.Owner.Progress].
	waitingSince, bytes atomic.Int64
	holdsBack           atomic.Bool
	// packFailing and spillFailing are of those chores' last rounds. Appends have waited behind such a failure for blocked.
	packFailing, spillFailing atomic.Bool
	// packStuck is packFailing, but for a failure that [chores.Passes].
	packStuck atomic.Bool
	blocked   atomic.Int64
	// checkpoints is nil until that chore, which alone sets it, has begun.
	checkpoints atomic.Pointer[lane.Checkpoints]
}

func (s *signs) follow(o *lane.Owner) {
	// The hot path rarely writes.
	if since, _ := o.Undecided(); int64(since) != s.since.Load() {
		s.since.Store(int64(since))
	}
	if since, bytes, holdsBack := o.Progress(); int64(since) != s.waitingSince.Load() || bytes != s.bytes.Load() || holdsBack != s.holdsBack.Load() {
		s.waitingSince.Store(int64(since))
		s.bytes.Store(bytes)
		s.holdsBack.Store(holdsBack)
	}
}

// Undecided is the age of the oldest put or probe that the store has not decided.
func (l *Lane) Undecided() time.Duration {
	return max(0, time.Since(l.began)-time.Duration(l.signs.since.Load()))
}

// TakeSigns takes no lock.
func (l *Lane) TakeSigns() lane.Signs {
	age := max(0, time.Since(l.began)-time.Duration(l.signs.waitingSince.Load()))
	signs := lane.Signs{Lane: l.ID, Undecided: age, Bytes: l.signs.bytes.Load(), HoldsBack: l.signs.holdsBack.Load()}
	if blocked := time.Duration(l.signs.blocked.Load()); blocked > age {
		signs.Undecided, signs.Bytes = blocked, l.config.Tail.PackBytes()
	}
	if checkpoints := l.signs.checkpoints.Load(); checkpoints != nil {
		checkpoints.Show(&signs, time.Since(l.began))
	}
	return signs
}
