package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

const (
	shapeInterval = time.Second
	// mapsSampled is enough clients for their maps to name every member of a small crew.
	mapsSampled = 8
)

// A route is what one client is told of a partition. An address is empty where there is no such node.
type route struct {
	// leader is where the client is sent: the owner, or a member of its crew.
	leader, owner string
	epoch         int32
}

func (r route) byMember() bool { return r.leader != "" && r.leader != r.owner }

// routes asks one node for a client's map of a topic.
func (s *session) routes(ctx context.Context, client, address, topic string) (routes []route, err error) {
	unanswered := s.exchangeAs(ctx, client, address, func(response kmsg.Response) { routes, err = s.routesIn(response) }, metadataRequest(s.nameOf(topic)))
	return routes, errors.Join(unanswered, err)
}

// routesIn relies on a partition's first in-sync replica being its owner.
func (s *session) routesIn(answer kmsg.Response) ([]route, error) {
	response := answer.(*kmsg.MetadataResponse)
	if len(response.Topics) != 1 {
		return nil, errors.New("metadata about other topics")
	}
	addresses := map[int32]string{}
	for _, broker := range response.Brokers {
		addresses[broker.NodeID] = hostPort(broker.Host, broker.Port)
	}
	routes := make([]route, len(response.Topics[0].Partitions))
	for _, p := range response.Topics[0].Partitions {
		routes[p.Partition] = route{leader: addresses[p.Leader], epoch: p.LeaderEpoch}
		if p.ErrorCode == 0 && len(p.ISR) > 0 {
			routes[p.Partition].owner = addresses[p.ISR[0]]
		}
	}
	for p, r := range routes {
		if *response.Topics[0].Topic == s.nameOf(history.Main) {
			s.lastOwned(r.owner, int32(p)).raise(int64(r.epoch))
			s.recordOwner(int32(p), r)
		}
	}
	return routes, kerr.ErrorForCode(response.Topics[0].ErrorCode)
}

// An ownership is one node's time as the owner of a partition of the main topic.
type ownership struct {
	owner            string
	partition, epoch int32
}

// recordOwner records each ownership once.
func (s *session) recordOwner(partition int32, r route) {
	if _, known := s.ownerships.LoadOrStore(ownership{r.owner, partition, r.epoch}, true); !known && r.owner != "" {
		s.Record(history.Entry{Kind: history.Owned, Node: s.nodeBehind(r.owner, nil), Partition: partition, Value: int64(r.epoch)})
	}
}

// lastOwned is the highest leader epoch at which any node has said that an address owns a partition of the main topic.
func (s *session) lastOwned(address string, partition int32) *highest {
	epochs, known := s.owned.Load(address)
	if !known {
		epochs, _ = s.owned.LoadOrStore(address, new([mainPartitions]highest))
	}
	return &epochs.(*[mainPartitions]highest)[partition]
}

// sampleMaps asks one node for several new clients' maps of the main topic.
func (s *session) sampleMaps(ctx context.Context, address string) ([][]route, error) {
	maps, errs := make([][]route, mapsSampled), make([]error, mapsSampled)
	together(upTo(mapsSampled), func(i int32) { maps[i], errs[i] = s.routes(ctx, newProbeID(), address, history.Main) })
	return maps, errors.Join(errs...)
}

// crewsIn has the members that some maps name, for each owner.
func crewsIn(maps ...[]route) map[string][]string {
	crews := map[string][]string{}
	for _, r := range slices.Concat(maps...) {
		if members := crews[r.owner]; r.owner != "" && r.byMember() && !slices.Contains(members, r.leader) {
			crews[r.owner] = append(members, r.leader)
		} else if r.owner != "" {
			crews[r.owner] = members
		}
	}
	return crews
}

// partitionsOwned are those that a map gives to the owner at an address.
func partitionsOwned(routes []route, address string) []int32 {
	return slices.DeleteFunc(upTo(len(routes)), func(p int32) bool { return routes[p].owner != address })
}

func upTo(count int) (numbers []int32) {
	for i := range int32(count) {
		numbers = append(numbers, i)
	}
	return numbers
}

// watchShape records how many owners there are, and the largest crew that one client is told of.
// It waits for two clients to be told of the same owners, since each member stands in for one that is missing.
func (s *session) watchShape(ctx context.Context) {
	for before := []route(nil); sleep(ctx, shapeInterval); {
		asking, cancel := context.WithTimeout(ctx, shapeInterval)
		routes, _ := s.routes(asking, newProbeID(), anyBroker(s.healthyTargets()), history.Main)
		cancel()
		crews := crewsIn(routes)
		e := history.Entry{Kind: history.Shaped, Value: int64(len(crews))}
		for _, members := range crews {
			e.Members = max(e.Members, len(members))
		}
		if len(crews) > 0 && slices.EqualFunc(before, routes, func(a, b route) bool { return a.owner == b.owner }) {
			s.Record(e)
		}
		before = routes
	}
}

// routesBy is what a node says of a topic, or nothing.
func (r *rig) routesBy(m *member, topic string) []route {
	ctx, cancel := context.WithTimeout(r.life, time.Second)
	defer cancel()
	routes, _ := r.routes(ctx, newProbeID(), m.KafkaAddr, topic)
	return routes
}

// healthyAt returns nil unless a healthy node has that address.
func (r *rig) healthyAt(address string) *member {
	for _, m := range r.healthy() {
		if m.kafkaProxy.Address == address {
			return m
		}
	}
	return nil
}

// routeOf is what some healthy node says of a partition, or has an epoch of -1.
func (r *rig) routeOf(topic string, partition int32) route {
	if healthy := r.healthy(); len(healthy) > 0 {
		if routes := r.routesBy(healthy[0], topic); int(partition) < len(routes) {
			return routes[partition]
		}
	}
	return route{epoch: -1}
}

// leaderEpoch is what a node says of a partition of the main topic, or -1.
func (r *rig) leaderEpoch(m *member, partition int32) int32 {
	if routes := r.routesBy(m, history.Main); int(partition) < len(routes) {
		return routes[partition].epoch
	}
	return -1
}

// awaitEpochAfter waits, within reason, for a partition to have a new owner.
func (r *rig) awaitEpochAfter(epoch, partition int32) {
	for deadline := time.Now().Add(ownerPatience); time.Now().Before(deadline); time.Sleep(pulseInterval) {
		if len(r.healthy()) == 0 || r.routeOf(history.Main, partition).epoch > epoch {
			return
		}
	}
}

// awaitOwner falls back on any healthy node, since faults may leave a partition with none for long.
func (r *rig) awaitOwner(topic string, partition int32) *member {
	for deadline := time.Now().Add(ownerPatience); time.Now().Before(deadline); time.Sleep(pulseInterval) {
		if m := r.healthyAt(r.routeOf(topic, partition).owner); m != nil {
			return m
		}
	}
	if len(r.healthy()) == 0 {
		r.add(1) // all have crashed
	}
	return r.healthy()[0]
}
