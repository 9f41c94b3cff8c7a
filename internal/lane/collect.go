package lane

import (
	"context"
	"errors"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// recentEpochs is how far back a new owner looks for segments to collect. The closing seals of
	// so many fit in one listing; the rest are for Sweep.
	recentEpochs = 500
	// A step of a sweep looks at sweepPacks, which takes seconds. An owner's first is short, so that
	// even owners that last no longer than that get on with it.
	firstSweepPacks, sweepPacks = 16, 256
)

// Checkpoint writes a checkpoint if the lane has moved, and deletes the one that makes three.
//
// Segments are collected only behind the older of two. So that a lane that falls idle does not
// keep its last ones for ever, it is moved on by one empty segment.
func (c *Chores) Checkpoint(ctx context.Context) error {
	var next format.Position
	c.inspect(func(s *State) { next = s.Next })
	if n := len(c.checkpoints); n > 0 && c.checkpoints[n-1].Next == next {
		if c.checkpoints[0].Next.Slot == next.Slot-1 {
			return nil
		}
		if err := c.host.Commit(ctx, format.Upkeep{}); err != nil {
			return err
		}
	}
	written, err := WriteCheckpoint(ctx, c.client, c.host.Bounds, c.host.Lock, c.host.State)
	if err != nil {
		return err
	}
	if c.checkpoints = append(c.checkpoints, written); len(c.checkpoints) <= 2 {
		return nil
	}
	dead := c.checkpoints[0]
	c.checkpoints = c.checkpoints[1:]
	keys := append([]string{format.CheckpointKey(c.lane, dead.Next)}, dead.Fragments...)
	for part := range dead.Parts {
		keys = append(keys, format.CheckpointPartKey(c.lane, dead.Next, part))
	}
	_, err = c.delete(ctx, keys)
	return err
}

// Collect deletes the segments that are behind the older checkpoint and have been packed. It is
// rule 4: deleting a slot opens it to a zombie again, so a closing seal is never deleted.
//
// What earlier owners left has to be listed. Its own segments an owner can name.
func (c *Chores) Collect(ctx context.Context) (deleted int, err error) {
	if c.collected.Epoch != c.epoch || len(c.checkpoints) < 2 {
		horizon, deleted, err := c.sweepChain(ctx, max(0, c.epoch-recentEpochs))
		if err == nil {
			c.collected = horizon
		}
		return deleted, err
	}
	horizon := c.horizon(c.checkpoints[0].Next)
	var keys []string
	for at := c.collected; at.Before(horizon); at.Slot++ {
		if !c.isSetAside(at) {
			keys = append(keys, format.SlotKey(c.lane, at))
		}
	}
	if deleted, err = c.delete(ctx, keys); err == nil && c.collected.Before(horizon) {
		c.collected = horizon
	}
	return deleted, err
}

// horizon is the first slot that is still needed, given the older checkpoint.
func (c *Chores) horizon(older format.Position) (horizon format.Position) {
	c.inspect(func(s *State) {
		horizon = s.OldestUnpacked()
		if release := s.moves.Outgoing; release != nil && release.At.Before(horizon) {
			horizon = release.At // which its destination has yet to read
		}
	})
	if older.Before(horizon) {
		return older
	}
	return horizon
}

// Sweep lists the lane's objects, and deletes what crashes, zombies, late puts and deleted topics
// have left. A lane with many packs takes many calls, and done says that this was the last.
func (c *Chores) Sweep(ctx context.Context) (deleted int, done bool, err error) {
	var from string
	c.inspect(func(s *State) { from = s.sweptTo })
	swept, err := c.keeper.Sweep(ctx, c.snapshot().history, from, c.sweepStep)
	c.sweepStep = sweepPacks
	to, deleted := swept.To, swept.Buried
	c.sparse = swept.Sparse
	if to != from {
		err = errors.Join(err, c.host.Commit(ctx, format.Upkeep{Swept: true, SweptTo: to}))
	}
	if to != "" {
		return deleted, false, err
	}
	_, more, chainErr := c.sweepChain(ctx, 0)
	return deleted + more, true, errors.Join(err, chainErr)
}

// sweepChain deletes all but two checkpoints, and the slots from an epoch up to the horizon.
func (c *Chores) sweepChain(ctx context.Context, from format.Epoch) (horizon format.Position, deleted int, err error) {
	checkpoints, err := c.list(ctx, format.CheckpointsPrefix(c.lane), "", format.ParseCheckpointKey, nil)
	if err != nil || len(checkpoints) < 2 {
		return format.Position{Epoch: format.NoEpoch}, 0, err
	}
	older := checkpoints[1].at
	horizon = c.horizon(older)
	parts, err := c.list(ctx, format.CheckpointPartsPrefix(c.lane), "", format.ParseCheckpointPartKey, &older)
	if err != nil {
		return horizon, 0, err
	}
	slots, err := c.list(ctx, format.SlotsPrefix(c.lane), format.EpochSlotsPrefix(c.lane, from), format.ParseSlotKey, &horizon)
	if err == nil {
		slots = slices.DeleteFunc(slots, func(s listed) bool { return c.isSetAside(s.at) })
		slots, err = c.withoutClosingSeals(ctx, slots, horizon.Epoch)
	}
	if err != nil {
		return horizon, 0, err
	}
	var keys []string
	for _, object := range slices.Concat(checkpoints[2:], parts, slots) {
		keys = append(keys, object.key)
	}
	deleted, err = c.delete(ctx, keys)
	return horizon, deleted, err
}

// A listed object is a key, and the position in it.
type listed struct {
	key string
	at  format.Position
}

// list returns the objects under a prefix, up to the first that is not before a position, if one
// is given. Keys that are not ours are left out.
func (c *Chores) list(ctx context.Context, prefix, after string,
	parse func(format.LaneID, string) (format.Position, error), before *format.Position) (found []listed, err error) {
	for {
		page := store.Do(ctx, c.client, store.Request{Op: store.List, Class: store.Collect, Key: prefix, After: after, Limit: store.MaxListKeys})
		for _, object := range page.Objects {
			after = object.Key
			at, stray := parse(c.lane, object.Key)
			if stray != nil {
				continue
			}
			if before != nil && !at.Before(*before) {
				return found, nil
			}
			found = append(found, listed{object.Key, at})
		}
		if len(page.Objects) < store.MaxListKeys {
			return found, page.Err
		}
	}
}

// withoutClosingSeals takes every listed slot of some epochs. Those before the last epoch have
// ended, and the next open record says which slot is the closing seal. One that is alone must be.
func (c *Chores) withoutClosingSeals(ctx context.Context, slots []listed, last format.Epoch) (rest []listed, err error) {
	var epochs [][]listed
	for first, i := 0, 1; i <= len(slots); i++ {
		if i == len(slots) || slots[i].at.Epoch != slots[first].at.Epoch {
			epochs, first = append(epochs, slots[first:i]), i
		}
	}
	for _, slots := range epochs {
		if epoch := slots[0].at.Epoch; epoch == last {
			rest = append(rest, slots...)
		} else if len(slots) > 1 {
			key := format.OpenKey(c.lane, epoch+1)
			open, err := decodeResult(store.Do(ctx, c.client, store.Request{Op: store.Get, Class: store.Collect, Key: key}), format.DecodeOpen)
			if err != nil {
				return nil, format.InObject(key, err)
			}
			rest = append(rest, slices.DeleteFunc(slots, func(s listed) bool { return s.at.Slot == open.ClosingSeal })...)
		}
	}
	return rest, nil
}

func (c *Chores) delete(ctx context.Context, keys []string) (deleted int, err error) {
	for some := range slices.Chunk(keys, store.MaxDeleteKeys) {
		if err := store.Do(ctx, c.client, store.Request{Op: store.Delete, Class: store.Collect, Keys: some}).Err; err != nil {
			return deleted, err
		}
		deleted += len(some)
	}
	return deleted, nil
}
