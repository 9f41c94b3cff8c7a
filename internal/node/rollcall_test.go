package node

import (
	"testing"
	"time"
)

func TestASilentNodeIsWithheldOnlyForAFailover(t *testing.T) {
	var r rollCalls
	var now time.Duration
	calls := 0
	for _, step := range []struct {
		after          time.Duration
		awake, vouched bool
		calls          int
	}{
		{0, true, true, 1},
		{rollCallLife / 2, false, true, 1},
		{rollCallLife, false, false, 2},
		{maxWithheld / 2, false, false, 3},
		{maxWithheld / 2, false, true, 4},
		{rollCallLife, true, true, 5},
		{rollCallLife, false, false, 6},
		{2 * absenceMemory, false, false, 7},
	} {
		now += step.after
		vouched := r.vouchesFor(1, func() time.Duration { return now }, func() bool { calls++; return step.awake })
		if vouched != step.vouched || calls != step.calls {
			t.Fatalf("at %v: vouched for: %v, after %d calls; want %+v", now, vouched, calls, step)
		}
	}
}
