package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/fold"
	"driftlog/internal/format"
)

const (
	// DefaultLaneLoad is about 40,000 events of 1 KB a second, each a batch: what an owner with four cores carries with ease.
	DefaultLaneLoad = 80 << 20
	// MeterInterval is how often a Meter expects Roll.
	MeterInterval = time.Second
	// steadyAfter is how long a lane must have been measured for its load to be acted on.
	steadyAfter = 3 * time.Second
	// backlogTime is left out at first: clients send a lane that has paused all that they have saved up.
	backlogTime = time.Second
	// meterMemory is how much of the past each Roll keeps: about five seconds' worth.
	meterMemory = 0.8
	// After a surge, to more than a lane's worth and surgeFactor times the load, only surgeMemory of that is kept.
	surgeFactor, surgeMemory = 2, 0.25
	// batchCost is what handling one more batch costs, as bytes.
	batchCost = 1 << 10
	// idleLoad is counted for each partition, so that idle ones are spread too.
	idleLoad = 4 << 10
)

// A Meter measures the load of one lane's partitions, until the lane adopts others, of which it knows nothing.
type Meter struct {
	holdings        *format.Holdings
	began, rolledAt time.Duration
	// costs are since the last Roll. loads are as of then, and count as much as so many seconds of costs.
	costs, loads map[format.Partition]int64
	seconds      float64
	// scale is that of the last weighing, and extra each partition's part of what their loads fell short of its least.
	scale scale
	extra int64
}

func NewMeter(holdings *format.Holdings, now time.Duration) *Meter {
	return &Meter{holdings: holdings, costs: map[format.Partition]int64{}, began: now, rolledAt: now}
}

// Hold takes holdings that have gained only new partitions, if any.
func (m *Meter) Hold(holdings *format.Holdings) { m.holdings = holdings }

// Add counts a committed segment.
func (m *Meter) Add(segment *format.Segment) {
	for _, run := range segment.Runs {
		m.costs[run.Partition] += int64(int(run.Bytes) + batchCost*len(run.Sequences))
	}
}

// Roll takes in what has been added, and lets the past fade.
func (m *Meter) Roll(now time.Duration) {
	defer clear(m.costs)
	elapsed, backlog := max(now-m.rolledAt, MeterInterval/2).Seconds(), m.rolledAt-m.began < backlogTime
	if m.rolledAt = now; backlog {
		return
	}
	var cost int64
	for _, c := range m.costs {
		cost += c
	}
	if worth := m.scale.worth; worth > 0 && float64(cost)/elapsed > float64(max(worth, surgeFactor*m.Load())) {
		m.seconds *= surgeMemory
	}
	loads := make(map[format.Partition]int64, len(m.holdings.Partitions))
	for _, held := range m.holdings.Partitions {
		p := held.Partition
		loads[p] = int64((float64(m.loads[p])*m.seconds + float64(m.costs[p])) / (m.seconds + elapsed))
	}
	m.loads, m.seconds = loads, meterMemory*(m.seconds+elapsed)
}

// Steady reports whether the lane has been measured for long enough.
func (m *Meter) Steady() bool { return m.rolledAt-m.began >= steadyAfter }

func (m *Meter) Load() (load int64) {
	for _, p := range m.holdings.Partitions {
		load += idleLoad + m.loads[p.Partition]
	}
	return load
}

// weigh returns what the lane needs. Choose goes by the same scale.
func (m *Meter) weigh(s scale) (need int64) {
	m.scale, m.extra = s, 0
	if count := int64(len(m.holdings.Partitions)); count > 0 {
		m.extra = max(0, s.least-m.needs()) / count
	}
	return m.needs()
}

func (m *Meter) needs() (need int64) {
	for _, p := range m.holdings.Partitions {
		need += m.need(p.Partition)
	}
	return need
}

func (m *Meter) need(p format.Partition) int64 {
	load := idleLoad + m.loads[p]
	if m.scale.worth == 0 {
		return load
	}
	return min(m.scale.worth, m.extra+int64(float64(load)*float64(m.scale.worth)/float64(m.scale.carried)))
}

// Shedding is what a cargo would take to another lane.
func (m *Meter) Shedding(to format.LaneID, cargo fold.Cargo) format.Shedding {
	shedding := format.Shedding{To: to}
	for _, p := range cargo.Partitions {
		shedding.Load, shedding.Need = shedding.Load+idleLoad+m.loads[p], shedding.Need+m.need(p)
	}
	return shedding
}

// Choose picks what to shed.
func (m *Meter) Choose(shed Shed) (cargo fold.Cargo) {
	hottest := slices.Clone(m.holdings.Partitions)
	slices.SortStableFunc(hottest, func(a, b format.HeldPartition) int { return cmp.Compare(m.need(b.Partition), m.need(a.Partition)) })
	var moved, seen int64
	for _, p := range hottest {
		need := m.need(p.Partition)
		if seen += need; shed.takes(need, moved, seen) {
			cargo.Partitions, moved = append(cargo.Partitions, p.Partition), moved+need
		}
	}
	// A few cool partitions are not worth a pause, and would be followed by a few more.
	if shed.Load != everything && moved < min(shed.Load/2, shed.Gap/8) {
		return fold.Cargo{}
	}
	var shards int64
	for shard := range format.Shard(format.Shards) {
		if m.holdings.Shards&(1<<shard) == 0 {
			continue
		}
		if shards++; shed.Load == everything || shed.Splits && int64(len(cargo.Shards)+1)*shed.Gap <= shards*shed.Load {
			cargo.Shards = append(cargo.Shards, shard)
		}
	}
	return cargo
}

// takes is asked of each partition, the hottest first. Seen is the need of all so far, and moved of those that it took.
//
// A split takes its share of the hot and of the cool, so that both lanes have about as many partitions and
// producers. Any other takes the hottest that fit, so that few clients are disturbed and hot ones end up apart.
// The first may be more than was asked for if that still narrows the gap by enough. Its new lane will then shed cooler ones.
func (s Shed) takes(need, moved, seen int64) bool {
	narrows := moved+need <= s.Gap*3/4
	if s.Splits {
		return narrows && float64(moved+need/2) <= float64(seen)*float64(s.Load)/float64(s.Gap)
	}
	return moved+need <= s.Load || moved == 0 && narrows
}
