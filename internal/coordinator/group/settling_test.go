package group

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
)

func TestAMemberSettlesForLongerWhileTheStoreIsSlow(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.slow = true
	wantEqual(r, []int{a.beat(), b.beat()}, []int{6, 0})
	r.latency = time.Second
	r.pass(settlingTime)
	wantEqual(r, []int{a.beat(), b.beat()}, []int{6, 0})

	r.latency = 0 // what it has asked meanwhile may still be waiting
	r.pass((tripsBeforeAsking+2)*time.Second - settlingTime - maxTickGap)
	wantEqual(r, []int{a.beat(), b.beat()}, []int{6, 0})
	r.pass(maxTickGap)
	wantEqual(r, a.beat(), 3)
}

func TestAClassicMemberHearsOfARebalanceInTimeHoweverSlowTheStoreIs(t *testing.T) {
	r := newRig(t)
	leader, slow := r.joinedPair("", "")
	synced := r.Sync(SyncRequest{Group: testGroup, From: slow, SlowToSettle: true})
	answer(r, r.sync(leader, leader, slow))
	answer(r, synced)
	r.join(Identity{})
	r.join(leader)

	r.latency = time.Hour
	r.passWithHeartbeats(rebalanceTimeout/2-time.Second, slow)
	answer(r, r.heartbeat(slow))
	r.pass(time.Second)
	wantRefusal(r, r.heartbeat(slow), kerr.RebalanceInProgress)
	wantEqual(r, answer(r, r.join(slow)).Generation, slow.Generation+1)
}

func TestAMemberThatIsStillSettlingKeepsItsPartitionsThroughATakeover(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.slow = true
	wantEqual(r, []int{a.beat(), b.beat(), a.beat()}, []int{6, 0, 6})
	r.takeOver()
	r.pass(2 * settlingTime) // in which it has yet to find its coordinator, and so its commits
	wantEqual(r, a.beat(), 6)
	r.pass(settlingTime - maxTickGap)
	wantEqual(r, a.beat(), 6)
	r.pass(maxTickGap)
	wantEqual(r, a.beat(), 3)
}

func TestATakeoverDoesNotDelayAMemberThatHasSettled(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.slow = true
	wantEqual(r, []int{a.beat(), a.beat()}, []int{6, 6})
	r.pass(settlingTime + noteInterval)
	r.takeOver()
	wantEqual(r, []int{b.beat(), a.beat()}, []int{0, 3})
}

func TestTakeoversCannotKeepAClassicMemberSettling(t *testing.T) {
	r := newRig(t)
	leader, slow := r.joinedPair("", "")
	synced := r.Sync(SyncRequest{Group: testGroup, From: slow, SlowToSettle: true})
	answer(r, r.sync(leader, leader, slow))
	answer(r, synced)
	r.join(leader)
	for range min(maxSettlingTime, rebalanceTimeout/2) / time.Second {
		r.takeOver()
		answer(r, r.heartbeat(slow))
		r.join(leader)
		r.pass(time.Second)
	}
	r.takeOver()
	wantRefusal(r, r.heartbeat(slow), kerr.RebalanceInProgress)
	r.join(leader)
	wantEqual(r, answer(r, r.join(slow)).Generation, slow.Generation+1)
}

// tellAgain leaves a member that is slow to settle with 3 partitions, one of which it is to give up.
func (r *rig) tellAgain() *reader {
	_, b, _, given := r.revokeUnclaimed()
	b.slow = true
	r.pass(revocationPatience)
	b.accept(answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: b.Identity, SlowToSettle: true})))
	wantEqual(r, b.owned, given)
	return b
}

func TestAMemberThatIsToldAgainKeepsItsPartitionsThroughATakeover(t *testing.T) {
	r := newRig(t)
	b := r.tellAgain()
	for range 2 {
		r.takeOver()
		wantEqual(r, b.beat(), 3)
	}
	r.pass(settlingTime)
	wantEqual(r, b.beat(), 2)

	r.latency = time.Hour // which must not bring the wait back, now that it is letting go
	r.pass(noteInterval)
	r.takeOver()
	wantEqual(r, len(*answer(r, b.sendBare()).Assignment), 2)
}

func TestTakeoversCannotKeepAMemberThatIsToldAgainFromBeingExpelled(t *testing.T) {
	r := newRig(t)
	b := r.tellAgain()
	earlier := readAsEarlierBuild(t, r.stored[memberKey(watchRecord, testGroup, b.Member)])
	if left := earlier.task.due - r.machine().now; left <= 0 || left > rebalanceTimeout-revocationPatience+joinStates {
		t.Errorf("an earlier build would give it %v to let go", left)
	}
	for range (rebalanceTimeout - revocationPatience + quietTime) / time.Second {
		r.takeOver()
		b.sendBare()
		r.pass(time.Second)
	}
	r.pass(maxTickGap)
	wantRefusal(r, b.sendBare(), kerr.UnknownMemberID)
}

func TestAMemberSettlesWhileSomeNodeReportsItsClientButNotForEver(t *testing.T) {
	for client, keptFor := range map[string]time.Duration{"client": rebalanceTimeout / 2, "another": settlingTime} {
		r := newRig(t)
		leader, slow := r.joinedPair("", "")
		synced := r.Sync(SyncRequest{Group: testGroup, From: slow, SlowToSettle: true})
		answer(r, r.sync(leader, leader, slow))
		answer(r, synced)
		r.join(leader)
		for range keptFor / time.Second {
			answer(r, r.heartbeat(slow))
			r.pass(time.Second)
			r.ReportAskers([]Asker{Client{ID: client}.Asker(), 0})()
		}
		wantRefusal(r, r.heartbeat(slow), kerr.RebalanceInProgress)
		wantEqual(r, answer(r, r.join(slow)).Generation, slow.Generation+1)
	}
}

func TestAMemberGainsNoMoreUntilItHasSettled(t *testing.T) {
	for slow, atOnce := range map[bool]int{true: 6, false: 7} {
		r := newRig(t)
		a := r.newReader("a")
		a.slow = slow
		wantEqual(r, []int{a.beat(), a.beat()}, []int{6, 6})
		r.growPayments()
		r.pass(settlingTime - maxTickGap)
		wantEqual(r, a.beat(), atOnce)
		r.pass(maxTickGap)
		wantEqual(r, a.beat(), 7)
	}
}

func TestAMemberSettlesWhileItMayBeAskingForItsCommitsButNotForEver(t *testing.T) {
	for _, hasTaken := range []bool{true, false} {
		r := newRig(t)
		a, b := r.newReader("a"), r.newReader("b")
		a.slow = true
		if wantEqual(r, []int{a.beat(), b.beat()}, []int{6, 0}); hasTaken {
			a.beat()
		}
		beat := func() int {
			a.accept(answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: a.Identity, SlowToSettle: true, AwaitsCommits: hasTaken})))
			return len(a.owned)
		}
		for range rebalanceTimeout / 2 / time.Second {
			wantEqual(r, beat(), 6)
			r.pass(time.Second)
		}
		wantEqual(r, beat(), map[bool]int{true: 0, false: 3}[hasTaken])
	}
}

func TestOnlyACooperativeMemberHearsOfNoRebalanceWhileItAsksForItsCommits(t *testing.T) {
	for protocol, want := range map[string]error{cooperativeProtocol: nil, "range": kerr.RebalanceInProgress} {
		r := newRig(t)
		joining := r.Join(joinRequest(Identity{}, protocol))
		r.pass(gatherDelay)
		joined := answer(r, joining)
		slow := Identity{Member: joined.Member, Generation: joined.Generation}
		answer(r, r.Sync(SyncRequest{Group: testGroup, From: slow, SlowToSettle: true}))
		r.Join(joinRequest(Identity{}, protocol))
		r.pass(settlingTime)
		wantRefusal(r, r.Heartbeat(HeartbeatRequest{Group: testGroup, From: slow, SlowToSettle: true, AwaitsCommits: true}), want)
		r.pass(settlingTime)
		wantRefusal(r, r.heartbeat(slow), kerr.RebalanceInProgress)
	}
}

func TestAMemberThatJoinsAgainSettlesAgain(t *testing.T) {
	r := newRig(t)
	r.newReader("a").beat()
	a, b := r.newReader("a"), r.newReader("b")
	a.slow = true
	wantEqual(r, []int{a.beat(), b.beat(), a.beat()}, []int{6, 0, 6})
	r.pass(settlingTime)
	wantEqual(r, a.beat(), 3)
}

func TestAMemberThatOutasksItsWaitGivesUpEverythingBeforeItGains(t *testing.T) {
	for name, test := range map[string]struct {
		asksAllAlong bool
		want         int
	}{"it asks all along": {true, 0}, "it has only reconnected": {false, 7}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a := r.newReader("a")
			a.slow = true
			wantEqual(r, []int{a.beat(), a.beat()}, []int{6, 6})
			beat := func(awaitsCommits bool) int {
				a.accept(answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: a.Identity, SlowToSettle: true, AwaitsCommits: awaitsCommits})))
				return len(a.owned)
			}
			for range 2 * maxSettlingTime / settlingTime {
				r.pass(settlingTime)
				wantEqual(r, beat(test.asksAllAlong), 6)
			}
			r.growPayments()
			r.pass(settlingTime)
			wantEqual(r, beat(true), test.want)
			wantEqual(r, a.beat(), 7)
		})
	}
}

func TestACooperativeMemberThatOutasksItsWaitGivesUpEverythingForARound(t *testing.T) {
	r := newRig(t)
	c := &cooperator{r: r, librdkafka: true}
	c.round(0, 1, 2)
	other := r.Join(joinRequest(Identity{}, cooperativeProtocol))
	beat := HeartbeatRequest{Group: testGroup, From: c.Identity, SlowToSettle: true, AwaitsCommits: true}
	for range rebalanceTimeout / 2 / time.Second {
		answer(r, r.Heartbeat(beat))
		r.pass(time.Second)
	}
	wantRefusal(r, r.Heartbeat(beat), kerr.RebalanceInProgress)
	wantEqual(r, c.round(0, 1), nil)
	answer(r, r.Leave(LeaveRequest{Group: testGroup, Members: []Identity{{Member: answer(r, other).Member}}}))
	wantEqual(r, c.round(0, 1), []int32{0, 1})
}

func TestTakeoversCannotKeepADeadMemberThatWasToldAgain(t *testing.T) {
	r := newRig(t)
	b := r.tellAgain()
	r.takeOver()
	due := r.machine().groups[testGroup].watches[b.Member].session.due
	for range 3 {
		r.pass(quietTime)
		r.takeOver()
	}
	wantEqual(r, r.machine().groups[testGroup].watches[b.Member].session.due, due)
}

func TestAMemberThatIsToldAgainKeepsItsPartitionsThroughTakeoversThatItMisses(t *testing.T) {
	for _, silence := range []time.Duration{0, quietTime + noteInterval} {
		r := newRig(t)
		b := r.tellAgain()
		r.pass(silence)
		r.takeOver()
		r.pass(noteInterval)
		r.takeOver()
		wantEqual(r, b.beat(), 3)
		r.pass(settlingTime)
		wantEqual(r, b.beat(), 2)
	}
}

func TestTakeoversCannotKeepAMemberThatIsToldAgainSettling(t *testing.T) {
	r := newRig(t)
	b := r.tellAgain()
	for range min(maxSettlingTime, rebalanceTimeout/2) / time.Second {
		r.takeOver()
		wantEqual(r, b.beat(), 3)
		r.pass(time.Second)
	}
	r.pass(time.Second) // by which the stored end may be late
	r.takeOver()
	wantEqual(r, b.beat(), 2)
}

func TestADeadMemberThatWasToldAgainIsGoneInItsSession(t *testing.T) {
	forEachChurn(t, churnTurns, func(c *churn) {
		b := c.tellAgain()
		member := c.machine().groups[testGroup].membership.(*consumer).members[b.Member]
		member.startTask(time.Hour) // so that only its session can end it
		c.chain.finishAll()
		c.run(stockSession + overrun)
		c.listings()
		wantEqual(c.rig, c.isStored(b.Member), false)
	})
}

// askBesideADeadMember leaves a survivor under KIP-848 that gained 5 s ago and has been asking since, just as another is expelled.
// Its heartbeat returns how many partitions it then has.
func (r *rig) askBesideADeadMember() (beat func() int) {
	a, _ := r.reconciledPair("")
	a.slow = true
	beat = func() int {
		a.accept(answer(r, r.ConsumerHeartbeat(ConsumerHeartbeatRequest{Group: testGroup, From: a.Identity, Owned: new(a.owned), SlowToSettle: true, AwaitsCommits: true})))
		return len(a.owned)
	}
	for left := ConsumerSessionTimeout; left > 0; left -= time.Second {
		if left == 7*time.Second {
			r.growPayments()
			r.growPayments()
		}
		beat()
		r.pass(time.Second)
	}
	wantEqual(r, []bool{len(a.owned) == 4, r.isStored("b")}, []bool{true, false})
	return beat
}

func TestADeadMembersPartitionsDoNotWaitForASurvivorThatIsAsking(t *testing.T) {
	for _, takesOver := range []bool{false, true} {
		r := newRig(t)
		beat := r.askBesideADeadMember()
		if takesOver {
			r.takeOver()
		}
		wantEqual(r, beat(), 8)
	}
}

// settlingCooperators are two members of librdkafka's that have just been told their assignments.
func (r *rig) settlingCooperators() (members [2]Identity) {
	request := joinRequest(Identity{}, cooperativeProtocol)
	joins := []shard.Pending[Joined]{r.Join(request), r.Join(request)}
	r.pass(gatherDelay)
	var syncs []shard.Pending[Synced]
	for i, join := range joins {
		joined := answer(r, join)
		members[i] = Identity{Member: joined.Member, Generation: joined.Generation}
		syncs = append(syncs, r.Sync(SyncRequest{Group: testGroup, From: members[i], SlowToSettle: true}))
	}
	for _, sync := range syncs {
		answer(r, sync)
	}
	return members
}

func TestAClassicSurvivorThatIsAskingHearsOfADeathAtItsNextHeartbeat(t *testing.T) {
	for _, takesOver := range []bool{false, true} {
		r := newRig(t)
		survivor := r.settlingCooperators()[0]
		beat := HeartbeatRequest{Group: testGroup, From: survivor, SlowToSettle: true, AwaitsCommits: true}
		for range sessionTimeout / time.Second {
			answer(r, r.Heartbeat(beat))
			r.ReportAskers([]Asker{Client{ID: "client"}.Asker()})()
			r.pass(time.Second)
		}
		if takesOver {
			r.takeOver()
		}
		wantRefusal(r, r.Heartbeat(beat), kerr.RebalanceInProgress)
		wantEqual(r, r.machine().classicGroup(testGroup).members[survivor.Member].losesAll, false)
	}
}

func TestADeathDoesNotEndAWaitForASlowStore(t *testing.T) {
	r := newRig(t)
	survivor := r.settlingCooperators()[0]
	r.latency = time.Hour
	r.passWithHeartbeats(sessionTimeout+time.Second, survivor)
	wantEqual(r, len(r.describe().Members), 1)
	answer(r, r.heartbeat(survivor))
}

// Until it syncs, the coordinator cannot tell it from one that died as it joined.
func TestAMemberWhoseJoinWasHeldHasAWholeSessionToSync(t *testing.T) {
	r := newRig(t)
	members := r.settlingCooperators()
	asking, paused := members[0], members[1]
	held := r.Join(joinRequest(paused, cooperativeProtocol, "range"))
	for range rebalanceTimeout / 2 / time.Second {
		answer(r, r.Heartbeat(HeartbeatRequest{Group: testGroup, From: asking, SlowToSettle: true, AwaitsCommits: true}))
		r.pass(time.Second)
	}
	wantRefusal(r, r.heartbeat(asking), kerr.RebalanceInProgress)
	asking.Generation = answer(r, r.Join(joinRequest(asking, cooperativeProtocol))).Generation
	paused.Generation = answer(r, held).Generation
	r.passWithHeartbeats(sessionTimeout-time.Second, asking)
	for _, sync := range []shard.Pending[Synced]{r.sync(paused), r.sync(asking)} {
		answer(r, sync)
	}
}
