package routes

import (
	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// This file finds the replica in a consumer's own zone (KIP-392).

func (t *Table) ZoneServers(p format.Partition) (brokers []wire.Broker) {
	zones := t.Reads.Replicas.Zones()
	if place, known := zones.View.Partition(p); known {
		for _, m := range zones.Servers(place.Lane) {
			brokers = append(brokers, broker(m))
		}
	}
	return brokers
}

// zoneServer is [replica.Zones.Server] for a partition.
func (t *Table) zoneServer(zone string, p format.Partition, consumer uint64) (*format.Statement, format.LaneID) {
	zones := t.Reads.Replicas.Zones()
	if place, known := zones.View.Partition(p); known {
		return zones.Server(place.Lane, zone, consumer), place.Lane
	}
	return nil, 0
}

func (t *Table) ServesZone(zone string, p format.Partition) bool {
	server, _ := t.zoneServer(zone, p, 0)
	return server != nil && server.ID == t.Node.ID
}

// Steer leaves here an offset that may be out of range. Clients come back from a replica with those.
func (t *Table) Steer(zone string, read *lane.Read) (broker int32, steered bool) {
	server, id := t.zoneServer(zone, read.Partition, read.Consumer)
	if server == nil || server.ID == t.Node.ID {
		return 0, false
	}
	p, err := t.Reads.Finder(id)(read.Partition, read.LeaderEpoch)
	if err != nil || read.Offset < p.Start || read.Offset > p.End {
		return 0, false
	}
	read.SetRange(&p.PartitionState)
	return server.Broker, true
}
