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
				plan := budget.Spend(time.UnixMilli(now), Flush{Waiters: events, Bytes: events * c.eventSize})
				last[lane], next[lane] = now, now+max(plan.Wait, c.interval).Milliseconds()
				flushes, pairs = flushes+1, pairs+int64(plan.Twins)
			}
		}
		share, rate := float64(pairs)/float64(flushes), float64(flushes+pairs)/seconds
		if c.paired && share < 0.95 || !c.paired && share > 0.05 || rate > min(50, float64(c.lanes)/c.interval.Seconds()+0.1) {
			t.Errorf("%s: %.0f%% of flushes were pairs, and there were %.1f puts a second", name, 100*share, rate)
		}
	}
}

func TestAHurryAtMostTriplesTheBudget(t *testing.T) {
	const seconds, lanes = 60, 2
	var puts int64
	budget := New(interval, store.TwinsAuto, spender{func() int64 { return puts }, plain})
	budget.Hurry(time.Unix(seconds, 0))
	var next [lanes]int64
	for now := range int64(seconds * 1000) { // in milliseconds
		for lane := range next {
			if now >= next[lane] {
				plan := budget.Spend(time.UnixMilli(now), Flush{Commits: true})
				puts, next[lane] = puts+1+int64(plan.Twins), now+max(plan.CommitWait, interval).Milliseconds()
			}
		}
	}
	if rate := puts / seconds; rate < 3*47 || rate > 3*50 || budget.HurriedPuts() != puts*2/3 {
		t.Errorf("%d puts a second, and %d of %d are counted as hurried", rate, budget.HurriedPuts(), puts)
	}
}

func TestAHurryIsOnlyForLanesWithCommitsWhileItLastsAndWhereItHelps(t *testing.T) {
	hurried := Plan{Twins: hurriedTwins, Wait: 2 * interval}
	for name, c := range map[string]struct {
		interval time.Duration
		health   store.Health
		atMs     int64
		flush    Flush
		want     Plan
	}{
		"commits":         {interval, plain, 0, Flush{Commits: true}, hurried},
		"afterwards":      {interval, plain, 1000, Flush{Commits: true}, Plan{}},
		"another lane":    {interval, plain, 0, Flush{}, Plan{}},
		"late puts":       {interval, plain, 0, Flush{Commits: true, Late: true}, Plan{}},
		"many bytes":      {interval, plain, 0, Flush{Commits: true, Bytes: 40e6}, Plan{}},
		"a fast store":    {interval, store.Health{Latency: 14 * time.Millisecond}, 0, Flush{Commits: true}, Plan{}},
		"a long interval": {60 * time.Millisecond, plain, 0, Flush{Commits: true}, Plan{}},
	} {
		budget := New(c.interval, store.TwinsAuto, spender{func() int64 { return 0 }, c.health})
		budget.Hurry(time.UnixMilli(1000))
		if got := budget.Spend(time.UnixMilli(c.atMs), c.flush); got != c.want {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
}

func TestThePolicyAndTheStoresHealthSayWhichFlushesHaveTwins(t *testing.T) {
	straggling := store.Health{Latency: plain.Latency, Straggling: true}
	for name, c := range map[string]struct {
		twins         store.TwinPolicy
		health        store.Health
		busy, hurried int
	}{
		"auto":             {store.TwinsAuto, plain, 0, 2},
		"auto, stragglers": {store.TwinsAuto, straggling, 1, 2},
		"always":           {store.TwinsAlways, plain, 1, 2},
		"always, 503s":     {store.TwinsAlways, store.Health{Latency: plain.Latency, Straggling: true, Throttling: true}, 0, 0},
		"late":             {store.TwinsLate, straggling, 0, 0},
		"none":             {store.TwinsNone, straggling, 0, 0},
	} {
		budget := New(interval, c.twins, spender{func() int64 { return 0 }, c.health})
		busy := budget.Spend(time.UnixMilli(0), Flush{Waiters: minPairedWaiters, Bytes: 1}).Twins
		budget.Hurry(time.UnixMilli(1000))
		if hurried := budget.Spend(time.UnixMilli(100), Flush{Commits: true}).Twins; busy != c.busy || hurried != c.hurried {
			t.Errorf("%s: a busy flush has %d twins, and a hurried one %d", name, busy, hurried)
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
