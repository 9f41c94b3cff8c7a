package transaction

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/log/part"
	"driftlog/test/known"
)

func TestAProducerThatAsksForNoEpochGoesOnOnceItHasAbortedWhatTimedOut(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.enlist(p, a)
	r.pass(timeout)
	r.wantSent(part.Check, a)
	r.say(part.Open, p, a)
	r.finish(part.Abort, p, a)
	answer(r, r.end(p, abort))
	if _, err := outcomeOf(r, r.add(p)); err == kerr.ProducerFenced {
		known.Shows(t, "timed-out-and-fenced", "its next transaction gets %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}
