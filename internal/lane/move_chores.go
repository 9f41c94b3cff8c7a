package lane

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"driftlog/internal/archive"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// A parcel is chosen to fill one parcelShare of its room, about 12 MB, because it goes on
	// growing until it is frozen and packed.
	parcelShare = 4
	// producerBytes is about what one takes in a parcel.
	producerBytes = 24
)

// ErrMoveUnfinished means that the lane's last release has not been adopted yet.
var ErrMoveUnfinished = errors.New("the lane's last move is not finished")

// ErrNotPacking refuses a move before it has frozen anything, because its pack would fail as the last did.
var ErrNotPacking = errors.New("the lane cannot pack")

// Release sends another lane as much of the cargo as one record can carry, and returns the rest.
// It writes a pack, so it takes turns with Pack.
func (c *Chores) Release(ctx context.Context, to format.LaneID, cargo Cargo) (rest Cargo, err error) {
	var unfinished, unpacked bool
	var bytes int
	room := c.host.Bounds.ParcelRoom()
	c.inspect(func(s *State) {
		unfinished, unpacked = s.moves.Outgoing != nil, s.unpackedBytes > 0
		cargo, rest, bytes = s.firstParcel(cargo, room/parcelShare)
	})
	switch {
	case unfinished:
		return rest, ErrMoveUnfinished
	case cargo.Empty() || to == c.lane:
		return Cargo{}, nil
	case bytes > room: // and so its clients are not stopped for nothing
		return rest, format.Within("a parcel", bytes, room)
	case c.packFailed && unpacked && len(cargo.Partitions) > 0:
		return rest, ErrNotPacking
	}
	if err := c.host.Freeze(ctx, cargo); err != nil {
		return rest, err
	}
	upkeep, err := c.wrap(ctx, to, cargo)
	if err == nil {
		if err = format.Within("a parcel", upkeep.Release.Parcel.Bytes(), room); err != nil {
			upkeep.Release = nil
			err = errors.Join(err, c.host.Commit(ctx, upkeep))
		}
	}
	if err != nil {
		c.packFailed = errors.Is(err, store.ErrGivenUp)
		return rest, c.announce(ctx, format.Upkeep{}, errors.Join(err, c.host.Freeze(ctx, Cargo{})))
	}
	return rest, c.host.Commit(ctx, upkeep)
}

// firstParcel takes about so many bytes, or else one partition or shard, and says how many it took.
// It leaves out what is not on the lane.
func (s *State) firstParcel(cargo Cargo, targetBytes int) (first, rest Cargo, bytes int) {
	choose := func(size func() int) *Cargo {
		if !rest.Empty() {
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
func (s *State) parcelBytes(p *partition) int {
	moved := format.MovedPartition{State: p.PartitionState, Root: s.history.Root(p.Partition)}
	moved.State.Runs = nil
	return format.Parcel{Partitions: []format.MovedPartition{moved}}.Bytes() + producerBytes*len(p.producers.entries)
}

// wrap packs a frozen cargo's runs, and returns the packs' notices with the release that follows them.
func (c *Chores) wrap(ctx context.Context, to format.LaneID, cargo Cargo) (format.Upkeep, error) {
	s := c.snapshot()
	moving := slices.SortedFunc(slices.Values(cargo.Partitions), format.Partition.Compare)
	s.partitions = slices.DeleteFunc(s.partitions, func(p format.PartitionState) bool {
		_, found := slices.BinarySearchFunc(moving, p.Partition, format.Partition.Compare)
		return !found
	})
	upkeep, err := c.writePacks(ctx, s, archive.PackBytes, math.MaxInt64, math.MaxInt)
	if err != nil {
		return format.Upkeep{}, err
	}
	for _, notice := range upkeep.Packs {
		s.history.AddPack(notice, func(format.Partition) bool { return true })
	}
	release := &format.Release{To: to}
	for _, p := range s.partitions {
		p.Runs = nil
		c.inspect(func(state *State) {
			if held := state.partitions[p.Partition]; held != nil {
				release.Parcel.Partitions = append(release.Parcel.Partitions, format.MovedPartition{
					State: p, LeaderEpoch: state.LeaderEpoch(p.Partition),
					Root: s.history.Root(p.Partition), Producers: held.producers.table(p.Partition, 0),
				})
			}
		})
	}
	for _, shard := range cargo.Shards {
		c.inspect(func(state *State) {
			release.Parcel.Shards = append(release.Parcel.Shards, format.ShardState{Shard: shard, Records: state.Records(shard)})
		})
	}
	upkeep.Release = release
	return upkeep, nil
}

// ReadRelease returns what a lane must adopt, given where another lane has committed a release to it.
// Only the source's committed state may name that slot: one past a closing seal can hold anything.
//
// Sent is the head of some committed segment, or nil. If it is that slot's, it saves the read.
func ReadRelease(ctx context.Context, client store.Client, from format.LaneSlot, to format.LaneID, sent []byte) (format.Adoption, error) {
	decode := func(head []byte) (format.Adoption, error) {
		segment, err := format.DecodeSegment(head)
		if err != nil {
			return format.Adoption{}, err
		}
		if release := segment.Upkeep.Release; segment.Lane == from.Lane && segment.At == from.At && release != nil && release.To == to {
			return format.Adoption{From: from, Parcel: release.Parcel}, nil
		}
		return format.Adoption{}, format.Damaged("is not a release to lane %d", to)
	}
	if adoption, err := decode(sent); err == nil {
		return adoption, nil
	}
	key := format.SlotKey(from.Lane, from.At)
	adoption, err := decodeResult(store.Do(ctx, client, store.Request{Op: store.Get, Class: store.Flush, Key: key, Impatient: true}), decode)
	return adoption, format.InObject(key, err)
}

// LetGo gives up the packs that departed partitions no longer need. It asks the newest checkpoint
// of the lane that each went to, which has either the partition or, if that has moved on, a root
// that it keeps in the same way. Both are committed, and never ahead of the truth.
func (c *Chores) LetGo(ctx context.Context) (deleted int, err error) {
	s := c.snapshot()
	history, went := s.history, map[format.LaneID][]format.Partition{}
	for _, d := range s.departed {
		if root := history.Root(d.Partition); root != nil && len(root.Refs) > 0 {
			went[d.To] = append(went[d.To], d.Partition)
		}
	}
	var logs []archive.Log
	for _, to := range slices.Sorted(maps.Keys(went)) {
		theirs, failure := newestHistory(ctx, c.client, to)
		err = errors.Join(err, failure)
		for _, p := range went[to] {
			if root := theirs.Root(p); root != nil && root.Released > history.Root(p).Released {
				logs = append(logs, archive.Log{Partition: p, Start: root.Released, Retention: archive.Retention{Millis: -1, Bytes: -1}})
			}
		}
	}
	if len(logs) == 0 {
		return 0, err
	}
	// This is only to find the packs. If other lanes have deleted pages that lead to them, a sweep will.
	_, freed, _ := c.keeper(s).Expire(ctx, history, logs, c.client.Time())
	var upkeep format.Upkeep
	for _, log := range logs {
		upkeep.LetGo = append(upkeep.LetGo, format.Trim{Partition: log.Partition, Start: log.Start, Released: log.Start})
	}
	if err := c.host.Commit(ctx, upkeep); err != nil {
		return 0, err
	}
	deleted, failure := c.bury(ctx, freed)
	return deleted, errors.Join(err, failure)
}

// newestHistory is empty if the lane has no checkpoint, or has just replaced it.
func newestHistory(ctx context.Context, client store.Client, lane format.LaneID) (history archive.History, err error) {
	listing := store.Do(ctx, client, store.Request{Op: store.List, Class: store.Collect, Key: format.CheckpointsPrefix(lane), Limit: 1})
	if len(listing.Objects) == 0 {
		return history, listing.Err
	}
	checkpoint, err := getRoot(ctx, client, store.Collect, listing.Objects[0].Key)
	switch {
	case errors.Is(err, errCollected):
		return history, nil
	case err != nil:
		return history, err
	}
	return archive.Restore(checkpoint.History), nil
}
