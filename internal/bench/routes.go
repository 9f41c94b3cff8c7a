package bench

import (
	"cmp"
	"net"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A Route is how a light client picks the node for a partition's appends.
type Route string

const (
	// ByMap goes to the leader that Metadata names to this client, as any Kafka client does.
	ByMap Route = "map"
	// ByOwner goes straight to the lane's owner, which is a partition's first replica.
	ByOwner Route = "owner"
	// ByGateways sends everything to two nodes, chosen by hash, which forward it.
	ByGateways Route = "gateways"

	gatewaysPerClient = 2
)

// routes are where one client sends each of a topic's partitions. They take eight bytes a
// partition and hold no pointer there, because a process has thousands.
type routes struct {
	by       Route
	clientID string
	// addresses are all that it has ever been told of, after "" for none.
	addresses  []string
	partitions []route
}

type route struct{ address, epoch int32 }

func newRoutes(by Route, clientID string, partitions int32) routes {
	return routes{by: by, clientID: clientID, addresses: []string{""}, partitions: make([]route, partitions)}
}

// of is "" if Metadata must be asked first.
func (r *routes) of(partition int32) string { return r.addresses[r.partitions[partition].address] }

func (r *routes) number(host string, port int32) int32 {
	address := net.JoinHostPort(host, strconv.Itoa(int(port)))
	if i := slices.Index(r.addresses, address); i >= 0 {
		return int32(i)
	}
	r.addresses = append(r.addresses, address)
	return int32(len(r.addresses) - 1)
}

func (r *routes) uses(address string) bool {
	return slices.ContainsFunc(r.partitions, func(p route) bool { return r.addresses[p.address] == address })
}

// forget makes a node's partitions wait for Metadata, as franz-go does when a connection breaks.
func (r *routes) forget(address string) {
	for i, p := range r.partitions {
		if r.addresses[p.address] == address {
			r.partitions[i].address = 0
		}
	}
}

// learn takes a Metadata reply, and returns the brokers in it. Like Java's client, it ignores a
// leader from an earlier epoch than it knows.
func (r *routes) learn(reply *kmsg.MetadataResponse) (brokers []string) {
	numbers := make(map[int32]int32, len(reply.Brokers))
	for _, b := range reply.Brokers {
		numbers[b.NodeID] = r.number(b.Host, b.Port)
		brokers = append(brokers, r.addresses[numbers[b.NodeID]])
	}
	if len(reply.Topics) != 1 || len(brokers) == 0 {
		return brokers
	}
	gateways := r.gatewaysAmong(brokers)
	for _, p := range reply.Topics[0].Partitions {
		if p.Partition < 0 || int(p.Partition) >= len(r.partitions) {
			continue
		}
		known := &r.partitions[p.Partition]
		switch {
		case r.by == ByGateways:
			known.address = gateways[int(p.Partition)%len(gateways)]
		case p.Leader < 0:
			known.address = 0
		case p.LeaderEpoch < known.epoch:
		case r.by == ByOwner && len(p.Replicas) > 0:
			*known = route{numbers[p.Replicas[0]], p.LeaderEpoch}
		default:
			*known = route{numbers[p.Leader], p.LeaderEpoch}
		}
	}
	return brokers
}

// gatewaysAmong hashes by rendezvous, so that a node that comes or goes moves only its own clients.
func (r *routes) gatewaysAmong(brokers []string) (numbers []int32) {
	if r.by != ByGateways {
		return nil
	}
	ranked := slices.SortedFunc(slices.Values(brokers), func(a, b string) int {
		return cmp.Compare(xxhash.Sum64String(r.clientID+a), xxhash.Sum64String(r.clientID+b))
	})
	for _, address := range ranked[:min(gatewaysPerClient, len(ranked))] {
		numbers = append(numbers, int32(slices.Index(r.addresses, address)))
	}
	return numbers
}

// refused follows a refusal's hint if that is of a later epoch, and otherwise waits for Metadata.
// A hint names the leader of the client's map, so only those who go by that can use it.
func (r *routes) refused(p kmsg.ProduceResponseTopicPartition, brokers []kmsg.ProduceResponseBroker) {
	known := &r.partitions[p.Partition]
	known.address = 0
	for _, b := range brokers {
		if r.by == ByMap && b.NodeID == p.CurrentLeader.LeaderID && p.CurrentLeader.LeaderEpoch > known.epoch {
			*known = route{r.number(b.Host, b.Port), p.CurrentLeader.LeaderEpoch}
		}
	}
}
