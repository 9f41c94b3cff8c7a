package node

import (
	"context"
	"sync"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

func (n *Node) NewProducerID(ctx context.Context) (int64, error) { return n.producerIDs.New(ctx) }

// laneOf returns nil unless this node owns the partition's lane.
func (n *Node) laneOf(p format.Partition) *lane.Lane {
	if id, placed := n.catalog.Snapshot().FirstLane(p); placed {
		return (*n.owned.Load())[id]
	}
	return nil
}

func (n *Node) Append(appends []lane.Append) {
	n.noteClient()
	for len(appends) > 0 {
		l, count := n.laneOf(appends[0].Partition), 1
		for count < len(appends) && n.laneOf(appends[count].Partition) == l {
			count++
		}
		if l != nil {
			l.Append(appends[:count])
		} else {
			for i := range count {
				appends[i].Err = lane.ErrNotOwner
				appends[i].Waiter.Done()
			}
		}
		appends = appends[count:]
	}
}

func (n *Node) Read(ctx context.Context, reads []lane.Read, maxBytes int) <-chan struct{} {
	n.noteClient()
	changed := n.tail.Changed.Next()
	total := 0
	for i := range reads {
		r := &reads[i]
		if l := n.laneOf(r.Partition); l != nil {
			l.Read(ctx, r, maxBytes-total, total == 0)
			total += r.Bytes
		} else {
			r.Err = lane.ErrNotOwner
		}
	}
	return changed
}

func (n *Node) Lookup(ctx context.Context, lookups []lane.Lookup) {
	byLane := map[*lane.Lane][]*lane.Lookup{}
	for i := range lookups {
		if l := n.laneOf(lookups[i].Partition); l != nil {
			byLane[l] = append(byLane[l], &lookups[i])
		} else {
			lookups[i].Err = lane.ErrNotOwner
		}
	}
	var lanes sync.WaitGroup
	for l, questions := range byLane {
		lanes.Go(func() { l.Lookup(ctx, questions) })
	}
	lanes.Wait()
}
