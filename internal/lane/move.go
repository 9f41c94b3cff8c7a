package lane

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"driftlog/internal/format"
)

// A partition or shard moves in three commits:
//
//	release   in the source, which stops holding it. The record carries all its state.
//	adopt     in the destination, whose owner reads the release from the store.
//	finish    in the source, once it has heard that the destination has adopted.
//
// Between the first two nobody holds it, so no two lanes ever do. Whoever owns the lanes at the
// time carries on, because what remains to be done is in their states. A lane has one unfinished
// release at most, and keeps that segment, so the destination need only remember the position of
// the last release that it took from each lane to take each exactly once.

// A Cargo names what is to be moved.
type Cargo struct {
	Partitions []format.Partition
	Shards     []format.Shard
}

func (c Cargo) Empty() bool { return len(c.Partitions)+len(c.Shards) == 0 }

// Holdings is what the lane holds now.
func (s *State) Holdings() *format.Holdings {
	h := &format.Holdings{AsOf: s.Next, CatalogSlots: s.CatalogSlots, Moves: s.moves}
	for _, p := range s.order {
		h.Partitions = append(h.Partitions, format.HeldPartition{Partition: p, LeaderEpoch: s.LeaderEpoch(p)})
	}
	for shard := range s.shards {
		h.Shards |= 1 << shard
	}
	return h
}

func (s *State) empty() bool { return len(s.partitions)+len(s.shards) == 0 }

// changesHoldings reports whether a segment changes what [State.Holdings] returns.
func changesHoldings(segment *format.Segment) bool {
	u := &segment.Upkeep
	return segment.Placement.CatalogSlots > 0 || u.Release != nil || len(u.Adoptions) > 0 || u.Finished != nil
}

// Departures are the partitions that have left and whose packs may still be here, in order.
func (s *State) Departures() (departures []format.Departure) {
	for _, p := range slices.SortedFunc(maps.Keys(s.departed), format.Partition.Compare) {
		departures = append(departures, format.Departure{Partition: p, To: s.departed[p]})
	}
	return departures
}

func (s *State) applyMoves(u format.Upkeep) error {
	for _, trim := range u.LetGo {
		if _, departed := s.departed[trim.Partition]; departed {
			s.history.Release(trim.Partition, trim.Released)
		}
	}
	if u.Finished != nil && s.moves.Outgoing != nil && *u.Finished == *s.moves.Outgoing {
		s.moves.Outgoing = nil
	}
	if u.Release != nil {
		if err := s.release(u.Release); err != nil {
			return err
		}
	}
	for _, adoption := range u.Adoptions {
		if err := s.adopt(adoption); err != nil {
			return err
		}
	}
	return nil
}

// release leaves the partitions' roots in the history, where they keep this lane's packs alive.
func (s *State) release(r *format.Release) error {
	if s.moves.Outgoing != nil || r.To == s.Lane {
		return format.Damaged("releases to lane %d, with a move unfinished or to itself", r.To)
	}
	s.moves.Outgoing = &format.LaneSlot{Lane: r.To, At: s.Next}
	for _, moved := range r.Parcel.Partitions {
		name := moved.State.Partition
		p := s.partitions[name]
		if p == nil {
			continue // its topic has been dropped since, which the destination will learn
		}
		if len(p.Runs) > 0 || p.Start != moved.State.Start || p.End != moved.State.End || s.history.Root(name).End() != moved.Root.End() {
			return format.Damaged("releases partition %v as it no longer is", name)
		}
		delete(s.partitions, name)
		s.departed[name] = r.To
	}
	for _, shard := range r.Parcel.Shards {
		delete(s.shards, shard.Shard)
	}
	s.sortPartitions()
	return nil
}

func (s *State) adopt(a format.Adoption) error {
	if s.moves.HasAdopted(a.From) {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(s.moves.Adopted), func(last format.LaneSlot) bool { return last.Lane == a.From.Lane })
	s.moves.Adopted = append(others, a.From)
	slices.SortFunc(s.moves.Adopted, func(a, b format.LaneSlot) int { return cmp.Compare(a.Lane, b.Lane) })

	for _, moved := range a.Parcel.Partitions {
		name := moved.State.Partition
		if s.partitions[name] != nil || len(moved.State.Runs) > 0 || moved.Root != nil && moved.Root.Partition != name {
			return format.Damaged("adopts partition %v, which is here already or not as it left", name)
		}
		p := &partition{PartitionState: moved.State, producers: adoptProducers(moved.Producers, seconds(s.clockMillis))}
		p.PlacedIn, p.AdoptedAt, p.EpochShift = format.NoEpoch, p.End, moved.LeaderEpoch+1-int32(s.Next.Epoch)
		p.Epochs = slices.Clip(p.Epochs)
		s.partitions[name] = p
		delete(s.departed, name)
		if moved.Root != nil {
			s.history.Adopt(moved.Root)
		}
	}
	for _, shard := range a.Parcel.Shards {
		if s.shards[shard.Shard] != nil {
			return format.Damaged("adopts shard %d, which is here already", shard.Shard)
		}
		s.shards[shard.Shard] = maps.Clone(shard.Records)
	}
	s.sortPartitions()
	return nil
}

// adoptProducers starts their idle time afresh, since each lane has its own clock.
func adoptProducers(table format.ProducerTable, nowSeconds uint32) (p producers) {
	p.entries, p.forgottenBelow = slices.Clone(table.Producers), table.ForgottenBelow
	for i := range p.entries {
		p.entries[i].SeenSeconds = nowSeconds
	}
	p.reindex()
	return p
}

// Freeze stops every change to the cargo, and calls done once those accepted so far are committed.
// It lasts until the cargo is released or another Freeze, of nothing for instance, replaces it.
// It is not in the chain: a new owner starts with nothing frozen.
func (o *Owner) Freeze(cargo Cargo, done func(error)) {
	o.turnedAway = o.turnedAway || len(o.frozen) > 0
	o.frozen, o.frozenShards = map[format.Partition]bool{}, cargo.Shards
	for _, p := range cargo.Partitions {
		o.frozen[p] = true
	}
	switch {
	case o.phase != owning:
		o.answer(Outcome{done: done, err: ErrNotOwner})
	case o.draft.changesLane():
		o.waitForSlot(o.draft.at.Slot, Outcome{done: done})
	case len(o.flights) > 0:
		o.waitForSlot(o.draft.at.Slot-1, Outcome{done: done})
	default:
		o.answer(Outcome{done: done})
	}
}

func (o *Owner) holdsShard(shard format.Shard) bool {
	return o.state.shards[shard] != nil && !slices.Contains(o.frozenShards, shard)
}

var (
	errCatalogBehind = errors.New("this node's catalog is behind the lane's")
	errVersionBehind = errors.New("the lane has yet to take the write version that the release is in")
)

// Adopt commits an adoption, less the topics that are deleted. The lane may have said
// already that it is past their deletion, which frees their names.
func (o *Owner) Adopt(a format.Adoption, catalog Catalog, done func(error)) {
	if catalog.Slots() < o.catalogSlots {
		o.answer(Outcome{done: done, err: errCatalogBehind})
		return
	}
	a.Parcel.Partitions = slices.DeleteFunc(slices.Clone(a.Parcel.Partitions), func(p format.MovedPartition) bool {
		return catalog.Deleted(p.State.Partition.Topic)
	})
	upkeep := format.Upkeep{Adoptions: []format.Adoption{a}}
	if o.state.Version.Check((&format.Segment{Upkeep: upkeep}).Head()) != nil {
		o.answer(Outcome{done: done, err: errVersionBehind})
		return
	}
	o.Keep(upkeep, done)
}

// forgetReleased drops what the owner kept beside the state.
func (o *Owner) forgetReleased(r *format.Release) {
	for _, moved := range r.Parcel.Partitions {
		delete(o.cursors, moved.State.Partition)
		delete(o.packed, moved.State.Partition)
	}
	o.frozen, o.frozenShards = nil, nil
}
