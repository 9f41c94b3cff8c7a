package group

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/log/chain"
)

const (
	stockSession   = 45 * time.Second
	stockHeartbeat = 3 * time.Second
	churnStep      = 50 * time.Millisecond
	churnSeeds     = 12
	// slowestFailover is the longest that docs/failover.md allows a lane to have no owner.
	slowestFailover = 2500 * time.Millisecond
	// frozenWait is how long stock Java waits for an answer from a frozen coordinator.
	frozenWait = 30 * time.Second
)

// A churn replaces the owner again and again, in virtual time. Each owner's last writes are lost.
type churn struct {
	*rig
	random *rand.Rand
	// turn is the time from one owner's end to the next one's, and gap how much of it has no owner.
	turn time.Duration
	gap  func() time.Duration
	// frozen is called when an owner ends, if it is set.
	frozen func()

	now, endsAt, opensAt time.Duration
	members              []*churnMember
}

// A churnMember does its part at each interval, or as soon after that as there is an owner. It
// tries again if the owner ends without answering.
type churnMember struct {
	act          func()
	interval, at time.Duration
	unanswered   bool
}

func (r *rig) newChurn(seed uint64, turn time.Duration) *churn {
	c := &churn{rig: r, random: rand.New(rand.NewPCG(seed, 0)), turn: turn}
	c.gap = func() time.Duration { return churnStep + c.upTo(min(slowestFailover, turn*2/3)) }
	c.endsAt = c.upTo(turn)
	r.storeTime = r.storeTime.Add(c.upTo(time.Second))
	return c
}

func (c *churn) upTo(d time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(d/churnStep))) * churnStep
}

func (c *churn) every(interval time.Duration, act func()) *churnMember {
	c.members = append(c.members, &churnMember{act: act, interval: interval, at: c.now + c.upTo(interval)})
	return c.members[len(c.members)-1]
}

func (c *churn) step() {
	c.now, c.storeTime = c.now+churnStep, c.storeTime.Add(churnStep)
	if c.now >= c.endsAt {
		c.Close(testShard)
		c.chain.calls = nil
		c.opensAt, c.endsAt = c.now+c.gap(), c.now+c.turn
		for _, member := range c.members {
			if member.unanswered && member.at != chain.Never {
				member.at = c.now
			}
		}
		if c.frozen != nil {
			c.frozen()
		}
	}
	if c.now == c.opensAt {
		c.takeOver()
	}
	if c.now <= c.opensAt {
		return
	}
	c.chain.finishAll()
	c.Tick(churnStep)
	for _, member := range c.members {
		calls := len(c.chain.calls)
		if c.now >= member.at {
			member.at = c.now + member.interval
			member.act()
		}
		member.unanswered = len(c.chain.calls) > calls
	}
}

func (c *churn) run(d time.Duration) {
	for end := c.now + d; c.now < end || c.now <= c.opensAt; {
		c.step()
	}
}

// timeUntilGone runs until the store has no record of a member.
func (c *churn) timeUntilGone(member string) time.Duration {
	start := c.now
	for c.isStored(member) && c.now-start < time.Hour {
		c.step()
	}
	return c.now - start
}

func (r *rig) isStored(member string) bool {
	return slices.ContainsFunc([]recordKind{offerRecord, classicMemberRecord, consumerMemberRecord},
		func(kind recordKind) bool { return r.stored[memberKey(kind, testGroup, member)] != nil })
}

func (r *rig) wantBetween(what string, got, least, most time.Duration) {
	r.t.Helper()
	if got < least || got > most {
		r.t.Fatalf("%s after %v, want %v to %v", what, got, least, most)
	}
}

// stockPair is two members with stock sessions, and the heartbeat of each.
type stockPair func(*rig) (ids [2]string, beats [2]func())

func classicPair(instanceA, instanceB string) stockPair {
	return func(r *rig) (ids [2]string, beats [2]func()) {
		var joins [2]shard.Pending[Joined]
		members := [2]Identity{{Instance: instanceA}, {Instance: instanceB}}
		for i, member := range members {
			request := joinRequest(member)
			request.SessionTimeout, request.RebalanceTimeout = stockSession, 5*time.Minute
			joins[i] = r.Join(request)
		}
		r.pass(gatherDelay)
		for i := range members {
			joined := answer(r, joins[i])
			members[i].Member, members[i].Generation = joined.Member, joined.Generation
			r.sync(members[i], members[:]...)
			ids[i], beats[i] = joined.Member, func() { r.heartbeat(members[i]) }
		}
		r.chain.finishAll()
		return ids, beats
	}
}

func consumerPair(instance string) stockPair {
	return func(r *rig) ([2]string, [2]func()) {
		a, b := r.reconciledPair(instance)
		return [2]string{a.Member, b.Member}, [2]func(){func() { a.send() }, func() { b.send() }}
	}
}

var stockPairs = map[string]stockPair{
	"classic": classicPair("", ""), "classic static": classicPair("a", "b"),
	"consumer": consumerPair(""), "consumer static": consumerPair("b"),
}

func forEachChurn(t *testing.T, turns []time.Duration, test func(*churn)) {
	for _, turn := range turns {
		for seed := range uint64(churnSeeds) {
			t.Run(fmt.Sprintf("term=%v/seed=%d", turn, seed), func(t *testing.T) { test(newRig(t).newChurn(seed, turn)) })
		}
	}
}

func forEachPair(t *testing.T, turns []time.Duration, test func(c *churn, ids [2]string, members [2]*churnMember)) {
	for name, pair := range stockPairs {
		t.Run(name, func(t *testing.T) {
			forEachChurn(t, turns, func(c *churn) {
				ids, beats := pair(c.rig)
				test(c, ids, [2]*churnMember{c.every(stockHeartbeat, beats[0]), c.every(stockHeartbeat, beats[1])})
			})
		})
	}
}

var churnTurns = []time.Duration{time.Second, 3 * time.Second, 7 * time.Second, 20 * time.Second}

const (
	// overrun is the most that churn adds to a timeout: a takeover before the deadline was stored,
	// and the rounding of a date.
	overrun = quietTime + noteInterval + slowestFailover + time.Second
	// lateness adds the wait for an owner, and for the next heartbeat of whoever is to be told.
	lateness = overrun + slowestFailover + stockHeartbeat
)

func TestADeadMemberIsGoneInItsSessionHoweverOftenTheOwnerChanges(t *testing.T) {
	forEachPair(t, churnTurns, func(c *churn, ids [2]string, members [2]*churnMember) {
		c.run(c.upTo(time.Minute))
		members[1].act()
		members[1].at = chain.Never
		c.chain.finishAll()
		died := c.now
		c.run(stockSession - time.Second - slowestFailover - churnStep)
		wantEqual(c.rig, c.isStored(ids[1]), true)

		c.run(died + stockSession + overrun - c.now)
		c.listings()
		wantEqual(c.rig, []bool{c.isStored(ids[0]), c.isStored(ids[1])}, []bool{true, false})
	})
}

func TestTheHeartbeatsOfOthersAreEnoughToExpelADeadMember(t *testing.T) {
	forEachPair(t, churnTurns, func(c *churn, ids [2]string, members [2]*churnMember) {
		members[1].at = chain.Never
		c.wantBetween("gone", c.timeUntilGone(ids[1]), stockSession-time.Second, stockSession+lateness)
	})
}

func TestALiveMemberOutlastsAnyNumberOfTakeovers(t *testing.T) {
	forEachPair(t, churnTurns, func(c *churn, ids [2]string, members [2]*churnMember) {
		// One of the two needs as long as stock Java to give up on each owner that has answered it.
		slow, beat, answered := members[1], members[1].act, true
		slow.act = func() {
			beat()
			c.chain.finishAll()
			answered = true
		}
		c.frozen = func() {
			if answered {
				slow.at, answered = slow.at+frozenWait, false
			}
		}
		c.run(5 * time.Minute)
		wantEqual(c.rig, []bool{c.isStored(ids[0]), c.isStored(ids[1])}, []bool{true, true})
	})
}

func TestAGroupThatWaitedOnTwoFrozenOwnersInARowLosesNobody(t *testing.T) {
	forEachPair(t, churnTurns[2:], func(c *churn, ids [2]string, members [2]*churnMember) {
		c.frozen = func() {
			members[0].at += 2 * frozenWait
			members[1].at += 2 * frozenWait
			c.frozen = nil
		}
		for c.frozen != nil {
			c.step()
		}
		c.run(2*frozenWait - time.Second)
		c.endsAt = chain.Never
		c.run(stockSession)
		wantEqual(c.rig, []bool{c.isStored(ids[0]), c.isStored(ids[1])}, []bool{true, true})
	})
}

func TestAnOutageCostsASilentMemberOnlyAFailover(t *testing.T) {
	forEachPair(t, []time.Duration{time.Hour}, func(c *churn, ids [2]string, members [2]*churnMember) {
		const silent, outage = 20 * time.Second, 10 * time.Minute
		c.endsAt, c.gap = silent, func() time.Duration { return outage }
		members[1].act()
		members[1].at = chain.Never
		c.wantBetween("gone", c.timeUntilGone(ids[1])-outage, stockSession-maxTakeoverGap, stockSession+stockHeartbeat)
	})
}

func TestAGroupThatHasWhollyDiedIsEmptyToWhoeverAsks(t *testing.T) {
	forEachPair(t, churnTurns[1:], func(c *churn, ids [2]string, members [2]*churnMember) {
		members[0].at, members[1].at = chain.Never, chain.Never
		c.run(stockSession + overrun)
		wantEqual(c.rig, c.listings()[0].State, "Empty")
	})
}

func TestAGroupThatHasWhollyDiedIsForgottenThoughNobodyAsks(t *testing.T) {
	forEachPair(t, churnTurns[1:2], func(c *churn, ids [2]string, members [2]*churnMember) {
		members[0].at, members[1].at = chain.Never, chain.Never
		c.wantBetween("gone", c.timeUntilGone(ids[0]), stockSession, stockSession+maxOverdue+lateness)
		c.run(bareGroupRetention + 3*expiryInterval)
		wantEqual(c.rig, len(c.stored), 0)
	})
}

func TestTheTimeToJoinRunsOnThroughTakeovers(t *testing.T) {
	for _, instance := range []string{"", "static"} {
		forEachChurn(t, churnTurns[1:], func(c *churn) {
			leader, follower := c.stablePair("", instance)
			if leader.Instance != "" {
				leader, follower = follower, leader
			}
			c.every(time.Second, func() { c.heartbeat(follower) })
			joining := c.join(leader, "range", "sticky")
			c.chain.finishAll()
			var joined Joined
			c.every(4*churnStep, func() {
				if joining.Ready() && joined.Generation == 0 {
					if joined, _ = joining.Wait(t.Context()); joined.Generation == 0 {
						joining = c.join(leader, "range", "sticky")
					}
				}
			})
			for joined.Generation == 0 && c.now < time.Hour {
				c.step()
			}
			c.wantBetween("a generation", c.now, rebalanceTimeout-time.Second, rebalanceTimeout+lateness)
			wantEqual(c.rig, []bool{c.isStored(leader.Member), c.isStored(follower.Member)}, []bool{true, instance != ""})
		})
	}
}

func TestAMemberThatJoinedInTimeHasTimeToJoinTheNextOwner(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	r.join(Identity{})
	r.passWithHeartbeats(rebalanceTimeout-2*time.Second, leader, follower)
	r.join(leader)
	r.chain.finishAll()
	r.takeOver()
	r.passWithHeartbeats(sessionTimeout-time.Second, follower)
	wantEqual(r, []bool{r.isStored(leader.Member), r.isStored(follower.Member)}, []bool{true, false})
}

func TestTheTimeToAssignRunsOnThroughTakeovers(t *testing.T) {
	forEachChurn(t, churnTurns[1:], func(c *churn) {
		leader, follower := c.joinedPair("", "")
		c.every(time.Second, func() { c.heartbeat(leader) })
		c.every(time.Second, func() { c.sync(follower) })
		c.wantBetween("gone", c.timeUntilGone(leader.Member), rebalanceTimeout-time.Second, rebalanceTimeout+lateness)
		wantEqual(c.rig, c.isStored(follower.Member), true)
	})
}

func TestTheTimeToRevokeRunsOnThroughTakeovers(t *testing.T) {
	forEachChurn(t, churnTurns, func(c *churn) {
		a, b := c.newReader("a"), c.newReader("b")
		a.beat()
		b.beat()
		answer(c.rig, a.sendBare())
		c.every(time.Second, func() { a.sendBare() })
		c.every(time.Second, func() { b.send() })
		c.wantBetween("gone", c.timeUntilGone(a.Member), rebalanceTimeout-time.Second, rebalanceTimeout+lateness)
	})
}

func TestAnOfferLapsesThroughTakeovers(t *testing.T) {
	forEachChurn(t, churnTurns, func(c *churn) {
		request := joinRequest(Identity{})
		request.TakesOffer = true
		leader, _ := c.stablePair("", "")
		offered := answer(c.rig, c.Join(request))
		c.every(time.Second, func() { c.heartbeat(leader) })
		c.wantBetween("gone", c.timeUntilGone(offered.Member), sessionTimeout-time.Second, sessionTimeout+lateness)
	})
}

func TestAHealthyGroupWritesNothing(t *testing.T) {
	forEachPair(t, []time.Duration{time.Hour}, func(c *churn, _ [2]string, _ [2]*churnMember) {
		c.endsAt = time.Second
		c.run(lateness)
		for end := c.now + 3*expiryInterval; c.now < end; c.step() {
			wantEqual(c.rig, slices.ContainsFunc(c.chain.calls, func(call chainCall) bool { return len(call.records) > 0 }), false)
		}
	})
}

func TestAMemberThatWasLongSilentIsAnsweredOnlyOnceThatIsForgotten(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	r.passWithHeartbeats(sessionTimeout-time.Second, follower)
	beat := r.heartbeat(leader)
	wantWaiting(r, beat)
	answer(r, beat)
	r.takeOver()
	r.passWithHeartbeats(sessionTimeout-time.Second, follower)
	answer(r, r.heartbeat(leader))
}

func TestStoringADeadlineTakesNoMoreOfAShardsRoom(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	before := r.machine().state.Bytes()
	for range 3 {
		r.takeOver()
		r.passWithHeartbeats(sessionTimeout/5, leader)
		wantEqual(r, r.machine().state.Bytes(), before)
	}
	r.passWithHeartbeats(sessionTimeout/2, leader)
	wantRefusal(r, r.heartbeat(follower), kerr.UnknownMemberID)
}

func TestAWrongDateCostsASessionOnlyAFailover(t *testing.T) {
	for _, jump := range []time.Duration{CommitRetention, -CommitRetention} {
		r := newRig(t)
		leader, follower := r.stablePair("", "")
		r.passWithHeartbeats(quietTime+noteInterval, follower)
		r.storeTime = r.storeTime.Add(jump)
		r.takeOver()
		r.heartbeat(follower)
		r.pass(maxTickGap)
		wantEqual(r, len(r.describe().Members), 2)
		r.passWithHeartbeats(sessionTimeout-quietTime, follower)
		wantEqual(r, r.isStored(leader.Member), false)
	}
}
