package format

import "slices"

// A placement has no field for its [Placement.FirstEpochs], and a build that skipped a new one would fold other leader epochs than its peers.
// So such partitions are stored as an adoption from the segment's own slot, which no release can have, and which every build folds alike.

// SplitPlacement returns the new partitions that begin in the lane's epoch, and the adoption of the others, if there are any.
func (s *Segment) SplitPlacement() (plain []Partition, own *Adoption) {
	if len(s.Placement.FirstEpochs) == 0 {
		return s.Placement.Partitions, nil
	}
	own = &Adoption{From: LaneSlot{s.Lane, s.At}}
	for _, p := range s.Placement.Partitions {
		if first, raised := s.Placement.FirstEpochs[p.Topic]; raised {
			own.Parcel.Partitions = append(own.Parcel.Partitions, MovedPartition{State: PartitionState{Partition: p, PlacedIn: NoEpoch}, LeaderEpoch: first - 1})
		} else {
			plain = append(plain, p)
		}
	}
	return plain, own
}

// asStored returns the segment with that adoption in its upkeep.
func (s *Segment) asStored() *Segment {
	plain, own := s.SplitPlacement()
	if own == nil {
		return s
	}
	stored := *s
	stored.Placement.Partitions, stored.Upkeep.Adoptions = plain, append(slices.Clip(s.Upkeep.Adoptions), *own)
	return &stored
}

// joinPlacement undoes [Segment.asStored].
func (s *Segment) joinPlacement() {
	last := len(s.Upkeep.Adoptions) - 1
	if last < 0 || s.Placement.CatalogSlots == 0 || s.Upkeep.Adoptions[last].From != (LaneSlot{s.Lane, s.At}) {
		return
	}
	for _, made := range s.Upkeep.Adoptions[last].Parcel.Partitions {
		s.Placement.Add(made.State.Partition, made.LeaderEpoch+1)
	}
	if s.Upkeep.Adoptions = s.Upkeep.Adoptions[:last]; last == 0 {
		s.Upkeep.Adoptions = nil
	}
}

// Add places a partition. Its first leader epoch is 0 if that is to be the lane's epoch.
func (p *Placement) Add(partition Partition, firstEpoch int32) {
	if p.Partitions = append(p.Partitions, partition); firstEpoch <= 0 {
		return
	}
	if p.FirstEpochs == nil {
		p.FirstEpochs = map[TopicID]int32{}
	}
	p.FirstEpochs[partition.Topic] = firstEpoch
}
