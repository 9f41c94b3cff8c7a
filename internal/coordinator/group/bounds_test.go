package group

import (
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

func TestARequestThatRepeatsItselfWritesEachKeyOnce(t *testing.T) {
	r := newRig(t)
	var commits []Commit
	for offset := range int64(1000) {
		commits = append(commits, Commit{Partition: payments(int32(offset % 2)), Offset: offset})
	}
	r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: commits})
	wantEqual(r, len(r.chain.calls[0].records), 3) // with the group's own
	r.chain.finishAll()
	r.takeOver()
	wantEqual(r, answer(r, r.fetch()), commits[len(commits)-2:])
}

func TestANewTopicWaitsForRoomInAFullShard(t *testing.T) {
	r, logged := newRig(t), new(strings.Builder)
	r.logger = slog.New(slog.NewTextHandler(logged, nil))
	r.takeOver()
	a := r.newReader("a")
	a.pattern = new(".*")
	wantEqual(r, a.beat(), 6)
	other := "other"
	for format.ShardOf(other) != testShard {
		other += "!"
	}
	var commits []Commit
	for i := range int32(shard.MaxBytes / maxMetadataChars) {
		commits = append(commits, Commit{Partition: payments(i), Metadata: strings.Repeat("x", maxMetadataChars)})
	}
	for range 2 { // a group that exists has more room
		answer(r, r.Commit(CommitRequest{Group: other, From: outsider, Commits: commits}))
	}

	r.topics.create("refunds", 1000)
	r.pass(2 * ConsumerHeartbeatInterval)
	wantEqual(r, len(answer(r, ask[ConsumerDescription](r.Coordinator, testGroup, ConsumerDescribeRequest{testGroup})).Members[0].Target), 6)
	for range 2 { // the first may be for the commits that did not fit
		logged.Reset()
		r.pass(shard.ShortageInterval)
	}
	wantEqual(r, r.FullShards(), 1)
	wantEqual(r, strings.Count(logged.String(), "group="+testGroup), 1)

	answer(r, ask[struct{}](r.Coordinator, other, DeleteRequest{other}))
	r.pass(2 * ConsumerHeartbeatInterval)
	wantEqual(r, a.beat(), 1006)
	r.pass(2 * shard.ShortageInterval)
	wantEqual(r, r.FullShards(), 0)
}

func TestTheLastGenerationIsFollowedByOneThatLoads(t *testing.T) {
	r := newRig(t)
	r.newReader("a").beat()
	r.machine().groups[testGroup].generation = math.MaxInt32
	b := r.newReader("b")
	b.beat()
	r.takeOver()
	b.beat()
	wantEqual(r, b.Generation, 1)
}

func TestCommitsThatTheStoreDoesNotTakeAreBounded(t *testing.T) {
	r := newRig(t)
	r.maxBytes = 1 << 20
	r.takeOver()
	r.pass(time.Second)
	var last shard.Pending[[]error]
	for offset := range int64(4 * r.maxBytes / maxMetadataChars) {
		last = r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: []Commit{{Partition: payments(0), Offset: offset, Metadata: strings.Repeat("x", maxMetadataChars)}}})
	}
	waiting := 0
	for _, call := range r.chain.calls {
		for _, record := range call.records {
			waiting += len(record.Value)
		}
	}
	if waiting > r.maxBytes+maxMetadataChars {
		t.Errorf("%d bytes wait for the store", waiting)
	}
	wantRefusal(r, last, kerr.CoordinatorLoadInProgress)
	wantEqual(r, answer(r, r.commit(outsider, payments(0), 7)), []error{nil})
}
