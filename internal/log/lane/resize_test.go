package lane

import (
	"testing"
	"time"

	"driftlog/internal/log/budget"
)

func TestTheCutGrowsAgainHoweverSmallItHasBecome(t *testing.T) {
	const batchBytes = growthDivisor - 1
	o, s := newStage(t).found().Owner, &Stepper{window: budget.NewWindow(1, nil)}
	o.limits.SegmentBytes, o.cutAt = batchBytes, batchBytes
	if s.resize(o, batchBytes, time.Second); o.cutAt <= batchBytes {
		t.Errorf("it is still %d bytes", o.cutAt)
	}
}

func TestACutThatHasShrunkDoublesOnlyWhilePutsHaveTimeToSpare(t *testing.T) {
	const target = 250 * time.Millisecond
	for took, recovers := range map[time.Duration]bool{target / 3: true, target * 2 / 3: false} {
		o, s := newStage(t).found().Owner, &Stepper{window: budget.NewWindow(1, func() time.Duration { return target })}
		o.limits, o.cutAt = DefaultLimits, DefaultLimits.leastCut()
		for range 4 {
			s.window.Done(0, took, o.cutAt, 0)
			s.resize(o, o.cutAt, took)
		}
		if recovers && o.cutAt != firstCut || !recovers && o.cutAt >= 2*o.limits.leastCut() {
			t.Errorf("after four puts of %v it is %d bytes", took, o.cutAt)
		}
	}
}
