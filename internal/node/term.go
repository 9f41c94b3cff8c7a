package node

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// A term is this node's side of one epoch: it passes on to the lane what the cluster wants, and
// to the cluster and the groups what the lane commits. It implements [lane.Observer].
type term struct {
	node *Node
	lane *lane.Lane
	// shards has a bit for each that is open. Only the lane's calls touch it.
	shards uint64
	// spoilt asks for the lane to be released, because only a new epoch will open its shards afresh.
	spoilt atomic.Bool
	over   chan struct{}
	// head is the newest committed segment's.
	head atomic.Pointer[[]byte]

	mu    sync.Mutex
	meter *cluster.Meter
}

// own serves a lane until its epoch ends.
func (n *Node) own(ctx context.Context, state *lane.State) {
	n.catchUpWith(ctx, state)
	t := &term{node: n, over: make(chan struct{})}
	holdings := state.Holdings()
	l := lane.New(n.lanes, state, t)
	t.lane = l
	t.hold(holdings)
	n.setOwned(l.ID, l)
	n.cluster.Update(func(c *cluster.Core) { c.Own(l.ID, holdings) })
	l.Place(n.catalog.Snapshot().Placement)
	l.Start()

	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { t.obey(ctx) })
	tasks.Go(func() { t.measure(ctx) })
	tasks.Go(func() { t.send(ctx) })
	tasks.Go(func() { t.receive(ctx) })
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

func (t *term) obey(ctx context.Context) {
	var pulsing bool
	var standby format.NodeID
	t.node.await(ctx, func(v *cluster.View) bool {
		if v.Alert != pulsing {
			pulsing = v.Alert
			t.lane.Pulse(pulsing)
		}
		duty := v.Lane(t.lane.ID).Duty
		// A standby that has been away learns only from an offer that it is behind, and a quiet lane makes none.
		if head := t.head.Load(); duty.Standby != standby && head != nil {
			t.node.cluster.Offer(t.lane.ID, *head)
		}
		if duty.Standby != standby && duty.Standby != 0 {
			t.lane.CheckpointSoon()
		}
		standby = duty.Standby
		switch role := duty.Role; {
		case role == cluster.Abandon:
			t.lane.Abandon()
		case role == cluster.Release || t.spoilt.Load():
			t.lane.Release()
		}
		return false
	})
}

func (t *term) measure(ctx context.Context) {
	for sleep(ctx, cluster.MeterInterval) {
		// Under the lock, so that a load is never stated for holdings that have replaced its own.
		t.mu.Lock()
		load, steady := t.meter.Roll(t.node.now())
		t.node.cluster.Update(func(c *cluster.Core) { c.Measured(t.lane.ID, load, steady) })
		t.mu.Unlock()
	}
}

// send does the source's part of each move: the release, and once that is adopted, the finish.
func (t *term) send(ctx context.Context) {
	n, id := t.node, t.lane.ID
	var to format.LaneID
	var cargo lane.Cargo
	n.await(ctx, func(v *cluster.View) bool {
		route := v.Lane(id)
		if outgoing := route.Holdings.Moves.Outgoing; outgoing != nil {
			if v.Delivered(id) {
				t.report(ctx, t.lane.Finish(*outgoing))
			}
			return false
		}
		if shed := route.Duty.Shed; cargo.Empty() && shed != (cluster.Shed{}) {
			t.mu.Lock()
			to, cargo = shed.To, t.meter.Choose(shed)
			t.mu.Unlock()
		}
		if !cargo.Empty() && v.Lane(to).Owner != nil {
			cargo = t.release(ctx, to, cargo)
		} else {
			cargo = lane.Cargo{}
		}
		return false
	})
}

func (t *term) release(ctx context.Context, to format.LaneID, cargo lane.Cargo) lane.Cargo {
	n, id := t.node, t.lane.ID
	moving := func(on bool) { n.cluster.Update(func(c *cluster.Core) { c.SetMoving(id, on) }) }
	rest, err := t.lane.Send(to, cargo, func() { moving(true) })
	if moving(false); err != nil {
		if t.report(ctx, err); len(cargo.Shards) > 0 {
			t.spoilt.Store(true) // a shard that has had a write refused stays closed
		}
		return lane.Cargo{}
	}
	moved := len(cargo.Partitions) - len(rest.Partitions)
	n.metrics.moves.Add(float64(moved))
	n.logger.Info("partitions released", "lane", id, "to", to, "partitions", moved, "shards", len(cargo.Shards))
	return rest
}

// receive does the destination's part.
func (t *term) receive(ctx context.Context) {
	t.node.await(ctx, func(v *cluster.View) bool {
		if from, due := v.Arrival(t.lane.ID); due {
			t.report(ctx, t.lane.Adopt(from, func() lane.Catalog { return t.node.catalog.Snapshot() }))
		}
		return false
	})
}

func (t *term) report(ctx context.Context, err error) {
	if err != nil && !errors.Is(err, lane.ErrNotOwner) && !errors.Is(err, context.Canceled) {
		t.node.logger.Warn("a move is held up", "lane", t.lane.ID, "err", err)
		sleep(ctx, failureDelay)
	}
}

func (t *term) Committed(l *lane.Lane, c lane.Commit) {
	t.head.Store(&c.Head)
	t.node.cluster.Offer(l.ID, c.Head)
	if c.Holdings != nil {
		t.hold(c.Holdings)
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.meter.Add(c.Segment)
}

// hold makes the groups, the meter and the cluster follow the lane's holdings.
func (t *term) hold(holdings *format.Holdings) {
	t.openShards(holdings.Shards)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.meter = cluster.NewMeter(holdings, t.node.now())
	t.node.cluster.Update(func(c *cluster.Core) { c.Hold(t.lane.ID, holdings) })
}

// openShards closes all others.
func (t *term) openShards(shards uint64) {
	n := t.node
	n.shardsMu.Lock()
	defer n.shardsMu.Unlock()
	for shard := range format.Shard(format.Shards) {
		switch bit := uint64(1) << shard; {
		case t.shards&^shards&bit != 0:
			if n.shardTerms[shard] == t {
				n.shardTerms[shard] = nil
				n.groups.Close(shard)
			}
		case shards&^t.shards&bit != 0:
			if other := n.shardTerms[shard]; other != nil {
				// One of the two is a zombie. The other's next epoch will have the shard to itself.
				other.spoilt.Store(true)
				t.spoilt.Store(true)
			}
			var records map[string][]byte
			t.lane.Inspect(func(s *lane.State) { records = s.Records(shard) })
			n.shardTerms[shard] = t
			n.groups.Open(shard, records, t.lane)
		}
	}
	t.shards = shards
}

func (t *term) Ended(l *lane.Lane, end lane.End) {
	if end.Seal != nil {
		t.node.cluster.Offer(l.ID, end.Seal)
		t.node.logger.Info("lane released", "lane", l.ID, "epoch", l.Epoch)
	} else {
		t.node.logger.Warn("lane lost", "lane", l.ID, "epoch", l.Epoch)
	}
	t.node.setOwned(l.ID, nil)
	t.openShards(0)
	t.node.cluster.Update(func(c *cluster.Core) { c.Disown(l.ID) })
	close(t.over)
}

// sleep reports false if the context has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
