package node

import (
	"context"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/serve/forward"
)

// ownerWait is short of the one-second request timeout that clients are advised to use.
const ownerWait = 700 * time.Millisecond

func broker(m *format.Statement) wire.Broker {
	return wire.Broker{ID: m.Broker, Host: m.Host, Port: m.Port, Zone: m.Zone}
}

func (n *Node) ClusterID() string { return n.clusterID }
func (n *Node) Self() wire.Broker { return broker(&n.self) }

func brokers(nodes []*format.Statement) (all []wire.Broker) {
	for _, m := range nodes {
		all = append(all, broker(m))
	}
	return all
}

func (n *Node) Brokers() []wire.Broker { return brokers(n.cluster.View().Brokers) }

func (n *Node) Deputies(lane format.LaneID) []wire.Broker {
	return brokers(n.cluster.View().Deputies(lane))
}

func (n *Node) Nodes() steer.Nodes {
	view := n.cluster.View()
	if known := n.nodes.Load(); known != nil && known.serial == view.Serial {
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
	}
	maps := view.OnlyMaps()
	for lane, route := range view.Lanes {
		if len(route.Holdings.Partitions) > 0 {
			nodes.Crews = append(nodes.Crews, crew(maps, format.LaneID(lane)))
		}
	}
	n.nodes.Store(&knownNodes{nodes, view.Serial})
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

func (n *Node) Leader(p format.Partition) (wire.Broker, int32, bool) {
	owner, leaderEpoch := n.cluster.View().Leader(p)
	if owner == nil {
		return wire.Broker{}, leaderEpoch, false
	}
	return broker(owner), leaderEpoch, true
}

func (n *Node) Server(topic *catalog.Topic, index int32) (wire.Broker, int32, bool) {
	server, leaderEpoch := n.cluster.View().Server(format.Partition{Topic: topic.ID, Index: index}, topic.Lanes[index])
	if server == nil {
		return wire.Broker{}, leaderEpoch, false
	}
	return broker(server), leaderEpoch, true
}

func (n *Node) Interim(p format.Partition) (wire.Broker, int32, bool) {
	interim, leaderEpoch := n.cluster.View().Interim(p)
	if interim == nil {
		return wire.Broker{}, leaderEpoch, false
	}
	return broker(interim), leaderEpoch, true
}

func (n *Node) LaneOf(p format.Partition) (format.LaneID, bool) {
	place, known := n.cluster.View().Partition(p)
	return place.Lane, known
}

func (n *Node) CrewOf(p format.Partition) (format.LaneID, bool) {
	place, known := n.cluster.View().Places[p]
	return place.Lane, known
}

func (n *Node) InCrew(lane format.LaneID) bool { return n.cluster.View().InCrew(lane) }

func (n *Node) Map(client compat.Client) steer.Map {
	n.noteClient()
	if view := n.cluster.View(); !view.SameForAll() {
		return clientMap{view.Map(routing.Client(client))}
	}
	return nil
}

func (n *Node) WideNodes(client compat.Client) []int32 {
	return n.cluster.View().WideNodes(routing.Client(client))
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

func (n *Node) Forwards() bool { return forward.ViewRoutes{View: n.cluster.View()}.Forwards() }

func (n *Node) RoutesVersion() uint64 { return n.cluster.View().Serial }

func (n *Node) AwaitOwners(ctx context.Context) { n.awaitBriefly(ctx, (*routing.View).Settled) }

func (n *Node) AwaitServers(ctx context.Context) {
	n.awaitBriefly(ctx, func(v *routing.View) bool { return !v.Awaited })
}

func (n *Node) awaitBriefly(ctx context.Context, satisfied func(*routing.View) bool) {
	if !satisfied(n.cluster.View()) {
		ctx, cancel := context.WithTimeout(ctx, ownerWait)
		defer cancel()
		n.await(ctx, satisfied)
	}
}
