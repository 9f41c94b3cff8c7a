package node

import (
	"context"
	"maps"
	"slices"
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
	// lenderPatience is how long a peer that has just frozen can hold up the search for an image.
	lenderPatience = time.Second
)

// prepareMirrors gets ready for the readers that the cluster may soon send here.
func (n *Node) prepareMirrors(ctx context.Context) {
	n.watch(ctx, func(v *cluster.View) {
		for i, route := range v.Lanes {
			if id := format.LaneID(i); route.Mirror {
				if l := (*n.owned.Load())[id]; l != nil {
					l.Inspect(n.mirrors.Seed)
				}
				n.copies.Seed(id)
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

// borrowImages spares a node that comes late to a stale lane all the slots since its last checkpoint.
// It asks again when there may be a new lender.
func (n *Node) borrowImages(ctx context.Context) {
	for n.await(ctx, func(v *cluster.View) bool { return len(v.Stale) > 0 }) && ctx.Err() == nil {
		asked := n.View()
		var borrowing sync.WaitGroup
		for _, id := range asked.Stale {
			if _, age := n.mirrors.Whole(id); age > cluster.BorrowAfter {
				borrowing.Go(func() { n.borrowImage(ctx, asked.Lenders(id), imageWanted{id, age / 2}) })
			}
		}
		borrowing.Wait()
		pause, cancel := context.WithTimeout(ctx, cluster.KeepUpInterval)
		n.await(pause, func(v *cluster.View) bool {
			return len(v.Members) != len(asked.Members) || !slices.Equal(v.Stale, asked.Stale)
		})
		cancel()
	}
}

type imageWanted struct {
	Lane   format.LaneID
	MaxAge time.Duration
}

func (n *Node) borrowImage(ctx context.Context, lenders []*format.Member, wanted imageWanted) {
	for _, lender := range lenders {
		asking, cancel := context.WithTimeout(ctx, lenderPatience)
		lent, err := ask(asking, n, lender, cluster.Image, n.lendImage, wanted)
		if cancel(); err == nil && len(lent) == 0 {
			continue
		} else if err == nil {
			err = n.mirrors.Borrow(wanted.Lane, lent)
		}
		if err == nil {
			n.logger.Info("borrowed the image of a lane that has no recent checkpoint", "lane", wanted.Lane, "from", lender.Broker, "bytes", len(lent))
			return
		}
		n.logger.Debug("cannot borrow a lane's image", "lane", wanted.Lane, "from", lender.Broker, "err", err)
	}
}

func (n *Node) lendImage(_ context.Context, wanted imageWanted) ([]byte, error) {
	if image, age := n.mirrors.Whole(wanted.Lane); image != nil && age < wanted.MaxAge {
		return image.Lend(), nil
	}
	return nil, nil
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
	prunedAt  time.Duration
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
	} else if now-i.prunedAt > time.Second {
		i.prunedAt = now
		maps.DeleteFunc(i.refusedAt, func(_ refusal, at time.Duration) bool { return now-at > insistWithin })
	}
	at, refused := i.refusedAt[refusal{r.Partition, r.Offset}]
	if !refused && len(i.refusedAt) < maxRefusals {
		i.refusedAt[refusal{r.Partition, r.Offset}] = now
	}
	return refused && now-at >= insistAfter
}
