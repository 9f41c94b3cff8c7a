package group

import (
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

func TestACommitIsNeitherAcknowledgedNorShownUntilItIsStored(t *testing.T) {
	r := newRig(t)
	commit := Commit{Partition: payments(2), Offset: 1 << 40, LeaderEpoch: 7, Metadata: "note"}
	committing := r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: []Commit{commit}})
	fetching := r.fetch()
	wantWaiting(r, committing)
	wantWaiting(r, fetching)

	wantEqual(r, answer(r, committing), []error{nil})
	r.takeOver()
	wantEqual(r, answer(r, r.fetch()), []Commit{commit})
}

func TestPipelinedCommitsKeepTheirOrder(t *testing.T) {
	r := newRig(t)
	for _, offset := range []int64{5, 9, 5, 3} {
		r.commit(outsider, payments(0), offset)
	}
	r.chain.finishAll()
	r.takeOver()
	wantEqual(r, answer(r, r.fetch())[0].Offset, 3)
}

func TestARepeatedCommitWritesNothingButStillWaitsForTheFirst(t *testing.T) {
	r := newRig(t)
	r.commit(outsider, payments(0), 5)
	wantWaiting(r, r.commit(outsider, payments(0), 5))
	wantEqual(r, len(r.chain.calls[1].records), 0)
}

func TestAZombieGivesNoAnswerThatCouldBeStale(t *testing.T) {
	r := newRig(t)
	answer(r, r.commit(outsider, payments(0), 5))
	zombie, sealed := r.takeOver()
	leader, _ := r.stablePair("", "")

	fetching := zombie.Fetch(FetchRequest{Group: testGroup, From: outsider, All: true})
	repeating := zombie.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: []Commit{{Partition: payments(0), Offset: 5}}})
	unknown := zombie.Heartbeat(HeartbeatRequest{Group: testGroup, From: leader})
	sealed.finishAll()
	wantRefusal(r, fetching, kerr.NotCoordinator)
	wantRefusal(r, repeating, kerr.NotCoordinator)
	wantRefusal(r, unknown, kerr.NotCoordinator)
}

func TestClosingAShardAnswersEveryoneWhoWaits(t *testing.T) {
	r := newRig(t)
	joining, fetching := r.join(Identity{}), r.fetch()
	r.Close(testShard)
	wantRefusal(r, joining, kerr.NotCoordinator)
	wantRefusal(r, fetching, kerr.NotCoordinator)
	wantRefusal(r, r.fetch(), kerr.NotCoordinator)
}

func TestADeletionThatIsStoredDuringAHandOverIsAcknowledged(t *testing.T) {
	r := newRig(t)
	answer(r, r.commit(outsider, payments(0), 5))
	deleting, fetching := r.Delete(DeleteRequest{testGroup}), r.fetch()
	r.chain.refuse(1)
	wantWaiting(r, deleting)
	answer(r, deleting)
	wantRefusal(r, fetching, kerr.NotCoordinator)
	wantRefusal(r, r.fetch(), kerr.NotCoordinator)
}

func TestNothingIsAcknowledgedThatFollowsARefusedWrite(t *testing.T) {
	r := newRig(t)
	first, repeat := r.commit(outsider, payments(0), 5), r.commit(outsider, payments(0), 5)
	r.chain.refuse(0)
	wantRefusal(r, first, kerr.NotCoordinator)
	wantRefusal(r, repeat, kerr.NotCoordinator)
}

// hastyChain calls back before it returns, after doing something else to the coordinator.
type hastyChain struct{ meanwhile func() }

func (c hastyChain) Confirm(_ format.Shard, done func(error)) { done(nil) }

func (c hastyChain) Write(_ []format.ShardRecord, done func(error)) {
	c.meanwhile()
	done(nil)
}

func TestAChainMayCallBackBeforeItReturns(t *testing.T) {
	r := newRig(t)
	var fetching shard.Pending[[]Commit]
	r.Open(testShard, nil, hastyChain{func() { fetching = r.fetch() }})
	answer(r, r.commit(outsider, payments(0), 1))
	wantEqual(r, len(answer(r, fetching)), 1)

	r.Open(testShard, nil, hastyChain{func() { r.Close(testShard) }})
	wantRefusal(r, r.commit(outsider, payments(0), 1), kerr.NotCoordinator)
}

func TestAShardWithADamagedRecordIsNotServed(t *testing.T) {
	r := newRig(t)
	answer(r, r.commit(outsider, payments(0), 5))
	r.stored[commitKey(testGroup, payments(0))] = []byte{recordVersion}
	r.takeOver()
	wantRefusal(r, r.fetch(), kerr.NotCoordinator)
}

func TestACommitsMetadataIsLimitedInCharactersAsKafkaCountsThem(t *testing.T) {
	for character, most := range map[string]int{"x": 4096, "é": 4096, "語": 4096, "🦅": 2048, "\xff": 4096} {
		r := newRig(t)
		longest := Commit{Partition: payments(0), Metadata: strings.Repeat(character, most)}
		tooLong := Commit{Partition: payments(1), Metadata: longest.Metadata + "x"}
		wantEqual(r, answer(r, r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: []Commit{longest, tooLong}})), []error{nil, kerr.OffsetMetadataTooLarge})
		r.takeOver()
		wantEqual(r, answer(r, r.Fetch(FetchRequest{Group: testGroup, From: outsider, All: true})), []Commit{longest})
	}
}

func TestAFullShardTakesOnlyCommitsThatDoNotGrowIt(t *testing.T) {
	r := newRig(t)
	largest := strings.Repeat("x", maxMetadataChars)
	commits := []Commit{{Partition: payments(0), Metadata: largest + "x"}}
	for i := range int32(shard.MaxBytes / maxMetadataChars) {
		commits = append(commits, Commit{Partition: payments(i), Metadata: largest})
	}
	errs := answer(r, r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: commits}))
	wantEqual(r, []error{errs[0], errs[1], errs[len(errs)-1]}, []error{kerr.OffsetMetadataTooLarge, nil, kerr.InvalidCommitOffsetSize})

	answer(r, r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: commits})) // a group that exists has more room

	r.takeOver()
	commits[1].Offset = 1 << 50
	errs = answer(r, r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: []Commit{commits[1], commits[len(commits)-1]}}))
	wantEqual(r, errs, []error{nil, kerr.InvalidCommitOffsetSize})
}

func TestShardsTogetherKeepToTheNodesMemory(t *testing.T) {
	const maxBytes = 1 << 20
	r, full := newRig(t), 0
	r.maxBytes = maxBytes
	r.takeOver()
	other := "other"
	for format.ShardOf(other) == testShard {
		other += "!"
	}
	r.Open(format.ShardOf(other), nil, r.chain)
	commit := func(group string, partition int32) error {
		r.Tick(0)
		commits := []Commit{{Partition: payments(partition), Metadata: strings.Repeat("x", maxMetadataChars)}}
		return answer(r, r.Commit(CommitRequest{Group: group, From: outsider, Commits: commits}))[0]
	}
	for commit(testGroup, int32(full)) == nil {
		full++
	}
	if full*maxMetadataChars > maxBytes {
		t.Fatalf("one shard took %d large commits", full)
	}
	wantEqual(r, []error{commit(other, 0), commit(other, 1)}, []error{nil, kerr.InvalidCommitOffsetSize})
}

func TestCommitsGoWithADeletedTopicButNotWithOneThatIsNotKnownYet(t *testing.T) {
	r := newRig(t)
	notKnownYet := format.Partition{Topic: 3}
	r.commit(outsider, payments(0), 5)
	r.commit(outsider, notKnownYet, 6)
	r.topics.delete("payments")
	r.topics.create("payments", 6)
	r.pass(expiryInterval)
	r.takeOver()
	wantEqual(r, answer(r, r.fetch()), []Commit{{Partition: notKnownYet, Offset: 6}})
}

func TestCommitsGoWithATopicThatNoSweepEverSaw(t *testing.T) {
	r := newRig(t)
	answer(r, r.commit(outsider, format.Partition{Topic: r.topics.create("refunds", 1).ID}, 5))
	r.topics.delete("refunds")
	r.pass(expiryInterval)
	wantEqual(r, len(answer(r, r.fetch())), 0)
}

func TestAGroupIsDroppedOnlyAfterAMonthOfKnownIdleness(t *testing.T) {
	r := newRig(t)
	expireAfter := func(d time.Duration) int {
		r.storeTime = r.storeTime.Add(d)
		r.takeOver()
		r.pass(expiryInterval + noteInterval)
		return len(r.listings())
	}
	known := r.storeTime
	r.storeTime = time.Time{}
	r.takeOver()
	answer(r, r.commit(outsider, payments(0), 5))
	r.storeTime = known
	wantEqual(r, expireAfter(2*CommitRetention), 1)
	wantEqual(r, expireAfter(CommitRetention-time.Hour), 1)
	answer(r, r.commit(outsider, payments(0), 5))
	wantEqual(r, expireAfter(CommitRetention-time.Hour), 1)
	wantEqual(r, expireAfter(2*time.Hour), 0)
	wantEqual(r, len(r.stored), 0)
}

func TestCommitsExpireOnlyWhenBothClocksAgree(t *testing.T) {
	const off = 5 * time.Hour
	for _, skews := range [][2]time.Duration{{-off, 0}, {0, off}} {
		r := newRig(t)
		began := r.storeTime
		listedAt := func(d, skew time.Duration) int {
			r.storeTime, r.skew = began.Add(d+skew), store.Skew(skew)
			r.takeOver()
			r.pass(expiryInterval + noteInterval)
			return len(r.listings())
		}
		listedAt(0, skews[0])
		answer(r, r.commit(outsider, payments(0), 5))
		wantEqual(r, listedAt(CommitRetention-time.Hour, skews[1]), 1)
		wantEqual(r, listedAt(CommitRetention+time.Hour, skews[1]), 0)
	}
}

func TestOneDateInTheFutureDropsNoCommits(t *testing.T) {
	r := newRig(t)
	r.pass(expiryInterval)
	answer(r, r.commit(outsider, payments(0), 5))
	for _, step := range []time.Duration{2 * CommitRetention, -2 * CommitRetention} {
		r.storeTime = r.storeTime.Add(step)
		r.pass(expiryInterval)
	}
	wantEqual(r, len(answer(r, r.fetch())), 1)
}

func TestAGroupWithMembersIsNeverDropped(t *testing.T) {
	r := newRig(t)
	leader, follower := r.stablePair("", "")
	answer(r, r.commit(leader, payments(0), 5))
	r.storeTime = r.storeTime.Add(2 * CommitRetention)
	r.passWithHeartbeats(2*expiryInterval, leader, follower)
	wantEqual(r, len(answer(r, r.fetch())), 1)
}

func TestOnlyAnEmptyGroupCanBeDeleted(t *testing.T) {
	r := newRig(t)
	wantRefusal(r, r.Delete(DeleteRequest{testGroup}), kerr.GroupIDNotFound)
	leader, follower := r.stablePair("", "")
	r.commit(leader, payments(0), 5)
	wantRefusal(r, r.Delete(DeleteRequest{testGroup}), kerr.NonEmptyGroup)

	r.Leave(LeaveRequest{testGroup, []Identity{leader, follower}})
	answer(r, r.Delete(DeleteRequest{testGroup}))
	r.pass(noteInterval) // for the clock to go
	wantEqual(r, len(r.stored), 0)
}

func TestCommitsCanBeDeletedOnlyInTopicsThatNobodyReads(t *testing.T) {
	r := newRig(t)
	refunds := format.Partition{Topic: r.topics.create("refunds", 1).ID}
	leader, _ := r.stablePair("", "")
	r.commit(leader, payments(0), 5)
	r.commit(leader, refunds, 6)

	errs := answer(r, r.DeleteCommits(DeleteCommitsRequest{testGroup, []format.Partition{payments(0), refunds}}))
	wantEqual(r, errs, []error{kerr.GroupSubscribedToTopic, nil})
	wantEqual(r, answer(r, r.fetch()), []Commit{{Partition: payments(0), Offset: 5}})
}

func TestAMemberThatWaitsOnItsCommitsHurriesTheOwnerThroughADeputyToo(t *testing.T) {
	r := newRig(t)
	pass := func(commit CommitRequest) (hurried bool) {
		r.hurriedUntil, commit.Group, commit.Commits = time.Time{}, testGroup, []Commit{{Partition: payments(0)}}
		r.Take(testShard, r.origin, encodeRequest(commit)).Begin()
		return r.hurriedUntil.Equal(r.storeTime.Add(SerialPeriod))
	}
	stranger := Identity{Member: "stranger", Generation: 1}
	got := []bool{pass(CommitRequest{From: outsider}), pass(CommitRequest{From: outsider, Serial: true}), pass(CommitRequest{From: stranger, Serial: true})}
	wantEqual(r, got, []bool{false, true, false})
}
