package transaction

import (
	"testing"
	"time"

	"driftlog/internal/log/part"
	"driftlog/internal/store"
)

func TestADeadlineOutlivesDowntimeWhileTheClocksAreALittleApart(t *testing.T) {
	const off = 5 * time.Second
	for _, skews := range [][2]time.Duration{{off, off}, {-off, -off}, {-off, 0}, {0, off}, {-off, off}} {
		r := newRig(t)
		began := r.now
		restart := func(at, skew time.Duration) {
			r.now, r.skew = began.Add(at+skew), store.Skew(skew)
			r.takeOver()
			r.connect()
		}
		restart(0, skews[0])
		r.enlist(r.start(), a)
		restart(timeout-time.Second, skews[1])
		r.wantSilence()
		restart(timeout+off+2*time.Second, skews[1])
		r.wantSent(part.Check, a)
	}
}
