package node

import (
	"context"

	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/serve/feed"
	"driftlog/internal/serve/reading"
	"driftlog/internal/serve/replica"
)

// This file is the node's part in reads: its feeds, its replicas, and the zones of its [steer.Cluster].

func (n *Node) assembleReads() {
	metrics := feed.NewMetrics(n.registry, n.metrics.crossZone.WithLabelValues("feed"))
	n.source = feed.NewSource(n.View, n.pauses, metrics)
	n.replicas = replica.New(replica.Config{
		Cluster: n.cluster, Lanes: &n.lanes, Pauses: n.pauses, MaxLeaps: n.config.memory().leaps(), Feeds: metrics, Registry: n.registry,
		Owned: func(id format.LaneID) *laneio.Lane { return (*n.owned.Load())[id] },
	})
	n.reads = &reading.Router{
		View: n.View, Topic: n.TopicByID, Lanes: &n.lanes, Replicas: n.replicas, Pauses: n.pauses, Stacks: newSharedMemory(n.config.memory().stacks),
		Owned: func() map[format.LaneID]*laneio.Lane { return *n.owned.Load() },
	}
}

func (n *Node) Read(ctx context.Context, reads []lane.Read, maxBytes int) <-chan struct{} {
	n.noteClient()
	return n.reads.Read(ctx, reads, maxBytes)
}

func (n *Node) Lookup(ctx context.Context, lookups []lane.Lookup) { n.reads.Lookup(ctx, lookups) }

func (n *Node) ZoneServers(p format.Partition) (brokers []wire.Broker) {
	zones := n.replicas.Zones()
	if place, known := zones.View.Partition(p); known {
		for _, m := range zones.Servers(place.Lane) {
			brokers = append(brokers, broker(m))
		}
	}
	return brokers
}

// zoneServer is [replica.Zones.Server] for a partition.
func (n *Node) zoneServer(zone string, p format.Partition, consumer uint64) (*format.Statement, format.LaneID) {
	zones := n.replicas.Zones()
	if place, known := zones.View.Partition(p); known {
		return zones.Server(place.Lane, zone, consumer), place.Lane
	}
	return nil, 0
}

func (n *Node) ServesZone(zone string, p format.Partition) bool {
	server, _ := n.zoneServer(zone, p, 0)
	return server != nil && server.ID == n.self.ID
}

// Steer leaves here an offset that may be out of range. Clients come back from a replica with those.
func (n *Node) Steer(zone string, read *lane.Read) (broker int32, steered bool) {
	server, id := n.zoneServer(zone, read.Partition, read.Consumer)
	if server == nil || server.ID == n.self.ID {
		return 0, false
	}
	p, err := n.reads.Finder(id)(read.Partition, read.LeaderEpoch)
	if err != nil || read.Offset < p.Start || read.Offset > p.End {
		return 0, false
	}
	read.SetRange(&p.PartitionState)
	return server.Broker, true
}

func (n *Node) Sent(reads []lane.Read) {
	var asOwner, asMember int
	for i := range reads {
		switch read := &reads[i]; {
		case read.Err != nil || read.Bytes == 0:
		case n.reads.Owner(read.Partition) != nil:
			asOwner += read.Bytes
		default:
			asMember += read.Bytes
		}
	}
	n.metrics.sentAsOwner.Add(float64(asOwner))
	n.metrics.sentAsMember.Add(float64(asMember))
}
