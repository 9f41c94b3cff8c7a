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
}

// ErrCollected means that an object was deleted while it was being read. If it is still needed, that is damage.
var ErrCollected = format.Damaged("missing")

// Decode decodes what a get returned. Its error is ErrCollected if that was nothing.
func Decode[T any](result store.Result, decode func([]byte) (T, error)) (decoded T, err error) {
	switch {
	case result.Err != nil:
		return decoded, result.Err
	case !result.Found:
		return decoded, ErrCollected
	}
	return decode(result.Data)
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
		return Nowhere, result.Err
	}
	return format.ParseCheckpointKey(lane, result.Objects[0].Key)
}

// loadNewest returns the state in the newest checkpoint, following it if it is collected meanwhile.
func loadNewest(ctx context.Context, client store.Client, lane format.LaneID, loader Loader) (Fold, error) {
	var tried format.Position
	var failure error
	for {
		next, err := NewestCheckpoint(ctx, client, lane)
		switch {
		case err != nil:
			return nil, err
		case next.Epoch == format.NoEpoch:
			return loader.Load(ctx, client, lane, Nowhere)
		case failure != nil && next == tried:
			return nil, failure
		}
		state, err := loadOrOlder(ctx, client, loader, lane, next)
		if !errors.Is(err, ErrCollected) {
			return state, err
		}
		tried, failure = next, err
	}
}

// loadOrOlder falls back on the checkpoint before, if the store will not serve this one. The segments between
// them are kept. If it serves neither, it may be away, and is waited for.
func loadOrOlder(ctx context.Context, client store.Client, loader Loader, lane format.LaneID, next format.Position) (Fold, error) {
	state, err := loader.Load(ctx, store.Impatient(client), lane, next)
	if !errors.Is(err, store.ErrGivenUp) {
		return state, err
	}
	before := newestCheckpointRequest(lane)
	before.After = format.CheckpointKey(lane, next)
	if older, err := newestCheckpointIn(store.Do(ctx, client, before), lane); err == nil && older != Nowhere {
		if state, err := loader.Load(ctx, store.Impatient(client), lane, older); err == nil {
			return state, nil
		}
	}
	return loader.Load(ctx, client, lane, next)
}
