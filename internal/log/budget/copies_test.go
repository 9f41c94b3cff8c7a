package budget

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftlog/internal/store"
)

// A habit gives the times in which a store answers puts to one key that leave together. A 409 is never.
type habit func(random *rand.Rand, at time.Duration, puts int) []time.Duration

const never = time.Hour

func independent(draw func(*rand.Rand) float64) habit {
	return func(random *rand.Rand, _ time.Duration, puts int) (took []time.Duration) {
		for range puts {
			took = append(took, time.Duration(draw(random)*float64(time.Millisecond)))
		}
		return took
	}
}

// logNormalMs has a median of 60 and a 99th percentile of 250.
func logNormalMs(deviations float64) float64 { return 60 * math.Pow(250.0/60, deviations/2.326) }

// correlated shares a part of the variance among all puts that begin in the same 200 ms.
func correlated(part float64) habit {
	return func(random *rand.Rand, at time.Duration, puts int) []time.Duration {
		shared := rand.New(rand.NewPCG(7, uint64(at/(200*time.Millisecond))*0x9e3779b97f4a7c15)).NormFloat64()
		return independent(func(r *rand.Rand) float64 {
			return logNormalMs(math.Sqrt(part)*shared + math.Sqrt(1-part)*r.NormFloat64())
		})(random, at, puts)
	}
}

var (
	uniform = independent(func(r *rand.Rand) float64 { return 30 + 120*r.Float64() })
	fast    = independent(func(r *rand.Rand) float64 { return 5 + 10*r.Float64() })
	tailed  = independent(func(r *rand.Rand) float64 {
		if r.Float64() < 0.01 {
			return 500 + 1500*r.Float64()
		}
		return 30 + 120*r.Float64()
	})
	logNormal = independent(func(r *rand.Rand) float64 { return logNormalMs(r.NormFloat64()) })
)

func conflicting(random *rand.Rand, at time.Duration, puts int) []time.Duration {
	return append(uniform(random, at, 1), slices.Repeat([]time.Duration{never}, puts-1)...)
}

// A trial is ten minutes of one busy lane, or less with cheaper puts, with the real meter and budget.
type trial struct {
	habit   habit
	shares  float64
	twins   store.TwinPolicy
	hurried bool
	// bytesPerSecond is the lane's load.
	bytesPerSecond float64
	// price is for a million puts. If it is nil, the interval is the default and is fixed.
	price *float64
}

type outcome struct {
	median, high          time.Duration
	copies, putsPerSecond float64
}

func (o outcome) String() string {
	return fmt.Sprintf("%d / %d ms, %.1f copies, %.0f puts a second", o.median.Milliseconds(), o.high.Milliseconds(), o.copies, o.putsPerSecond)
}

type meteredSpender struct {
	store.PutMeter
	billed int64
}

func (s *meteredSpender) Billed() int64 { return s.billed }
func (s *meteredSpender) Health() (h store.Health) {
	if h.Puts = s.Profile(); h.Puts != nil {
		h.Latency = h.Puts.Took[len(h.Puts.Took)*9/10]
	}
	return h
}

func (t trial) run() outcome {
	random, spent, began := rand.New(rand.NewPCG(1, 2)), new(meteredSpender), time.Unix(0, 0)
	interval := interval
	if t.price != nil {
		interval = IntervalAt(*t.price)
	}
	length := time.Duration(float64(10*time.Minute) * min(interval.Seconds()/amazonInterval.Seconds(), 1))
	budget := New(interval, t.twins, spent)
	if t.price != nil {
		budget.FollowStore()
	}
	if budget.Allow(t.shares, 1); t.hurried {
		budget.Hurry(began.Add(length))
	}
	var waits []time.Duration
	var last, committed time.Duration
	var flushes, copies int
	for now := time.Duration(0); now < length; flushes++ {
		plan := budget.Spend(began.Add(now), Flush{Waiters: 100, Bytes: int(t.bytesPerSecond * (now - last).Seconds())})
		copies += 1 + plan.Twins
		committed = max(committed, now+t.put(random, now, plan.Twins, spent))
		for at := last; at < now; at += 2 * time.Millisecond {
			waits = append(waits, committed-at-time.Millisecond)
		}
		last, now = now, now+max(plan.CommitWait, interval)
	}
	slices.Sort(waits)
	return outcome{waits[len(waits)/2], waits[len(waits)*99/100], float64(copies) / float64(flushes), float64(spent.billed) / length.Seconds()}
}

// put does what the driver does, with one twin more if the flush is late.
func (t trial) put(random *rand.Rand, now time.Duration, twins int, spent *meteredSpender) time.Duration {
	answers := t.habit(random, now, 2+twins)
	sent, took := answers[:1+twins], slices.Min(answers[:1+twins])
	if p := spent.Profile(); p != nil {
		if late := store.Late.At(p.Took[len(p.Took)*9/10]); took > late {
			sent, took = answers, min(took, late+answers[1+twins])
		}
	}
	spent.billed += int64(len(sent))
	spent.Won(twins, took)
	for _, answer := range sent {
		if answer != never {
			spent.Answered(answer)
		}
	}
	return took
}

// Run with -v, this prints the table in journal/copies-of-puts.md.
func TestCopiesAreNeverWorseThanOnePutAndKeepToTheBill(t *testing.T) {
	for _, c := range []struct {
		name  string
		habit habit
		// gain is the least that copies take off the median, in percent, with one share and with two.
		gain [2]time.Duration
	}{
		{"uniform", uniform, [2]time.Duration{0, 25}},
		{"tailed", tailed, [2]time.Duration{15, 25}},
		{"log-normal", logNormal, [2]time.Duration{15, 25}},
		{"half correlated", correlated(0.5), [2]time.Duration{0, 10}},
		{"all correlated", correlated(1), [2]time.Duration{}},
		{"conflicting", conflicting, [2]time.Duration{}},
		{"fast", fast, [2]time.Duration{}},
	} {
		single := trial{habit: c.habit, shares: 1, twins: store.TwinsLate}.run()
		t.Logf("%s, one put: %v", c.name, single)
		for i, shares := range []float64{1, 2} {
			got := trial{habit: c.habit, shares: shares}.run()
			t.Logf("%s, %v shares: %v", c.name, shares, got)
			const chance = 3 // percent
			if got.high > single.high*(100+chance)/100 || got.median > single.median*(100+chance-c.gain[i])/100 || got.putsPerSecond > 49*shares {
				t.Errorf("%s with %v shares: %v, against %v with one put", c.name, shares, got, single)
			}
		}
	}
}

func TestCopiesThatGainNothingAreSeldomSent(t *testing.T) {
	for name, habit := range map[string]habit{"all correlated": correlated(1), "conflicting": conflicting, "fast": fast} {
		if got := (trial{habit: habit, shares: 2}).run(); got.copies > 1.1 {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestCopiesKeepToWhatTheLinkCarries(t *testing.T) {
	for _, load := range []float64{60e6, 100e6} {
		if got := (trial{habit: tailed, shares: 2, bytesPerSecond: load}).run(); got.copies*load > 1.01*maxCopiedBytesPerSecond {
			t.Errorf("at %v bytes a second: %v", load, got)
		}
	}
}

func TestCopiesLeaveTheLinkToFeeds(t *testing.T) {
	for _, c := range []struct {
		bytes, members int
		copied         bool
	}{{40e6, 0, true}, {40e6, 1, true}, {40e6, 3, false}, {40e6, 6, false}, {10e6, 6, true}} {
		budget := New(interval, store.TwinsAlways, spender{func() int64 { return 0 }, measured(tailed)})
		budget.Feed(c.members)
		if plan := budget.Spend(time.UnixMilli(0), Flush{Bytes: c.bytes, Waiters: minCopiedWaiters}); plan.Twins > 0 != c.copied {
			t.Errorf("%+v: %+v", c, plan)
		}
	}
}

func TestOnlyAPairThatWasAskedForUsesWhatMergingSaves(t *testing.T) {
	for _, c := range []struct {
		policy store.TwinPolicy
		saved  float64
		twins  int
	}{{store.TwinsAuto, 0.9, 0}, {store.TwinsAlways, 0.1, 0}, {store.TwinsAlways, 0.65, 1}, {store.TwinsAlways, 0.9, 1}} {
		budget := New(interval, c.policy, spender{func() int64 { return 0 }, measured(logNormal)})
		budget.Allow(2, 1)
		budget.Feed(4)
		if plan := budget.Spend(time.UnixMilli(0), Flush{Bytes: 40e6, Saved: c.saved, Waiters: minCopiedWaiters}); plan.Twins != c.twins {
			t.Errorf("%+v: %+v", c, plan)
		}
	}
}

func TestAHurryAtMostTriplesTheBudget(t *testing.T) {
	for _, shares := range []float64{1, 2} {
		calm, got := trial{habit: uniform, shares: shares}.run(), trial{habit: uniform, shares: shares, hurried: true}.run()
		t.Logf("%v shares: %v", shares, got)
		if got.putsPerSecond > 3*49*shares || got.median > calm.median*4/5 {
			t.Errorf("with %v shares it makes %v, and %v in no hurry", shares, got, calm)
		}
	}
}

// measured is the health of a store with a habit.
func measured(h habit) store.Health {
	random, meter := rand.New(rand.NewPCG(3, 4)), new(store.PutMeter)
	for _, took := range h(random, 0, 1024) {
		meter.Answered(took)
	}
	return store.Health{Latency: plain.Latency, Puts: meter.Profile()}
}

func TestWhichFlushesHaveCopies(t *testing.T) {
	busy, throttling := Flush{Waiters: minCopiedWaiters}, measured(tailed)
	throttling.Throttling = true
	for name, c := range map[string]struct {
		interval time.Duration
		twins    store.TwinPolicy
		health   store.Health
		lanes    int
		flush    Flush
		// calm and hurried say whether there are any.
		calm, hurried bool
	}{
		"a tail":           {interval, store.TwinsAuto, measured(tailed), 1, busy, true, true},
		"no tail":          {interval, store.TwinsAuto, measured(uniform), 1, busy, false, true},
		"nothing measured": {interval, store.TwinsAuto, plain, 1, busy, false, true},
		"a quiet lane":     {interval, store.TwinsAuto, measured(tailed), 1, Flush{Waiters: 1}, false, true},
		"late puts":        {interval, store.TwinsAuto, measured(tailed), 1, Flush{Waiters: 100, Late: true}, false, false},
		"three lanes":      {interval, store.TwinsAuto, measured(tailed), 3, busy, false, true},
		"a fast store":     {interval, store.TwinsAuto, measured(fast), 1, busy, false, false},
		"a long interval":  {60 * time.Millisecond, store.TwinsAuto, measured(tailed), 1, busy, false, false},
		"always":           {interval, store.TwinsAlways, measured(uniform), 1, busy, true, true},
		"always, 503s":     {interval, store.TwinsAlways, throttling, 1, busy, false, false},
		"late":             {interval, store.TwinsLate, measured(tailed), 1, busy, false, false},
		"none":             {interval, store.TwinsNone, measured(tailed), 1, busy, false, false},
	} {
		budget := New(c.interval, c.twins, spender{func() int64 { return 0 }, c.health})
		budget.Allow(1, c.lanes)
		budget.Hurry(time.UnixMilli(1000))
		hurried, calm := budget.Spend(time.UnixMilli(0), c.flush), budget.Spend(time.UnixMilli(1000), c.flush)
		if calm.Twins > 0 != c.calm || hurried.Twins > 0 != c.hurried || budget.HurriedPuts() != int64(hurried.Twins) {
			t.Errorf("%s: %+v, and in a hurry %+v, of which %d puts are counted", name, calm, hurried, budget.HurriedPuts())
		}
	}
}

func TestANodesLanesKeepToOneBillWithCopiesToo(t *testing.T) {
	const seconds = 60
	for _, c := range []struct {
		lanes   int
		shares  float64
		hurried bool
	}{{2, 1, false}, {2, 2, false}, {2, 1, true}, {2, 2, true}, {6, 2, true}} {
		var puts, twins int64
		budget, bill := New(interval, store.TwinsAuto, spender{func() int64 { return puts }, measured(tailed)}), 50*c.shares
		if budget.Allow(c.shares, c.lanes); c.hurried {
			budget.Hurry(time.Unix(seconds, 0))
			bill *= hurriedShares
		}
		next := make([]int64, c.lanes)
		for now := range int64(seconds * 1000) { // in milliseconds
			for lane := range next {
				if now >= next[lane] {
					plan := budget.Spend(time.UnixMilli(now), Flush{Waiters: 100})
					puts, twins, next[lane] = puts+1+int64(plan.Twins), twins+int64(plan.Twins), now+max(plan.CommitWait, interval).Milliseconds()
				}
			}
		}
		if rate := float64(puts) / seconds; rate > bill || rate < 0.85*bill || c.hurried && (twins == 0 || budget.HurriedPuts() != twins) {
			t.Errorf("%+v: %.0f puts a second, with %d twins, of which %d count as hurried", c, rate, twins, budget.HurriedPuts())
		}
	}
}

func TestAQueueAtTheGateEndsCopiesAndMakesFlushesRarerUnlessAWindowHoldsIt(t *testing.T) {
	for _, c := range []struct {
		backlog         time.Duration
		pressed, copied bool
		wait            time.Duration
	}{{interval, false, true, 0}, {6 * interval, false, false, 3 * interval}, {time.Minute, false, false, maxBudgetWait}, {time.Minute, true, false, 0}} {
		budget := New(interval, store.TwinsAuto, spender{func() int64 { return 0 }, measured(tailed)})
		budget.Queue(c.backlog, c.pressed)
		plan := budget.Spend(time.UnixMilli(0), Flush{Waiters: 100})
		if plan.Twins > 0 != c.copied || !c.copied && (plan.Wait != c.wait || plan.CommitWait != 0) {
			t.Errorf("%+v: %+v", c, plan)
		}
	}
}
