package group

import (
	"fmt"
	"math"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// wantVerdicts sends one offset as a plain commit, and then in a transaction.
func (r *rig) wantVerdicts(from Identity, index int32, plain, transactional error) {
	r.t.Helper()
	if _, err := outcome(r, r.commit(from, payments(index), 1)); err != plain {
		r.t.Errorf("a commit from %+v in partition %d gets %v, want %v", from, index, err, plain)
	}
	w := r.newWriter(int64(r.opens))
	pend := r.For(&deputy.Origin{Caller: auth.Unrestricted, Connection: w.on}).Pend(PendRequest{
		Group: testGroup, From: from, Producer: w.producer, Commits: []Commit{{Partition: payments(index), Offset: 2}},
	})
	var err error
	if r.chain.finishAll(); pend.Ready() { // one that is taken waits for its part to be enlisted
		_, err = outcome(r, pend)
	}
	stable := answer(r, r.Fetch(FetchRequest{Group: testGroup, From: outsider, Partitions: []format.Partition{payments(index)}, Stable: true}))
	if pending := len(stable) == 1 && stable[0].Unstable; err != transactional || pending != (err == nil) {
		r.t.Errorf("a transaction's offset from %+v in partition %d gets %v, want %v; pending: %v", from, index, err, transactional, pending)
	}
}

func TestAConsumerThatAssignsItsOwnPartitionsCommitsWhileTheGroupHasNoMembers(t *testing.T) {
	for _, from := range []Identity{{Member: "made-up", Generation: NoGeneration}, {Instance: "till-7", Generation: NoGeneration}} {
		r := newRig(t)
		w := r.newWriter(1)
		w.from = from
		r.end(part.Commit, w.pended(7)) // which makes the group
		r.wantStable(7)
		r.wantVerdicts(from, 0, nil, nil)

		a := r.newReader("a")
		a.beat()
		r.wantVerdicts(from, 1, kerr.UnknownMemberID, kerr.UnknownMemberID)
		former := a.Identity
		a.Generation = LeaveEpoch
		a.beat()
		r.wantVerdicts(from, 2, nil, nil)
		r.wantVerdicts(former, 3, kerr.UnknownMemberID, kerr.UnknownMemberID)

		r.stablePair("", "")
		r.wantVerdicts(from, 4, kerr.UnknownMemberID, kerr.UnknownMemberID)
		r.wantVerdicts(outsider, 5, kerr.UnknownMemberID, nil)
	}
}

// raiseEpoch has others join for another topic.
func (c *reader) raiseEpoch(times int) {
	for range times {
		other := c.r.newReader(fmt.Sprint("other-", c.Generation))
		other.pattern = new("refunds")
		other.beat()
		c.beat()
	}
}

func TestAMemberCommitsWithAnyEpochSinceItWasGivenThePartition(t *testing.T) {
	for _, start := range []int32{0, math.MaxInt32 - 3} {
		r := newRig(t)
		answer(r, r.commit(outsider, payments(0), 1))
		r.machine().groups[testGroup].generation = start
		a, b := r.reconciledPair("")
		first, shared := Identity{Member: "a", Generation: start + 1}, a.Identity
		kept, regained := a.owned[0].Index, b.owned[0].Index
		b.Generation = LeaveEpoch
		b.beat()
		wantEqual(r, a.beat(), 6)
		whole := a.Identity
		a.raiseEpoch(3)

		for round := range int32(2) {
			r.wantVerdicts(first, kept, nil, nil)
			r.wantVerdicts(shared, kept, nil, nil)
			r.wantVerdicts(first, regained, kerr.StaleMemberEpoch, kerr.IllegalGeneration)
			r.wantVerdicts(shared, regained, kerr.StaleMemberEpoch, kerr.IllegalGeneration)
			r.wantVerdicts(whole, b.owned[1+round].Index, nil, nil)
			for _, epoch := range []int32{a.Generation + 1, start, JoinEpoch, LeaveEpoch, math.MinInt32} {
				r.wantVerdicts(Identity{Member: "a", Generation: epoch}, a.owned.without(b.owned)[1].Index, kerr.StaleMemberEpoch, kerr.IllegalGeneration)
			}
			r.takeOver()
		}
	}
}

func TestAnEarlierEpochCommitsInAPartitionUntilItsMemberHasLetGo(t *testing.T) {
	r := newRig(t)
	a := r.newReader("a")
	a.beat()
	polled, had := a.Identity, a.owned
	a.raiseEpoch(2)
	r.newReader("b").beat()
	wantEqual(r, a.beat(), 3)
	leaving := had.without(a.owned)
	r.takeOver()
	r.wantVerdicts(polled, leaving[0].Index, nil, nil)
	a.beat()
	r.wantVerdicts(polled, leaving[1].Index, kerr.StaleMemberEpoch, kerr.IllegalGeneration)
}

// Its client is still at the epoch in which it first had the partition, since the answer to its acknowledgement was lost.
func TestThePreviousEpochCannotCommitInAPartitionThatAnotherHasHadSince(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	wantEqual(r, []int{a.beat(), b.beat(), a.beat()}, []int{6, 0, 3})
	polled := a.Identity
	answer(r, a.send())
	wantEqual(r, b.beat(), 3)
	b.Generation = LeaveEpoch
	b.beat()
	wantEqual(r, a.beat(), 6)
	r.wantVerdicts(polled, b.owned[0].Index, kerr.StaleMemberEpoch, kerr.IllegalGeneration)
}

func TestAnEpochCannotCommitInWhatItsMemberHasLetGoThoughThatHasMoreToGiveUp(t *testing.T) {
	r := newRig(t)
	a, b, c := r.newReader("a"), r.newReader("b"), r.newReader("c")
	wantEqual(r, []int{a.beat(), b.beat(), a.beat(), c.beat()}, []int{6, 0, 3, 0})
	polled, kept := a.Identity, a.owned
	wantEqual(r, []int{a.beat(), b.beat()}, []int{2, 2})
	r.takeOver()
	r.wantVerdicts(polled, b.owned[0].Index, kerr.StaleMemberEpoch, kerr.IllegalGeneration)
	for _, p := range kept {
		r.wantVerdicts(polled, p.Index, nil, nil)
	}

	polled = a.Identity
	wantEqual(r, []int{a.beat(), c.beat()}, []int{2, 2})
	wantRefusal(r, r.commit(polled, payments(kept.without(a.owned)[0].Index), 1), kerr.StaleMemberEpoch)
}

func TestEarlierBuildsAndThisOneReadEachOthersAssignments(t *testing.T) {
	r := newRig(t)
	held := Assignment{{[16]byte{1}, 0}, {[16]byte{1}, 1}, {[16]byte{2}, 0}}
	var ours, theirs format.Encoder
	holdings{held[0]: 9, held[1]: 4, held[2]: 9}.encode(&ours, held)
	wantEqual(r, decodeAssignment(format.NewDecoder(ours.Buf)), held)

	encodeAssignment(&theirs, held)
	loaded := holdings{}
	wantEqual(r, loaded.decode(format.NewDecoder(theirs.Buf), 7), held)
	wantEqual(r, loaded, holdings{held[0]: 7, held[1]: 7, held[2]: 7})
}

func TestAnIDThatWasOfferedAndNeverUsedIsNoMember(t *testing.T) {
	for name, act := range map[string]func(*rig){
		"reset":          func(r *rig) { r.wantVerdicts(outsider, 0, nil, nil) },
		"delete":         func(r *rig) { answer(r, r.Delete(DeleteRequest{testGroup})) },
		"other protocol": func(r *rig) { wantEqual(r, r.newReader("a").beat(), 6) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			request := joinRequest(Identity{})
			request.TakesOffer = true
			wantEqual(r, answer(r, r.Join(request)).Offer, true)
			r.pass(sessionTimeout - noteInterval) // so that its deadline is stored too
			act(r)
			listed := r.listings()
			r.takeOver()
			wantEqual(r, r.listings(), listed)
		})
	}
}
