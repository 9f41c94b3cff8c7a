package routes

import (
	"context"
	"sync/atomic"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/serve/audittopic"
	"driftlog/internal/serve/forward"
	"driftlog/internal/serve/metadata"
	"driftlog/internal/serve/reading"
)

// ownerWait is short of the one-second request timeout that clients are advised to use.
const ownerWait = 700 * time.Millisecond

// A Table says which brokers there are and which of them serves what, as of the node's newest view.
// It implements [api.Routes] and [steer.Cluster], which describe its methods.
type Table struct {
	// ID is the cluster's, and Node is this node.
	ID        string
	Node      *format.Statement
	Cluster   *cluster.Cluster
	Reads     *reading.Router
	Shards    *shard.Host
	Metadata  *metadata.Tracker
	Lingering *forward.Lingering
	// Activity is told of each client that asks for its map.
	Activity *fitness.Activity
	// Doors are those that watch this node.
	Doors func() []format.DoorStatus

	nodes atomic.Pointer[knownNodes]
}

func broker(m *format.Statement) wire.Broker {
	return wire.Broker{ID: m.Broker, Host: m.Host, Port: m.Port, Zone: m.Zone}
}

func (t *Table) ClusterID() string { return t.ID }
func (t *Table) Self() wire.Broker { return broker(t.Node) }

func brokers(nodes []*format.Statement) (all []wire.Broker) {
	for _, m := range nodes {
		all = append(all, broker(m))
	}
	return all
}

func (t *Table) Brokers() []wire.Broker { return brokers(t.Cluster.View().Brokers) }

func (t *Table) Deputies(lane format.LaneID) []wire.Broker {
	return brokers(t.Cluster.View().Deputies(lane))
}

func (t *Table) Nodes() steer.Nodes {
	view := t.Cluster.View()
	if known := t.nodes.Load(); known != nil && known.serial == view.Serial {
		return known.Nodes
	}
	nodes := steer.Nodes{Brokers: brokers(view.Brokers), Silent: view.Silent, LeaderEpoch: func(p format.Partition) int32 {
		_, leaderEpoch := view.Leader(p)
		return leaderEpoch
	}}
	nodes.StoreSilent, nodes.Storeless = view.Fitness.Silent, view.Fitness.Storeless
	for _, m := range view.Nodes {
		if routing.IsShunned(m) {
			nodes.Shunned = append(nodes.Shunned, m.Broker)
		}
		if m.Condition == format.Leaving {
			nodes.Leaving = append(nodes.Leaving, m.Broker)
		}
	}
	maps := view.OnlyMaps()
	for lane, route := range view.Lanes {
		if len(route.Holdings.Partitions) > 0 {
			nodes.Crews = append(nodes.Crews, crew(maps, format.LaneID(lane)))
		}
	}
	t.nodes.Store(&knownNodes{nodes, view.Serial})
	return nodes
}

// knownNodes are those of one view.
type knownNodes struct {
	steer.Nodes
	serial uint64
}

func crew(view *routing.View, lane format.LaneID) steer.Crew {
	ids := func(members []*format.Statement) (all []int32) {
		for _, m := range members {
			all = append(all, m.Broker)
		}
		return all
	}
	route := view.Lane(lane)
	k := steer.Crew{Lane: lane, Owner: -1, Members: ids(route.Crew)}
	for _, m := range route.Crew {
		k.Crowding = append(k.Crowding, m.Crowding)
	}
	if route.Owner != nil {
		k.Owner, k.Crowding = route.Owner.Broker, append(k.Crowding, route.Owner.Crowding)
	}
	k.For = func(client compat.Client) []int32 { return ids(view.Map(routing.Client(client)).Nodes(lane)) }
	return k
}

func (t *Table) Leader(p format.Partition) (wire.Broker, int32, bool) {
	if p == format.AuditPartition { // which any node serves
		return t.Self(), audittopic.LeaderEpoch, true
	}
	owner, leaderEpoch := t.Cluster.View().Leader(p)
	if owner == nil {
		return wire.Broker{}, leaderEpoch, false
	}
	return broker(owner), leaderEpoch, true
}

func (t *Table) JustLeft(p format.Partition) bool { return t.Cluster.Departures.PartitionJustLeft(p) }

func (t *Table) Server(topic *catalog.Topic, index int32) (wire.Broker, int32, bool) {
	if topic.ID == format.AuditTopicID {
		return t.Leader(format.AuditPartition)
	}
	server, leaderEpoch := t.Cluster.View().Server(format.Partition{Topic: topic.ID, Index: index}, topic.Lanes[index])
	if server == nil {
		return wire.Broker{}, leaderEpoch, false
	}
	return broker(server), leaderEpoch, true
}

func (t *Table) Interim(p format.Partition) (wire.Broker, int32, bool) {
	interim, leaderEpoch := t.Cluster.View().Interim(p)
	if interim == nil {
		return wire.Broker{}, leaderEpoch, false
	}
	return broker(interim), leaderEpoch, true
}

func (t *Table) LaneOf(p format.Partition) (format.LaneID, bool) {
	place, known := t.Cluster.View().Partition(p)
	return place.Lane, known
}

func (t *Table) CrewOf(p format.Partition) (format.LaneID, bool) {
	place, known := t.Cluster.View().Places.Of(p)
	return place.Lane, known
}

func (t *Table) InCrew(lane format.LaneID) bool { return t.Cluster.View().InCrew(lane) }

func (t *Table) Map(client compat.Client) steer.Map {
	t.Activity.Note()
	if view := t.Cluster.View(); !view.SameForAll() {
		return clientMap{view.Map(routing.Client(client))}
	}
	return nil
}

func (t *Table) WideNodes(client compat.Client) ([]int32, steer.Width) {
	nodes, width := t.Cluster.View().WideNodes(routing.Client(client))
	return nodes, steer.Width(width)
}

// A clientMap is a [steer.Map].
type clientMap struct{ m *routing.Map }

func (c clientMap) Pick(lane format.LaneID, p format.Partition) (int32, bool) {
	if picked := c.m.Pick(lane, p); picked != nil {
		return picked.Broker, true
	}
	return 0, false
}

func (c clientMap) Picked() (brokers []wire.Broker) {
	for m := range c.m.Chosen {
		brokers = append(brokers, broker(m))
	}
	return brokers
}

func (t *Table) Forwards() bool { return forward.ViewRoutes{View: t.Cluster.View()}.Forwards() }

func (t *Table) Lingers() bool {
	return forward.ViewRoutes{View: t.Cluster.View(), Lingering: t.Lingering.Takes()}.Lingers()
}

func (t *Table) InDoubt() bool { return t.Metadata.InDoubt() }

func (t *Table) RoutesVersion() uint64 { return t.Cluster.View().Serial }

func (t *Table) AwaitOwners(ctx context.Context) { t.awaitBriefly(ctx, (*routing.View).Settled) }

func (t *Table) AwaitServers(ctx context.Context) {
	t.awaitBriefly(ctx, func(v *routing.View) bool { return !v.Awaited })
}

func (t *Table) awaitBriefly(ctx context.Context, satisfied func(*routing.View) bool) {
	if !satisfied(t.Cluster.View()) {
		ctx, cancel := context.WithTimeout(ctx, ownerWait)
		defer cancel()
		t.Cluster.Await(ctx, satisfied)
	}
}
