package node

import (
	"context"
	"maps"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// This file is when a node serves readers from the store, in place of a partition's owner.

const (
	// A reader insists if it is back, for the same event, between these times after it was turned away.
	insistAfter, insistWithin = 150 * time.Millisecond, 5 * time.Second
	maxRefusals               = 1 << 14
)

// prepareMirrors gets ready for the readers that the cluster may soon send here.
func (n *Node) prepareMirrors(ctx context.Context) {
	n.watch(ctx, func(v *cluster.View) {
		for i, route := range v.Lanes {
			if id := format.LaneID(i); route.Mirror {
				if l := (*n.owned.Load())[id]; l != nil {
					l.Inspect(n.mirrors.Seed)
				}
				n.mirrors.Prepare(id)
			}
		}
	})
}

// keepMirrorsUp follows the lanes that have no recent checkpoint for a mirror to start from.
func (n *Node) keepMirrorsUp(ctx context.Context) {
	for ctx.Err() == nil {
		stale := n.View().Stale
		if more := n.mirrors.KeepUp(ctx, stale); len(stale) == 0 {
			n.await(ctx, func(v *cluster.View) bool { return len(v.Stale) > 0 })
		} else if !more {
			sleep(ctx, cluster.KeepUpInterval)
		}
	}
}

// unowned is [cluster.View.Unowned].
func (n *Node) unowned(p format.Partition) (from format.LaneID, unowned bool) {
	if topic := n.TopicByID(p.Topic); topic != nil && p.Index < topic.Partitions() {
		return n.cluster.View().Unowned(p, topic.Lanes[p.Index])
	}
	return noLane, false
}

const noLane = -1

// readMirrored takes a read that has been refused, and serves it unless its reader is better off
// at an owner. It returns the lane at which the search for the partition starts.
func (n *Node) readMirrored(r *lane.Read, maxBytes int, atLeastOne bool) format.LaneID {
	from, unowned := n.unowned(r.Partition)
	if !unowned && (from == noLane || !n.insistence.insists(r, n.now())) {
		return from
	}
	n.mirrors.Read(r, from, maxBytes, atLeastOne)
	if !unowned && r.Bytes == 0 && !r.Loading && !r.Cold() {
		r.Err = lane.ErrNotOwner // waiting for more is done at the owner
	}
	return from
}

// An insistence tells a reader that cannot reach an owner from one that has not tried. The first
// comes back for the same event, and is served. It is turned away again at the next, so no reader
// settles at the wrong node.
type insistence struct {
	mu        sync.Mutex
	refusedAt map[refusal]time.Duration
	sweptAt   time.Duration
}

type refusal struct {
	partition format.Partition
	offset    int64
}

// insists is false of a reader that gives a leader epoch: that one goes where Metadata says.
func (i *insistence) insists(r *lane.Read, now time.Duration) bool {
	if r.LeaderEpoch != lane.AnyLeaderEpoch {
		return false
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.refusedAt == nil {
		i.refusedAt = map[refusal]time.Duration{}
	} else if now-i.sweptAt > time.Second {
		i.sweptAt = now
		maps.DeleteFunc(i.refusedAt, func(_ refusal, at time.Duration) bool { return now-at > insistWithin })
	}
	at, refused := i.refusedAt[refusal{r.Partition, r.Offset}]
	if !refused && len(i.refusedAt) < maxRefusals {
		i.refusedAt[refusal{r.Partition, r.Offset}] = now
	}
	return refused && now-at >= insistAfter
}
