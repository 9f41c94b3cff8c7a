package node

import (
	"driftlog/internal/feed"
	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/kafka"
	"driftlog/internal/lane"
)

// This file is the node's part in feeds, and its [kafka.Steering].

func (n *Node) assembleFeeds() {
	metrics := feed.NewMetrics(n.registry, n.metrics.crossZone.WithLabelValues("feed"))
	n.source, n.copies = feed.NewSource(n.View, metrics), feed.NewCopies(n.cluster, &n.lanes, metrics)
}

func (n *Node) ZoneServers(p format.Partition) (brokers []kafka.Broker) {
	zones := n.copies.Zones()
	if place, known := zones.View.Partition(p); known {
		for _, m := range zones.Servers(place.Lane) {
			brokers = append(brokers, broker(m))
		}
	}
	return brokers
}

// zoneServer is [feed.Zones.Server] for a partition.
func (n *Node) zoneServer(zone string, p format.Partition, consumer uint64) (*format.Member, format.LaneID) {
	zones := n.copies.Zones()
	if place, known := zones.View.Partition(p); known {
		return zones.Server(place.Lane, zone, consumer), place.Lane
	}
	return nil, noLane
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
	p, err := n.sight(id, read)
	if err != nil || read.Offset < p.Start || read.Offset > p.End {
		return 0, false
	}
	read.Start, read.End = p.Start, p.End
	return server.Broker, true
}

func (n *Node) sight(id format.LaneID, read *lane.Read) (fold.Sighting, error) {
	if l := (*n.owned.Load())[id]; l != nil {
		return l.Sight(read.Partition, read.LeaderEpoch)
	}
	return n.copies.Sight(id, read.Partition, read.LeaderEpoch)
}

func (n *Node) Sent(reads []lane.Read) {
	var asOwner, asMember int
	for i := range reads {
		switch read := &reads[i]; {
		case read.Err != nil || read.Bytes == 0:
		case n.laneOf(read.Partition) != nil:
			asOwner += read.Bytes
		default:
			asMember += read.Bytes
		}
	}
	n.metrics.sentAsOwner.Add(float64(asOwner))
	n.metrics.sentAsMember.Add(float64(asMember))
}
