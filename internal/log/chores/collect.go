package chores

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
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
	c.inspect(func(s *fold.State) { next = s.Next })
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
	written, err := fold.ContinueCheckpoints(ctx, c.client, c.host.Bounds, c.host.Lock, c.host.State, c.series)
	if c.series = written.Series; err != nil {
		c.series = fold.PartSeries{} // or this attempt could land, and a sweep take it to have ended the series
		c.inspect(func(s *fold.State) { c.attempted = s.Next })
		return err
	}
	c.attempted = written.Next
	c.locked(func() {
		if c.checkpoints = append(c.checkpoints, written); len(c.checkpoints) > 2 {
			c.superseded, c.checkpoints = appendUpTo(maxLeftFor, c.superseded, c.checkpoints[0].KeysBeside(c.lane, c.checkpoints[1])), c.checkpoints[1:]
		}
	})
	return nil
}

// Collect deletes all checkpoints but two, and the segments that are behind the older and have been
// packed, but for closing seals: see [chain.ListGarbage].
//
// Its own objects an owner can name. What earlier owners left has to be listed. It tries each
// object once, and leaves those that the store would not delete to SweepChain.
func (c *Chores) Collect(ctx context.Context) (deleted int, err error) {
	var keys []string
	older := chain.Nowhere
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
	listedTo, more, failure := c.sweepChain(ctx, max(0, c.epoch-recentEpochs), func(chain.Listed) {})
	c.inheritedListed = listedTo.Epoch == c.epoch
	return deleted + more, errors.Join(err, failure)
}

// horizon is the first slot that is still needed, given the older checkpoint.
func (c *Chores) horizon(older format.Position) format.Position {
	var needed format.Position
	c.inspect(func(s *fold.State) {
		needed = s.OldestUnpacked()
		if release := s.Moves().Outgoing; release != nil && release.At.Before(needed) {
			needed = release.At // which its destination has yet to read
		}
	})
	return chain.Horizon(older, needed)
}

// Sweep lists the lane's packs, and deletes what crashes, zombies, late puts, failed deletes and deleted
// topics have left. A lane with many packs takes many calls, and done says that this was the last.
func (c *Chores) Sweep(ctx context.Context) (deleted int, done bool, err error) {
	var from string
	var swept archive.Swept
	c.inspect(func(s *fold.State) { from = s.SweptTo() })
	err = c.afresh(ctx, func(s snapshot) (err error) {
		swept, err = c.keeper(s).Sweep(ctx, s.history, from, c.sweepStep)
		deleted += swept.Buried
		// A sweep of many steps would be long in coming to what the change of owner has left.
		if err == nil && swept.To != "" && c.sweepStep == sweepPacks && c.unannounced != nil {
			var buried int
			if buried, err = c.keeper(s).BuryUnannounced(ctx, s.history, *c.unannounced, sweepPacks); err == nil {
				c.unannounced = nil
			}
			deleted += buried
		}
		return err
	})
	c.sweepStep = sweepPacks
	c.leaveForRewrite(swept.Sparse)
	if swept.To != from {
		err = errors.Join(err, c.host.Commit(ctx, format.Upkeep{Swept: true, SweptTo: swept.To}))
	}
	return deleted, swept.To == "", err
}

func (c *Chores) leaveForRewrite(sparse []*format.Pack) {
	c.locked(func() {
		for _, found := range sparse {
			if len(c.sparse) < sweepPacks && !slices.ContainsFunc(c.sparse, func(pack *format.Pack) bool { return pack.ID == found.ID }) {
				c.sparse = archive.KeepHead(c.sparse, found)
			}
		}
	})
}

// SweepChain does for the lane's segments and checkpoints what Sweep does for its packs, in one call.
func (c *Chores) SweepChain(ctx context.Context) (deleted int, err error) {
	var setAside []chain.Listed
	_, deleted, err = c.sweepChain(ctx, 0, func(s chain.Listed) { setAside = append(setAside, s) })
	outlived, unread := c.outlived(ctx, setAside)
	more, failure := store.DeleteAll(ctx, c.client, outlived)
	return deleted + more, errors.Join(err, unread, failure)
}

// sweepChain deletes all but two checkpoints, and the slots from an epoch up to the horizon.
// It returns that if it could list them all. Those that are set aside it only shows to spared.
func (c *Chores) sweepChain(ctx context.Context, from format.Epoch, spared func(chain.Listed)) (listedTo format.Position, deleted int, err error) {
	lister := chain.Lister{Client: c.client, Lane: c.lane}
	var kept, dead []chain.Listed
	var failure error
	// A backlog is deleted as it is listed, so that it takes no memory.
	discard := func(more []chain.Listed, atLeast int) {
		if dead = append(dead, more...); len(dead) < atLeast {
			return
		}
		var keys []string
		for _, object := range dead {
			keys = append(keys, object.Key)
		}
		n, err := store.DeleteAll(ctx, c.client, keys)
		dead, deleted, failure = nil, deleted+n, cmp.Or(failure, err)
	}
	// This owner may have passed over a damaged checkpoint of its predecessor's. The one before that is then the only spare.
	checkSpare := sync.OnceValue(func() error {
		if kept[1].At.Epoch >= c.epoch {
			return nil
		}
		return fold.CheckCheckpoint(ctx, c.client, store.Collect, kept[1].Key)
	})
	var unsound error
	err = lister.List(ctx, format.CheckpointsPrefix(c.lane), format.ParseCheckpointKey, nil, func(page []chain.Listed) {
		n := min(len(page), 2-len(kept))
		if kept = append(kept, page[:n]...); n == len(page) {
			return
		}
		if unsound = checkSpare(); unsound == nil {
			discard(page[n:], store.MaxDeleteKeys/2)
		}
	})
	if errors.Is(unsound, chain.ErrCollected) { // as it is if another checkpoint has come since
		return chain.Nowhere, 0, err
	} else if len(kept) < 2 || unsound != nil {
		return chain.Nowhere, 0, errors.Join(err, unsound)
	}
	older := kept[1].At
	var root *format.Checkpoint
	partsErr := lister.List(ctx, format.CheckpointPartsPrefix(c.lane), format.ParseCheckpointPartKey, &older, func(page []chain.Listed) {
		if root == nil && len(page) > 0 {
			var err error
			if root, err = fold.GetOutline(ctx, c.client, store.Collect, kept[1].Key); err != nil {
				if root = nil; !errors.Is(err, chain.ErrCollected) { // as it is if another checkpoint has come since
					failure = cmp.Or(failure, err)
				}
				return
			}
		}
		discard(slices.DeleteFunc(page, func(part chain.Listed) bool { return fold.NeedsPart(root, part.At) }), store.MaxDeleteKeys/2)
	})
	horizon := c.horizon(older)
	slotsErr := chain.ListGarbage(ctx, c.client, c.lane, from, horizon, func(slots []chain.Listed, err error) {
		failure = cmp.Or(failure, err)
		var garbage []chain.Listed
		for _, s := range slots {
			if c.isSetAside(s.At) {
				spared(s)
			} else {
				garbage = append(garbage, s)
			}
		}
		discard(garbage, store.MaxDeleteKeys/2)
	})
	discard(nil, 0)
	if err = errors.Join(err, partsErr, slotsErr); err != nil {
		horizon = chain.Nowhere
	}
	return horizon, deleted, errors.Join(err, failure)
}
