package replica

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

// Images passes the images of stale lanes between the nodes' replicas.
type Images struct {
	Cluster  *cluster.Cluster
	Replicas *Replicas
}

// Run spares a node that comes late to a stale lane all the slots since its last checkpoint.
// It asks again when there may be a new lender.
func (im *Images) Run(ctx context.Context) {
	for im.Cluster.Await(ctx, func(v *routing.View) bool { return len(v.Stale) > 0 }) && ctx.Err() == nil {
		asked := im.Cluster.View()
		var borrowing sync.WaitGroup
		for _, id := range asked.Stale {
			if age := im.Replicas.Age(id); age > cluster.BorrowAfter {
				borrowing.Go(func() { im.Replicas.borrowImage(ctx, imageWanted{id, age / 2}, asked.Lenders(id)...) })
			}
		}
		borrowing.Wait()
		pause, cancel := context.WithTimeout(ctx, cluster.KeepUpInterval)
		im.Cluster.Await(pause, func(v *routing.View) bool {
			return len(v.Nodes) != len(asked.Nodes) || !slices.Equal(v.Stale, asked.Stale)
		})
		cancel()
	}
}

type imageWanted struct {
	Lane   format.LaneID
	MaxAge time.Duration
}

// borrowImage reports whether any of the lenders, which are peers, had one.
func (rs *Replicas) borrowImage(ctx context.Context, wanted imageWanted, lenders ...*format.Statement) bool {
	logger := rs.config.Lanes.Logger
	for _, lender := range lenders {
		asking, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
		var lent []byte
		err := rs.config.Cluster.Mesh.Ask(asking, lender, mesh.Image, wanted, &lent)
		if cancel(); err == nil && len(lent) == 0 {
			continue
		} else if err == nil {
			err = rs.Borrow(wanted.Lane, lent)
		}
		if err == nil {
			logger.Info("borrowed the image of a lane that has no recent checkpoint", "lane", wanted.Lane, "from", lender.Broker, "bytes", len(lent))
			return true
		}
		logger.Debug("cannot borrow a lane's image", "lane", wanted.Lane, "from", lender.Broker, "err", err)
	}
	return false
}

// Lend answers [mesh.Image].
func (im *Images) Lend(_ context.Context, wanted imageWanted) ([]byte, error) {
	return im.Replicas.Lend(wanted.Lane, wanted.MaxAge), nil
}
