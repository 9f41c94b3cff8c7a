package transaction

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/log/part"
)

func TestAnAnsweredCommitIsNeverDescribedAsUnfinished(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.enlist(p, a)
	ended := r.end(p, commit)
	r.chain.flush()
	r.say(part.Closed, p, a)
	wantReady(r, ended, true)
	r.takeOver() // before the part's removal is stored
	wantRefusal(r, r.Describe(DescribeRequest{ledger}), kerr.CoordinatorLoadInProgress)
	wantRefusal(r, ask[[]Listing](r.Coordinator, home, listKind, ListRequest{}), kerr.CoordinatorLoadInProgress)
	r.say(part.Closed, p, a)
	wantEqual(r, answer(r, r.Describe(DescribeRequest{ledger})).State, "CompleteCommit")
}
