package lane

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

func (a *actor) dated() *actor {
	a.Date = func() format.Date { return format.Date{Millis: time.Now().UnixMilli()} }
	return a
}

// The copy is cut anew, so only the time at which its original was stored gives it away.
func TestADeletedBatchKeepsItsDateWhileItsLanesClockStandsStill(t *testing.T) {
	const stall = time.Minute
	other := hasty{laterIDs: 1}
	for name, meanwhile := range map[string]func(*stage, *actor) *actor{
		"no owner": func(s *stage, owner *actor) *actor {
			owner.checkpoint()
			time.Sleep(stall)
			return s.successor().dated()
		},
		"no appends": func(_ *stage, owner *actor) *actor {
			time.Sleep(stall)
			owner.now += stall
			return owner
		},
		"a spill": func(s *stage, owner *actor) *actor {
			time.Sleep(stall)
			owner.now += stall
			return meanwhiles["a spill"](s, owner)
		},
		"a move": func(s *stage, owner *actor) *actor {
			time.Sleep(stall)
			destination := s.takeOver(fold.NewFollower(s, 1)).dated()
			destination.adopt(owner.release(1, func() {}), catalogOf{slots: 1})
			time.Sleep(10 * time.Second)
			destination.now += 10 * time.Second
			return destination
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, h := newStage(t), newHasty()
				owner := s.found().dated()
				h.store(owner, "AB")
				s.must(owner.keep(cuts["trimmed"](2)))
				owner = meanwhile(s, owner)
				s.wantOffset(other.send(owner, 0, 0, "Z"), 2)
				s.wantError(h.send(owner, 1, 0, "BCD"), ErrResent)
				s.wantOffset(newHasty().send(owner, 2, 0, "E"), 3)
			})
		})
	}
}
