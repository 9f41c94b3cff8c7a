package group

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

func TestAnAssignmentIsRepeatedUntilItsMemberSaysThatItHasIt(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	for _, c := range []*reader{a, b, a, a} {
		c.beat()
	}
	for range 3 { // each of these answers is lost, and brings no new epoch that would show it
		standing := answer(r, b.sendBare())
		if standing.Epoch != b.Generation || standing.Assignment == nil || len(*standing.Assignment) != 3 {
			t.Fatalf("it was told %+v", standing)
		}
	}
	repeat := b.sendBare()
	wantWaiting(r, repeat) // a zombie's would be out of date
	b.accept(answer(r, repeat))

	acknowledge := ConsumerHeartbeatRequest{Group: testGroup, From: b.Identity, Owned: &b.owned}
	wantEqual(r, answer(r, r.ConsumerHeartbeat(acknowledge)).Assignment, nil)
	wantEqual(r, answer(r, b.sendBare()).Assignment, nil)

	acknowledge.Owned = new(b.owned[:1])
	wantEqual(r, answer(r, r.ConsumerHeartbeat(acknowledge)).Assignment, &b.owned)
}

// revokeUnclaimed leaves b to give up a partition to c, before b has said that it has it.
func (r *rig) revokeUnclaimed() (a, b, c *reader, given Assignment) {
	a, b, c = r.newReader("a"), r.newReader("b"), r.newReader("c")
	for _, reader := range []*reader{a, b, a, a} {
		reader.beat()
	}
	given = *answer(r, b.sendBare()).Assignment
	c.beat()
	a.beat()
	a.beat()
	wantEqual(r, len(*answer(r, b.sendBare()).Assignment), 2)
	answer(r, b.sendBare())
	wantEqual(r, c.beat(), 1)
	return a, b, c, given
}

func TestAMemberThatMissedAPartitionAndItsRevocationIsAskedWhatItOwns(t *testing.T) {
	r := newRig(t)
	a, b, c, _ := r.revokeUnclaimed()
	r.forgetWatches() // or the next owner would know what it has yet to claim
	r.takeOver()
	answer(r, b.sendBare())

	r.pass(revocationPatience)
	wantRefusal(r, b.sendBare(), kerr.CoordinatorNotAvailable)
	wantEqual(r, []int{a.beat(), b.beat(), c.beat()}, []int{2, 2, 2})
}

func TestAMemberThatMissedAPartitionAndItsRevocationIsToldOfBothAgain(t *testing.T) {
	r := newRig(t)
	a, b, c, given := r.revokeUnclaimed()

	r.pass(revocationPatience)
	b.accept(answer(r, b.sendBare()))
	wantEqual(r, b.owned, given)
	wantEqual(r, []int{b.beat(), c.beat()}, []int{3, 1}) // it settles first

	r.pass(settlingTime)
	b.accept(answer(r, b.sendBare()))
	wantEqual(r, []int{a.beat(), b.beat(), c.beat()}, []int{2, 2, 2})
}

// Its client sees no error, and sends nothing but bare heartbeats until its assignment changes.
func TestAMemberThatMissedAPartitionAndItsRevocationIsToldOfBothAgainAfterATakeover(t *testing.T) {
	r := newRig(t)
	a, b, c, given := r.revokeUnclaimed()
	r.takeOver()
	answer(r, b.sendBare())

	r.pass(revocationPatience)
	b.accept(answer(r, b.sendBare()))
	wantEqual(r, b.owned, given)
	b.acknowledge()
	wantEqual(r, c.beat(), 1)

	r.pass(settlingTime)
	b.accept(answer(r, b.sendBare()))
	b.acknowledge()
	wantEqual(r, []int{a.beat(), len(b.owned), c.beat()}, []int{2, 2, 2})
}

// A client names a partition only once its application has taken it, which that does when it next polls.
func TestAPartitionThatABusyMemberIsAboutToTakeGoesToNoOther(t *testing.T) {
	r := newRig(t)
	_, b, c, _ := r.revokeUnclaimed()
	r.pass(revocationPatience)
	if _, err := outcome(r, b.sendBare()); err != nil {
		answer(r, b.send())
	}
	wantEqual(r, c.beat(), 1)

	r.pass(rebalanceTimeout - revocationPatience + time.Second) // which still bounds the wait
	wantRefusal(r, b.sendBare(), kerr.UnknownMemberID)
}

func TestAPartitionThatABusyMemberIsAboutToTakeGoesToNoOtherAfterATakeover(t *testing.T) {
	for _, seesAnError := range []bool{true, false} {
		r := newRig(t)
		a, b, c, given := r.revokeUnclaimed()
		r.takeOver()
		if !seesAnError {
			answer(r, b.sendBare())
			r.pass(revocationPatience)
			answer(r, b.sendBare())
		}
		standing := answer(r, b.send())
		wantEqual(r, c.beat(), 1)

		b.accept(standing)
		wantEqual(r, b.owned, given)
		r.pass(settlingTime)
		wantEqual(r, []int{b.beat(), c.beat(), b.beat(), c.beat(), a.beat()}, []int{2, 1, 2, 2, 2})
	}
}

func TestAPartitionThatABusyMemberIsAboutToTakeIsNotFreedBeforeItsRevocation(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.Generation = answer(r, a.send()).Epoch
	r.takeOver()
	b.beat()
	for range rebalanceTimeout / time.Second { // which still bounds the wait
		answer(r, a.send())
		wantEqual(r, b.beat(), 0)
		r.pass(time.Second)
	}
	wantEqual(r, b.beat(), 6)
}

func TestAMemberThatNeverClaimsOnePartitionStillLetsGoOfOthers(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.beat()
	b.beat()
	for range 2 {
		a.owned = a.owned[1:]
		a.beat()
	}
	wantEqual(r, b.beat(), 3)
}

func TestAMemberIsNotToldAgainOfAPartitionThatNoLongerExists(t *testing.T) {
	r := newRig(t)
	_, b, _, _ := r.revokeUnclaimed()
	r.topics.delete("payments")
	r.pass(revocationPatience)
	wantRefusal(r, b.sendBare(), kerr.CoordinatorNotAvailable)
	b.beat()
	wantEqual(r, b.Generation, r.machine().groups[testGroup].generation)
}

func TestAMemberThatIsOnlySlowToLetGoIsAskedNothing(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	for _, reader := range []*reader{a, a, b} {
		reader.beat()
	}
	for range 2 {
		answer(r, a.sendBare())
	}
	r.pass(revocationPatience)
	answer(r, a.sendBare())
	wantEqual(r, b.beat(), 0)
}

func TestPatientHeartbeatsTouchNoStore(t *testing.T) {
	r := newRig(t)
	a := r.newReader("a")
	a.beat()
	a.beat()
	for range 8 {
		r.pass(PatientHeartbeatInterval)
		wantEqual(r, a.sendBare().Ready(), true)
	}
}

// forgetWatches leaves the records as format 1 has them.
func (r *rig) forgetWatches() {
	maps.DeleteFunc(r.stored, func(key string, _ []byte) bool {
		return strings.HasPrefix(key, memberKey(watchRecord, testGroup, "")[:1])
	})
}
