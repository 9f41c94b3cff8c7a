package node

import (
	"context"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/roles"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

const (
	// maxQueuedOffers is several seconds of a busy lane. Those dropped are read from the store.
	maxQueuedOffers = 256
)

// loopOnLanes runs a goroutine for each lane on which this node has a role.
func (n *Node) loopOnLanes(ctx context.Context) {
	var laneLoops sync.WaitGroup
	defer laneLoops.Wait()
	n.watch(ctx, func(v *routing.View) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for i, route := range v.Lanes {
			if id := format.LaneID(i); route.Role.Action != routing.Ignore && n.offers[id] == nil {
				offers := make(chan []byte, maxQueuedOffers)
				n.offers[id] = offers
				laneLoops.Go(func() { n.loopOnLane(ctx, id, offers) })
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

// loopOnLane follows a lane, owns it if that falls to this node, and so on until it has no role there.
func (n *Node) loopOnLane(ctx context.Context, id format.LaneID, offers <-chan []byte) {
	for state := n.follow(ctx, id, offers); state != nil; state = n.follow(ctx, id, offers) {
		n.own(ctx, state)
	}
	n.cluster.Update(func(c *cluster.Core) { c.SetWarm(id, format.NoEpoch) })
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.offers, id)
}

// follow returns the lane's state if it takes the lane over, and nil if its role ends.
func (n *Node) follow(ctx context.Context, id format.LaneID, offers <-chan []byte) *fold.State {
	successor := roles.NewSuccessor(n.store, id, n.self.ID, n.now, format.NewNonce)
	successor.AskPeers = func(followed bool) func() format.Position {
		return n.witnesses.ask(ctx, id, n.View().Nodes, successor.State().Owner, followed, n.askSeen)
	}
	for ctx.Err() == nil {
		n.witnesses.note(id, successor.Seen())
		changed := n.cluster.Changed.Next()
		role := n.cluster.View().Lane(id).Role
		if role.Action == routing.Ignore {
			return nil
		}
		// After the role, so that the seal is here if its owner's statement is.
		for len(offers) > 0 {
			n.takeOffer(successor, <-offers)
		}
		if successor.HasNews() {
			n.cluster.Update(successor.Report)
		} else if rest := successor.Rest(role); rest > 0 {
			select {
			case object := <-offers:
				n.takeOffer(successor, object)
			case <-changed:
			case <-time.After(rest):
			case <-ctx.Done():
			}
		} else if won := n.step(ctx, id, successor, role); won != nil {
			return won
		}
	}
	return nil
}

func (n *Node) takeOffer(successor *roles.Successor, object []byte) {
	if err := successor.Offer(object); err != nil {
		n.logger.Error("cannot fold what a lane's owner sent", "err", err)
	}
}

// step is [roles.Successor.Step], with a pause after a failure.
func (n *Node) step(ctx context.Context, id format.LaneID, successor *roles.Successor, role routing.Role) (won *fold.State) {
	if role.Action != routing.Follow {
		n.racer.AwaitFirstRace(ctx)
	}
	stepCtx, cancel := context.WithTimeout(ctx, store.LongPatience) // so that a role that has changed is noticed
	defer cancel()
	var owner format.NodeID
	if state := successor.State(); state != nil {
		if owner = state.Owner; role.Action != routing.Follow {
			n.replicas.Offer(state) // this step may never end, if the store takes no puts
		}
	}
	successor.Witness(n.seen(id))
	won, err := successor.Step(stepCtx, role, n.store.Health().Latency)
	if won != nil {
		n.noteTakeover(won, role.Action, role.Action == routing.Watch && !gaveUp(n.View(), id, owner))
		n.logger.Info("lane taken", "lane", id, "epoch", won.Next.Epoch, "as", role.Action.String())
		return won
	}
	if err != nil && ctx.Err() == nil {
		n.cluster.Update(successor.Report)
		n.logger.Error("cannot follow a lane", "lane", id, "err", err)
		sleep(ctx, store.RetrySoon)
	}
	return nil
}
