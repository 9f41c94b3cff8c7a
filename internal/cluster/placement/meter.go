package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/timing"
)

const (
	// MeterInterval is how often a Meter expects Roll.
	MeterInterval = time.Second / 4
	// SteadyAfter is how long a load must have lasted to be acted on.
	SteadyAfter = 2 * time.Second
	// meterMemory is how much of the past each Roll keeps: about five seconds' worth.
	meterMemory = 0.95
	// A reading of more than outdatedBy times the load is of another load, and the past is dropped.
	outdatedBy = 4
	// batchCost is what handling one more batch costs, as bytes.
	batchCost = 1 << 10
	// IdleLoad is counted for each partition, so that idle ones are spread too.
	IdleLoad = 4 << 10
)

// A Meter measures the load of one lane's partitions, until the lane adopts others, of which it knows nothing.
type Meter struct {
	holdings        *format.Holdings
	began, rolledAt time.Duration
	// costs are since the last Roll. loads are as of then, and count as much as so many seconds of costs.
	// Both leave out idle partitions, which so take no time to measure.
	costs, loads map[format.Partition]int64
	seconds      float64
}

func NewMeter(holdings *format.Holdings, now time.Duration) *Meter {
	return &Meter{holdings: holdings, costs: map[format.Partition]int64{}, loads: map[format.Partition]int64{}, began: now, rolledAt: now}
}

// Hold takes holdings that have gained only new partitions, if any.
func (m *Meter) Hold(holdings *format.Holdings) {
	held := make(map[format.Partition]bool, len(holdings.Partitions))
	for _, p := range holdings.Partitions {
		held[p.Partition] = true
	}
	gone := func(p format.Partition, _ int64) bool { return !held[p] }
	maps.DeleteFunc(m.costs, gone)
	maps.DeleteFunc(m.loads, gone)
	m.holdings = holdings
}

// Add counts a committed segment.
func (m *Meter) Add(segment *format.Segment) {
	for _, run := range segment.Runs {
		m.costs[run.Partition] += int64(int(run.Bytes) + batchCost*len(run.Sequences))
	}
}

// Roll takes in what has been added, and lets the past fade. It leaves out the backlog that a new lane gets first.
func (m *Meter) Roll(now time.Duration) {
	defer clear(m.costs)
	elapsed, backlog := max(now-m.rolledAt, MeterInterval/2).Seconds(), m.rolledAt-m.began < timing.Backlog
	if m.rolledAt = now; backlog {
		return
	}
	if float64(sum(m.costs))/elapsed > float64(outdatedBy*sum(m.loads)) {
		m.seconds = 0
	}
	for p, load := range m.loads {
		m.costs[p] += int64(float64(load) * m.seconds)
	}
	for p, cost := range m.costs {
		if m.loads[p] = int64(float64(cost) / (m.seconds + elapsed)); m.loads[p] == 0 {
			delete(m.loads, p)
		}
	}
	m.seconds = meterMemory * (m.seconds + elapsed)
}

func sum(loads map[format.Partition]int64) (total int64) {
	for _, load := range loads {
		total += load
	}
	return total
}

// Steady reports whether the lane has been measured for long enough.
func (m *Meter) Steady() bool { return m.rolledAt-m.began >= SteadyAfter }

func (m *Meter) Load() int64 { return IdleLoad*int64(len(m.holdings.Partitions)) + sum(m.loads) }

func (m *Meter) load(p format.Partition) int64 { return IdleLoad + m.loads[p] }

// Choose picks what to shed. All that its itinerary does not name goes to the first of the shed's lanes.
func (m *Meter) Choose(shed Shed) (cargo fold.Cargo) {
	var hottest []format.Partition
	for _, p := range m.holdings.Partitions {
		hottest = append(hottest, p.Partition)
	}
	slices.SortStableFunc(hottest, func(a, b format.Partition) int { return cmp.Compare(m.load(b), m.load(a)) })
	var shards []format.Shard
	for shard := range format.Shard(format.Shards) {
		if m.holdings.Shards&(1<<shard) != 0 {
			shards = append(shards, shard)
		}
	}
	switch {
	case shed.Merges():
		return fold.Cargo{Partitions: hottest, Shards: shards}
	case shed.Parts > 0:
		cargo.Partitions, cargo.PartitionsTo = deal(shed, hottest, m.load)
		cargo.Shards, cargo.ShardsTo = deal(shed, shards, func(format.Shard) int64 { return 1 })
		return cargo
	}
	// The hottest that fit go, so that few clients are disturbed and hot ones end up apart. The first may be
	// more than was asked for if that still narrows the gap by enough. Its new lane will then shed cooler ones.
	var moved int64
	for _, p := range hottest {
		if load := m.load(p); moved+load <= shed.Load || moved == 0 && load <= shed.Gap*3/4 {
			cargo.Partitions, moved = append(cargo.Partitions, p), moved+load
		}
	}
	// A few cool partitions are not worth a pause, and would be followed by a few more.
	if moved < min(shed.Load/2, shed.Gap/8) {
		return fold.Cargo{}
	}
	return cargo
}

// deal gives each thing in turn to the lightest of a split's parts, so a hot one ends up with few others
// and the cool ones are shared equally. The first part stays.
func deal[T comparable](shed Shed, heaviestFirst []T, weigh func(T) int64) (going []T, detours map[T]format.LaneID) {
	weights, detours := make([]int64, shed.Parts), map[T]format.LaneID{}
	for _, thing := range heaviestFirst {
		part := slices.Index(weights, slices.Min(weights))
		if weights[part] += weigh(thing); part == 0 || part > len(shed.To) {
			continue
		}
		if going = append(going, thing); part > 1 {
			detours[thing] = shed.To[part-1]
		}
	}
	return going, detours
}
