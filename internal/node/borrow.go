package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

// borrowImages spares a node that comes late to a stale lane all the slots since its last checkpoint.
// It asks again when there may be a new lender.
func (n *Node) borrowImages(ctx context.Context) {
	for n.await(ctx, func(v *routing.View) bool { return len(v.Stale) > 0 }) && ctx.Err() == nil {
		asked := n.View()
		var borrowing sync.WaitGroup
		for _, id := range asked.Stale {
			if age := n.replicas.Age(id); age > cluster.BorrowAfter {
				borrowing.Go(func() { n.borrowImage(ctx, asked.Lenders(id), imageWanted{id, age / 2}) })
			}
		}
		borrowing.Wait()
		pause, cancel := context.WithTimeout(ctx, cluster.KeepUpInterval)
		n.await(pause, func(v *routing.View) bool {
			return len(v.Nodes) != len(asked.Nodes) || !slices.Equal(v.Stale, asked.Stale)
		})
		cancel()
	}
}

type imageWanted struct {
	Lane   format.LaneID
	MaxAge time.Duration
}

func (n *Node) borrowImage(ctx context.Context, lenders []*format.Statement, wanted imageWanted) {
	for _, lender := range lenders {
		asking, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
		lent, err := ask(asking, n, lender, mesh.Image, n.lendImage, wanted)
		if cancel(); err == nil && len(lent) == 0 {
			continue
		} else if err == nil {
			err = n.replicas.Borrow(wanted.Lane, lent)
		}
		if err == nil {
			n.logger.Info("borrowed the image of a lane that has no recent checkpoint", "lane", wanted.Lane, "from", lender.Broker, "bytes", len(lent))
			return
		}
		n.logger.Debug("cannot borrow a lane's image", "lane", wanted.Lane, "from", lender.Broker, "err", err)
	}
}

func (n *Node) lendImage(_ context.Context, wanted imageWanted) ([]byte, error) {
	return n.replicas.Lend(wanted.Lane, wanted.MaxAge), nil
}
