package node

import (
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/store"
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

func (n *Node) statedSleepers() (bits uint64) {
	for _, m := range n.cluster.View().Nodes {
		bits |= m.Sleepers
	}
	return bits
}

func (n *Node) someFailedWithin(d time.Duration) bool {
	server := n.server.Load()
	return server != nil && server.NodeFailedWithin(d)
}

func (n *Node) local() cluster.Local {
	n.activity.Tick(n.now())
	view, snapshot := n.cluster.View(), n.catalog.Snapshot()
	n.budget.Allow(view.Shares, view.OwnLanes)
	n.budget.Feed(view.OwnMembers())
	local := cluster.Local{
		Store:         n.store.Health(),
		CatalogSlots:  snapshot.Slots(),
		Lanes:         snapshot.Lanes(),
		LaneLoad:      n.config.Limits.Link.Scale(n.config.LaneLoadBytes),
		FirstLanes:    n.config.FirstLanes,
		RetireAfter:   n.config.RetireAfter,
		Serving:       n.activity.Recent(n.now()),
		Clients:       n.visits.Take(),
		WideClients:   n.wide.Keys(time.Now()),
		ShardSizes:    n.shards.Sizes(),
		RoomBytes:     n.config.memory().Groups,
		MaxPartitions: n.config.maxPartitions(),
		Reading:       n.readingFor(store.CatchUp),
		ReadingLive:   n.readingFor(store.Live),
		Flushing:      n.flushingFor(),
		Refused:       n.packs.Alone(),
		ShortOfMemory: n.ledger.Short(),
		Computed:      n.machine.Computed(),
	}
	if n.machine.Processors != nil {
		cores := n.machine.Processors()
		if local.Millicores = int64(1000 * cores); n.config.LaneLoadBytes == placement.DefaultLaneLoad { // whoever has set the load that is worth a lane gets a lane for each
			local.Carries = n.config.Limits.Link.Scale(placement.Carries(cores))
		}
	}
	if n.machine.Stolen != nil {
		local.Stolen = n.machine.Stolen()
	}
	local.RoomForCatalog = n.config.memory().RoomFor(snapshot.Bytes())
	if server := n.server.Load(); server != nil {
		local.Crowding = uint8(server.Crowding() * format.MaxCrowding / transport.MaxCrowding)
		local.Pressed, local.Queued = server.Pressed(), server.QueueTime()
		local.Sleepers = server.Sleepers()
		n.budget.Queue(server.Backlog(), local.Pressed)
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
