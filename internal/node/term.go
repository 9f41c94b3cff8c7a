package node

import (
	"context"
	"errors"
	"maps"
	"sync"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// A term is the shell around a [cluster.Term]: its goroutines and its timers. It implements [lane.Observer].
type term struct {
	node *Node
	duty *cluster.Term
	over chan struct{}
}

// own serves a lane until its epoch ends.
func (n *Node) own(ctx context.Context, state *lane.State) {
	n.catchUpWith(ctx, state)
	t := &term{node: n, over: make(chan struct{})}
	holdings := state.Holdings()
	l := lane.New(n.lanes, state, t)
	t.duty = n.terms.Begin(l.ID, l, holdings)
	n.setOwned(l.ID, l)
	n.cluster.Update(func(c *cluster.Core) { c.Own(l.ID, holdings) })
	l.Place(n.catalog.Snapshot())
	l.Start()

	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { n.watch(ctx, t.duty.Obey) })
	tasks.Go(func() { n.watch(ctx, func(v *cluster.View) { n.reportMove(ctx, l, t.send(v)) }) })
	tasks.Go(func() { n.watch(ctx, func(v *cluster.View) { n.reportMove(ctx, l, t.duty.Receive(v)) }) })
	tasks.Go(func() {
		for sleep(ctx, cluster.MeterInterval) {
			t.duty.Measure()
		}
	})
	context.AfterFunc(ctx, l.Abandon)
	<-t.over
	cancel()
	tasks.Wait()
}

// catchUpWith reads as much of the catalog as a lane has. A node that was behind it could file a
// commit under a deleted topic whose name is in use again. That is not worth leaving a lane idle for long.
func (n *Node) catchUpWith(ctx context.Context, state *lane.State) {
	if n.catalog.Snapshot().Slots() < state.CatalogSlots {
		ctx, cancel := context.WithTimeout(ctx, catalogPollInterval)
		defer cancel()
		_ = n.catalog.Refresh(ctx) // followCatalog reports a failure, and tries again
	}
}

// setOwned adds a lane, or with nil removes it.
func (n *Node) setOwned(id format.LaneID, l *lane.Lane) {
	n.mu.Lock()
	defer n.mu.Unlock()
	owned := maps.Clone(*n.owned.Load())
	if owned[id] = l; l == nil {
		delete(owned, id)
	}
	n.owned.Store(&owned)
}

func (t *term) send(v *cluster.View) error {
	released, err := t.duty.Send(v)
	t.node.metrics.moves.Add(float64(released))
	return err
}

// reportMove pauses after a step of a move that has failed.
func (n *Node) reportMove(ctx context.Context, l *lane.Lane, err error) {
	if err != nil && !errors.Is(err, lane.ErrNotOwner) && !errors.Is(err, context.Canceled) {
		n.logger.Warn("a move is held up", "lane", l.ID, "err", err)
		sleep(ctx, failureDelay)
	}
}

func (t *term) Committed(_ *lane.Lane, c lane.Commit) { t.duty.Committed(c) }

func (t *term) Ended(l *lane.Lane, end lane.End) {
	t.node.setOwned(l.ID, nil)
	t.duty.Ended(end)
	if end.Seal != nil {
		t.node.logger.Info("lane released", "lane", l.ID, "epoch", l.Epoch)
	} else {
		t.node.logger.Warn("lane lost", "lane", l.ID, "epoch", l.Epoch)
	}
	close(t.over)
}
