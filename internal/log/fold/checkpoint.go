package fold

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/store"
)

// A StoredCheckpoint is the position that a checkpoint is for, the keys of any fragments, and the parts that it needs.
type StoredCheckpoint struct {
	Next      format.Position
	Fragments []string
	Series    PartSeries
}

// KeysBeside are the checkpoint's keys, less those of the parts that the next needs too.
func (c StoredCheckpoint) KeysBeside(lane format.LaneID, next StoredCheckpoint) []string {
	parts := c.Series.parts
	if len(parts) > 0 && slices.Contains(next.Series.parts, parts[0]) {
		parts = nil
	}
	return slices.Concat([]string{format.CheckpointKey(lane, c.Next)}, c.Fragments, keysOf(lane, parts))
}

// WriteCheckpoint stores a lane's committed state.
// The state is read only under the lock, and for no longer than one producer table takes to copy.
// It must not be called twice at one position.
func WriteCheckpoint(ctx context.Context, client store.Client, bounds format.Bounds, lock sync.Locker, state *State) (StoredCheckpoint, error) {
	return ContinueCheckpoints(ctx, client, bounds, lock, state, PartSeries{})
}

// ContinueCheckpoints is WriteCheckpoint for an owner whose last checkpoint has parts that this one may build on.
func ContinueCheckpoints(ctx context.Context, client store.Client, bounds format.Bounds, lock sync.Locker, state *State, last PartSeries) (written StoredCheckpoint, err error) {
	lock.Lock()
	root, entries := state.checkpoint(), state.ProducerEntries()
	lock.Unlock()
	written.Next = root.Next
	if written.Series, err = writeProducers(ctx, client, bounds, lock, state, root, entries, last); err == nil {
		written.Fragments, err = putRoot(ctx, client, bounds, root)
	}
	return written, err
}

// checkpoint is all but the producers. No later segment changes it.
func (s *State) checkpoint() *format.Checkpoint {
	c := &format.Checkpoint{
		Lane: s.Lane, Next: s.Next, Owner: s.Owner, Nonce: s.Nonce, ClockMillis: s.ClockMillis, CatalogSlots: s.CatalogSlots, Version: s.Version, Trash: s.Trash,
		History: s.history.Save(), SetAside: s.setAside, SweptTo: s.sweptTo, Moves: s.moves, Departures: s.Departures(), Needs: s.Needs,
		Partitions: s.Share(), ClockMarks: s.ClockMarks,
	}
	for _, shard := range s.Shards() {
		c.Shards = append(c.Shards, format.ShardState{Shard: shard, Records: s.Records(shard)})
	}
	return c
}

// SameAs compares all but the producers, which a checkpoint copies at later moments, and the hints, which an earlier build leaves out.
func (s *State) SameAs(other *State) bool {
	ours, theirs := s.checkpoint(), other.checkpoint()
	ours.DropHints()
	theirs.DropHints()
	return bytes.Equal(ours.Encode(), theirs.Encode())
}

// LoadCheckpoint returns the state in one checkpoint.
func LoadCheckpoint(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (*State, error) {
	var state *State
	var root *format.Checkpoint
	err := useRoot(ctx, client, store.Flush, format.CheckpointKey(lane, next), func(got *format.Checkpoint) { state, root = restore(got), got })
	if err != nil {
		return nil, err
	}
	if err := state.loadParts(ctx, client, store.Flush, root); err != nil {
		return nil, err
	}
	return state, nil
}

// CheckCheckpoint reads a checkpoint and its parts, and keeps nothing.
func CheckCheckpoint(ctx context.Context, client store.Client, class store.Class, key string) error {
	root, err := GetOutline(ctx, client, class, key)
	if err != nil {
		return err
	}
	return NewState(root.Lane).loadParts(ctx, client, class, root)
}

// FromRoot returns the state in a checkpoint's root, without the producers that are in its parts.
func FromRoot(root *format.Checkpoint) *State { return restore(root) }

func restore(c *format.Checkpoint) *State {
	s := NewState(c.Lane)
	s.Next, s.Owner, s.Nonce, s.ClockMillis, s.CatalogSlots, s.Version = c.Next, c.Owner, c.Nonce, c.ClockMillis, c.CatalogSlots, c.Version
	s.Needs, s.Trash, s.ClockMarks = c.Needs, c.Trash, c.ClockMarks
	s.partitions = make(map[format.Partition]*Partition, len(c.Partitions))
	for _, p := range c.Partitions {
		s.partitions[p.Partition] = &Partition{PartitionState: p}
		s.unpackedBytes += format.BytesOf(p.Runs)
	}
	s.history, s.setAside, s.sweptTo, s.moves = archive.Restore(c.History), c.SetAside, c.SweptTo, c.Moves
	for _, d := range c.Departures {
		s.departed[d.Partition] = d.To
	}
	s.sortPartitions()
	for _, shard := range c.Shards {
		s.shards[shard.Shard] = shard.Records
	}
	s.restoreProducers(c.Producers)
	return s
}
