package group

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// joinAtFrozenOwner leaves the leader's join, which starts a rebalance, with an owner that never answers.
func (r *rig) joinAtFrozenOwner(instanceA, instanceB string) (away, here Identity) {
	away, here = r.stablePair(instanceA, instanceB)
	r.join(away)
	r.pass(noteInterval)
	r.takeOver()
	return away, here
}

// formWithout goes on to a stable generation, of which only one member has heard.
func (r *rig) formWithout() (away, here Identity) {
	away, here = r.joinAtFrozenOwner("", "")
	joining := r.join(here)
	r.pass(quietTime)
	here.Generation = answer(r, joining).Generation
	answer(r, r.sync(here, here, away))
	return away, here
}

func TestARebalanceEndsThoughNoOwnerHasAllItsJoins(t *testing.T) {
	for _, instances := range [][2]string{{"", ""}, {"a", "b"}} {
		r := newRig(t)
		away, here := r.joinAtFrozenOwner(instances[0], instances[1])
		joining := r.join(here)
		r.pass(quietTime)
		joined := answer(r, joining)
		wantEqual(r, []any{joined.Leader, len(joined.Members)}, []any{here.Member, 2})
		here.Generation = joined.Generation
		answer(r, r.sync(here, here, away))

		r.takeOver()
		away.Generation = answer(r, r.join(away)).Generation
		wantEqual(r, away.Generation, here.Generation)
		wantEqual(r, string(answer(r, r.sync(away)).Assignment), away.Member)
		r.passWithHeartbeats(2*rebalanceTimeout, away, here)
		wantEqual(r, r.describe().State, "Stable")
		wantEqual(r, r.stored[memberKey(watchRecord, testGroup, away.Member)], nil)
	}
}

func TestARebalanceEndsThoughEveryOwnerIsBrief(t *testing.T) {
	r := newRig(t)
	_, here := r.joinAtFrozenOwner("", "")
	for range 4 {
		joining := r.join(here)
		if r.pass(quietTime / 2); joining.Ready() {
			wantEqual(r, len(answer(r, joining).Members), 2)
			return
		}
		r.takeOver()
	}
	t.Fatal("no generation formed")
}

func TestALeaderThatComesStraightToTheNextOwnerStillLeads(t *testing.T) {
	r := newRig(t)
	leader, follower := r.joinAtFrozenOwner("", "")
	joining := r.join(follower)
	r.pass(quietTime - maxTickGap)
	wantWaiting(r, joining)
	wantEqual(r, answer(r, r.join(leader)).Leader, leader.Member)
}

func TestNoGenerationFormsUntilSomeoneIsHereToLeadIt(t *testing.T) {
	r := newRig(t)
	away, here := r.joinAtFrozenOwner("", "")
	r.join(here)
	r.pass(noteInterval)
	r.takeOver()
	r.pass(quietTime + time.Second)
	wantEqual(r, r.describe().State, "PreparingRebalance")
	joined := answer(r, r.join(away))
	wantEqual(r, []any{joined.Leader, joined.Generation}, []any{away.Member, away.Generation + 1})
}

func TestAMemberThatMissedItsGenerationCommitsNothingAndIsToldToJoin(t *testing.T) {
	r := newRig(t)
	away, _ := r.formWithout()
	r.takeOver()
	wantRefusal(r, r.heartbeat(away), kerr.RebalanceInProgress)
	wantRefusal(r, r.commit(away, payments(0), 1), kerr.RebalanceInProgress)
	transaction := r.newWriter(1)
	transaction.from = away
	wantRefusal(r, transaction.pend(1), kerr.IllegalGeneration)
	answer(r, r.join(away))
	wantRefusal(r, r.commit(away, payments(0), 1), kerr.IllegalGeneration)
}

func TestAMemberThatNeverAsksForTheGenerationThatItMissedIsExpelled(t *testing.T) {
	r := newRig(t)
	away, here := r.formWithout()
	r.passWithHeartbeats(sessionTimeout-quietTime+time.Second, here)
	wantEqual(r, r.isStored(away.Member), false)

	r = newRig(t)
	away, here = r.formWithout()
	r.passWithHeartbeats(rebalanceTimeout, away, here)
	wantEqual(r, r.isStored(away.Member), false)
}

// An assignor may disregard what a member of an older generation says that it owns.
func TestAJoinCountsForOneGenerationOnly(t *testing.T) {
	r := newRig(t)
	away, here := r.formWithout()
	joining := r.join(here)
	r.pass(noteInterval)
	wantWaiting(r, joining)
	wantEqual(r, answer(r, r.join(away)).Generation, here.Generation+1)

	r.takeOver()
	joining = r.join(here, "range", "sticky")
	r.pass(quietTime + time.Second)
	wantWaiting(r, joining)
}

func TestAJoinAtAnEarlierOwnerDoesNotCountForAMemberThatHasLeft(t *testing.T) {
	r := newRig(t)
	away, here := r.joinAtFrozenOwner("", "")
	answer(r, r.Leave(LeaveRequest{Group: testGroup, Members: []Identity{away}}))
	wantEqual(r, len(answer(r, r.join(here)).Members), 1)
}

func TestAMemberThatHasChangedSinceItsJoinIsNotGivenTheGenerationThatItMissed(t *testing.T) {
	r := newRig(t)
	away, here := r.formWithout()
	joining := r.join(away, "range", "sticky")
	r.pass(noteInterval)
	wantWaiting(r, joining)
	r.join(here)
	wantEqual(r, answer(r, joining).Generation, here.Generation+1)
}
