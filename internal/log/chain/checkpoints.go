package chain

import (
	"context"
	"errors"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A Loader makes a follower's folds.
type Loader interface {
	// Load returns the fold in one checkpoint, or at [Nowhere] an empty one.
	Load(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (Fold, error)
	// Strip drops from a header whatever those folds have no use for.
	Strip(*format.Segment)
	// Spare returns memory for headers: so many bytes, and whatever more the node can spare.
	Spare(ctx context.Context, assuredBytes int64) Room
}

// A Room is memory that nobody waits for.
type Room interface {
	// Take reports whether there is room for more. There always is for the first.
	Take(bytes int64) bool
	// Give returns all that was taken.
	Give()
}

// ErrCollected means that an object was deleted while it was being read. If it is still needed, that is damage.
var ErrCollected = format.Damaged("missing")

// Decode decodes what a get returned. Its error is ErrCollected if that was nothing.
func Decode[T any](result store.Result, decode func([]byte) (T, error)) (decoded T, err error) {
	if result.Absent() {
		return decoded, ErrCollected
	}
	return store.Decode(result, decode)
}

// NewestCheckpoint finds a lane's newest checkpoint with a listing of one key. If there is none
// it returns the position of a lane that was never opened.
func NewestCheckpoint(ctx context.Context, client store.Client, lane format.LaneID) (format.Position, error) {
	return newestCheckpointIn(ctx, client, store.Do(ctx, client, newestCheckpointRequest(lane)), lane)
}

func newestCheckpointRequest(lane format.LaneID) store.Request {
	return store.Request{Op: store.List, Class: store.Flush, Key: format.CheckpointsPrefix(lane), Limit: 1}
}

func newestCheckpointIn(ctx context.Context, client store.Client, listed store.Result, lane format.LaneID) (format.Position, error) {
	return firstCheckpointIn(ctx, client, newestCheckpointRequest(lane), listed, lane, Nowhere)
}

// firstCheckpointIn passes over one checkpoint, and over keys that are not ours.
func firstCheckpointIn(ctx context.Context, client store.Client, r store.Request, listed store.Result, lane format.LaneID, except format.Position) (format.Position, error) {
	first, err := store.FirstWanted(ctx, client, r, listed, func(key string) bool {
		next, stray := format.ParseCheckpointKey(lane, key)
		return stray == nil && next != except
	})
	if first == nil {
		return Nowhere, err
	}
	return format.ParseCheckpointKey(lane, first.Key)
}

// loadNewest is how every follower loads the checkpoint that it has found to be the newest. It goes on to a newer one
// if that is collected meanwhile, and around it if it is damaged.
func loadNewest(ctx context.Context, client store.Client, lane format.LaneID, loader Loader, newest format.Position) (Fold, error) {
	for newest != Nowhere {
		state, damage := loadOrOther(ctx, client, loader, lane, newest)
		if !errors.Is(damage, format.ErrDamaged) {
			return state, damage
		}
		next, err := NewestCheckpoint(ctx, client, lane)
		if err != nil {
			return nil, err
		} else if next == newest {
			return loadAround(ctx, client, loader, lane, newest, damage)
		}
		newest = next
	}
	return loader.Load(ctx, client, lane, Nowhere)
}

// loadOrOther falls back on the other of the newest two checkpoints, if the store will not serve this one.
// If it serves neither, it may be away, and is waited for.
func loadOrOther(ctx context.Context, client store.Client, loader Loader, lane format.LaneID, next format.Position) (Fold, error) {
	state, err := loader.Load(ctx, store.Impatient(client), lane, next)
	if !errors.Is(err, store.ErrGivenUp) {
		return state, err
	}
	if state := loadOther(ctx, client, loader, lane, next); state != nil {
		return state, nil
	}
	return loader.Load(ctx, client, lane, next)
}

// loadOther returns nil if it cannot.
func loadOther(ctx context.Context, client store.Client, loader Loader, lane format.LaneID, except format.Position) Fold {
	// Only the newest two have their segments. Newer ones may have come by now, and the one before be a zombie's.
	newestTwo := newestCheckpointRequest(lane)
	newestTwo.Limit = 2
	if other, err := firstCheckpointIn(ctx, client, newestTwo, store.Do(ctx, client, newestTwo), lane, except); err == nil && other != Nowhere {
		if state, err := loader.Load(ctx, store.Impatient(client), lane, other); err == nil {
			return state
		}
	}
	return nil
}

// loadAround folds from the other checkpoint to a damaged one, or beyond. Any less could lack what has been acknowledged.
func loadAround(ctx context.Context, client store.Client, loader Loader, lane format.LaneID, damaged format.Position, damage error) (Fold, error) {
	f := NewFollower(client, lane, loader)
	if f.state = loadOther(ctx, client, loader, lane, damaged); f.state == nil {
		return nil, damage
	}
	for from := f.next(); from.Before(damaged); from = f.next() {
		if open, err := f.read(ctx, maxLead); err != nil || f.fold(open) != nil || f.next() == from {
			return nil, damage
		}
	}
	return f.state, nil
}
