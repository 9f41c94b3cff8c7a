package format

import "slices"

// A Release takes partitions and shards off a lane, for others to adopt.
type Release struct {
	To     LaneID
	Parcel Parcel
	// Bound has the lane of each of the parcel's partitions, and then of each shard. It is empty if all go to To.
	Bound []LaneID
}

// Destinations are the lanes that must adopt it: To, and then the others in order.
func (r *Release) Destinations() []LaneID {
	others := slices.Compact(slices.Sorted(slices.Values(r.Bound)))
	return append([]LaneID{r.To}, slices.DeleteFunc(others, func(lane LaneID) bool { return lane == r.To })...)
}

// LaneOf is where the parcel's partition at an index goes. The shards are counted after the partitions.
func (r *Release) LaneOf(i int) LaneID {
	if len(r.Bound) == 0 {
		return r.To
	}
	return r.Bound[i]
}

// For is one lane's part of the parcel.
func (r *Release) For(lane LaneID) (part Parcel) {
	for i, p := range r.Parcel.Partitions {
		if r.LaneOf(i) == lane {
			part.Partitions = append(part.Partitions, p)
		}
	}
	for i, shard := range r.Parcel.Shards {
		if r.LaneOf(len(r.Parcel.Partitions)+i) == lane {
			part.Shards = append(part.Shards, shard)
		}
	}
	return part
}

// An Adoption puts on a lane what the release in another lane's slot took off it.
type Adoption struct {
	From   LaneSlot
	Parcel Parcel
	// Legacies came with the release. They are written as [Upkeep.Legacies], if there is room.
	Legacies []Legacy
}

// A LaneSlot is a lane and a position. Which lane the position is in depends on the field.
type LaneSlot struct {
	Lane LaneID
	At   Position
}

// A Parcel is all that there is to know about some partitions and shards. Every event of the
// partitions is in a pack, so no data moves: the roots lead to it wherever it was written.
type Parcel struct {
	Partitions []MovedPartition
	Shards     []ShardState
}

func (p Parcel) states() (states []*PartitionState) {
	for i := range p.Partitions {
		states = append(states, &p.Partitions[i].State)
	}
	return states
}

// A MovedPartition is a partition between lanes. It has no runs.
type MovedPartition struct {
	State PartitionState
	// LeaderEpoch is the last that it had.
	LeaderEpoch int32
	Root        *Root
	Producers   ProducerTable
}

// Moves is what a lane remembers of them.
type Moves struct {
	// Outgoing has the lane's last release until that is known to be adopted: the lane that it
	// names, and its position in this one. A lane makes no other release meanwhile.
	Outgoing *LaneSlot
	// AlsoTo are the other lanes that must adopt their parts of it, in order.
	AlsoTo []LaneID
	// Adopted has, for each lane that has sent this one anything, the position of the last
	// release adopted. Since releases come one at a time, any up to there is a repeat. In lane order.
	Adopted []LaneSlot
}

// A Departure says where a partition went, and so who knows when its packs here may go.
type Departure struct {
	Partition Partition
	To        LaneID
}

// Holdings are what a lane's committed state holds. Its owner tells the other nodes, which is
// how they route clients and finish moves.
type Holdings struct {
	// AsOf is the state's next slot. It tells one Holdings of a lane from another.
	AsOf         Position
	CatalogSlots int64
	Partitions   []HeldPartition
	// Shards has a bit for each.
	Shards uint64
	Moves  Moves
}

// A HeldPartition is a partition and its leader epoch.
type HeldPartition struct {
	Partition   Partition
	LeaderEpoch int32
}

// Empty reports whether the lane has nothing that a client could want.
func (h *Holdings) Empty() bool { return len(h.Partitions) == 0 && h.Shards == 0 }

// Destinations are the lanes that the unfinished release is for, if there is one.
func (m Moves) Destinations() []LaneID {
	if m.Outgoing == nil {
		return nil
	}
	return append([]LaneID{m.Outgoing.Lane}, m.AlsoTo...)
}

// Awaits reports whether these, the moves of one lane, have a release that another has yet to adopt.
func (m Moves) Awaits(from, to LaneID, theirs Moves) bool {
	return m.Outgoing != nil && (m.Outgoing.Lane == to || slices.Contains(m.AlsoTo, to)) && !theirs.HasAdopted(LaneSlot{from, m.Outgoing.At})
}

// HasAdopted reports whether a release has been adopted here.
func (m Moves) HasAdopted(release LaneSlot) bool {
	for _, last := range m.Adopted {
		if last.Lane == release.Lane {
			return !last.At.Before(release.At)
		}
	}
	return false
}

func (e *Encoder) release(r *Release) {
	e.Lane(r.To)
	e.parcel(r.Parcel)
}

func (d *Decoder) release() *Release { return &Release{To: d.Lane(), Parcel: d.parcel()} }

// taggedBound takes a release that may be nil.
func taggedBound(tag uint64, r *Release) tagged {
	encode := func(e *Encoder) { EncodeList(e, r.Bound, (*Encoder).Lane) }
	return tagged{tag, SplitReleases, r != nil && len(r.Bound) > 0, encode, func(d *Decoder) {
		if bound := DecodeList(d, (*Decoder).Lane); r != nil && len(bound) == len(r.Parcel.Partitions)+len(r.Parcel.Shards) {
			r.Bound = bound
		} else {
			d.stop(Damaged("names %d destinations, which is not one for each thing released", len(bound)))
		}
	}}
}

func (e *Encoder) adoption(a Adoption) {
	e.laneSlot(&a.From)
	e.parcel(a.Parcel)
}

func (d *Decoder) adoption() Adoption { return Adoption{From: *d.laneSlot(), Parcel: d.parcel()} }

func (e *Encoder) laneSlot(s *LaneSlot) {
	e.Lane(s.Lane)
	e.Position(s.At)
}

func (d *Decoder) laneSlot() *LaneSlot { return &LaneSlot{d.Lane(), d.Position()} }

func (e *Encoder) parcel(p Parcel) {
	EncodeList(e, p.Partitions, func(e *Encoder, m MovedPartition) {
		e.partitionState(m.State)
		e.Uint(uint64(m.LeaderEpoch))
		encodeOptional(e, m.Root, (*Encoder).Root)
		e.producerTable(m.Producers)
	})
	EncodeList(e, p.Shards, (*Encoder).shardState)
}

func (d *Decoder) parcel() Parcel {
	return Parcel{
		DecodeList(d, func(d *Decoder) MovedPartition {
			return MovedPartition{d.partitionState(), d.Uint31(), decodeOptional(d, (*Decoder).Root), d.producerTable()}
		}),
		DecodeList(d, (*Decoder).shardState),
	}
}

func (e *Encoder) moves(m Moves) {
	encodeOptional(e, m.Outgoing, (*Encoder).laneSlot)
	EncodeList(e, m.Adopted, func(e *Encoder, s LaneSlot) { e.laneSlot(&s) })
}

func (d *Decoder) moves() Moves {
	return Moves{Outgoing: decodeOptional(d, (*Decoder).laneSlot), Adopted: DecodeList(d, func(d *Decoder) LaneSlot { return *d.laneSlot() })}
}

func (e *Encoder) departure(p Departure) {
	e.Partition(p.Partition)
	e.Lane(p.To)
}

func (d *Decoder) departure() Departure { return Departure{d.Partition(), d.Lane()} }

func (e *Encoder) holdings(h *Holdings) {
	e.Position(h.AsOf)
	e.Uint(uint64(h.CatalogSlots))
	EncodeList(e, h.Partitions, func(e *Encoder, p HeldPartition) {
		e.Partition(p.Partition)
		e.Uint(uint64(p.LeaderEpoch))
	})
	e.Uint(h.Shards)
	e.moves(h.Moves)
}

func (d *Decoder) holdings() *Holdings {
	return &Holdings{
		AsOf:         d.Position(),
		CatalogSlots: d.Uint62(),
		Partitions:   DecodeList(d, func(d *Decoder) HeldPartition { return HeldPartition{d.Partition(), d.Uint31()} }),
		Shards:       d.Uint(),
		Moves:        d.moves(),
	}
}
