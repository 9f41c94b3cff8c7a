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
	// meterMemory is how much of the past each Roll keeps: about five seconds' worth.
	meterMemory = 0.8
	// batchCost is what handling one more batch costs, as bytes.
	batchCost = 1 << 10
	// idleLoad is counted for each partition, so that idle ones are spread too.
	idleLoad = 4 << 10
)

// A Meter measures the load of one lane's partitions, for as long as its holdings stay the same.
type Meter struct {
	holdings        *format.Holdings
	costs           map[format.Partition]float64
	seconds         float64 // that the costs are for
	began, rolledAt time.Duration
}

func NewMeter(holdings *format.Holdings, now time.Duration) *Meter {
	return &Meter{holdings: holdings, costs: map[format.Partition]float64{}, began: now, rolledAt: now}
}

// Add counts a committed segment.
func (m *Meter) Add(segment *format.Segment) {
	for _, run := range segment.Runs {
		m.costs[run.Partition] += float64(int(run.Bytes) + batchCost*len(run.Sequences))
	}
}

// Roll returns the lane's load, and whether it has been measured for long enough.
func (m *Meter) Roll(now time.Duration) (load int64, steady bool) {
	m.seconds = meterMemory * (m.seconds + (now - m.rolledAt).Seconds())
	m.rolledAt = now
	for _, p := range m.holdings.Partitions {
		m.costs[p.Partition] *= meterMemory
		load += m.load(p.Partition)
	}
	return load, now-m.began >= steadyAfter
}

func (m *Meter) load(p format.Partition) int64 {
	return idleLoad + int64(m.costs[p]/max(m.seconds, MeterInterval.Seconds()/2))
}

// Choose picks what to shed: the hottest partitions that fit, so that few clients are disturbed
// and hot ones end up apart. The first may be more than was asked for if that still narrows the
// gap by enough. Its new lane will then shed cooler ones.
func (m *Meter) Choose(shed Shed) (cargo fold.Cargo) {
	hottest := slices.Clone(m.holdings.Partitions)
	slices.SortStableFunc(hottest, func(a, b format.HeldPartition) int { return cmp.Compare(m.load(b.Partition), m.load(a.Partition)) })
	room := shed.Load
	for _, p := range hottest {
		if load := m.load(p.Partition); load <= room || room == shed.Load && load <= shed.Gap*3/4 {
			cargo.Partitions, room = append(cargo.Partitions, p.Partition), room-load
		}
	}
	// A few cool partitions are not worth a pause, and would be followed by a few more.
	if moved := shed.Load - room; shed.Load != everything && moved < min(shed.Load/2, shed.Gap/8) {
		return fold.Cargo{}
	}
	for shard := range format.Shard(format.Shards) {
		if shed.Load == everything && m.holdings.Shards&(1<<shard) != 0 {
			cargo.Shards = append(cargo.Shards, shard)
		}
	}
	return cargo
}
