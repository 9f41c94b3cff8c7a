package api

import (
	"hash/crc64"
	"slices"
	"strings"

	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
)

// Each client is told of its own node in each lane's crew, as the leader of that lane's partitions. Every
// node must tell it the same, so that goes by what they all see: its address and its client.id.

// zoneMark, in a client.id such as "checkout,zone=us-east-1a", asks for nodes in that zone. Metadata has no field for one.
const zoneMark = "zone="

var clientHash = crc64.MakeTable(crc64.ECMA)

// clientOf leaves out the address of a client that asks for the fence. Nodes may see it at different ones, and
// an owner that took it for two producers would store its late batches.
func clientOf(host, clientID string) (client Client) {
	for part := range strings.SplitSeq(clientID, ",") {
		if zone, named := strings.CutPrefix(part, zoneMark); named {
			client.Zone = zone
		} else if part == fenceMark {
			host = ""
		}
	}
	client.Key = crc64.Checksum([]byte(host+" "+clientID), clientHash)
	return client
}

// A clientMap is the routes as one client is told them.
type clientMap struct {
	routes Routes
	client Client
	picks  Map // nil if it is sent to the owners
	// atOneLeader is for [routedConsumer.strays].
	atOneLeader bool
}

func (c *call) clientMap() clientMap { return c.conn.mapFor(c.clientID) }

func (c *conn) mapFor(clientID string) clientMap {
	client := clientOf(c.Host(), clientID)
	return clientMap{routes: c.server.backend, client: client, picks: c.server.backend.Map(client)}
}

// Leader is [Routes.Leader] for this client.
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
