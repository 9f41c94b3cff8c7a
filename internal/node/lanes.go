package node

import (
	"context"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/fold"
	"driftlog/internal/format"
)

const (
	// maxQueuedOffers is several seconds of a busy lane. Those dropped are read from the store.
	maxQueuedOffers = 256
	// stepTimeout bounds one catch-up or takeover, so that a duty that has changed is noticed.
	stepTimeout = time.Minute
	// failureDelay is the pause after a lane could not be followed or moved, as when an object is damaged.
	failureDelay = time.Second
)

// tendLanes runs a goroutine for each lane on which this node has a duty.
func (n *Node) tendLanes(ctx context.Context) {
	var tenders sync.WaitGroup
	defer tenders.Wait()
	n.watch(ctx, func(v *cluster.View) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for i, route := range v.Lanes {
			if id := format.LaneID(i); route.Duty.Role != cluster.Ignore && n.offers[id] == nil {
				offers := make(chan []byte, maxQueuedOffers)
				n.offers[id] = offers
				tenders.Go(func() { n.tend(ctx, id, offers) })
			}
		}
	})
}

func (n *Node) offered(id format.LaneID, object []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	select {
	case n.offers[id] <- object:
	default:
	}
}

// tend follows a lane, owns it if that falls to this node, and so on until it has no duty there.
func (n *Node) tend(ctx context.Context, id format.LaneID, offers <-chan []byte) {
	for state := n.follow(ctx, id, offers); state != nil; state = n.follow(ctx, id, offers) {
		n.own(ctx, state)
	}
	n.cluster.Update(func(c *cluster.Core) { c.SetWarm(id, format.NoEpoch) })
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.offers, id)
}

// follow returns the lane's state if it takes the lane over, and nil if its duty ends.
func (n *Node) follow(ctx context.Context, id format.LaneID, offers <-chan []byte) *fold.State {
	heir := cluster.NewHeir(n.store, id, n.self.ID, n.now, format.NewNonce)
	for ctx.Err() == nil {
		changed := n.cluster.Changed.Next()
		duty := n.cluster.View().Lane(id).Duty
		if duty.Role == cluster.Ignore {
			return nil
		}
		// After the duty, so that the seal is here if its owner's statement is.
		for len(offers) > 0 {
			n.takeOffer(heir, <-offers)
		}
		if heir.HasNews() {
			n.cluster.Update(heir.Report)
		} else if rest := heir.Rest(duty); rest > 0 {
			select {
			case object := <-offers:
				n.takeOffer(heir, object)
			case <-changed:
			case <-time.After(rest):
			case <-ctx.Done():
			}
		} else if won := n.step(ctx, id, heir, duty); won != nil {
			return won
		}
	}
	return nil
}

func (n *Node) takeOffer(heir *cluster.Heir, object []byte) {
	if err := heir.Offer(object); err != nil {
		n.logger.Error("cannot fold what a lane's owner sent", "err", err)
	}
}

// step is [cluster.Heir.Step], with a pause after a failure.
func (n *Node) step(ctx context.Context, id format.LaneID, heir *cluster.Heir, duty cluster.Duty) (won *fold.State) {
	stepCtx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if state := heir.State(); state != nil && duty.Role != cluster.Follow {
		n.mirrors.Seed(state) // this step may never end, if the store takes no puts
	}
	won, err := heir.Step(stepCtx, duty, n.store.Health().Latency)
	if won != nil {
		n.noteTakeover(won, duty.Role)
		n.logger.Info("lane taken", "lane", id, "epoch", won.Next.Epoch, "as", duty.Role.String())
		return won
	}
	if err != nil && ctx.Err() == nil {
		n.cluster.Update(heir.Report)
		n.logger.Error("cannot follow a lane", "lane", id, "err", err)
		sleep(ctx, failureDelay)
	}
	return nil
}
