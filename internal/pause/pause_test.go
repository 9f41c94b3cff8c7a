package pause

import (
	"testing"
	"time"
)

func watchAt(now *time.Time) *Watch { return NewWatch(func() time.Time { return *now }) }

func TestAPermitRunsOutAtAPauseThoughNobodyElseHasNoticedIt(t *testing.T) {
	now := time.Unix(1000, 0)
	w := watchAt(&now)
	before := w.Permit(now)
	if before.Check() != nil || before.Refused() {
		t.Fatal("it ran out with no pause")
	}
	now = now.Add(Long + 1)
	if before.Check() != ErrOld || !before.Refused() {
		t.Error("it outlasted a pause")
	}
	if w.Permit(now).Check() != nil || w.Permit(now.Add(-1)).Check() != ErrOld {
		t.Error("the pause does not end where it was found")
	}
}

func TestAProcessThatIsOnlyStarvedHasNotPaused(t *testing.T) {
	now := time.Unix(1000, 0)
	w := watchAt(&now)
	permit := w.Permit(now)
	for range 100 {
		if now = now.Add(Long); permit.Check() != nil {
			t.Fatalf("it ran out at %v", now)
		}
	}
}

func TestWorkWithoutAPermitIsNeverRefused(t *testing.T) {
	if err := PermitOf(t.Context()).Check(); err != nil {
		t.Error(err)
	}
}

func TestElapsedCountsStopsOfAnyLength(t *testing.T) {
	now := time.Unix(1000, 0)
	w := watchAt(&now)
	var want time.Duration
	for _, step := range []time.Duration{0, 800 * time.Millisecond, time.Minute, time.Microsecond} {
		if now, want = now.Add(step), want+step; w.Elapsed() != want {
			t.Errorf("after a step of %v it is %v, not %v", step, w.Elapsed(), want)
		}
	}
}
