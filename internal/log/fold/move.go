package fold

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
)

// A partition or shard moves in three commits:
//
//	release   in the source, which stops holding it. The record carries all its state.
//	adopt     in the destination, whose owner reads the release from the store.
//	finish    in the source, once it has heard that the destination has adopted.
//
// One release may be for several lanes. Each adopts its own part, and the finish waits for all.
//
// Between the first two nobody holds it, so no two lanes ever do. Whoever owns the lanes at the
// time carries on, because what remains to be done is in their states. A lane has one unfinished
// release at most, and keeps that segment, so the destination need only remember the position of
// the last release that it took from each lane to take each exactly once.

// A Cargo names what is to be moved.
type Cargo struct {
	Partitions []format.Partition
	Shards     []format.Shard
	Itinerary
}

// An Itinerary has the lanes of those parts of a cargo that do not go where the rest does.
type Itinerary struct {
	PartitionsTo map[format.Partition]format.LaneID
	ShardsTo     map[format.Shard]format.LaneID
}

// Detours are those lanes, in order.
func (t Itinerary) Detours() []format.LaneID {
	lanes := slices.AppendSeq(slices.Collect(maps.Values(t.PartitionsTo)), maps.Values(t.ShardsTo))
	slices.Sort(lanes)
	return slices.Compact(lanes)
}

// Release addresses a parcel. It names only lanes that get something, unless none does.
func (t Itinerary) Release(parcel format.Parcel, restTo format.LaneID) *format.Release {
	r := &format.Release{To: restTo, Parcel: parcel}
	for _, p := range parcel.Partitions {
		r.Bound = append(r.Bound, laneOr(t.PartitionsTo, p.State.Partition, restTo))
	}
	for _, shard := range parcel.Shards {
		r.Bound = append(r.Bound, laneOr(t.ShardsTo, shard.Shard, restTo))
	}
	if len(r.Bound) > 0 {
		r.To = r.Bound[0]
	}
	if len(r.Destinations()) == 1 {
		r.Bound = nil
	}
	return r
}

func laneOr[K comparable](lanes map[K]format.LaneID, key K, otherwise format.LaneID) format.LaneID {
	if lane, named := lanes[key]; named {
		return lane
	}
	return otherwise
}

func (c Cargo) Empty() bool { return len(c.Partitions)+len(c.Shards) == 0 }

// Holdings is what the lane holds now.
func (s *State) Holdings() *format.Holdings {
	h := &format.Holdings{AsOf: s.Next, CatalogSlots: s.CatalogSlots, Moves: s.moves}
	h.Partitions = slices.Grow(h.Partitions, len(s.held))
	for _, p := range s.held {
		h.Partitions = append(h.Partitions, format.HeldPartition{Partition: p.Partition, LeaderEpoch: s.LeaderEpochOf(p)})
	}
	for shard := range s.shards {
		h.Shards |= 1 << shard
	}
	return h
}

// Empty reports whether the lane holds no partition and no shard.
func (s *State) Empty() bool { return len(s.partitions)+len(s.shards) == 0 }

// ChangesHoldings reports whether a segment changes what [State.Holdings] returns.
func ChangesHoldings(segment *format.Segment) bool {
	u := &segment.Upkeep
	return segment.Placement.CatalogSlots > 0 || u.Raise || u.Release != nil || len(u.Adoptions) > 0 || u.Finished != nil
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
			s.history.Free(trim.Partition, trim.KeptFrom)
		}
	}
	for _, root := range u.Copies {
		if _, departed := s.departed[root.Partition]; departed {
			s.history.Copy(root)
		}
	}
	if u.Finished != nil && s.moves.Outgoing != nil && *u.Finished == *s.moves.Outgoing {
		s.moves.Outgoing, s.moves.AlsoTo = nil, nil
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
	for _, legacy := range u.Legacies {
		if p := s.partitions[legacy.Partition]; p != nil && p.End == legacy.End {
			p.Legacy = &legacy
		}
	}
	return nil
}

// release leaves the partitions' roots in the history, where they keep this lane's packs alive.
func (s *State) release(r *format.Release) error {
	to := r.Destinations()
	if s.moves.Outgoing != nil || slices.Contains(to, s.Lane) {
		return format.Damaged("releases to lanes %v, with a move unfinished or to itself", to)
	}
	if s.moves.Outgoing = (&format.LaneSlot{Lane: r.To, At: s.Next}); len(to) > 1 {
		s.moves.AlsoTo = to[1:]
	}
	for i, moved := range r.Parcel.Partitions {
		name := moved.State.Partition
		p := s.partitions[name]
		if p == nil {
			continue // its topic has been dropped since, which the destination will learn
		}
		if len(p.Runs) > 0 || p.Start != moved.State.Start || p.End != moved.State.End || s.history.Root(name).End() != moved.Root.End() ||
			s.history.Root(name).Version() != moved.Root.Version() || moved.LeaderEpoch < s.LeaderEpochOf(p) {
			return format.Damaged("releases partition %v as it no longer is", name)
		}
		delete(s.partitions, name)
		s.departed[name] = r.LaneOf(i)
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
		p := &Partition{PartitionState: new(moved.State), Producers: producers.Adopt(moved.Producers, Seconds(s.ClockMillis))}
		p.PlacedIn, p.AdoptedAt, p.EpochShift = format.NoEpoch, p.End, moved.LeaderEpoch+1-int32(s.Next.Epoch)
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

// maxParcelPartitions take a few megabytes, and a tenth of a second, at each node that folds them. Each is ten times as large in memory as in the store.
const maxParcelPartitions = 4096

// FirstParcel takes about so many bytes, or else one partition or shard, and says how many it took.
// It leaves out what is not on the lane.
func (s *State) FirstParcel(cargo Cargo, targetBytes int) (first, rest Cargo, bytes int) {
	first.Itinerary, rest.Itinerary = cargo.Itinerary, cargo.Itinerary
	choose := func(size func() int) *Cargo {
		if !rest.Empty() || len(first.Partitions) == maxParcelPartitions {
			return &rest
		}
		more := size()
		if bytes+more > targetBytes && !first.Empty() {
			return &rest
		}
		bytes += more
		return &first
	}
	for _, name := range cargo.Partitions {
		if p := s.partitions[name]; p != nil {
			chosen := choose(func() int { return s.parcelBytes(p) })
			chosen.Partitions = append(chosen.Partitions, name)
		}
	}
	for _, shard := range cargo.Shards {
		if records := s.shards[shard]; records != nil {
			chosen := choose(func() int { return format.ShardHeadBytes(records) })
			chosen.Shards = append(chosen.Shards, shard)
		}
	}
	return first, rest, bytes
}

// parcelBytes is about what a partition takes in a parcel, where it has no runs.
func (s *State) parcelBytes(p *Partition) int {
	moved := format.MovedPartition{State: *p.PartitionState, Root: s.history.Root(p.Partition)}
	moved.State.Runs, moved.State.Parts = nil, p.Parts.Packed(p.End)
	return format.Parcel{Partitions: []format.MovedPartition{moved}}.Bytes() + producerBytes*p.Producers.Len()
}

// ReadRelease returns what a lane must adopt, given where another lane has committed a release to it.
// Only the source's committed state may name that slot: one past a closing seal can hold anything.
//
// Sent is the head of some committed segment, or nil. If it is that slot's, it saves the read.
func ReadRelease(ctx context.Context, client store.Client, from format.LaneSlot, to format.LaneID, sent []byte) (format.Adoption, error) {
	upkeep, err := readRelease(ctx, client, from, to, sent)
	if err != nil {
		return format.Adoption{}, err
	}
	a, adopted := format.Adoption{From: from, Parcel: upkeep.Release.For(to)}, map[format.Partition]bool{}
	for _, moved := range a.Parcel.Partitions {
		adopted[moved.State.Partition] = true
	}
	a.Legacies = slices.DeleteFunc(upkeep.Legacies, func(l format.Legacy) bool { return !adopted[l.Partition] })
	return a, nil
}

// readRelease returns the upkeep that has the whole of it.
func readRelease(ctx context.Context, client store.Client, from format.LaneSlot, to format.LaneID, sent []byte) (*format.Upkeep, error) {
	decode := func(head []byte) (*format.Upkeep, error) {
		segment, err := format.DecodeSegment(head)
		if err != nil {
			return nil, err
		}
		if release := segment.Upkeep.Release; segment.Lane == from.Lane && segment.At == from.At && release != nil && slices.Contains(release.Destinations(), to) {
			return &segment.Upkeep, nil
		}
		return nil, format.Damaged("is not a release to lane %d", to)
	}
	if upkeep, err := decode(sent); err == nil {
		return upkeep, nil
	}
	key := format.SlotKey(from.Lane, from.At)
	upkeep, err := chain.Decode(store.Do(ctx, client, store.Request{Op: store.Get, Class: store.Flush, Key: key, Impatient: true}), decode)
	return upkeep, format.InObject(key, err)
}

// producerBytes is about what one takes in a parcel.
const producerBytes = 24
