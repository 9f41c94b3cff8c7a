package driver

import (
	"testing"
	"time"

	"driftlog/internal/store"
)

func TestTwinsHaveABudgetOfWhichCatchUpGetsHalf(t *testing.T) {
	for class, want := range map[store.Class]int{store.Flush: maxSavedTwins, store.CatchUp: maxSavedTwins / 2, store.Pack: 0} {
		var r resender
		r.answered(100*time.Millisecond, unanswered{op: store.Get, sent: 1})
		twins := 0
		for range 1000 {
			if _, sent := r.resend(500*time.Millisecond, unanswered{op: store.Get, class: class}); sent {
				twins++
			}
		}
		if twins != want {
			t.Errorf("%v got %d twins, not %d", class, twins, want)
		}
	}
}

func TestLatenessDependsOnSize(t *testing.T) {
	const small, large = 1 << 10, 8 << 20
	var r resender
	for range latencySamples {
		r.answered(100*time.Millisecond, unanswered{op: store.Claim, size: small})
		r.answered(200*time.Millisecond, unanswered{op: store.Claim, size: large})
	}
	for size, want := range map[int64]time.Duration{small: 115 * time.Millisecond, large: 230 * time.Millisecond} {
		if got := r.dueAt(unanswered{op: store.Claim, size: size}); got != want {
			t.Errorf("%d bytes are late after %v, not %v", size, got, want)
		}
	}
	if got := r.dueAt(unanswered{op: store.Claim, size: 256 << 20}); got < 5*time.Second {
		t.Errorf("a size never seen is late after only %v", got)
	}
}

func TestLargePutsThatAreAllSlowAreNotSentAgainSoSoon(t *testing.T) {
	const now = time.Minute
	var r resender
	segment := unanswered{op: store.Claim, size: 1 << 20, sent: now}
	pack, small := unanswered{op: store.Put, class: store.Pack, size: 4 << 20, sent: now}, unanswered{op: store.Claim, sent: now}
	for range crowdedAfter {
		if r.dueAt(pack) >= now+crowdedWait {
			t.Fatal("a straggler or two have made the store crowded")
		}
		r.answered(now, unanswered{op: store.Claim, size: 256 << 10, sent: now - time.Second})
	}
	if r.dueAt(segment) < now+easeTime || r.dueAt(pack) < now+crowdedWait || r.dueAt(small) >= now+easeTime {
		t.Errorf("a segment is due after %v, a pack after %v, and a small put after %v", r.dueAt(segment)-now, r.dueAt(pack)-now, r.dueAt(small)-now)
	}
	if pack.sent += crowdedWait; r.dueAt(pack) >= pack.sent+crowdedWait {
		t.Errorf("long afterwards, a pack is due after %v", r.dueAt(pack)-pack.sent)
	}
}

func TestAPauseIsNoSilence(t *testing.T) {
	start := time.Unix(1e9, 0)
	clock := awakeClock{wall: start}
	var s silence
	s.begin(clock)
	clock.read(start.Add(20 * time.Second))
	if got := s.length(clock); got >= minSilence {
		t.Errorf("a pause of 20 s is a silence of %v", got)
	}
}

func TestAFlushFromASlowSpellIsSentAgainWhenThatEnds(t *testing.T) {
	const slow, quick, large, now = 12 * time.Second, 100 * time.Millisecond, 1 << 20, time.Minute
	for _, test := range []struct {
		wasSlow, isQuick store.Op
		resent           bool
	}{{store.Claim, store.Claim, true}, {store.Get, store.Get, true}, {store.Claim, store.Get, false}} {
		var r resender
		for range latencySamples {
			r.answered(slow, unanswered{op: test.wasSlow})
			r.answered(slow, unanswered{op: store.Claim, size: large})
		}
		for range recoverySamples {
			r.answered(now, unanswered{op: test.isQuick, sent: now - quick})
		}
		if _, resent := r.resend(now, unanswered{op: store.Claim, size: large, sent: now - 2*time.Second}); resent != test.resent {
			t.Errorf("%+v: it is sent again: %v", test, resent)
		}
		if _, resent := r.resend(now+2*time.Second, unanswered{op: store.Claim, size: large, sent: now}); resent {
			t.Errorf("%+v: it is sent a third time", test)
		}
	}
}
