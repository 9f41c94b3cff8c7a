package lane

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/store"
)

// flushFor plays busy lanes on one node, beside other puts, and returns each lane's flushes a second.
func flushFor(lanes, otherPutsPerSecond int) []float64 {
	const seconds = 60
	var flushes, now int64 // now is in milliseconds
	budget := NewBudget(DefaultLimits, store.TwinsLate, func() int64 { return flushes + now*int64(otherPutsPerSecond)/1000 })
	next, rates := make([]int64, lanes), make([]float64, lanes)
	for ; now < seconds*1000; now++ {
		for lane := range next {
			if now >= next[lane] {
				next[lane] = now + max(budget.spend(time.UnixMilli(now)), DefaultLimits.FlushInterval).Milliseconds()
				flushes, rates[lane] = flushes+1, rates[lane]+1.0/seconds
			}
		}
	}
	return rates
}

func TestOneLaneAndItsChoresAreNeverHeldBack(t *testing.T) {
	if rate, want := flushFor(1, 5)[0], 1/DefaultLimits.FlushInterval.Seconds(); rate < want {
		t.Errorf("%.1f flushes a second, want %.1f", rate, want)
	}
}

func TestLanesShareWhatAnAlertLeavesOfTheBudget(t *testing.T) {
	const others = 8
	for lanes := 1; lanes <= 4; lanes++ {
		rates, total := flushFor(lanes, others), float64(others)
		for _, rate := range rates {
			total += rate
		}
		if total < 48 || total > 50 || slices.Min(rates) < 0.9*slices.Max(rates) {
			t.Errorf("%.1f puts a second, of which the lanes had %.1f", total, rates)
		}
	}
}

func TestAFloodOfOtherPutsDoesNotStopAChain(t *testing.T) {
	if rate := flushFor(1, 1000)[0]; rate < 0.99/pulseInterval.Seconds() {
		t.Errorf("only %.1f flushes a second", rate)
	}
}
