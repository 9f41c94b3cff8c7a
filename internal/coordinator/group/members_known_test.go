package group

import (
	"testing"
	"time"

	"driftlog/test/known"
)

// The first member has begun on its assignment, which its application will take when it next polls.
func TestAPartitionThatAMemberIsAboutToTakeGoesToNoOtherThoughItSubscribesAnewAndIsSlowToPoll(t *testing.T) {
	r := newRig(t)
	a, b := r.dropWhileTaking(true)
	r.pass(droppedPatience)
	answer(r, a.sendAfterDropping())
	if given := b.beat(); given > 0 {
		known.Shows(t, "taken-while-subscribing", "the other is given %d", given)
	}
}

// The first member does what librdkafka does at a frozen coordinator: it waits there, and asks no other node.
func TestAMemberThatWaitsAtAFrozenCoordinatorKeepsItsSession(t *testing.T) {
	r := newRig(t)
	waiting, other := r.stablePair("", "")
	r.takeOver()
	r.passWithHeartbeats(sessionTimeout-time.Second, other)
	wantEqual(r, r.isStored(waiting.Member), true)
	if r.passWithHeartbeats(sessionTimeout, other); !r.isStored(waiting.Member) {
		known.Shows(t, "librdkafka-lost-sessions", "it is expelled, and its group is %s", r.describe().State)
	}
}
