package bench

import (
	"cmp"
	"net"
	"slices"
	"strconv"
	"unique"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A Route is how a light client picks the node for a partition's appends.
type Route string

const (
	// ByMap goes to the leader that Metadata names to this client, as any Kafka client does.
	ByMap Route = "map"
	// ByOwner goes straight to the lane's owner, which is a partition's first in-sync replica.
	ByOwner Route = "owner"
	// ByGateways sends everything to two nodes, chosen by hash, which forward it.
	ByGateways Route = "gateways"

	gatewaysPerClient = 2
)

// routes are where one client sends each of a topic's partitions. They hold no pointer there, because a process has thousands.
type routes struct {
	by         Route
	clientID   string
	topicID    [16]byte
	partitions []route
}

type route struct {
	broker, epoch int32
	known         bool
	// proven is set by an ack from that broker. Until then the partition has one batch in flight.
	proven bool
	// rewinds counts the Metadata replies in a row that had an earlier epoch.
	rewinds uint8
}

// maxRewinds is how many of those franz-go ignores.
const maxRewinds = 5

func newRoutes(by Route, clientID string, partitions int32) routes {
	return routes{by: by, clientID: clientID, partitions: make([]route, partitions)}
}

func addressOf(host string, port int32) string {
	return unique.Make(net.JoinHostPort(host, strconv.Itoa(int(port)))).Value()
}

func (r *routes) uses(broker int32) bool {
	return slices.ContainsFunc(r.partitions, func(p route) bool { return p.broker == broker })
}

// learn takes a Metadata reply, and reports whether it could use every partition. One that has no leader, or one
// from an earlier epoch, stays where it was. For the others it calls updated.
func (r *routes) learn(reply *kmsg.MetadataResponse, updated func(partition int32)) (whole bool) {
	if len(reply.Topics) != 1 || len(reply.Brokers) == 0 {
		return false
	}
	topic, gateways, used := reply.Topics[0], r.gatewaysAmong(reply.Brokers), 0
	for _, p := range topic.Partitions {
		if p.Partition < 0 || int(p.Partition) >= len(r.partitions) {
			continue
		}
		known, next := &r.partitions[p.Partition], route{broker: p.Leader, epoch: p.LeaderEpoch, known: true}
		switch {
		case r.by == ByGateways:
			next.broker, next.epoch = gateways[int(p.Partition)%len(gateways)].NodeID, 0
		case p.Leader < 0:
			continue
		case known.known && p.LeaderEpoch < known.epoch && known.rewinds < maxRewinds:
			known.rewinds++
			continue
		case r.by == ByOwner && len(p.ISR) > 0:
			next.broker = p.ISR[0]
		}
		next.proven = known.proven && next.broker == known.broker && next.epoch == known.epoch
		*known, r.topicID, used = next, topic.TopicID, used+1
		updated(p.Partition)
	}
	return used == len(r.partitions)
}

// gatewaysAmong hashes by rendezvous, so that a node that comes or goes moves only its own clients.
func (r *routes) gatewaysAmong(brokers []kmsg.MetadataResponseBroker) []kmsg.MetadataResponseBroker {
	if r.by != ByGateways {
		return nil
	}
	rank := func(b kmsg.MetadataResponseBroker) uint64 {
		return xxhash.Sum64String(r.clientID + addressOf(b.Host, b.Port))
	}
	ranked := slices.SortedFunc(slices.Values(brokers), func(a, b kmsg.MetadataResponseBroker) int { return cmp.Compare(rank(a), rank(b)) })
	return ranked[:min(gatewaysPerClient, len(ranked))]
}
