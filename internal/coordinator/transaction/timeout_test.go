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

func TestAProducerMayBeSendingOffsetsFromItsAddUntilItIsHeardToGetFurther(t *testing.T) {
	r := newRig(t)
	want := func(when string, may bool) {
		if got := answer(r, r.Describe(DescribeRequest{ID: r.listing().ID})).MayBeSendingOffsets; got != may {
			t.Errorf("%s: %v", when, got)
		}
	}
	offsets := part.Name{Place: part.Place{Group: "readers"}}
	p := r.start()
	want("at its start", false)
	r.enlist(p, a)
	want("with only a partition", false)
	answer(r, r.add(p, offsets))
	want("with a group", true)
	r.takeOver()
	want("at the next owner", true)
	r.pass(timeout)
	r.wantSent(part.Check, a)
	r.say(part.Open, p, a)
	r.finish(part.Abort, p, a)
	want("after its timeout", true)
	r.start()
	want("once another has started", false)
}
