package group

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/shard"
)

func joinRequest(from Identity, protocols ...string) JoinRequest {
	request := JoinRequest{
		Group: testGroup, From: from, Client: Client{ID: "client"}, ProtocolType: consumerProtocolType,
		SessionTimeout: sessionTimeout, RebalanceTimeout: rebalanceTimeout,
	}
	if len(protocols) == 0 {
		protocols = []string{"range"}
	}
	subscription := kmsg.ConsumerMemberMetadata{Topics: []string{"payments"}}
	for _, name := range protocols {
		request.Protocols = append(request.Protocols, Protocol{name, subscription.AppendTo(nil)})
	}
	return request
}

func (r *rig) join(from Identity, protocols ...string) shard.Pending[Joined] {
	return r.Join(joinRequest(from, protocols...))
}

// sync assigns each of the given members its own id.
func (r *rig) sync(from Identity, members ...Identity) shard.Pending[Synced] {
	assignments := map[string][]byte{}
	for _, member := range members {
		assignments[member.Member] = []byte(member.Member)
	}
	return r.Sync(SyncRequest{Group: testGroup, From: from, Assignments: assignments})
}

func (r *rig) heartbeat(from Identity) shard.Pending[struct{}] {
	return r.Heartbeat(HeartbeatRequest{Group: testGroup, From: from})
}

func (r *rig) describe() Description { return answer(r, r.Describe(DescribeRequest{testGroup})) }

// passWithHeartbeats lets time go by while these members stay in touch.
func (r *rig) passWithHeartbeats(d time.Duration, members ...Identity) {
	for ; d > 0; d -= time.Second {
		for _, member := range members {
			r.heartbeat(member)
		}
		r.pass(time.Second)
	}
}

// joinedPair forms the first generation of two members, which may be static.
func (r *rig) joinedPair(instanceA, instanceB string) (leader, follower Identity) {
	first, second := r.join(Identity{Instance: instanceA}), r.join(Identity{Instance: instanceB})
	r.pass(gatherDelay)
	a, b := answer(r, first), answer(r, second)
	leader, follower = Identity{a.Member, instanceA, a.Generation}, Identity{b.Member, instanceB, b.Generation}
	if a.Leader != a.Member {
		return follower, leader
	}
	return leader, follower
}

func (r *rig) stablePair(instanceA, instanceB string) (leader, follower Identity) {
	leader, follower = r.joinedPair(instanceA, instanceB)
	answer(r, r.sync(leader, leader, follower))
	answer(r, r.sync(follower))
	return leader, follower
}

func TestMembersThatStartTogetherShareAGeneration(t *testing.T) {
	r := newRig(t)
	first := r.join(Identity{})
	r.pass(gatherDelay * 2 / 3)
	second := r.join(Identity{})
	r.pass(gatherDelay * 2 / 3)
	wantWaiting(r, first)

	r.pass(gatherDelay)
	a, b := answer(r, first), answer(r, second)
	wantEqual(r, []int32{a.Generation, b.Generation}, []int32{1, 1})
	wantEqual(r, a.Leader, b.Leader)
	wantEqual(r, len(a.Members)+len(b.Members), 2) // only the leader is told of them
}

func TestARebalanceWaitsForAClientThatWasOfferedAnID(t *testing.T) {
	r := newRig(t)
	request := joinRequest(Identity{})
	request.TakesOffer = true
	quick, slow := answer(r, r.Join(request)), answer(r, r.Join(request))
	wantEqual(r, quick.Offer, true)

	joining := r.join(Identity{Member: quick.Member})
	r.pass(sessionTimeout / 2)
	wantWaiting(r, joining)

	r.pass(sessionTimeout / 2)
	wantEqual(r, len(answer(r, joining).Members), 1)
	wantRefusal(r, r.join(Identity{Member: slow.Member}), kerr.UnknownMemberID)
}

func TestJoinsThatCannotWorkAreRefused(t *testing.T) {
	r := newRig(t)
	r.stablePair("", "")
	for _, c := range []struct {
		spoil func(*JoinRequest)
		want  error
	}{
		{func(j *JoinRequest) { j.SessionTimeout = time.Second }, kerr.InvalidSessionTimeout},
		{func(j *JoinRequest) { j.SessionTimeout = time.Hour }, kerr.InvalidSessionTimeout},
		{func(j *JoinRequest) { j.ProtocolType = "connect" }, kerr.InconsistentGroupProtocol},
		{func(j *JoinRequest) { j.Protocols[0].Name = "sticky" }, kerr.InconsistentGroupProtocol},
		{func(j *JoinRequest) { j.Protocols = nil }, kerr.InconsistentGroupProtocol},
		{func(j *JoinRequest) { j.Protocols[0].Metadata = make([]byte, maxMemberBytes+1) }, kerr.InvalidRequest},
		{func(j *JoinRequest) { j.From.Member = "stranger" }, kerr.UnknownMemberID},
	} {
		request := joinRequest(Identity{})
		c.spoil(&request)
		wantRefusal(r, r.Join(request), c.want)
	}
	wantEqual(r, r.describe().State, "Stable")
}

func TestTheProtocolIsTheFavouriteOfThoseThatAllSupport(t *testing.T) {
	r := newRig(t)
	joining := r.join(Identity{}, "custom", "range", "sticky")
	r.join(Identity{}, "custom", "sticky", "range")
	r.join(Identity{}, "sticky", "range")
	r.pass(gatherDelay)
	wantEqual(r, answer(r, joining).Protocol, "sticky")
}

func TestAFollowerGetsItsAssignmentOnceTheLeadersIsStored(t *testing.T) {
	r := newRig(t)
	leader, follower := r.joinedPair("", "")
	syncing := r.sync(follower)
	wantRefusal(r, r.commit(follower, payments(0), 1), kerr.RebalanceInProgress)

	r.sync(leader, leader, follower)
	wantWaiting(r, syncing)
	wantEqual(r, string(answer(r, syncing).Assignment), follower.Member)
}

func TestAMemberMayCommitUntilTheNextGenerationForms(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	r.join(Identity{})
	wantRefusal(r, r.heartbeat(follower), kerr.RebalanceInProgress)
	answer(r, r.commit(follower, payments(0), 1))

	r.join(leader)
	wantEqual(r, answer(r, r.join(follower)).Generation, 2)
	wantRefusal(r, r.commit(follower, payments(0), 2), kerr.IllegalGeneration)
	wantRefusal(r, r.commit(outsider, payments(0), 2), kerr.UnknownMemberID)
}

func TestOnlyALeaderOrANewSubscriptionStartsARebalanceByJoiningAgain(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	wantEqual(r, answer(r, r.join(follower)).Generation, 1)
	answer(r, r.heartbeat(leader))

	r.join(follower, "range", "sticky") // as a cooperative member does, when it owns less
	wantRefusal(r, r.heartbeat(leader), kerr.RebalanceInProgress)

	r = newRig(t)
	leader, follower = r.stablePair("", "")
	r.join(leader)
	wantRefusal(r, r.heartbeat(follower), kerr.RebalanceInProgress)
}

func TestASilentMemberIsExpelled(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	r.passWithHeartbeats(sessionTimeout, follower)
	wantRefusal(r, r.commit(leader, payments(0), 1), kerr.UnknownMemberID)
	wantEqual(r, answer(r, r.join(follower)).Leader, follower.Member)
}

func TestAMemberThatNeverJoinsAgainIsExpelled(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	joining := r.join(leader)
	r.passWithHeartbeats(rebalanceTimeout, follower)
	wantEqual(r, len(answer(r, joining).Members), 1)
}

func TestALeaderThatNeverAssignsIsExpelled(t *testing.T) {
	r := newRig(t)
	leader, follower := r.joinedPair("", "")
	syncing := r.sync(follower)
	r.passWithHeartbeats(rebalanceTimeout, leader)
	wantRefusal(r, syncing, kerr.RebalanceInProgress)
	wantRefusal(r, r.heartbeat(leader), kerr.UnknownMemberID)
}

func TestAPauseOfThisProcessExpelsNobody(t *testing.T) {
	r := newRig(t)
	leader, _ := r.stablePair("", "")
	r.Tick(time.Hour)
	answer(r, r.heartbeat(leader))
}

func TestHeartbeatsTouchNoStore(t *testing.T) {
	r := newRig(t)
	leader, _ := r.stablePair("", "")
	wantEqual(r, r.heartbeat(leader).Ready(), true)
	wantEqual(r, len(r.chain.calls), 0)
}

func TestSeveralMembersLeaveAtOnce(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("a", "b")
	errs := answer(r, r.Leave(LeaveRequest{testGroup, []Identity{
		{Member: "impostor", Instance: leader.Instance}, leader, {Instance: follower.Instance}, {Member: "stranger"},
	}}))
	wantEqual(r, errs, []error{kerr.FencedInstanceID, nil, nil, kerr.UnknownMemberID})
	wantEqual(r, r.describe().State, "Empty")
}

func TestAStaticMemberRestartsUnnoticedAndFencesItsFormerSelf(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("a", "b")
	joined := answer(r, r.join(Identity{Instance: follower.Instance}))
	restarted := Identity{joined.Member, follower.Instance, joined.Generation}
	r.takeOver()

	wantEqual(r, string(answer(r, r.sync(restarted)).Assignment), follower.Member)
	answer(r, r.heartbeat(leader))
	wantRefusal(r, r.heartbeat(follower), kerr.FencedInstanceID)
	wantRefusal(r, r.commit(follower, payments(0), 1), kerr.FencedInstanceID)
}

// librdkafka forgets its member id when its session times out, and may send one more heartbeat. To be fenced is fatal to it.
func TestAStaticMemberThatHasForgottenItsIDIsNotFenced(t *testing.T) {
	r := newRig(t)
	_, follower := r.stablePair("a", "b")
	wantRefusal(r, r.heartbeat(Identity{Instance: follower.Instance, Generation: follower.Generation}), kerr.UnknownMemberID)
	answer(r, r.join(Identity{Instance: follower.Instance}))
}

func TestAStaticLeaderThatRestartsDoesNotAssignAgain(t *testing.T) {
	r := newRig(t)
	leader, _ := r.stablePair("a", "b")
	request := joinRequest(Identity{Instance: leader.Instance})
	wantEqual(r, answer(r, r.Join(request)).Leader, leader.Member) // not its new id

	request.CanSkipAssignment = true
	joined := answer(r, r.Join(request))
	wantEqual(r, []any{joined.Leader, joined.SkipAssignment, len(joined.Members)}, []any{joined.Member, true, 2})
}

func TestAStaticMemberKeepsItsPlaceThroughARebalanceThatItMisses(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("a", "b")
	joining := r.join(follower, "range", "sticky")
	r.passWithHeartbeats(rebalanceTimeout, leader)
	joined := answer(r, joining)
	wantEqual(r, []any{joined.Leader, len(joined.Members)}, []any{follower.Member, 2})
}

func TestATakeoverCausesNoRebalance(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	before := r.describe()
	r.pass(sessionTimeout - time.Second)
	r.takeOver()
	r.pass(sessionTimeout - time.Second)

	answer(r, r.heartbeat(leader))
	answer(r, r.commit(follower, payments(0), 1))
	wantEqual(r, r.describe(), before)
}

func TestAGenerationThatWasNotStoredIsNeverShown(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	joining := r.join(leader)
	r.chain.finishAll()
	r.join(follower) // forms generation 2, in memory
	_, sealed := r.takeOver()
	sealed.finishAll()
	wantRefusal(r, joining, kerr.NotCoordinator)

	wantRefusal(r, r.heartbeat(follower), kerr.RebalanceInProgress)
	r.join(leader)
	wantEqual(r, answer(r, r.join(follower)).Generation, 2)
}

func TestAnOfferThatATakeoverMayHaveLostHoldsNobodyUp(t *testing.T) {
	r := newRig(t)
	request := joinRequest(Identity{})
	request.TakesOffer = true
	offered := answer(r, r.Join(request))
	r.Join(request)
	r.chain.storeOne()
	r.takeOver()

	joining := r.join(Identity{Member: offered.Member})
	r.pass(gatherDelay)
	answer(r, joining)
}

func TestAClassicMemberThatIsSlowToSettleHearsOfARebalanceLateAndLosesNoTimeToJoin(t *testing.T) {
	r := newRig(t)
	leader, slow := r.joinedPair("", "")
	synced := r.Sync(SyncRequest{Group: testGroup, From: slow, SlowToSettle: true})
	r.passWithHeartbeats(settlingTime, leader) // its time runs from the answer
	answer(r, r.sync(leader, leader, slow))
	answer(r, synced)

	newcomer := r.join(Identity{})
	wantRefusal(r, r.heartbeat(leader), kerr.RebalanceInProgress)
	r.join(leader)
	r.pass(settlingTime - maxTickGap)
	answer(r, r.heartbeat(slow))
	r.pass(maxTickGap)
	wantRefusal(r, r.heartbeat(slow), kerr.RebalanceInProgress)

	r.passWithHeartbeats(rebalanceTimeout-time.Second, slow)
	wantWaiting(r, newcomer)
	wantEqual(r, answer(r, r.join(slow)).Generation, slow.Generation+1)
}
