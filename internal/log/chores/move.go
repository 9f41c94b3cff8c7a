package chores

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

const (
	// A parcel is chosen to fill one parcelShare of its room at most, because it goes on growing until it is frozen and packed.
	parcelShare = 4
	// parcelBytes is about 130,000 producers' entries. Its partitions are frozen while two owners write, read and fold it.
	parcelBytes = 3 << 20
	// packsAhead bounds the rounds of PackAhead. The second has only what came during the first.
	packsAhead = 2
	// MovePackBytes is small, so that what a frozen cargo waits for is put side by side.
	MovePackBytes = 4 << 20
)

// ErrMoveUnfinished means that the lane's last release has not been adopted yet.
var ErrMoveUnfinished = fmt.Errorf("%w: the lane's last is not finished", ErrNotFrozen)

// ErrNotFrozen is in every refusal of a move that has stopped no client.
var ErrNotFrozen = errors.New("the move has not begun")

// ErrNotPacking refuses a move because its pack would fail as the last did.
var ErrNotPacking = fmt.Errorf("%w: the lane cannot pack", ErrNotFrozen)

// PackAhead packs a cargo's first parcel while it still takes appends, so that Release has little to pack while it is frozen.
// It does not trouble with leftBytes or less. It takes turns with Pack.
//
// It leaves alone a cargo for several lanes. That follows a load which has multiplied, and may be filling the lane as fast as it can pack.
func (c *Chores) PackAhead(ctx context.Context, cargo fold.Cargo, leftBytes int64) error {
	if len(cargo.Detours()) > 0 {
		return nil
	}
	c.inspect(func(s *fold.State) { cargo, _, _ = c.firstParcel(s, cargo) })
	for range packsAhead {
		s, unpacked := c.snapshotOf(cargo), int64(0)
		for _, p := range s.partitions {
			unpacked += format.BytesOf(p.Runs)
		}
		if unpacked <= leftBytes || c.packFailed {
			return nil
		}
		upkeep, err := c.writePacks(ctx, s, max(MovePackBytes, unpacked/4), math.MaxInt64, math.MaxInt)
		c.packFailed = errors.Is(err, store.ErrGivenUp)
		if err = c.announce(ctx, upkeep, err); err != nil {
			return errors.Join(ErrNotPacking, err)
		}
	}
	return nil
}

func (c *Chores) firstParcel(s *fold.State, cargo fold.Cargo) (first, rest fold.Cargo, bytes int) {
	return s.FirstParcel(cargo, min(parcelBytes, c.host.Bounds.ParcelRoom()/parcelShare))
}

func (c *Chores) snapshotOf(cargo fold.Cargo) snapshot {
	s := c.snapshot()
	moving := slices.SortedFunc(slices.Values(cargo.Partitions), format.Partition.Compare)
	s.partitions = slices.DeleteFunc(s.partitions, func(p *format.PartitionState) bool {
		_, found := slices.BinarySearchFunc(moving, p.Partition, format.Partition.Compare)
		return !found
	})
	return s
}

// Release sends as much of the cargo as one record can carry, to a lane or where its itinerary says, and returns the rest.
// It writes a pack, so it takes turns with Pack.
func (c *Chores) Release(ctx context.Context, to format.LaneID, cargo fold.Cargo) (rest fold.Cargo, err error) {
	var unfinished, unpacked bool
	var bytes int
	room := c.host.Bounds.ParcelRoom()
	c.inspect(func(s *fold.State) {
		unfinished, unpacked = s.Moves().Outgoing != nil, s.UnpackedBytes() > 0
		cargo, rest, bytes = c.firstParcel(s, cargo)
	})
	switch {
	case unfinished:
		return rest, ErrMoveUnfinished
	case cargo.Empty() || to == c.lane || slices.Contains(cargo.Detours(), c.lane):
		return fold.Cargo{}, nil
	case bytes > room: // and so its clients are not stopped for nothing
		return rest, fmt.Errorf("%w: %w", ErrNotFrozen, format.Within("a parcel", bytes, room))
	case c.packFailed && unpacked && len(cargo.Partitions) > 0:
		return rest, ErrNotPacking
	}
	if err := c.host.Freeze(ctx, cargo); err != nil {
		return rest, err
	}
	upkeep, err := c.wrap(ctx, to, cargo)
	if err == nil {
		if err = format.Within("a parcel", upkeep.Release.Bytes(), room); err != nil {
			upkeep.Release = nil
			err = errors.Join(err, c.host.Commit(ctx, upkeep))
		}
	}
	if err != nil {
		c.packFailed = errors.Is(err, store.ErrGivenUp)
		return rest, c.announce(ctx, format.Upkeep{}, errors.Join(err, c.host.Freeze(ctx, fold.Cargo{})))
	}
	return rest, c.host.Commit(ctx, upkeep)
}

// wrap packs a frozen cargo's runs, and returns the packs' notices with the release that follows them.
func (c *Chores) wrap(ctx context.Context, to format.LaneID, cargo fold.Cargo) (format.Upkeep, error) {
	s := c.snapshotOf(cargo)
	upkeep, err := c.writePacks(ctx, s, MovePackBytes, math.MaxInt64, math.MaxInt)
	if err != nil {
		return format.Upkeep{}, err
	}
	for _, notice := range upkeep.Packs {
		s.history.AddPack(notice, func(format.Partition) bool { return true })
	}
	var parcel format.Parcel
	for _, shared := range s.partitions {
		p := *shared
		p.Runs, p.Parts = nil, p.Parts.Packed(p.End)
		c.inspect(func(state *fold.State) {
			if held := state.Held(p.Partition); held != nil {
				parcel.Partitions = append(parcel.Partitions, format.MovedPartition{
					State: p, LeaderEpoch: state.LeaderEpoch(p.Partition),
					Root: s.history.Root(p.Partition), Producers: held.Producers.Since(p.Partition, 0),
				})
			}
		})
	}
	for _, shard := range cargo.Shards {
		c.inspect(func(state *fold.State) {
			parcel.Shards = append(parcel.Shards, format.ShardState{Shard: shard, Records: state.Records(shard)})
		})
	}
	upkeep.Release = cargo.Release(parcel, to)
	return upkeep, nil
}

// LetGo gives up the packs that departed partitions no longer need. It asks the newest checkpoint
// of the lane that each went to, which has either the partition or, if that has moved on, a root
// that it keeps in the same way. Both are committed, and never ahead of the truth.
//
// A root that has been cleaned or rewritten there has a higher version, and takes the place of this lane's.
func (c *Chores) LetGo(ctx context.Context) (deleted int, err error) {
	s := c.snapshot()
	history, went := s.history, map[format.LaneID][]format.Partition{}
	for _, d := range s.departed {
		if root := history.Root(d.Partition); root != nil && len(root.Refs)+len(root.Base.Refs) > 0 {
			went[d.To] = append(went[d.To], d.Partition)
		}
	}
	var logs []archive.Log
	var upkeep format.Upkeep
	for _, to := range slices.Sorted(maps.Keys(went)) {
		theirs, failure := newestHistory(ctx, c.client, to)
		err = errors.Join(err, failure)
		for _, p := range went[to] {
			if root := theirs.Root(p); root != nil && root.NewerThan(history.Root(p)) {
				// One that no record can carry keeps its packs until it has shrunk, and holds up no other.
				if (format.Upkeep{Copies: []*format.Root{root}}).HeadBytes() <= c.host.Bounds.HeadRoom() {
					upkeep.Copies = append(upkeep.Copies, root)
				}
			} else if root != nil && root.KeptFrom > history.Root(p).KeptFrom {
				logs = append(logs, archive.Log{Partition: p, Start: root.KeptFrom, Retention: archive.Retention{Millis: -1, Bytes: -1}})
			}
		}
	}
	if len(logs)+len(upkeep.Copies) == 0 {
		return 0, err
	}
	// This is only to find the packs. If other lanes have deleted pages that lead to them, a sweep will, and that is no failure.
	_, freed, unread := c.keeper(s).Expire(ctx, history, logs, c.client.Time())
	for _, root := range upkeep.Copies {
		freed = appendUpTo(maxLeftFor, freed, c.keeper(s).Dropped(ctx, history.Root(root.Partition), root))
	}
	slices.SortFunc(freed, format.PackID.Compare)
	for _, log := range logs {
		upkeep.LetGo = append(upkeep.LetGo, format.Trim{Partition: log.Partition, Start: log.Start, KeptFrom: log.Start})
	}
	if err := c.host.Commit(ctx, upkeep); err != nil {
		return 0, err
	}
	deleted, failure := c.bury(ctx, slices.Compact(freed))
	return deleted, errors.Join(err, unread, failure)
}

// Reclaim looks through the hints that packs are sparse. It leaves for Rewrite those in which partitions that have come
// here still have events, and reports whether there are any. Its lane's own it deletes once the others have done the same.
func (c *Chores) Reclaim(ctx context.Context) (deleted int, found bool, err error) {
	var wanted bool
	c.inspect(func(s *fold.State) {
		wanted = !c.noHints || len(s.Moves().Adopted)+len(s.Departures()) > 0
	})
	if !wanted {
		return 0, false, nil
	}
	var packs []*format.Pack
	packs, c.hintsFrom, err = archive.Keeper{Index: c.host.Index}.Hinted(ctx, c.hintsFrom)
	c.noHints = err == nil && len(packs) == 0
	if len(packs) == 0 {
		return 0, false, err
	}
	var pinned []*format.Pack
	unread := c.afresh(ctx, func(s snapshot) (err error) {
		pinned, err = c.keeper(s).Pinned(ctx, s.ownHistory(), packs)
		return err
	})
	found = len(pinned) > 0
	c.leaveForRewrite(pinned)
	var suspects []format.PackID
	for _, pack := range packs {
		suspects = append(suspects, pack.ID)
	}
	deleted, failure := c.bury(ctx, suspects)
	return deleted, found, errors.Join(err, unread, failure)
}

// newestHistory is empty if the lane has no checkpoint, or has just replaced it.
func newestHistory(ctx context.Context, client store.Client, lane format.LaneID) (history archive.History, err error) {
	listing, err := store.ListWanted(ctx, client, store.Request{Op: store.List, Class: store.Collect, Key: format.CheckpointsPrefix(lane), Limit: 1}, func(key string) bool {
		_, stray := format.ParseCheckpointKey(lane, key)
		return stray == nil
	})
	if len(listing) == 0 {
		return history, err
	}
	checkpoint, err := fold.GetRoot(ctx, client, store.Collect, listing[0].Key)
	switch {
	case errors.Is(err, chain.ErrCollected):
		return history, nil
	case err != nil:
		return history, err
	}
	return archive.Restore(checkpoint.History), nil
}
