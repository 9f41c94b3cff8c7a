package lane

import (
	"testing"

	"driftlog/internal/log/budget"
)

func TestTheCutGrowsAgainHoweverSmallItHasBecome(t *testing.T) {
	const batchBytes = growthDivisor - 1
	o, s := newStage(t).found().Owner, &Stepper{window: budget.NewWindow(1, nil)}
	o.limits.SegmentBytes, o.cutAt = batchBytes, batchBytes
	if s.resize(o, batchBytes); o.cutAt <= batchBytes {
		t.Errorf("it is still %d bytes", o.cutAt)
	}
}
