package node

import (
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
)

// This file is what the node tells the cluster of itself, and what its parts ask of the view.

func (n *Node) layout() catalog.Layout { return n.cluster.View().Layout }

// shardsElsewhere is what the other nodes say of their shards.
func (n *Node) shardsElsewhere() (sizes []format.ShardSize) {
	for _, m := range n.cluster.View().Nodes {
		if m.ID != n.self.ID {
			sizes = append(sizes, m.ShardSizes...)
		}
	}
	return sizes
}

func (n *Node) someFailedWithin(d time.Duration) bool {
	server := n.server.Load()
	return server != nil && server.NodeFailedWithin(d)
}

func (n *Node) local() cluster.Local {
	n.activity.Tick(n.now())
	snapshot := n.catalog.Snapshot()
	local := cluster.Local{
		Store:         n.store.Health(),
		CatalogSlots:  snapshot.Slots(),
		Lanes:         snapshot.Lanes(),
		LaneLoad:      n.config.LaneLoadBytes,
		FirstLanes:    n.config.FirstLanes,
		RetireAfter:   n.config.RetireAfter,
		Serving:       n.activity.Recent(n.now()),
		Clients:       n.visits.Take(),
		WideClients:   n.wide.Keys(time.Now()),
		ShardSizes:    n.shards.Sizes(),
		RoomBytes:     n.config.memory().Groups,
		Reading:       n.readingFor(),
		Refused:       n.packs.Alone(),
		ShortOfMemory: n.heap.Short(),
		Computed:      n.machine.Computed(),
	}
	local.RoomForCatalog = n.config.memory().RoomFor(snapshot.Bytes())
	if server := n.server.Load(); server != nil {
		local.Crowding = uint8(server.Crowding() * format.MaxCrowding / transport.MaxCrowding)
		local.Pressed = server.Pressed()
	}
	local.Moved = local.Store.Moved + n.clientBytes()
	for _, l := range n.owned.All() {
		local.Owned = append(local.Owned, l.TakeSigns())
	}
	if took := local.Clients.AppendTook; took > 0 && len(local.Owned) == 0 {
		n.store.Forwarded(took)
	}
	return local
}
