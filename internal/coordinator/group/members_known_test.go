package group

import (
	"testing"
	"time"

	"driftlog/test/known"
)

// The first member has begun on its assignment, which its application will take when it next polls. After an error it says what it owns so far.
func TestAPartitionThatAMemberIsAboutToTakeGoesToNoOtherThoughItSubscribesAnew(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.Generation = answer(r, a.send()).Epoch
	b.beat()
	r.takeOver()
	request := a.request()
	request.Topics = []string{"refunds"}
	answer(r, r.ConsumerHeartbeat(request))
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
