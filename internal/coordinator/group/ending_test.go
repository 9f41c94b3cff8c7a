package group

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/log/part"
)

func TestOffsetsThatFollowTheirTransactionsCommitAreNotCommittedWithIt(t *testing.T) {
	r := newRig(t)
	w := r.newWriter(1)
	first := w.pended(5)
	r.say(part.Ending, first)
	wantRefusal(r, w.pend(9), kerr.CoordinatorLoadInProgress)
	r.end(part.Commit, first)
	r.wantStable(5)

	w.producer.Epoch++
	second := w.pended(9)
	r.say(part.Ending, first) // late
	answer(r, w.pend(10))
	r.end(part.Commit, second)
	r.wantStable(10)
}
