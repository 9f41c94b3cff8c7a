package group

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/known"
)

// The survivor does what librdkafka does after its topic grew during a commit in a cooperative rebalance: it heartbeats, and joins no other.
func TestADeadMembersPartitionsDoNotWaitForAMemberThatIgnoresRebalances(t *testing.T) {
	r := newRig(t)
	survivor, _ := r.stablePair("", "")
	r.passWithHeartbeats(2*sessionTimeout, survivor)
	if group := r.describe(); group.State == "PreparingRebalance" {
		wantEqual(r, len(group.Members), 1)
		wantRefusal(r, r.heartbeat(survivor), kerr.RebalanceInProgress)
		known.Shows(t, "growth-in-rebalance", "a whole session after the dead member was expelled, the group is %s", group.State)
	} else {
		wantEqual(r, group.State, "Stable")
	}
}

// The member has joined again with a revocation half done. Only an assignment that takes a partition away would mend it.
func TestLibrdkafkaIsMendedWhateverBecomesOfItsCoordinatorAndItsShare(t *testing.T) {
	for name, kept := range map[string][]int32{"after a takeover from an owner that heard of the growth late": {0}, "with nothing left": nil} {
		r := newRig(t)
		c := &cooperator{r: r, librdkafka: true}
		c.round(0, 1)
		c.round(kept...)
		if kept == nil {
			r.growPayments()
		} else {
			c.beforeSync = func() {
				r.growPayments()
				r.takeOver()
			}
		}
		if told := c.round(kept...); len(told) == len(kept) {
			known.Shows(t, "growth-in-rebalance", "%s, it is told to give up nothing", name)
		}
	}
}

// After a refused JoinGroup, kafka-go forgets its member id. So does KafkaJS when it runs out of retries.
func TestAMemberThatHasForgottenItsIDDoesNotWaitForItself(t *testing.T) {
	r := newRig(t)
	first := r.join(Identity{})
	r.pass(gatherDelay)
	joined := answer(r, first)
	old := Identity{Member: joined.Member, Generation: joined.Generation}
	answer(r, r.sync(old, old))

	r.takeOver()
	again := r.join(Identity{})
	if r.pass(gatherDelay); !again.Ready() {
		known.Shows(t, "forgotten-member", "its join waits for the session of its old id")
		r.pass(2 * sessionTimeout)
	}
	wantEqual(r, len(answer(r, again).Members), 1)
}
