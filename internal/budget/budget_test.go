package budget

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/chain"
	"driftlog/internal/store"
)

type spender struct {
	billed func() int64
	health store.Health
}

func (s spender) Billed() int64        { return s.billed() }
func (s spender) Health() store.Health { return s.health }

// commits is a flush with nothing but a group's records.
func commits(idle time.Duration) Flush { return Flush{Records: 1, Idle: idle} }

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
				_, wait := budget.Spend(time.UnixMilli(now), Flush{Idle: chain.Never})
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

func TestAFloodOfOtherPutsDoesNotStopAChain(t *testing.T) {
	if rate := flushFor(1, 1000)[0]; rate < 0.99/chain.PulseInterval.Seconds() {
		t.Errorf("only %.1f flushes a second", rate)
	}
}

func TestPairsArePaidForByFlushingLessOften(t *testing.T) {
	const seconds = 60
	for name, c := range map[string]struct {
		interval               time.Duration
		lanes                  int
		eventsPerMs, eventSize int
		paired                 bool
	}{
		"a busy lane":     {interval, 1, 15, 1000, true},
		"a quiet lane":    {interval, 1, 0, 1000, false},
		"many bytes":      {interval, 1, 15, 5000, false},
		"two lanes":       {interval, 2, 15, 1000, false},
		"a long interval": {250 * time.Millisecond, 1, 15, 1000, false},
	} {
		var flushes, pairs int64
		budget := New(c.interval, store.TwinsAuto, spender{func() int64 { return flushes + pairs }, store.Health{Straggling: true}})
		last, next := make([]int64, c.lanes), make([]int64, c.lanes)
		for now := range int64(seconds * 1000) { // in milliseconds
			for lane := range next {
				if now < next[lane] {
					continue
				}
				events := 1 + c.eventsPerMs*int(now-last[lane])
				paired, wait := budget.Spend(time.UnixMilli(now), Flush{Waiters: events, Bytes: events * c.eventSize, Idle: chain.Never})
				last[lane], next[lane] = now, now+max(wait, c.interval).Milliseconds()
				if flushes++; paired {
					pairs++
				}
			}
		}
		share, rate := float64(pairs)/float64(flushes), float64(flushes+pairs)/seconds
		if c.paired && share < 0.95 || !c.paired && share > 0.05 || rate > min(50, float64(c.lanes)/c.interval.Seconds()+0.1) {
			t.Errorf("%s: %.0f%% of flushes were pairs, and there were %.1f puts a second", name, 100*share, rate)
		}
	}
}

func TestSerialCommitsArePairedOnlyOutOfSavings(t *testing.T) {
	const seconds = 60
	for name, c := range map[string]struct {
		roundTripMs int64
		interval    time.Duration
		idle        time.Duration
		least, most float64 // share of pairs
	}{
		"serial commits":  {70, interval, 0, 0.99, 1},
		"other commits":   {70, interval, chain.Never, 0, 0},
		"a fast store":    {5, interval, 0, 0, 0.15},
		"a long interval": {70, 250 * time.Millisecond, 0, 0, 1},
	} {
		var flushes, pairs int64
		budget := New(c.interval, store.TwinsAuto, spender{billed: func() int64 { return flushes + pairs }})
		for now := int64(0); now < seconds*1000; flushes++ { // in milliseconds
			paired, wait := budget.Spend(time.UnixMilli(now), commits(c.idle))
			if now += max(c.roundTripMs, max(wait, c.interval).Milliseconds()); paired {
				pairs++
			}
		}
		share, rate := float64(pairs)/float64(flushes), float64(flushes+pairs)/seconds
		if share < c.least || share > c.most || rate > 1/c.interval.Seconds()+otherPutsPerSecond+0.5 {
			t.Errorf("%s: %.0f%% of flushes were pairs, and there were %.1f puts a second", name, 100*share, rate)
		}
	}
}

func TestALongIntervalPaysForNoPairs(t *testing.T) {
	budget := New(500*time.Millisecond, store.TwinsAuto, spender{billed: func() int64 { return 0 }})
	if paired, _ := budget.Spend(time.UnixMilli(0), commits(0)); paired {
		t.Error("a commit was put twice")
	}
}

func TestThePolicyAndTheStoresHealthSayWhichFlushesArePaired(t *testing.T) {
	straggling := store.Health{Straggling: true}
	for name, c := range map[string]struct {
		twins        store.TwinPolicy
		health       store.Health
		busy, serial bool
	}{
		"auto":             {store.TwinsAuto, store.Health{}, false, true},
		"auto, stragglers": {store.TwinsAuto, straggling, true, true},
		"always":           {store.TwinsAlways, store.Health{}, true, true},
		"always, 503s":     {store.TwinsAlways, store.Health{Straggling: true, Throttling: true}, false, false},
		"late":             {store.TwinsLate, straggling, false, false},
		"none":             {store.TwinsNone, straggling, false, false},
	} {
		budget := New(interval, c.twins, spender{func() int64 { return 0 }, c.health})
		busy, _ := budget.Spend(time.UnixMilli(0), Flush{Waiters: minPairedWaiters, Bytes: 1, Idle: chain.Never})
		serial, _ := budget.Spend(time.UnixMilli(100), commits(0))
		if busy != c.busy || serial != c.serial {
			t.Errorf("%s: a busy flush is paired: %v, and a serial commit: %v", name, busy, serial)
		}
	}
}
