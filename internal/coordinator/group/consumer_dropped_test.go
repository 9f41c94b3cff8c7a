package group

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
)

// dropWhileTaking has a drop its topic, and say that it owns nothing, when it has been given all of that.
func (r *rig) dropWhileTaking(takeover bool) (a, b *reader) {
	a, b = r.newReader("a"), r.newReader("b")
	a.Generation = answer(r, a.send()).Epoch
	b.beat()
	if takeover {
		r.takeOver()
	}
	wantEqual(r, len(*answer(r, a.sendAfterDropping()).Assignment), 0)
	return a, b
}

// sendAfterDropping leaves nothing out, as after an error.
func (c *reader) sendAfterDropping() shard.Pending[Standing] {
	request := c.request()
	request.Topics = []string{"refunds"}
	return c.r.ConsumerHeartbeat(request)
}

func TestAPartitionThatAMemberIsAboutToTakeGoesToNoOtherThoughItSubscribesAnew(t *testing.T) {
	for _, takeover := range []bool{false, true} {
		r := newRig(t)
		a, b := r.dropWhileTaking(takeover)
		wantEqual(r, b.beat(), 0)
		r.takeOver()
		answer(r, a.sendAfterDropping())
		wantEqual(r, b.beat(), 0)

		a.owned = r.machine().group(testGroup).membership.(*consumer).members[a.Member].revoking
		a.accept(a.acknowledge())
		r.pass(droppedPatience)
		answer(r, a.sendBare())
		wantEqual(r, b.beat(), 0)
		a.acknowledge()
		wantEqual(r, b.beat(), 6)
	}
}

func TestWithNoFaultAMemberThatHasDroppedATopicIsWaitedForUntilNearItsRebalanceTimeout(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.Generation = answer(r, a.send()).Epoch
	b.beat()
	answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: a.Identity, Topics: []string{"refunds"}}))
	for range (rebalanceTimeout - droppedPatience) / ConsumerHeartbeatInterval {
		answer(r, a.sendBare())
		wantEqual(r, b.beat(), 0)
		r.pass(ConsumerHeartbeatInterval)
	}
	wantRefusal(r, a.sendBare(), kerr.CoordinatorNotAvailable)
	answer(r, a.sendAfterDropping())
	wantEqual(r, b.beat(), 6)
	wantEqual(r, r.isStored(a.Member), true)
}

func TestAMemberIsNotMadeToClaimATopicThatItHasStoppedReading(t *testing.T) {
	r := newRig(t)
	a, b := r.dropWhileTaking(false)
	a.acknowledge()
	wantEqual(r, b.beat(), 6)
}

// Its client never began on the partitions, so it sees no change.
func TestAMemberThatAcknowledgesNothingIsAskedAboutItsDroppedTopicThoughCoordinatorsChange(t *testing.T) {
	r := newRig(t)
	a, b := r.dropWhileTaking(false)
	for range droppedPatience / (2 * time.Second) {
		answer(r, a.sendBare())
		wantEqual(r, b.beat(), 0)
		r.pass(2 * time.Second)
		r.takeOver()
	}
	answer(r, a.sendBare())
	r.pass(ConsumerHeartbeatInterval)
	wantRefusal(r, a.sendBare(), kerr.CoordinatorNotAvailable)
	answer(r, a.sendAfterDropping())
	wantEqual(r, b.beat(), 6)
}

func TestAMemberWithAShortRebalanceTimeoutIsAskedAboutItsDroppedTopicInTime(t *testing.T) {
	const timeout = 6 * time.Second
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	request := a.request()
	request.RebalanceTimeout = timeout
	a.Generation = answer(r, r.ConsumerHeartbeat(request)).Epoch
	b.beat()
	request.From, request.Topics = a.Identity, []string{"refunds"}
	for next := r.ConsumerHeartbeat(request); b.beat() == 0; r.pass(ConsumerHeartbeatInterval) {
		if _, err := outcome(r, next); err != nil {
			next = r.ConsumerHeartbeat(request)
		} else {
			next = a.sendBare()
		}
	}
	wantEqual(r, r.isStored(a.Member), true)
}

func TestAMemberThatLetsGoOfADeletedTopicKeepsWhatElseItIsAboutToTake(t *testing.T) {
	r := newRig(t)
	r.topics.create("refunds", 2)
	both := func(c *reader) Standing {
		request := c.request()
		request.Topics = []string{"payments", "refunds"}
		return answer(r, r.ConsumerHeartbeat(request))
	}
	a, b := r.newReader("a"), r.newReader("b")
	a.Generation = both(a).Epoch
	r.topics.delete("payments")
	r.pass(2 * ConsumerHeartbeatInterval)
	wantEqual(r, len(*answer(r, a.sendBare()).Assignment), 2)
	b.accept(both(b))
	both(a)
	b.accept(both(b))
	wantEqual(r, len(b.owned), 0)
}
