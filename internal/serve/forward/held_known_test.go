package forward

import (
	"testing"
	"time"

	"driftlog/internal/timing"
	"driftlog/test/known"
)

func TestAnAppendThatWasAlreadyLateWaitsThreeSecondsForANewOwner(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	r.append(idempotent)
	for range 2 * time.Second / timing.Tick { // an owner that is busy, and says so
		r.must(r.core.Received(r.owners[alice].link, make([]byte, clockBytes)))
		r.wait(timing.Tick)
	}
	r.wantTold(errUnanswered)
	r.core.Broken(r.owners[alice].link)
	r.owners[alice].silent = true
	r.follow(routes{})
	if r.wait(2 * time.Second); r.sent[0].answers > 0 {
		known.Shows(t, "held-from-arrival", "2 s after the owner went, it has been refused: %v", r.sent[0].Err)
	}
}
