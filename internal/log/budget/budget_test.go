package budget

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

type spender struct {
	billed func() int64
	health store.Health
}

func (s spender) Billed() int64        { return s.billed() }
func (s spender) Health() store.Health { return s.health }

// plain is a store that is slow enough to hurry on.
var plain = store.Health{Latency: 138 * time.Millisecond}

// interval is the default.
const interval = 23 * time.Millisecond

// flushFor plays busy lanes on one node, beside other puts, and returns each lane's flushes a second.
func flushFor(lanes, otherPutsPerSecond int) []float64 {
	const seconds = 60
	var flushes, now int64 // now is in milliseconds
	budget := New(interval, store.TwinsAuto, spender{billed: func() int64 { return flushes + now*int64(otherPutsPerSecond)/1000 }})
	next, rates := make([]int64, lanes), make([]float64, lanes)
	for ; now < seconds*1000; now++ {
		for lane := range next {
			if now >= next[lane] {
				wait := budget.Spend(time.UnixMilli(now), Flush{}).Wait
				next[lane] = now + max(wait, interval).Milliseconds()
				flushes, rates[lane] = flushes+1, rates[lane]+1.0/seconds
			}
		}
	}
	return rates
}

func TestOneLaneAndItsChoresAreNeverHeldBack(t *testing.T) {
	if rate, want := flushFor(1, 5)[0], 1/interval.Seconds(); rate < want {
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

func TestANewOwnerOwesNothingForItsHeartbeats(t *testing.T) {
	budget := New(interval, store.TwinsAuto, spender{func() int64 { return 1000 }, plain})
	if plan := budget.Spend(time.Unix(3600, 0), Flush{}); plan.Wait > 0 {
		t.Errorf("its second flush waits for %v", plan.Wait)
	}
}

func TestAFloodOfOtherPutsDoesNotStopAChain(t *testing.T) {
	if rate := flushFor(1, 1000)[0]; rate < 0.99/chain.PulseInterval.Seconds() {
		t.Errorf("only %.1f flushes a second", rate)
	}
}

func TestWhileTheStoreRationsRequestsFlushesAreFewerAndNotCutSmaller(t *testing.T) {
	const seconds = 60
	var flushes int64
	health := plain
	health.Rationed, health.Throttling = true, true
	budget := New(interval, store.TwinsAlways, spender{func() int64 { return flushes }, health})
	for now := time.Unix(0, 0); now.Unix() < seconds; {
		plan := budget.Spend(now, Flush{Waiters: 100})
		flushes, now = flushes+1+int64(plan.Twins), now.Add(max(plan.Wait, interval))
	}
	if rate := flushes / seconds; rate < 10 || rate > 17 {
		t.Errorf("%d puts a second", rate)
	}
	const afterRefusals = time.Second
	for _, window := range []*Window{NewWindow(1, budget.PutTarget), NewWindow(1, budget.Target)} {
		for now := time.Duration(0); now < seconds*time.Second; now += interval {
			window.Done(now, afterRefusals, 100_000, 1_000_000)
		}
		if !window.Open() {
			t.Errorf("refusals have shrunk a window to %d bytes", window.Bytes())
		}
	}
}

func TestTheMoreFlushesAreRefusedTheFewerAreInFlight(t *testing.T) {
	for _, c := range []struct {
		health store.Health
		slots  int
	}{
		{store.Health{Throttling: true, Refused: 0.05}, 0},
		{store.Health{Rationed: true, Refused: 0.2}, 0},
		{store.Health{Rationed: true, Throttling: true, Refused: 0.2}, 2},
		{store.Health{Rationed: true, Throttling: true, Refused: 0.9}, 1},
	} {
		budget := New(interval, store.TwinsAuto, spender{func() int64 { return 0 }, c.health})
		if got := budget.Spend(time.Unix(0, 0), Flush{}).Slots; got != c.slots {
			t.Errorf("%+v allows %d slots, want %d", c.health, got, c.slots)
		}
	}
}

func TestGetsHaveTwinsOnlyInAHurry(t *testing.T) {
	budget := New(interval, store.TwinsAuto, spender{func() int64 { return 0 }, plain})
	budget.Hurry(time.UnixMilli(1000))
	if during, after := budget.TwinsOfGet(time.UnixMilli(0)), budget.TwinsOfGet(time.UnixMilli(1000)); during != hurriedTwinsOfGet || after != 0 {
		t.Errorf("%d twins during it, and %d after", during, after)
	}
}
