package node

import (
	"context"
	"sync"

	"driftlog/internal/cluster"
	"driftlog/internal/feed"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/laneio"
)

func (n *Node) NewProducerID(ctx context.Context) (int64, error) { return n.producerIDs.New(ctx) }

// laneOf returns nil unless this node owns the partition's lane.
func (n *Node) laneOf(p format.Partition) *laneio.Lane {
	if place, known := n.cluster.View().Partition(p); known {
		return (*n.owned.Load())[place.Lane]
	}
	return nil
}

// Read serves what is live before what is only in packs.
func (n *Node) Read(ctx context.Context, reads []lane.Read, maxBytes int) <-chan struct{} {
	n.noteClient()
	changed, changedOrLoaded := n.lanes.Tail.Changed.Next(), n.lanes.Tail.ChangedOrLoaded.Next()
	total := n.readLive(ctx, reads, maxBytes)
	cold := map[format.LaneID][]*lane.Read{}
	for i := range reads {
		if r := &reads[i]; r.Cold() {
			place, _ := n.cluster.View().Partition(r.Partition)
			cold[place.Lane] = append(cold[place.Lane], r)
		}
	}
	for id, reads := range cold { // in random order, so that each lane gets its turn
		total += n.lanes.ReadCold(id, reads, maxBytes-total, total == 0)
		for _, r := range reads {
			if r.Err != nil && n.laneOf(r.Partition) == nil && !n.copies.Current(id) {
				r.Err = lane.ErrNotOwner // only a node with the newest root can call a pack damaged
			}
		}
	}
	if len(cold) > 0 {
		return changedOrLoaded
	}
	return changed
}

func (n *Node) readLive(ctx context.Context, reads []lane.Read, maxBytes int) (total int) {
	outOfRange, mirrored, copied := map[*laneio.Lane][]*lane.Read{}, map[format.LaneID][]*lane.Read{}, map[format.LaneID][]*lane.Read{}
	for view, owned := n.View(), *n.owned.Load(); len(reads) > 0; {
		id, count := servedFrom(view, owned, &reads[0]), 1
		for count < len(reads) && servedFrom(view, owned, &reads[count]) == id {
			count++
		}
		l := owned[id]
		if l != nil {
			bytes, unconfirmed := l.ReadUnconfirmed(reads[:count], maxBytes-total, total == 0)
			if total += bytes; len(unconfirmed) > 0 {
				outOfRange[l] = append(outOfRange[l], unconfirmed...)
			}
		} else if id != noLane {
			total += n.copies.Read(id, reads[:count], maxBytes-total, total == 0)
		}
		for i := range count {
			switch r := &reads[i]; {
			case id == noLane || r.Err == lane.ErrNotOwner:
				r.Reset()
				r.Err = lane.ErrNotOwner
				if from := n.readMirrored(r, maxBytes-total, total == 0); r.Err == lane.ErrOutOfRange {
					mirrored[from] = append(mirrored[from], r)
				}
				total += r.Bytes
			case l == nil && r.Err == lane.ErrOutOfRange:
				copied[id] = append(copied[id], r)
			}
		}
		reads = reads[count:]
	}
	var lanes sync.WaitGroup
	for l, reads := range outOfRange {
		lanes.Go(func() { l.ConfirmOutOfRange(ctx, reads) })
	}
	for from, reads := range mirrored {
		lanes.Go(func() { n.mirrors.ConfirmOutOfRange(ctx, from, reads) })
	}
	for id, reads := range copied {
		lanes.Go(func() { n.copies.JudgeRanges(ctx, id, reads) })
	}
	lanes.Wait()
	return total
}

// servedFrom is the lane of a read that this node takes, as its owner or from a copy, or else noLane.
func servedFrom(view *cluster.View, owned map[format.LaneID]*laneio.Lane, r *lane.Read) format.LaneID {
	if place, known := view.Partition(r.Partition); known && (owned[place.Lane] != nil || feed.Admits(view, place, r.LeaderEpoch)) {
		return place.Lane
	}
	return noLane
}

// Lookup prefers a mirror even to a lane of this node's, which can confirm nothing if its puts hang.
func (n *Node) Lookup(ctx context.Context, lookups []lane.Lookup) {
	var own []*lane.Lookup
	mirrored, copied, view := map[format.LaneID][]*lane.Lookup{}, map[format.LaneID][]*lane.Lookup{}, n.View()
	for _, q := range pointers(lookups) {
		place, known := view.Partition(q.Partition)
		if from, unowned := n.unowned(q.Partition); unowned {
			mirrored[from] = append(mirrored[from], q)
		} else if known && feed.Copying(view) && n.laneOf(q.Partition) == nil {
			copied[place.Lane] = append(copied[place.Lane], q)
		} else {
			own = append(own, q)
		}
	}
	var lanes sync.WaitGroup
	defer lanes.Wait()
	for from, share := range mirrored {
		lanes.Go(func() { n.mirrors.Lookup(ctx, from, share) })
	}
	for id, share := range copied {
		lanes.Go(func() { n.copies.Lookup(ctx, id, share) })
	}
	onLanes(ctx, n, own, (*laneio.Lane).Lookup, func(q *lane.Lookup) (format.Partition, *error) { return q.Partition, &q.Err })
}

func pointers[R any](requests []R) []*R {
	all := make([]*R, len(requests))
	for i := range requests {
		all[i] = &requests[i]
	}
	return all
}

// onLanes has each lane answer its share of some requests, side by side.
func onLanes[R any](ctx context.Context, n *Node, requests []*R,
	answer func(*laneio.Lane, context.Context, []*R), fields func(*R) (format.Partition, *error)) {
	byLane := map[*laneio.Lane][]*R{}
	for _, request := range requests {
		partition, err := fields(request)
		if l := n.laneOf(partition); l != nil {
			byLane[l] = append(byLane[l], request)
		} else {
			*err = lane.ErrNotOwner
		}
	}
	var lanes sync.WaitGroup
	for l, share := range byLane {
		lanes.Go(func() { answer(l, ctx, share) })
	}
	lanes.Wait()
}
