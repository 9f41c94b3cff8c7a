package steer

import (
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// Each client is told of its own node in each lane's crew, as the leader of that lane's partitions. Every
// node must tell it the same, so that goes by what they all see: its address and its client.id.

// A clientMap is the routes as one client is told them.
type clientMap struct {
	routes Cluster
	client compat.Client
	picks  Map // nil if it is sent to the owners
	// atOneLeader is for [routedConsumer.strays].
	atOneLeader bool
}

func (d *Direct) mapFor(r compat.Request) clientMap {
	client := r.Client()
	return clientMap{routes: d.Cluster, client: client, picks: d.Cluster.Map(client)}
}

// Leader is [Cluster.Leader] for this client.
func (m clientMap) Leader(p format.Partition) (leader wire.Broker, leaderEpoch int32, ok bool) {
	leader, leaderEpoch, ok = m.routes.Leader(p)
	if lane, placed := m.routes.LaneOf(p); placed && m.picks != nil {
		if id, picked := m.picks.Pick(lane, p); picked {
			brokers := m.picked()
			return brokers[slices.IndexFunc(brokers, func(b wire.Broker) bool { return b.ID == id })], leaderEpoch, true
		}
	}
	return leader, leaderEpoch, ok
}

func (m clientMap) picked() []wire.Broker {
	if m.picks == nil {
		return nil
	}
	return m.picks.Picked()
}

// hintedBrokers are those that a reply's hints name.
type hintedBrokers []wire.Broker

func (h *hintedBrokers) hint(routes clientMap, p format.Partition) wire.LeaderHint {
	leader, leaderEpoch, ok := routes.Leader(p)
	if ok && !hasID(*h, leader.ID) {
		*h = append(*h, leader)
	}
	return wire.LeaderHint{Known: ok, ID: leader.ID, LeaderEpoch: leaderEpoch}
}

// introduce lists the living nodes, and returns a hint that moves no partition. librdkafka reads the list only beside some hint.
func (h *hintedBrokers) introduce(routes Cluster) wire.LeaderHint {
	for _, b := range append(routes.Nodes().present(), routes.Self()) {
		if !hasID(*h, b.ID) {
			*h = append(*h, b)
		}
	}
	return wire.LeaderHint{Known: true, ID: routes.Self().ID}
}
