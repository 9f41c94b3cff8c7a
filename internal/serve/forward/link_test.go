package forward

import (
	"testing"
	"time"

	"driftlog/internal/timing"
)

// A far owner takes so long over a handshake, and then over the hello. Each new link takes as long again.
func TestAFarOwnerIsLinkedToInTheEnd(t *testing.T) {
	for _, c := range []struct{ handshake, hello time.Duration }{
		{700 * time.Millisecond, 350 * time.Millisecond}, {100 * time.Millisecond, 1400 * time.Millisecond}, {850 * time.Millisecond, 3 * time.Second},
	} {
		r := newRig(t, routes{owner: alice})
		o := r.owners[alice]
		o.silent = true
		r.follow(routes{owner: alice, standby: alice})
		for tries := 0; !o.link.up; tries++ {
			if tries > mostDoublings {
				t.Fatalf("%+v: no link is up after %v", c, r.now)
			}
			l := o.link
			r.wait(c.handshake)
			hello := r.core.Gather(l, nil)
			for end := r.now + c.hello; r.now < end && !l.over; {
				r.wait(timing.Tick)
			}
			if !l.over {
				inlet, err := o.intake.Open(self.ID, hello[HeaderBytes:], func() {})
				r.must(err)
				r.must(r.core.Received(l, inlet.Gather(nil)[HeaderBytes:]))
			}
		}
		l := o.link
		if r.wait(linkSilence + timing.Tick); !l.over {
			t.Errorf("%+v: once it is up, a silent link outlasts %v", c, linkSilence)
		}
	}
}

func TestAnOwnerKnowsWhetherItOwesAnAnswerToABatchWithoutIdempotence(t *testing.T) {
	r := newRig(t, routes{owner: alice})
	server := &Server{intake: r.owners[alice].intake}
	r.append(plain, idempotent)
	if !server.OwesPlainAnswers() {
		t.Error("it owes none while its lane has one")
	}
	if r.answer(alice, nil); server.OwesPlainAnswers() {
		t.Error("it owes one for an idempotent batch")
	}
}
