package node

import (
	"context"
	"maps"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/roles"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/store"
)

// An ownership is the shell around a [roles.Ownership]: its goroutines and its timers. It implements [laneio.Observer].
type ownership struct {
	node      *Node
	decisions *roles.Ownership
	over      chan struct{}
	// handedOver is set before over is closed.
	handedOver bool
}

// own serves a lane until its epoch ends.
func (n *Node) own(ctx context.Context, state *fold.State) {
	n.catchUpWith(ctx, state)
	n.noteVersion(state.Version)
	t := &ownership{node: n, over: make(chan struct{})}
	holdings := state.Holdings()
	l := laneio.New(n.lanes, state, t)
	t.decisions = n.ownerships.Begin(l.ID, l, holdings)
	n.source.Begin(l)
	n.setOwned(l.ID, l)
	n.cluster.Update(func(c *cluster.Core) { c.Own(l.ID, holdings) })
	l.Place(n.catalog.Snapshot())
	l.Start()

	running := ctx
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { n.watch(ctx, t.decisions.Obey) })
	tasks.Go(func() { n.move(ctx, l, "release", t.send) })
	tasks.Go(func() { n.move(ctx, l, "adopt", t.decisions.Receive) })
	tasks.Go(func() {
		for sleep(ctx, placement.MeterInterval) {
			t.decisions.Measure()
		}
	})
	context.AfterFunc(ctx, l.Abandon)
	<-t.over
	cancel()
	if !t.handedOver && running.Err() == nil {
		l.Inspect(func(state *fold.State) { go n.checkLostLane(running, *state.Reached()) })
	}
	if t.handedOver && !n.serving.Load() {
		n.leaveReceipt(l)
	}
	tasks.Wait()
}

// leaveReceipt is for a node that is stopping, and may be the last to know how far a lane came.
func (n *Node) leaveReceipt(l *laneio.Lane) {
	var receipt store.Request
	l.Inspect(func(state *fold.State) { receipt = state.Receipt() })
	ctx, cancel := context.WithTimeout(context.Background(), n.receiptPatience())
	defer cancel()
	store.Do(ctx, n.store, receipt) // nothing that was acknowledged depends on it
}

// receiptPatience ends in time for the exit, however late a slow store has let the hand-over be.
func (n *Node) receiptPatience() time.Duration {
	patience := store.Silent.At(n.store.Health().Latency)
	if exitBy := time.Duration(n.exitBy.Load()); exitBy != 0 {
		return min(patience, exitBy-n.now())
	}
	return patience
}

// catchUpWith reads as much of the catalog as a lane has. That is not worth leaving a lane idle for long,
// so if it fails the lane is served, and only commits are refused.
func (n *Node) catchUpWith(ctx context.Context, state *fold.State) {
	n.mu.Lock()
	n.laneSlots.Store(max(n.laneSlots.Load(), state.CatalogSlots))
	n.mu.Unlock()
	if n.behindItsLanes() {
		ctx, cancel := context.WithTimeout(ctx, catalogPatience)
		defer cancel()
		_ = n.catalog.Refresh(ctx) // followCatalog reports a failure, and tries again
	}
}

// behindItsLanes is [group.Config.Behind]. A name is used again only when every lane has the slot that deleted its topic,
// so a node that has as much as its lanes knows of that deletion.
func (n *Node) behindItsLanes() bool { return n.catalog.Snapshot().Slots() < n.laneSlots.Load() }

// setOwned adds a lane, or with nil removes it.
func (n *Node) setOwned(id format.LaneID, l *laneio.Lane) {
	n.mu.Lock()
	defer n.mu.Unlock()
	owned := maps.Clone(*n.owned.Load())
	if owned[id] = l; l == nil {
		delete(owned, id)
	}
	n.owned.Store(&owned)
}

func (t *ownership) send(v *routing.View) error {
	released, err := t.decisions.Send(v)
	t.node.metrics.moves.Add(float64(released))
	return err
}

// move takes one side's steps of moves, and pauses after one that has failed. Even a failed step may make a new view.
func (n *Node) move(ctx context.Context, l *laneio.Lane, side string, step func(*routing.View) error) {
	watch := n.lanes.Metrics.Watch(side, n.logger.With("lane", l.ID))
	defer watch.Close()
	n.watch(ctx, func(v *routing.View) {
		for {
			err := watch.Round(func() error { return step(v) })
			if err == nil || !sleep(ctx, store.RetrySoon) {
				return
			}
			v = n.cluster.View()
		}
	})
}

func (t *ownership) Committed(l *laneio.Lane, c lane.Commit) {
	t.decisions.Committed(c)
	t.node.source.Committed(l, c)
}

func (t *ownership) Ended(l *laneio.Lane, end chain.End) {
	l.Inspect(t.node.replicas.Offer)
	t.node.setOwned(l.ID, nil)
	t.node.source.Ended(l, end)
	t.decisions.Ended(end)
	if t.handedOver = end.Seal != nil; t.handedOver {
		t.node.logger.Info("lane released", "lane", l.ID, "epoch", l.Epoch)
	} else {
		t.node.logger.Warn("lane lost", "lane", l.ID, "epoch", l.Epoch)
	}
	close(t.over)
}
