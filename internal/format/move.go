package format

// A Release takes partitions and shards off a lane, for another to adopt.
type Release struct {
	To     LaneID
	Parcel Parcel
}

// An Adoption puts on a lane what the release in another lane's slot took off it.
type Adoption struct {
	From   LaneSlot
	Parcel Parcel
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

func (d *Decoder) release() *Release { return &Release{d.Lane(), d.parcel()} }

func (e *Encoder) adoption(a Adoption) {
	e.laneSlot(&a.From)
	e.parcel(a.Parcel)
}

func (d *Decoder) adoption() Adoption { return Adoption{*d.laneSlot(), d.parcel()} }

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
	return Moves{decodeOptional(d, (*Decoder).laneSlot), DecodeList(d, func(d *Decoder) LaneSlot { return *d.laneSlot() })}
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
