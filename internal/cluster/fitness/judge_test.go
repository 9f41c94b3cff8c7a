package fitness

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/test/known"
)

const (
	tick     = 25 * time.Millisecond
	usualPut = 100 * time.Millisecond
	ownRate  = 30 << 20
)

var soundStore = store.Health{Latency: usualPut}

// sound are the signs of an owner that is on time.
var sound = Signs{Delays: Delays{Link: time.Millisecond, Put: usualPut}, Latency: usualPut, Rate: ownRate}

func conditionAfter(trouble func(j *Judge, work *Work, lasted time.Duration), others func(i int, lasted time.Duration) Signs) format.Condition {
	return conditionWithin(10*time.Second, trouble, others)
}

// conditionWithin gives an owner some trouble for that long, beside four others, and returns the first condition that it falls into.
func conditionWithin(limit time.Duration, trouble func(j *Judge, work *Work, lasted time.Duration), others func(i int, lasted time.Duration) Signs) format.Condition {
	const begins = 3 * time.Second
	j, work := new(Judge), Work{Awake: tick, Store: soundStore, Owns: true}
	for now := tick; now < begins+limit && j.Verdict().Condition == format.Ready; now += tick {
		company := Company{Nodes: 5, Neighbours: slices.Repeat([]Neighbour{{Signs: sound, Owns: true}}, 4)}
		work.Moved += ownRate / int64(time.Second/tick)
		if j.Echoed(1, time.Millisecond); now > begins {
			trouble(j, &work, now-begins)
			for i := range company.Neighbours {
				company.Neighbours[i].Signs = others(i, now-begins)
			}
		}
		j.Tick(now, work, company)
	}
	return j.Verdict().Condition
}

func TestOnlyProbesThatHalfTheNeighboursMakeMeanwhileTakeWorkAway(t *testing.T) {
	showing := func(witnesses int, before bool) func(int, time.Duration) Signs {
		return func(i int, lasted time.Duration) Signs {
			signs := sound
			if i < witnesses {
				signs.Shown = 3 * ownRate
			}
			if before {
				signs.ShownAgo = lasted + time.Second
			}
			return signs
		}
	}
	// A pack counts when it is answered, all at once.
	endingPacks := func(int, time.Duration) Signs {
		signs := sound
		signs.Rate *= 3
		return signs
	}
	for ill, trouble := range map[format.Condition]func(*Judge, *Work, time.Duration){
		format.Stuck: func(_ *Judge, work *Work, lasted time.Duration) { work.Undecided, work.UndecidedBytes = lasted, 1<<20 },
		format.Slow:  func(j *Judge, _ *Work, _ time.Duration) { j.Echoed(1, 500*time.Millisecond) },
	} {
		for name, c := range map[string]struct {
			others func(int, time.Duration) Signs
			want   format.Condition
		}{
			"two of four pass a probe":                 {showing(2, false), ill},
			"one does":                                 {showing(1, false), format.Ready},
			"all did, before the trouble began":        {showing(4, true), format.Ready},
			"they have just moved three times as much": {endingPacks, format.Ready},
		} {
			if got := conditionAfter(trouble, c.others); got != c.want {
				t.Errorf("a node might be %v, and %s: it is %v", ill, name, got)
			}
		}
	}
}

func TestASlowNodeGivesUpItsWorkThoughItsNeighboursAreFull(t *testing.T) {
	late := func(j *Judge, _ *Work, _ time.Duration) { j.Echoed(1, 500*time.Millisecond) }
	full := sound
	full.Shown = strainedBytes
	switch got := conditionWithin(15*time.Second, late, func(int, time.Duration) Signs { return full }); got {
	case format.Slow:
	case format.Ready:
		known.Shows(t, "slow-or-full", "its messages are 500 ms late, and its neighbours' are on time")
	default:
		t.Errorf("it is %v", got)
	}
}

func TestANodeThatTheStoreHasJustTroubledVouchesForNothing(t *testing.T) {
	for name, work := range map[string]Work{
		"nothing":       {Store: store.Health{Latency: usualPut, Attempts: 100, Lost: 1}},
		"a refusal":     {Store: store.Health{Latency: usualPut, Throttling: true}},
		"a silence":     {Store: store.Health{Latency: usualPut, Silence: 2 * time.Second}},
		"lost attempts": {Store: store.Health{Latency: usualPut, Attempts: 10, Lost: 3}},
		"a stuck lane":  {Store: soundStore, Awake: 2 * time.Second, Undecided: 2 * time.Second},
	} {
		j, calm := new(Judge), Work{Store: soundStore}
		j.Tick(2*time.Second, work, Company{})
		j.ProbeBegan(Probe{Bytes: minProbeBytes})
		j.ProbeEnded(true)
		j.Tick(3*time.Second, calm, Company{})
		soon := j.Ping().Shown
		j.Tick(6*time.Second, calm, Company{})
		if later := j.Ping().Shown; (soon > 0) != (name == "nothing") || later == 0 {
			t.Errorf("after %s it shows %d, and later %d", name, soon, later)
		}
	}
}

func TestAProbeForANeighbourThatHangsOnASlowLinkExcusesNothing(t *testing.T) {
	lends := func(j *Judge, _ *Work, lasted time.Duration) {
		if j.Echoed(1, 500*time.Millisecond); lasted == tick {
			j.ProbeBegan(Probe{Bytes: 2 * partBytes})
		}
	}
	able := sound
	able.Shown = 3 * ownRate
	if got := conditionAfter(lends, func(int, time.Duration) Signs { return able }); got != format.Slow {
		t.Errorf("it is %v", got)
	}
}

func TestANodeWhosePutsQueueMovesNoBytesForAnother(t *testing.T) {
	asking := sound
	asking.Asks = 4 * partBytes
	for full, want := range map[bool]int64{false: asking.Asks, true: minProbeBytes} {
		j, health := new(Judge), soundStore
		if full {
			health.LastClaim = 6 * usualPut
		}
		j.Tick(time.Second, Work{Awake: tick, Store: health}, Company{Neighbours: []Neighbour{{Signs: asking}}})
		if got := j.Verdict().Probe.Bytes; got != want {
			t.Errorf("its puts queue: %v, and its probe has %d bytes", full, got)
		}
	}
}

func TestANodeThatIsFullItselfMovesFewBytesForAnother(t *testing.T) {
	asking := sound
	asking.Asks = 4 * partBytes
	for full, want := range map[bool]int64{false: asking.Asks, true: strainedBytes} {
		j := new(Judge)
		j.Echoed(1, time.Millisecond)
		j.Tick(time.Second, Work{Awake: time.Second, Store: store.Health{Latency: usualPut, Moved: ownRate}, HoldsBack: full}, Company{Neighbours: []Neighbour{{Signs: asking}}})
		if got := j.Verdict().Probe.Bytes; got != want {
			t.Errorf("it is full: %v, and its probe has %d bytes", full, got)
		}
	}
}

func TestAProbeThatCanNoLongerPassIsGivenUpUnlessItIsForReadsThatHang(t *testing.T) {
	for _, reading := range []time.Duration{0, time.Minute} {
		j, work := new(Judge), Work{Awake: 500 * time.Millisecond, Store: soundStore, Reading: reading}
		j.Tick(time.Second, work, Company{})
		j.ProbeBegan(Probe{Bytes: partBytes})
		j.Tick(1500*time.Millisecond, work, Company{})
		early := j.Verdict().DropProbe
		j.Tick(2*time.Second, work, Company{})
		if late := j.Verdict().DropProbe; early || late != (reading == 0) {
			t.Errorf("with reads that have taken %v, it is given up after half a second: %v, and after one: %v", reading, early, late)
		}
	}
}

// Requests that were held up by one outage are answered at its end, and make the store look slow.
func TestANodeRefusesInTimeHoweverSlowTheStoreHasBeen(t *testing.T) {
	j := new(Judge)
	if j.Tick(time.Second, Work{Store: store.Health{Latency: 7 * time.Second, Silence: 3500 * time.Millisecond}}, Company{}); !j.Verdict().Refusing {
		t.Error("it takes appends")
	}
}
