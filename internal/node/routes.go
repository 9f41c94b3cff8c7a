package node

import (
	"context"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/kafka"
)

// ownerWait is short of the one-second request timeout that clients are advised to use.
const ownerWait = 700 * time.Millisecond

func broker(m *format.Member) kafka.Broker {
	return kafka.Broker{ID: m.Broker, Host: m.Host, Port: m.Port, Zone: m.Zone}
}

func (n *Node) ClusterID() string  { return n.clusterID }
func (n *Node) Self() kafka.Broker { return broker(&n.self) }

func brokers(members []*format.Member) (all []kafka.Broker) {
	for _, m := range members {
		all = append(all, broker(m))
	}
	return all
}

func (n *Node) Brokers() []kafka.Broker { return brokers(n.cluster.View().Brokers) }

func (n *Node) Deputies(lane format.LaneID) []kafka.Broker {
	return brokers(n.cluster.View().Deputies(lane))
}

func (n *Node) Silent() []int32 { return n.cluster.View().Silent }

func (n *Node) Leader(p format.Partition) (kafka.Broker, int32, bool) {
	owner, leaderEpoch := n.cluster.View().Leader(p)
	if owner == nil {
		return kafka.Broker{}, leaderEpoch, false
	}
	return broker(owner), leaderEpoch, true
}

func (n *Node) Server(topic *catalog.Topic, index int32) (kafka.Broker, int32, bool) {
	server, leaderEpoch := n.cluster.View().Server(format.Partition{Topic: topic.ID, Index: index}, topic.Lanes[index])
	if server == nil {
		return kafka.Broker{}, leaderEpoch, false
	}
	return broker(server), leaderEpoch, true
}

func (n *Node) LaneOf(p format.Partition) (format.LaneID, bool) {
	place, known := n.cluster.View().Partition(p)
	return place.Lane, known
}

func (n *Node) InCrew(lane format.LaneID) bool { return n.cluster.View().InCrew(lane) }

func (n *Node) Map(client kafka.Client) kafka.Map {
	n.noteClient()
	if view := n.cluster.View(); !view.SameForAll() {
		return clientMap{view.Map(cluster.Client(client))}
	}
	return nil
}

// A clientMap is a [kafka.Map].
type clientMap struct{ m *cluster.Map }

func (c clientMap) Pick(lane format.LaneID, p format.Partition) (int32, bool) {
	if picked := c.m.Pick(lane, p); picked != nil {
		return picked.Broker, true
	}
	return 0, false
}

func (c clientMap) Picked() (brokers []kafka.Broker) {
	for m := range c.m.Chosen {
		brokers = append(brokers, broker(m))
	}
	return brokers
}

func (n *Node) RoutesVersion() uint64 { return n.cluster.View().Serial }

func (n *Node) Coordinator(ctx context.Context, group string) (kafka.Broker, bool) {
	// A group may come before any topic, and so before any lane.
	if n.catalog.Snapshot().Slots() == 0 && n.change(ctx, nil, false) != nil {
		return kafka.Broker{}, false
	}
	if owner := n.awakeCoordinator(ctx, format.ShardOf(group)); owner != nil {
		return broker(owner), true
	}
	// We will answer "not the coordinator", which every client retries. franz-go gives up its
	// session if "none is available" follows a failure to dial, as it does after a node's death.
	return n.Self(), true
}

func (n *Node) AwaitOwners(ctx context.Context) { n.awaitBriefly(ctx, (*cluster.View).Settled) }

func (n *Node) AwaitServers(ctx context.Context) {
	n.awaitBriefly(ctx, func(v *cluster.View) bool { return !v.Awaited })
}

func (n *Node) awaitBriefly(ctx context.Context, satisfied func(*cluster.View) bool) {
	if !satisfied(n.cluster.View()) {
		ctx, cancel := context.WithTimeout(ctx, ownerWait)
		defer cancel()
		n.await(ctx, satisfied)
	}
}
