package laneio

import (
	"context"
	"sync/atomic"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const (
	// checkInterval is a little less than the time between a feed's pings, so that each of them finds a check due.
	checkInterval = 75 * time.Millisecond
	// maxChecks bounds the checks that wait for a store which does not answer.
	maxChecks = 64
)

// A tenure is how lately the store has shown that a lane had no successor. Times are since the lane began.
type tenure struct {
	// shownAt is when the last request that showed it was sent, and askedAt the last that may.
	shownAt, askedAt atomic.Int64
	checks           atomic.Int32
}

func (t *tenure) begin() {
	t.shownAt.Store(int64(timing.LongAgo))
	t.askedAt.Store(int64(timing.LongAgo))
}

func (t *tenure) shown(at time.Duration) {
	for old := t.shownAt.Load(); int64(at) > old && !t.shownAt.CompareAndSwap(old, int64(at)); {
		old = t.shownAt.Load()
	}
}

// Unvouched is for how long there may have been events that this owner has not committed: in a put of its own, or a successor's.
// Unless a put has just been sent, it checks that the next epoch has no open record. That holds whatever puts are in flight, so checks overlap.
func (l *Lane) Unvouched() time.Duration {
	t, now := &l.tenure, time.Since(l.began)
	if asked := t.askedAt.Load(); now-time.Duration(asked) >= checkInterval && t.checks.Load() < maxChecks && t.askedAt.CompareAndSwap(asked, int64(now)) {
		t.checks.Add(1)
		go l.check(now)
	}
	return max(l.Undecided(), now-time.Duration(t.shownAt.Load()))
}

// check needs no retry and no twin, since the next is about to be sent.
func (l *Lane) check(askedAt time.Duration) {
	defer l.tenure.checks.Add(-1)
	ctx, cancel := context.WithTimeout(l.ctx, store.GiveUp.At(l.config.Store.Health().Latency))
	defer cancel()
	if l.config.Store.Absent(ctx, format.OpenKey(l.ID, l.Epoch+1)) {
		l.tenure.shown(askedAt)
	}
}
