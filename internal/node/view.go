package node

import (
	"context"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
)

// This file is the node's side of the cluster: what it waits for there, and what it says of itself.

// servingWindow is how long a client's request shows that clients can reach this node.
const servingWindow = 2 * time.Second

// await reports whether the view came to satisfy a condition before the context ended.
func (n *Node) await(ctx context.Context, satisfied func(*routing.View) bool) bool {
	for {
		changed := n.cluster.Changed.Next()
		if satisfied(n.cluster.View()) {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// watch calls f with the view, and with each new one until the context ends.
func (n *Node) watch(ctx context.Context, f func(*routing.View)) {
	n.await(ctx, func(v *routing.View) bool {
		f(v)
		return false
	})
}

func (n *Node) layout() catalog.Layout { return n.cluster.View().Layout }

// shardsElsewhere is what the other nodes say of their shards.
func (n *Node) shardsElsewhere() (sizes []format.ShardSize) {
	for _, m := range n.View().Nodes {
		if m.ID != n.self.ID {
			sizes = append(sizes, m.ShardSizes...)
		}
	}
	return sizes
}

func (n *Node) local() cluster.Local {
	if n.asked.Swap(false) {
		n.askedAt.Store(int64(n.now()))
	}
	snapshot := n.catalog.Snapshot()
	local := cluster.Local{
		Store:         n.store.Health(),
		CatalogSlots:  snapshot.Slots(),
		Lanes:         snapshot.Lanes(),
		LaneLoad:      n.config.LaneLoadBytes,
		FirstLanes:    n.config.FirstLanes,
		RetireAfter:   n.config.RetireAfter,
		Serving:       n.now()-time.Duration(n.askedAt.Load()) < servingWindow,
		Clients:       n.visits.Take(),
		WideClients:   n.wide.Keys(time.Now()),
		ShardSizes:    n.shards.Sizes(),
		RoomBytes:     n.config.memory().groups,
		Reading:       n.readingFor(),
		Refused:       n.packs.alone.Load(),
		ShortOfMemory: n.shortOfMemory.Load(),
		Computed:      n.machine.Computed(),
	}
	local.RoomForCatalog = n.config.memory().roomFor(snapshot.Bytes())
	if server := n.server.Load(); server != nil {
		local.Crowding = uint8(server.Crowding() * format.MaxCrowding / transport.MaxCrowding)
		local.Pressed = server.Pressed()
	}
	local.Moved = local.Store.Moved + n.clientBytes()
	for _, l := range *n.owned.Load() {
		local.Owned = append(local.Owned, l.TakeSigns())
	}
	if took := local.Clients.AppendTook; took > 0 && len(local.Owned) == 0 {
		n.store.Forwarded(took)
	}
	return local
}

// noteClient is on the hot path, so it rarely writes.
func (n *Node) noteClient() {
	if !n.asked.Load() {
		n.asked.Store(true)
	}
}

// logChanges tells the operator of this node's condition and of the nodes that come and go.
func (n *Node) logChanges(ctx context.Context) {
	condition, nodes := format.Starting, map[format.NodeID]*format.Statement{}
	n.watch(ctx, func(v *routing.View) {
		if was := condition; was != v.Self.Condition {
			if condition = v.Self.Condition; was != format.Starting {
				n.logger.Info("condition changed", "from", was.String(), "to", condition.String())
			}
		}
		current := map[format.NodeID]*format.Statement{}
		for _, m := range v.Nodes {
			if current[m.ID] = m; nodes[m.ID] == nil && m.ID != n.self.ID {
				n.logger.Info("node in reach", "broker", m.Broker, "kafka", m.Address())
			}
		}
		for id, m := range nodes {
			if current[id] == nil {
				n.logger.Info("node out of reach", "broker", m.Broker, "kafka", m.Address())
			}
		}
		nodes = current
	})
}
