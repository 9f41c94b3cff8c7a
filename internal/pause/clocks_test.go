package pause

import (
	"testing"
	"time"
	"unsafe"

	"driftlog/internal/timing"
)

// apart moves a time's two readings separately. Package time has no way to, so this relies on its layout, and checks that it may.
func apart(t *testing.T, from time.Time, monotonic, wall time.Duration) time.Time {
	to := from.Add(wall)
	(*struct{ wall, monotonic int64 })(unsafe.Pointer(&to)).monotonic += int64(monotonic - wall)
	if to.Sub(from) != monotonic || to.Round(0).Sub(from.Round(0)) != wall {
		t.Fatal("time.Time is no longer laid out as this test expects")
	}
	return to
}

func TestElapsedGoesByWhicheverClockHasMovedMore(t *testing.T) {
	const ms, tick = time.Millisecond, timing.Tick
	now := time.Now()
	w := watchAt(&now)
	for _, step := range []struct {
		name                  string
		monotonic, wall, want time.Duration
	}{
		{"a suspension", ms, 800 * ms, 800 * ms},
		{"a step back", tick, -time.Hour, tick},
		{"a suspension while the wall clock is behind", 0, 800 * ms, 800 * ms},
		{"a slowed wall clock", tick, tick / 2, tick},
		{"a step back between two close looks", ms, -time.Hour, ms},
		{"the same step ahead", tick, time.Hour, tick},
		{"a suspension too short to be noted at once", 0, 10 * ms, 0},
		{"the look that notes it", tick, tick, tick + 10*ms},
	} {
		before := w.Elapsed()
		now = apart(t, now, step.monotonic, step.wall)
		if got := w.Elapsed() - before; got != step.want {
			t.Errorf("%s moved it by %v, not %v", step.name, got, step.want)
		}
	}
}

func TestJitterBetweenTheClocksAddsUpByTheTickAndNotByTheLook(t *testing.T) {
	const looks, every = 100_000, 10 * time.Microsecond
	now, jitter := time.Now(), time.Microsecond
	w := watchAt(&now)
	for range looks {
		now, jitter = apart(t, now, every, every+jitter), -jitter
		w.Count()
	}
	if gain := w.Elapsed() - looks*every; gain < 0 || gain > 50*time.Microsecond {
		t.Errorf("it has gained %v in a second", gain)
	}
}
