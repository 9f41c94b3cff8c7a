package fold

import (
	"maps"
	"slices"
	"sync/atomic"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/producers"
)

// maxEpochStarts bounds a partition's history of leader epochs.
const maxEpochStarts = 32

// A State is the fold of a lane's committed segments. Owners, standbys, the simulator and
// verify all build it with Open and Apply.
type State struct {
	chain.Tip
	CatalogSlots int64
	// Version is the write version as of those slots. Only what every node of this build reads may be written ahead of it.
	Version format.Version
	Needs   format.Needs
	// ClockMarks date the producers' entries.
	ClockMarks format.ClockMarks
	// Trash is as of those slots too. So any owner or replica of a lane that is past a deletion knows of it, whatever its node's catalog says.
	Trash format.Trash

	partitions map[format.Partition]*Partition
	order      []format.Partition // the keys of partitions, sorted
	held       []*Partition       // its values, likewise
	shards     map[format.Shard]map[string][]byte
	// producerEntries is the sum over the partitions' tables.
	producerEntries int
	// sharings counts the calls of Share, which may run side by side.
	sharings atomic.Uint64

	history       archive.History
	unpackedBytes int64
	setAside      []format.Position
	sweptTo       string

	moves    format.Moves
	departed map[format.Partition]format.LaneID
}

// A Partition is all that a lane knows of one.
type Partition struct {
	// PartitionState may be shared, so it is changed only after [State.edit]. The next segment may replace it.
	*format.PartitionState
	// unsharedAt is one more than what the State's sharings were when that was made for this partition alone, or else 0.
	unsharedAt uint64
	Producers  producers.Table
	// Legacy is nil unless one has been folded since the last run. No checkpoint has it.
	Legacy *format.Legacy
}

// NewState is the state of a lane that has never been opened.
func NewState(lane format.LaneID) *State {
	return &State{
		Tip:        chain.Tip{Lane: lane, Next: chain.Nowhere},
		partitions: map[format.Partition]*Partition{},
		shards:     map[format.Shard]map[string][]byte{},
		departed:   map[format.Partition]format.LaneID{},
	}
}

// Partitions returns the lane's partitions in order. The caller must not change the slice.
func (s *State) Partitions() []format.Partition { return s.order }

// Partition returns a partition's state, or nil if it is not on this lane. The caller must not change it,
// or keep it past the next segment.
func (s *State) Partition(p format.Partition) *format.PartitionState {
	if part := s.partitions[p]; part != nil {
		return part.PartitionState
	}
	return nil
}

// Held is Partition, with its producers.
func (s *State) Held(p format.Partition) *Partition { return s.partitions[p] }

// Share returns the partitions' states, in order. No later segment changes them. So chores, checkpoints and
// replicas cost a word a partition, and a copy only of those that are written to meanwhile.
func (s *State) Share() (states []*format.PartitionState) {
	s.sharings.Add(1)
	states = slices.Grow(states, len(s.held))
	for _, p := range s.held {
		states = append(states, p.PartitionState)
	}
	return states
}

// edit is Held for a partition whose state is about to change.
func (s *State) edit(name format.Partition) *Partition {
	p := s.partitions[name]
	if now := s.sharings.Load() + 1; p != nil && p.unsharedAt != now {
		own := *p.PartitionState
		if p.unsharedAt == 0 { // another State may append to the same arrays
			own.Runs, own.Epochs, own.Parts.Aborts = slices.Clip(own.Runs), slices.Clip(own.Epochs), slices.Clip(own.Parts.Aborts)
		}
		p.PartitionState, p.unsharedAt = &own, now
	}
	return p
}

// AllHeld are the lane's partitions, in order. The caller must change nothing of them.
func (s *State) AllHeld() []*Partition { return s.held }

// HasShard reports whether a shard is on the lane.
func (s *State) HasShard(shard format.Shard) bool { return s.shards[shard] != nil }

// Moves is the lane's unfinished release, and the last that it adopted from each other lane.
func (s *State) Moves() format.Moves { return s.moves }

// UnpackedBytes is the size of the runs that are only in segments.
func (s *State) UnpackedBytes() int64 { return s.unpackedBytes }

// SetAside is the segments that could not be read when they were to be packed. The caller must not change it.
func (s *State) SetAside() []format.Position { return s.setAside }

// SweptTo is how far the sweep of the lane's packs has come.
func (s *State) SweptTo() string { return s.sweptTo }

// ProducerEntries counts the (producer, partition) pairs that the lane has in memory.
func (s *State) ProducerEntries() int { return s.producerEntries }

// changeProducers keeps that count.
func (s *State) changeProducers(p *Partition, change func()) {
	s.producerEntries -= p.Producers.Len()
	change()
	s.producerEntries += p.Producers.Len()
}

// Shards returns the lane's shards in order.
func (s *State) Shards() []format.Shard { return slices.Sorted(maps.Keys(s.shards)) }

// Records returns a copy of a shard's records.
func (s *State) Records(shard format.Shard) map[string][]byte { return maps.Clone(s.shards[shard]) }

// LeaderEpoch is what Kafka's protocol calls the count of a partition's owners. It rises
// with every takeover and every move, and when the owner raises it. The partition must be on the lane.
func (s *State) LeaderEpoch(p format.Partition) int32 { return s.LeaderEpochOf(s.partitions[p]) }

// LeaderEpochOf is LeaderEpoch, for a partition that has been looked up.
func (s *State) LeaderEpochOf(p *Partition) int32 { return int32(s.Next.Epoch) + p.EpochShift }

// Apply folds the segment in the next slot. After an error the state must not be used.
func (s *State) Apply(segment *format.Segment) error { return s.Advance(segment, s.apply) }

func (s *State) apply(segment *format.Segment) error {
	s.Needs, s.ClockMarks = s.Needs.After(segment), s.ClockMarks.After(segment)
	for _, recalled := range segment.Recalled {
		if p := s.partitions[recalled.Partition]; p != nil {
			s.changeProducers(p, func() { p.Producers.Restore(recalled.Producer) })
		}
	}
	var from int32
	for i := range segment.Runs {
		if err := s.applyRun(&segment.Runs[i], from); err != nil {
			return err
		}
		from += segment.Runs[i].Bytes
	}
	for _, record := range segment.ShardRecords {
		if err := s.applyShardRecord(record); err != nil {
			return err
		}
	}
	if err := s.applyUpkeep(segment.Upkeep); err != nil {
		return err
	}
	if err := s.applyMoves(segment.Upkeep); err != nil {
		return err
	}
	return s.place(segment)
}

func (s *State) applyRun(run *format.Run, from int32) error {
	p := s.edit(run.Partition)
	if p == nil {
		return format.Damaged("appends to partition %v, which is not on the lane", run.Partition)
	}
	if run.Base != p.End || run.Count == 0 {
		return format.Damaged("has %d events at offset %d of partition %v, which ends at %d", run.Count, run.Base, run.Partition, p.End)
	}
	if epoch, n := s.LeaderEpoch(run.Partition), len(p.Epochs); n == 0 || p.Epochs[n-1].LeaderEpoch != epoch {
		p.Epochs = append(p.Epochs[max(0, n+1-maxEpochStarts):], format.EpochStart{LeaderEpoch: epoch, Offset: run.Base})
	}
	if run.ChangesParts() {
		var err error
		if p.Parts, err = p.Parts.After(run); err != nil {
			return err
		}
	}
	if p.End += run.Count; len(run.Markers) > 0 {
		p.SettleGap()
	}
	p.Runs = append(p.Runs, format.StoredRun{
		Base: run.Base, End: p.End, MaxTimestamp: run.MaxTimestamp, Segment: s.Next, From: from, Bytes: run.Bytes,
	})
	s.unpackedBytes, p.Legacy = s.unpackedBytes+int64(run.Bytes), nil
	for _, sequence := range run.Sequences {
		s.changeProducers(p, func() { p.Producers.Record(sequence, Seconds(s.ClockMillis)) })
	}
	return nil
}

func (s *State) applyShardRecord(r format.ShardRecord) error {
	records := s.shards[r.Shard]
	switch {
	case records == nil:
		return format.Damaged("writes to shard %d, which is not on the lane", r.Shard)
	case len(r.Value) == 0:
		delete(records, r.Key)
	default:
		records[r.Key] = r.Value
	}
	return nil
}

func (s *State) place(segment *format.Segment) error {
	placement := segment.Placement
	if placement.CatalogSlots == 0 {
		return nil
	}
	if placement.CatalogSlots <= s.CatalogSlots {
		return format.Damaged("repeats the catalog up to slot %d", placement.CatalogSlots)
	}
	s.CatalogSlots, s.Version, s.Trash = placement.CatalogSlots, max(s.Version, placement.Version), placement.Trash
	plain, own := segment.SplitPlacement()
	if own != nil {
		if err := s.adopt(*own); err != nil {
			return err
		}
	}
	for _, p := range plain {
		if s.partitions[p] != nil {
			return format.Damaged("places partition %v a second time", p)
		}
		s.partitions[p] = &Partition{PartitionState: &format.PartitionState{Partition: p, PlacedIn: s.Next.Epoch}}
	}
	for _, shard := range placement.Shards {
		if s.shards[shard] != nil {
			return format.Damaged("places shard %d a second time", shard)
		}
		s.shards[shard] = map[string][]byte{}
	}
	if len(placement.Partitions)+len(placement.Dropped) > 0 {
		s.drop(placement.Dropped)
		s.sortPartitions()
	}
	return nil
}

func (s *State) drop(topics []format.TopicID) {
	dropped := map[format.TopicID]bool{}
	for _, topic := range topics {
		dropped[topic] = true
	}
	for name, p := range s.partitions {
		if dropped[name.Topic] {
			s.dropRuns(s.edit(name), p.End)
			s.history.Drop(name)
			delete(s.partitions, name)
		}
	}
	for name := range s.departed {
		if dropped[name.Topic] {
			s.history.Drop(name)
			delete(s.departed, name)
		}
	}
}

// sortPartitions follows any change of which partitions the lane has.
func (s *State) sortPartitions() {
	s.order = format.SortedPartitions(s.partitions)
	s.held, s.producerEntries = make([]*Partition, len(s.order)), 0
	for i, name := range s.order {
		s.held[i] = s.partitions[name]
		s.producerEntries += s.held[i].Producers.Len()
	}
}

// Seconds is a reading of a lane's clock, as producers' entries have it.
func Seconds(millis int64) uint32 { return uint32(millis / 1000) }
