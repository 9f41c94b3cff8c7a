package feed

import (
	"context"
	"slices"

	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/laneio"
)

// readsPerLock bounds how long a fetch of many partitions keeps the feed waiting.
const readsPerLock = 64

// Read is [laneio.Lane.ReadUnconfirmed] for reads that [Admits] has let in. What is out of range must go to JudgeRanges.
func (cs *Copies) Read(id format.LaneID, reads []lane.Read, maxBytes int, atLeastOne bool) (bytes int) {
	k := cs.use(id)
	for some := range slices.Chunk(reads, readsPerLock) {
		way := Refused
		if k != nil {
			var read int
			way, read = cs.read(k, some, maxBytes-bytes, atLeastOne && bytes == 0)
			bytes += read
		}
		for i := 0; i < len(some) && way != FromCopy; i++ {
			r := &some[i]
			switch r.Reset(); way {
			case Refused:
				r.Err = lane.ErrNotOwner
			case Awaiting:
				r.Start, r.End, r.Loading = -1, -1, true
			case FromMirror:
				cs.readMirrored(k, r, maxBytes-bytes, atLeastOne && bytes == 0)
				bytes += r.Bytes
			}
		}
	}
	return bytes
}

func (cs *Copies) read(k *kept, reads []lane.Read, maxBytes int, atLeastOne bool) (way Way, bytes int) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	now := cs.now()
	expected := k.copy.HasReaders(now)
	if way = k.copy.Way(now, cs.cluster.View()); way == FromCopy {
		bytes = k.copy.Read(now, reads, maxBytes, atLeastOne)
	} else {
		k.copy.Expect(now)
	}
	if !expected && k.copy.HasReaders(now) {
		ring(k.askNow)
	}
	return way, bytes
}

// readMirrored gives the copy's bounds while the mirror has none, so that a fetch can end without an error. Old ones would deceive.
func (cs *Copies) readMirrored(k *kept, r *lane.Read, maxBytes int, atLeastOne bool) {
	if !k.seeded.Swap(true) {
		cs.Seed(k.id)
	}
	recent := func(c *Copy) bool { return c.Has(cs.now() - laneio.MaxBoundsAge) }
	if cs.lanes.Mirrors.Read(r, k.id, maxBytes, atLeastOne); r.Loading && r.End < 0 && k.is(recent) {
		if p, err := k.sight(r.Partition, lane.AnyLeaderEpoch); err == nil && p.Start <= r.Offset && r.Offset <= p.End {
			r.Start, r.End = p.Start, p.End
		}
	}
}

// Seed gives a lane's mirror this node's copy, if it has one.
func (cs *Copies) Seed(id format.LaneID) {
	if k := (*cs.kept.Load())[id]; k != nil {
		k.mu.RLock()
		defer k.mu.RUnlock()
		if state := k.copy.State(); state != nil {
			cs.lanes.Mirrors.Seed(state)
		}
	}
}

// Sight finds a partition in a copy that is current. It may be late.
func (cs *Copies) Sight(id format.LaneID, p format.Partition, leaderEpoch int32) (fold.Sighting, error) {
	if k := cs.current(id); k != nil {
		return k.sight(p, leaderEpoch)
	}
	return fold.Sighting{}, lane.ErrNotOwner
}

// Current reports whether a lane's readers are served from its copy.
func (cs *Copies) Current(id format.LaneID) bool { return cs.current(id) != nil }

func (cs *Copies) current(id format.LaneID) *kept {
	if k := (*cs.kept.Load())[id]; k != nil && k.is(func(c *Copy) bool { return c.Way(cs.now(), cs.cluster.View()) == FromCopy }) {
		return k
	}
	return nil
}

func (k *kept) sight(p format.Partition, leaderEpoch int32) (fold.Sighting, error) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.copy.Sight(p, leaderEpoch)
}

// JudgeRanges is [laneio.Lane.ConfirmOutOfRange]. Most such reads are only just ahead of the feed,
// and a ping settles those without the store.
func (cs *Copies) JudgeRanges(ctx context.Context, id format.LaneID, reads []*lane.Read) {
	k, asked := cs.current(id), cs.now()
	if k == nil {
		cs.lanes.Mirrors.ConfirmOutOfRange(ctx, id, reads)
		return
	}
	brief, cancel := context.WithTimeout(ctx, MaxStaleness)
	defer cancel()
	k.await(brief, func(c *Copy) bool { return c.Has(asked) })
	lane.Finder(k.sight).JudgeRanges(reads)
	if reads = slices.DeleteFunc(reads, func(r *lane.Read) bool { return r.Err != lane.ErrOutOfRange }); len(reads) > 0 {
		cs.confirmed(ctx, k).JudgeRanges(reads)
	}
}

// Lookup is [laneio.Lane.Lookup] for a lane that this node does not own.
func (cs *Copies) Lookup(ctx context.Context, id format.LaneID, lookups []*lane.Lookup) {
	if k := cs.use(id); k != nil {
		cs.confirmed(ctx, k).LookUp(ctx, cs.lanes.Stored(), lookups)
	} else {
		cs.lanes.Mirrors.Lookup(ctx, id, lookups)
	}
}

// confirmed finds partitions as they are at some moment after this call.
func (cs *Copies) confirmed(ctx context.Context, k *kept) lane.Finder {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ticket int64
	k.change(func(c *Copy) { ticket = c.NewTicket() })
	answered := make(chan error, 1)
	go func() { answered <- k.await(ctx, func(c *Copy) bool { return c.Confirmed(ticket) }) }()
	image, err := cs.lanes.Mirrors.Back(ctx, k.id, answered, func() { cs.Seed(k.id) })
	return func(p format.Partition, leaderEpoch int32) (fold.Sighting, error) {
		if err != nil {
			return fold.Sighting{}, err
		} else if image == nil {
			return k.sight(p, leaderEpoch)
		} else if sighting, held := image.Sight(p); held {
			return sighting, nil
		}
		return fold.Sighting{}, lane.ErrNotOwner
	}
}

// await asks the owner at once, and waits for an answer that satisfies a condition.
func (k *kept) await(ctx context.Context, satisfied func(*Copy) bool) error {
	for ring(k.askNow); ; {
		answered := k.answered.Next()
		if k.is(satisfied) {
			return nil
		}
		select {
		case <-answered:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
