package forward

import (
	"testing"
	"time"

	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// busyFor is an owner that answers nothing, and says that it is alive.
func (r *rig) busyFor(d time.Duration) {
	for range d / timing.Tick {
		r.wait(timing.Tick)
		r.must(r.core.Received(r.owners[alice].link, make([]byte, clockBytes)))
	}
}

func TestAnAppendThatWasAlreadyLateWaitsThreeSecondsForANewOwner(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(idempotent)
	r.busyFor(2 * time.Second)
	r.core.Broken(r.owners[alice].link)
	r.owners[alice].silent = true
	r.follow(routes{})
	r.wait(holdFor - timing.Tick)
	r.wantTold(errUnanswered)
	r.wait(timing.Tick)
	r.wantTold(lane.ErrNotOwner)
}

func TestAHoldBeginsAgainOnlyOnceAndOnlyWithIdempotence(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(idempotent, plain)
	r.busyFor(2 * time.Second)
	r.answer(alice, lane.ErrNotOwner, lane.ErrNotOwner)
	r.busyFor(time.Second)
	r.wantTold(errUnanswered, lane.ErrNotOwner)
	r.answer(alice, lane.ErrNotOwner)
	r.follow(routes{})
	r.wait(2 * time.Second)
	r.wantTold(lane.ErrNotOwner, lane.ErrNotOwner)
}
