package group

import (
	"testing"
	"time"
)

// acknowledge says only what the reader owns, as Java does when its application has taken an assignment.
func (c *reader) acknowledge() Standing {
	return answer(c.r, c.r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: c.Identity, Owned: new(c.owned)}))
}

// Java begins on its next assignment as soon as it has finished one, and acknowledges that one with its next heartbeat.
func TestALateAcknowledgementFreesNoPartitionThatItsMemberIsTaking(t *testing.T) {
	for _, toldToRevoke := range []bool{false, true} {
		r := newRig(t)
		a, b := r.reconciledPair("")
		a.beat()
		b.beat()
		b.Generation = LeaveEpoch
		answer(r, b.sendBare())
		taking := answer(r, a.sendBare())
		a.Generation = taking.Epoch
		wantEqual(r, len(*taking.Assignment), 6)

		c := r.newReader("c")
		c.beat()
		// The acknowledgement names none of those that are to move.
		a.owned = a.owned.without(r.machine().groups[testGroup].membership.(*consumer).members["c"].target)
		if toldToRevoke {
			answer(r, a.sendBare())
		}
		a.acknowledge()
		wantEqual(r, c.beat(), 0)

		a.owned = *taking.Assignment
		a.accept(a.acknowledge())
		wantEqual(r, []int{len(a.owned), c.beat()}, []int{3, 0})
		a.accept(a.acknowledge())
		wantEqual(r, c.beat(), 3)
		for range 2 * rebalanceTimeout / time.Second {
			r.pass(time.Second)
			wantEqual(r, []int{a.beat(), c.beat()}, []int{3, 3})
		}
	}
}

// Java acknowledges each new assignment, without the partitions that it cannot take, and sends bare heartbeats in between.
func TestAMemberThatNeverNamesAPartitionKeepsItOnlyUntilItsRebalanceTimeout(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.Generation = answer(r, a.send()).Epoch
	b.beat()
	for range rebalanceTimeout / time.Second {
		answer(r, a.sendBare())
		answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: a.Identity, Owned: &Assignment{}}))
		wantEqual(r, b.beat(), 0)
		r.pass(time.Second)
	}
	wantEqual(r, b.beat(), 6)
}

// One poll takes the latest assignment, the next takes what was given back, and only the third can give that up.
func TestAMemberHasItsRebalanceTimeoutToLetGoOfWhatItHasJustTaken(t *testing.T) {
	const pollInterval = rebalanceTimeout * 2 / 5
	for _, letsGo := range []bool{true, false} {
		r := newRig(t)
		a, b := r.newReader("a"), r.newReader("b")
		a.Generation = answer(r, a.send()).Epoch
		b.beat()
		kept := *answer(r, a.sendBare()).Assignment
		work := func(d time.Duration) {
			for range d / time.Second {
				answer(r, a.sendBare())
				wantEqual(r, b.beat(), 0)
				r.pass(time.Second)
			}
		}

		work(pollInterval)
		a.owned = kept
		givenBack := *a.acknowledge().Assignment
		wantEqual(r, len(givenBack), 6)
		work(pollInterval)
		a.owned = givenBack
		a.acknowledge()
		r.takeOver()
		work(pollInterval)
		if letsGo {
			a.owned = kept
			a.acknowledge()
			wantEqual(r, b.beat(), 3)
		} else {
			a.acknowledge() // naming them again gains it nothing
			work(rebalanceTimeout - pollInterval)
			wantEqual(r, b.beat(), 6)
		}
	}
}
