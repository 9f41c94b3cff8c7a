package group

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
)

func TestACommitThatWasTakenToMoveForwardIsRefusedIfAnotherHasPassedIt(t *testing.T) {
	r := newRig(t)
	furthest := FetchRequest{Group: testGroup, From: outsider, Partitions: []format.Partition{payments(0)}, Furthest: true}
	forwardTo := func(offset int64) error {
		pending := r.Commit(CommitRequest{Group: testGroup, From: outsider, Commits: []Commit{{Partition: payments(0), Offset: offset, OnlyForward: true}}})
		r.chain.finishAll()
		_, err := pending.Wait(t.Context())
		return err
	}
	r.commit(outsider, payments(0), 9)
	if !r.Fetch(furthest).Ready() {
		t.Error("the question waits for the store")
	}
	wantEqual(r, []error{forwardTo(8), forwardTo(9), forwardTo(10)}, []error{kerr.CoordinatorLoadInProgress, nil, nil})
	wantEqual(r, answer(r, r.fetch()), []Commit{{Partition: payments(0), Offset: 10}})
}
