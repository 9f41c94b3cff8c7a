package fold

import (
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
)

// A Sighting is a copy of a partition's state that stays valid without a lock.
type Sighting struct {
	format.PartitionState
	// Lane has the segments that its runs are in.
	Lane        format.LaneID
	Root        *format.Root
	LeaderEpoch int32
	Unpacked    Unpacked
}

// Sight copies a partition that is on the lane.
func (s *State) Sight(p format.Partition, unpacked Unpacked) Sighting {
	return Sighting{*s.partitions[p].PartitionState, s.Lane, s.history.Root(p), s.LeaderEpoch(p), unpacked}
}

// Bytes errs on the high side, by what has expired within the first ref or run.
func (p *Sighting) Bytes() int64 {
	return format.BytesOf(p.Runs) + archive.PackedBytes(p.Root, p.Start)
}
