package group

import (
	"maps"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/shard"
	"driftlog/test/known"
)

func TestAStaticMemberThatRestartsBetweenCooperativeRoundsBringsOnTheSecond(t *testing.T) {
	assignment := func(partitions ...int32) []byte {
		return (&kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "payments", Partitions: partitions}}}).AppendTo(nil)
	}
	for want, ofOther := range map[string][]byte{"PreparingRebalance": assignment(), "Stable": assignment(1)} {
		r := newRig(t)
		r.topics.delete("payments") // so that only what the member owned can call for a round
		request := joinRequest(Identity{Instance: "a"})
		request.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{
			Version: 1, Topics: []string{"payments"},
			OwnedPartitions: []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: "payments", Partitions: []int32{0, 1}}},
		}).AppendTo(nil)
		first, second := r.Join(request), r.join(Identity{Instance: "b"})
		r.pass(gatherDelay)
		a, b := answer(r, first), answer(r, second)
		answer(r, r.Sync(SyncRequest{
			Group: testGroup, From: Identity{Member: a.Leader, Generation: a.Generation},
			Assignments: map[string][]byte{a.Member: assignment(0), b.Member: ofOther},
		}))

		r.takeOver()
		r.join(Identity{Instance: "a"})
		wantEqual(r, r.listings()[0].State, want)
	}
}

// Before JoinGroup v4 a client learns its id only with its generation, so after each takeover it joins as a new member.
func TestAnOlderClientsJoinLeavesNobodyForTheNextOwnerToWaitFor(t *testing.T) {
	r := newRig(t)
	r.stablePair("", "") // which then die
	for passed := time.Duration(0); passed < 3*sessionTimeout; passed += sessionTimeout / 2 {
		r.takeOver()
		join := r.join(Identity{})
		if r.pass(sessionTimeout / 2); join.Ready() {
			joined := answer(r, join)
			bytes := r.machine().state.Bytes()
			r.takeOver()
			wantEqual(r, r.machine().state.Bytes(), bytes)
			answer(r, r.sync(Identity{Member: joined.Member, Generation: joined.Generation}))
			return
		}
	}
	t.Fatal("it got no generation")
}

// outage leaves the shard with no owner for a while, in the sight of the node that then takes it.
func (r *rig) outage(d time.Duration) {
	r.Close(testShard)
	r.pass(d)
	r.opens++
	r.chain = &fakeChain{stored: r.stored}
	r.Open(testShard, maps.Clone(r.stored), r.chain)
}

// soleMember has stock timeouts.
func (r *rig) soleMember() (request JoinRequest, member Identity) {
	request = joinRequest(Identity{})
	request.SessionTimeout, request.RebalanceTimeout = stockSession, 5*time.Minute
	joining := r.Join(request)
	r.pass(gatherDelay)
	joined := answer(r, joining)
	member = Identity{Member: joined.Member, Generation: joined.Generation}
	answer(r, r.sync(member, member))
	return request, member
}

func (r *rig) timeUntilAnswered(join shard.Pending[Joined]) (waited time.Duration) {
	for ; !join.Ready() && waited < time.Hour; waited += time.Second {
		r.pass(time.Second)
	}
	return waited
}

func TestAGroupDoesNotWaitASessionForAnIDThatItsClientForgotInAnOutage(t *testing.T) {
	r := newRig(t)
	again, _ := r.soleMember()
	r.outage(70 * time.Second)
	switch waited := r.timeUntilAnswered(r.Join(again)); {
	case waited > stockSession+time.Second:
		t.Errorf("the join took %v", waited)
	case waited > quietTime+time.Second:
		known.Shows(t, "forgotten-id", "the join took %v", waited)
	}
}

// Members on one host with the stock client.id look alike. This one is backing off, or waiting at a frozen node.
func TestANamesakeThatTurnsUpLateAfterAnOutageKeepsItsPlace(t *testing.T) {
	r := newRig(t)
	request, member := r.soleMember()
	r.outage(70 * time.Second)
	newcomer := r.Join(request)
	r.pass(stockSession - maxTakeoverGap - 2*time.Second)
	wantWaiting(r, newcomer)
	wantRefusal(r, r.heartbeat(member), kerr.RebalanceInProgress)
	request.From.Member = member.Member
	wantEqual(r, len(answer(r, r.Join(request)).Members), 2)
}
