package lane

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"driftlog/internal/archive"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// recentEpochs is how far back a new owner looks for segments to collect. The closing seals of
	// so many fit in one listing; the rest are for SweepChain.
	recentEpochs = 500
	// A step of a sweep looks at sweepPacks, which takes seconds. An owner's first is short, so that
	// even owners that last no longer than that get on with it.
	firstSweepPacks, sweepPacks = 16, 256
)

// Checkpoint writes a checkpoint if the lane has moved. It leaves the one that makes three to Collect.
//
// Segments are collected only behind the older of two. So that a lane that falls idle does not
// keep its last ones for ever, it is moved on by one empty segment. So it is after a failure, since
// the puts of that attempt may yet land, and must not be mixed with another's.
func (c *Chores) Checkpoint(ctx context.Context) error {
	var next format.Position
	c.inspect(func(s *State) { next = s.Next })
	if !c.attempted.Before(next) {
		var done bool
		c.locked(func() {
			done = len(c.checkpoints) == 2 && c.checkpoints[1].Next == next && c.checkpoints[0].Next.Slot == next.Slot-1
		})
		if done {
			return nil
		}
		if err := c.host.Commit(ctx, format.Upkeep{}); err != nil {
			return err
		}
	}
	written, err := writeCheckpoint(ctx, c.client, c.host.Bounds, c.host.Lock, c.host.State, c.series)
	if c.series = written.series; err != nil {
		c.series = partSeries{} // or this attempt could land, and a sweep take it to have ended the series
		c.inspect(func(s *State) { c.attempted = s.Next })
		return err
	}
	c.attempted = written.Next
	c.locked(func() {
		if c.checkpoints = append(c.checkpoints, written); len(c.checkpoints) > 2 {
			c.superseded, c.checkpoints = appendUpTo(maxLeftFor, c.superseded, c.keysOf(c.checkpoints[0], c.checkpoints[1])), c.checkpoints[1:]
		}
	})
	return nil
}

// keysOf leaves out the parts that the next checkpoint needs too.
func (c *Chores) keysOf(dead, next StoredCheckpoint) []string {
	parts := dead.series.parts
	if len(parts) > 0 && slices.Contains(next.series.parts, parts[0]) {
		parts = nil
	}
	return slices.Concat([]string{format.CheckpointKey(c.lane, dead.Next)}, dead.Fragments, keysOf(c.lane, parts))
}

// Collect deletes all checkpoints but two, and the segments that are behind the older and have been
// packed. It is rule 4: deleting a slot opens it to a zombie again, so a closing seal is never deleted.
//
// Its own objects an owner can name. What earlier owners left has to be listed. It tries each
// object once, and leaves those that the store would not delete to SweepChain.
func (c *Chores) Collect(ctx context.Context) (deleted int, err error) {
	var keys []string
	older := nowhere
	c.locked(func() {
		if keys, c.superseded = c.superseded, nil; len(c.checkpoints) == 2 {
			older = c.checkpoints[0].Next
		}
	})
	for horizon := c.horizon(older); c.collected.Before(horizon); c.collected.Slot++ {
		if !c.isSetAside(c.collected) {
			keys = append(keys, format.SlotKey(c.lane, c.collected))
		}
	}
	deleted, err = store.DeleteAll(ctx, c.client, keys)
	if c.inheritedListed {
		return deleted, err
	}
	listedTo, more, failure := c.sweepChain(ctx, max(0, c.epoch-recentEpochs), func(listed) {})
	c.inheritedListed = listedTo.Epoch == c.epoch
	return deleted + more, errors.Join(err, failure)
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

// Sweep lists the lane's packs, and deletes what crashes, zombies, late puts, failed deletes and deleted
// topics have left. A lane with many packs takes many calls, and done says that this was the last.
func (c *Chores) Sweep(ctx context.Context) (deleted int, done bool, err error) {
	var from string
	var swept archive.Swept
	c.inspect(func(s *State) { from = s.sweptTo })
	err = c.afresh(ctx, func(s snapshot) (err error) {
		swept, err = c.keeper(s).Sweep(ctx, s.history, from, c.sweepStep)
		deleted += swept.Buried
		return err
	})
	c.sweepStep = sweepPacks
	c.locked(func() {
		c.sparse = appendUpTo(sweepPacks, c.sparse, slices.DeleteFunc(swept.Sparse, func(found *format.Pack) bool {
			return slices.ContainsFunc(c.sparse, func(pack *format.Pack) bool { return pack.ID == found.ID })
		}))
	})
	if swept.To != from {
		err = errors.Join(err, c.host.Commit(ctx, format.Upkeep{Swept: true, SweptTo: swept.To}))
	}
	return deleted, swept.To == "", err
}

// SweepChain does for the lane's segments and checkpoints what Sweep does for its packs, in one call.
func (c *Chores) SweepChain(ctx context.Context) (deleted int, err error) {
	var setAside []listed
	_, deleted, err = c.sweepChain(ctx, 0, func(s listed) { setAside = append(setAside, s) })
	outlived, unread := c.outlived(ctx, setAside)
	more, failure := store.DeleteAll(ctx, c.client, outlived)
	return deleted + more, errors.Join(err, unread, failure)
}

// sweepChain deletes all but two checkpoints, and the slots from an epoch up to the horizon.
// It returns that if it could list them all. Those that are set aside it only shows to spared.
func (c *Chores) sweepChain(ctx context.Context, from format.Epoch, spared func(listed)) (listedTo format.Position, deleted int, err error) {
	var kept, dead []listed
	var failure error
	// A backlog is deleted as it is listed, so that it takes no memory.
	discard := func(more []listed, atLeast int) {
		if dead = append(dead, more...); len(dead) < atLeast {
			return
		}
		var keys []string
		for _, object := range dead {
			keys = append(keys, object.key)
		}
		n, err := store.DeleteAll(ctx, c.client, keys)
		dead, deleted, failure = nil, deleted+n, cmp.Or(failure, err)
	}
	err = c.list(ctx, format.CheckpointsPrefix(c.lane), "", format.ParseCheckpointKey, nil, func(p page) {
		n := min(len(p.objects), 2-len(kept))
		kept = append(kept, p.objects[:n]...)
		discard(p.objects[n:], store.MaxDeleteKeys/2)
	})
	if len(kept) < 2 {
		return nowhere, 0, err
	}
	older := kept[1].at
	var root *format.Checkpoint
	partsErr := c.list(ctx, format.CheckpointPartsPrefix(c.lane), "", format.ParseCheckpointPartKey, &older, func(p page) {
		if root == nil && len(p.objects) > 0 {
			var err error
			if root, err = getRoot(ctx, c.client, store.Collect, kept[1].key); err != nil {
				if root = nil; !errors.Is(err, errCollected) { // as it is if another checkpoint has come since
					failure = cmp.Or(failure, err)
				}
				return
			}
		}
		discard(slices.DeleteFunc(p.objects, func(part listed) bool { return neededBy(root, part) }), store.MaxDeleteKeys/2)
	})
	horizon := c.horizon(older)
	slotsErr := c.list(ctx, format.SlotsPrefix(c.lane), format.EpochSlotsPrefix(c.lane, from), format.ParseSlotKey, &horizon, func(p page) {
		slots, err := c.withoutClosingSeals(ctx, p, horizon.Epoch)
		failure = cmp.Or(failure, err)
		var garbage []listed
		for _, s := range slots {
			if c.isSetAside(s.at) {
				spared(s)
			} else {
				garbage = append(garbage, s)
			}
		}
		discard(garbage, store.MaxDeleteKeys/2)
	})
	discard(nil, 0)
	if err = errors.Join(err, partsErr, slotsErr); err != nil {
		horizon = nowhere
	}
	return horizon, deleted, errors.Join(err, failure)
}

// A listed object is a key, and the position in it.
type listed struct {
	key string
	at  format.Position
}

// A page is part of a listing.
type page struct {
	objects     []listed
	first, last bool
}

// list shows a visitor the objects under a prefix, up to the first that is not before a position,
// if one is given. Keys that are not ours are left out.
func (c *Chores) list(ctx context.Context, prefix, after string,
	parse func(format.LaneID, string) (format.Position, error), before *format.Position, visit func(page)) error {
	for first := true; ; first = false {
		result := store.Do(ctx, c.client, store.Request{Op: store.List, Class: store.Collect, Key: prefix, After: after, Limit: store.MaxListKeys})
		if result.Err != nil {
			return result.Err
		}
		p := page{first: first, last: len(result.Objects) < store.MaxListKeys}
		for _, object := range result.Objects {
			after = object.Key
			at, stray := parse(c.lane, object.Key)
			if stray != nil {
				continue
			}
			if before != nil && !at.Before(*before) {
				p.last = true
				break
			}
			p.objects = append(p.objects, listed{object.Key, at})
		}
		if visit(p); p.last {
			return nil
		}
	}
}

// withoutClosingSeals takes a page of slots. The epochs before the last have ended, and the next open record says
// which slot is the closing seal. One that is alone must be. If that record cannot be read, its epoch is left out.
func (c *Chores) withoutClosingSeals(ctx context.Context, p page, last format.Epoch) (rest []listed, failure error) {
	var epochs [][]listed
	for first, i := 0, 1; i <= len(p.objects); i++ {
		if i == len(p.objects) || p.objects[i].at.Epoch != p.objects[first].at.Epoch {
			epochs, first = append(epochs, p.objects[first:i]), i
		}
	}
	opens := make([]store.Pending, len(epochs))
	for i, slots := range epochs {
		alone := len(slots) == 1 && (i > 0 || p.first) && (i < len(epochs)-1 || p.last)
		if epoch := slots[0].at.Epoch; epoch != last && !alone {
			opens[i] = c.client.Start(ctx, store.Request{Op: store.Get, Class: store.Collect, Key: format.OpenKey(c.lane, epoch+1)})
		}
	}
	for i, slots := range epochs {
		if epoch := slots[0].at.Epoch; epoch == last {
			rest = append(rest, slots...)
		} else if opens[i] != nil {
			open, err := decodeResult(opens[i].Wait(), format.DecodeOpen)
			if err != nil {
				failure = format.InObject(format.OpenKey(c.lane, epoch+1), err)
				continue
			}
			rest = append(rest, slices.DeleteFunc(slots, func(s listed) bool { return s.at.Slot == open.ClosingSeal })...)
		}
	}
	return rest, failure
}
