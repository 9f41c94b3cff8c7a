package lane

import (
	"maps"
	"slices"
	"sort"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

// packedSlots is for how long a log remembers where packed runs were in their segments,
// if their bodies stay in the tail: at least 45 seconds.
const packedSlots = 2048

// packedRuns are runs that packs have replaced in the state. Live readers are served from them
// for as long as their segments are in memory.
type packedRuns map[format.Partition][]format.StoredRun

// remember keeps the runs that a segment's notices are about to take out of the state.
func (packed packedRuns) remember(state *fold.State, segment *format.Segment) {
	if len(segment.Upkeep.Packs) == 0 {
		return
	}
	ends := map[format.Partition]int64{}
	for _, notice := range segment.Upkeep.Packs {
		for _, entry := range notice.Entries {
			ends[entry.Partition] = entry.Ref.End
		}
	}
	for partition, end := range ends {
		packed.keep(state, partition, end)
	}
	if segment.At.Slot >= packedSlots { // or else those of the epoch before are recent too
		packed.forget(format.Position{Epoch: segment.At.Epoch, Slot: segment.At.Slot - packedSlots})
	}
}

// keep takes those of a partition's runs that end by an offset.
func (packed packedRuns) keep(state *fold.State, partition format.Partition, end int64) {
	if p := state.Held(partition); p != nil {
		packed[partition] = slices.Concat(packed[partition], p.Runs[:len(p.Runs)-len(format.RunsFrom(p.Runs, end))])
	}
}

// forget drops the packed runs of the segments before one. With small batches in thousands of
// partitions, the runs take nearly as much memory as the bodies did.
func (packed packedRuns) forget(oldest format.Position) {
	for partition, runs := range packed {
		if gone := sort.Search(len(runs), func(i int) bool { return !runs[i].Segment.Before(oldest) }); gone > 0 {
			packed[partition] = slices.Clone(runs[gone:]) // so that the old array can be freed
		}
	}
	maps.DeleteFunc(packed, func(_ format.Partition, runs []format.StoredRun) bool { return len(runs) == 0 })
}

// ForgetPacked says that the bodies of the segments before one have left memory.
func (l *Log) ForgetPacked(oldest format.Position) { l.packed.forget(oldest) }

// PackedRuns is how many of a partition's packed runs are remembered.
func (l *Log) PackedRuns(p format.Partition) int { return len(l.packed[p]) }
