package lane

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"driftlog/internal/archive"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// errCollected means that an object was deleted while it was being read. If it is still needed, that is damage.
var errCollected = format.Damaged("missing")

// A StoredCheckpoint is the position that a checkpoint is for, the keys of any fragments, and the parts that it needs.
type StoredCheckpoint struct {
	Next      format.Position
	Fragments []string
	series    partSeries
}

// WriteCheckpoint stores a lane's committed state.
// The state is read only under the lock, and for no longer than one producer table takes to copy.
// It must not be called twice at one position.
func WriteCheckpoint(ctx context.Context, client store.Client, bounds format.Bounds, lock sync.Locker, state *State) (StoredCheckpoint, error) {
	return writeCheckpoint(ctx, client, bounds, lock, state, partSeries{})
}

func writeCheckpoint(ctx context.Context, client store.Client, bounds format.Bounds, lock sync.Locker, state *State, last partSeries) (written StoredCheckpoint, err error) {
	lock.Lock()
	root, entries := state.checkpoint(), state.ProducerEntries()
	lock.Unlock()
	written.Next = root.Next
	if written.series, err = writeProducers(ctx, client, bounds, lock, state, root, entries, last); err == nil {
		written.Fragments, err = putRoot(ctx, client, bounds, root)
	}
	return written, err
}

// checkpoint is all but the producers. It shares the partitions' slices, whose elements never change.
func (s *State) checkpoint() *format.Checkpoint {
	c := &format.Checkpoint{
		Lane: s.Lane, Next: s.Next, Owner: s.Owner, Nonce: s.nonce, ClockMillis: s.clockMillis, CatalogSlots: s.CatalogSlots, Version: s.Version,
		History: s.history.Save(), SetAside: s.setAside, SweptTo: s.sweptTo, Moves: s.moves, Departures: s.Departures(),
	}
	for _, p := range s.order {
		c.Partitions = append(c.Partitions, s.partitions[p].PartitionState)
	}
	for _, shard := range s.Shards() {
		c.Shards = append(c.Shards, format.ShardState{Shard: shard, Records: s.Records(shard)})
	}
	return c
}

// SameAs compares all but the producers, which a checkpoint copies at later moments.
func (s *State) SameAs(other *State) bool {
	return bytes.Equal(s.checkpoint().Encode(), other.checkpoint().Encode())
}

// NewestCheckpoint finds a lane's newest checkpoint with a listing of one key. If there is none
// it returns the position of a lane that was never opened.
func NewestCheckpoint(ctx context.Context, client store.Client, lane format.LaneID) (format.Position, error) {
	return newestCheckpointIn(store.Do(ctx, client, newestCheckpointRequest(lane)), lane)
}

func newestCheckpointRequest(lane format.LaneID) store.Request {
	return store.Request{Op: store.List, Class: store.Flush, Key: format.CheckpointsPrefix(lane), Limit: 1}
}

func newestCheckpointIn(result store.Result, lane format.LaneID) (format.Position, error) {
	if result.Err != nil || len(result.Objects) == 0 {
		return format.Position{Epoch: format.NoEpoch}, result.Err
	}
	return format.ParseCheckpointKey(lane, result.Objects[0].Key)
}

// A loader returns the state in one checkpoint.
type loader func(context.Context, store.Client, format.LaneID, format.Position) (*State, error)

// loadNewest returns the state in the newest checkpoint, following it if it is collected meanwhile.
func loadNewest(ctx context.Context, client store.Client, lane format.LaneID, load loader) (*State, error) {
	var tried format.Position
	var failure error
	for {
		next, err := NewestCheckpoint(ctx, client, lane)
		switch {
		case err != nil:
			return nil, err
		case next.Epoch == format.NoEpoch:
			return NewState(lane), nil
		case failure != nil && next == tried:
			return nil, failure
		}
		state, err := load.orOlder(ctx, client, lane, next)
		if !errors.Is(err, errCollected) {
			return state, err
		}
		tried, failure = next, err
	}
}

// orOlder falls back on the checkpoint before, if the store will not serve this one. The segments between
// them are kept. If it serves neither, it may be away, and is waited for.
func (load loader) orOlder(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (*State, error) {
	state, err := load(ctx, store.Impatient(client), lane, next)
	if !errors.Is(err, store.ErrGivenUp) {
		return state, err
	}
	before := newestCheckpointRequest(lane)
	before.After = format.CheckpointKey(lane, next)
	if older, err := newestCheckpointIn(store.Do(ctx, client, before), lane); err == nil && older != nowhere {
		if state, err := load(ctx, store.Impatient(client), lane, older); err == nil {
			return state, nil
		}
	}
	return load(ctx, client, lane, next)
}

// LoadCheckpoint returns the state in one checkpoint.
func LoadCheckpoint(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (*State, error) {
	root, err := getRoot(ctx, client, store.Flush, format.CheckpointKey(lane, next))
	if err != nil {
		return nil, err
	}
	state := restore(root)
	if err := state.loadParts(ctx, client, root); err != nil {
		return nil, err
	}
	return state, nil
}

func decodeResult[T any](result store.Result, decode func([]byte) (T, error)) (decoded T, err error) {
	switch {
	case result.Err != nil:
		return decoded, result.Err
	case !result.Found:
		return decoded, errCollected
	}
	return decode(result.Data)
}

func restore(c *format.Checkpoint) *State {
	s := NewState(c.Lane)
	s.Next, s.Owner, s.nonce, s.clockMillis, s.CatalogSlots, s.Version = c.Next, c.Owner, c.Nonce, c.ClockMillis, c.CatalogSlots, c.Version
	for _, p := range c.Partitions {
		s.partitions[p.Partition] = &partition{PartitionState: p}
		s.unpackedBytes += bytesOf(p.Runs)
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
