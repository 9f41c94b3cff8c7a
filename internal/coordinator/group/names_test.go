package group

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/log/part"
)

func TestAnOwnerWhoseCatalogIsBehindItsLaneTakesNoCommit(t *testing.T) {
	r := newRig(t)
	r.behind = true
	wantRefusal(r, r.commit(outsider, payments(0), 5), kerr.CoordinatorLoadInProgress)
	wantRefusal(r, r.newWriter(1).pend(5), kerr.CoordinatorLoadInProgress)
	r.behind = false
	wantEqual(r, answer(r, r.commit(outsider, payments(0), 5)), []error{nil})
}

// A deputy that is behind has turned the name into the old topic's id.
func TestNoCommitByNameIsFiledUnderADeletedTopic(t *testing.T) {
	r := newRig(t)
	r.topics.delete("payments")
	r.topics.create("payments", 6)
	commits := []Commit{{Partition: payments(0), Offset: 5, ByName: true}}
	wantEqual(r, answer(r, r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: commits})), []error{kerr.UnknownTopicOrPartition})

	w := r.newWriter(1)
	pending := r.For(&deputy.Origin{Caller: auth.Unrestricted, Connection: w.on}).Pend(PendRequest{
		Group: testGroup, From: outsider, Producer: w.producer, Commits: commits,
	})
	r.chain.finishAll()
	r.say(part.Enlisted, r.wantSent(part.Enlist)[0])
	wantEqual(r, answer(r, pending), []error{kerr.UnknownTopicOrPartition})
}
