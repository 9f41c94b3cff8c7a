package kafka

import (
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/transport"
)

// When a node fails, all its clients ask the others for Metadata, again and again, just as those
// need their cores for the takeover. So a topic's partitions are looked up and encoded once for each version of
// the routes. Replies share those bytes, or copy them with their own client's leaders. See journal/readable.md.

// minSharedBytes is the least that is worth a piece of its own in a reply.
const minSharedBytes = 4 << 10

const (
	// A reply with a map is charged for only once it is made, and until then takes mappedPartitionBytes for each partition.
	// So those of manyPartitions or more take turns. A smaller one is done before others can pile up beside it.
	mappedPartitionBytes, manyPartitions = 128, 2048
)

// awaitMapTurn returns what ends the turn. Nothing in a turn waits for a client, a peer or the store.
func (s *Server) awaitMapTurn(topics []foundTopic) (end func()) {
	partitions := 0
	for _, found := range topics {
		if found.topic != nil {
			partitions += int(found.topic.Partitions())
		}
	}
	bytes := int64(min(partitions*mappedPartitionBytes, s.transport.MaxCost()))
	if partitions < manyPartitions || s.mapTurns.Acquire(s.ctx, bytes) != nil {
		return func() {}
	}
	return func() { s.mapTurns.Release(bytes) }
}

// A partitionList is a topic's partitions as one version of Metadata has them, and the nodes that they name.
type partitionList struct {
	partitionListKey
	flexible bool
	encoded  []byte
	brokers  []Broker
	routes   []listedRoute
}

// A listedRoute is one partition of a list, before any client's map is applied.
type listedRoute struct {
	lane format.LaneID
	// placed says that the lane is known, and served that replicas begins with a Leader or a Server.
	placed, served bool
	leaderEpoch    int32
	replicas       []int32
}

// encodedFor returns the shared bytes if there is neither a map nor a deflection.
func (l partitionList) encodedFor(picks Map, away *deflection) []byte {
	if picks == nil && away == nil {
		return l.encoded
	}
	const memberBytes = 8 // as a replica, and in sync
	e := encoder{buf: make([]byte, 0, len(l.encoded)+memberBytes*len(l.routes)), flexible: l.flexible}
	e.length(len(l.routes))
	var replicas []int32
	for i, route := range l.routes {
		p := kmsg.MetadataResponseTopicPartition{Partition: int32(i), LeaderEpoch: route.leaderEpoch}
		picked := false
		if route.placed && picks != nil {
			p.Leader, picked = picks.Pick(route.lane, format.Partition{Topic: l.topic.ID, Index: p.Partition})
		}
		switch replicas = append(replicas[:0], route.replicas...); {
		case !picked && route.served:
			p.Leader = replicas[0]
		case !picked:
			p.Leader, p.ErrorCode = -1, kerr.LeaderNotAvailable.Code
		case !route.served:
			replicas = append(replicas[:0], p.Leader)
		case !slices.Contains(replicas, p.Leader):
			replicas = append(replicas, p.Leader)
		}
		if leader := p.Leader; route.placed {
			if p.Leader = away.leader(leader, route.lane, p.Partition); p.Leader != leader && !slices.Contains(replicas, p.Leader) {
				replicas = append(replicas, p.Leader)
			}
		}
		p.Replicas, p.ISR = replicas, replicas
		e.metadataPartition(&p, l.version)
	}
	return e.buf
}

// partitionLists are those of the newest routes.
type partitionLists struct {
	mu     sync.Mutex // held while one is made, so that it is made once
	routes uint64
	lists  map[partitionListKey]partitionList
}

type partitionListKey struct {
	topic      *catalog.Topic // which never changes
	version    int16
	onlyOwners bool
}

func (s *Server) partitionList(key partitionListKey, flexible bool) partitionList {
	l, topic := &s.partitionLists, key.topic
	l.mu.Lock()
	defer l.mu.Unlock()
	if routes := s.backend.RoutesVersion(); routes != l.routes || l.lists == nil {
		l.routes, l.lists = routes, map[partitionListKey]partitionList{}
	}
	list, known := l.lists[key]
	if !known {
		const usualPartitionBytes = 34
		routes := &routeView{routes: s.backend, replicas: map[int32][]int32{}, onlyOwners: key.onlyOwners}
		e := encoder{buf: make([]byte, 0, usualPartitionBytes*(1+topic.Partitions())), flexible: flexible}
		e.length(int(topic.Partitions()))
		listed := make([]listedRoute, topic.Partitions())
		for index := range topic.Partitions() {
			p := routes.partition(topic, index)
			e.metadataPartition(&p, key.version)
			lane, placed := s.backend.LaneOf(format.Partition{Topic: topic.ID, Index: index})
			listed[index] = listedRoute{lane, placed, p.ErrorCode == 0, p.LeaderEpoch, p.Replicas}
		}
		list = partitionList{key, flexible, e.buf, routes.brokers, listed}
		l.lists[key] = list
	}
	return list
}

func (e *encoder) metadataPartition(p *kmsg.MetadataResponseTopicPartition, version int16) {
	e.int16(p.ErrorCode)
	e.int32(p.Partition)
	e.int32(p.Leader)
	if version >= 7 {
		e.int32(p.LeaderEpoch)
	}
	for _, ids := range [...][]int32{p.Replicas, p.ISR} {
		e.length(len(ids))
		for _, id := range ids {
			e.int32(id)
		}
	}
	if version >= 5 {
		e.length(0) // offline replicas
	}
	e.noTags()
}

// A metadataReply is a response whose topics have their partitions in lists. It encodes itself.
type metadataReply struct {
	*kmsg.MetadataResponse
	lists [][]byte // one for each topic; empty for one that has an error
	// shared says that other replies have the same lists, so they take none of this one's memory.
	shared  bool
	endTurn func()
}

func (r metadataReply) encodeReply(c *call) {
	e := c.beginReply()
	if r.Version >= 3 {
		e.int32(0) // throttle time
	}
	e.length(len(r.Brokers))
	for _, broker := range r.Brokers {
		e.int32(broker.NodeID)
		e.text(broker.Host)
		e.int32(broker.Port)
		if r.Version >= 1 {
			e.nullableText(orEmpty(broker.Rack))
		}
		e.noTags()
	}
	if r.Version >= 2 {
		e.text(*r.ClusterID)
	}
	if r.Version >= 1 {
		e.int32(r.ControllerID)
	}
	e.length(len(r.Topics))
	var splices []transport.Splice
	for i := range r.Topics {
		splices = r.encodeTopic(&e, &r.Topics[i], r.lists[i], splices)
	}
	if r.Version >= 8 && r.Version <= 10 {
		e.int32(r.AuthorizedOperations)
	}
	if r.Version >= 13 {
		e.int16(r.ErrorCode)
	}
	e.noTags()
	c.EndReply(e.buf, splices)
}

func (r metadataReply) encodeTopic(e *encoder, t *kmsg.MetadataResponseTopic, partitions []byte, splices []transport.Splice) []transport.Splice {
	e.int16(t.ErrorCode)
	if t.Topic == nil && r.Version >= 12 {
		e.textLength(-1)
	} else {
		e.text(orEmpty(t.Topic))
	}
	if r.Version >= 10 {
		e.buf = append(e.buf, t.TopicID[:]...)
	}
	if r.Version >= 1 {
		e.buf = append(e.buf, 0) // not internal
	}
	switch {
	case len(partitions) == 0:
		e.length(0)
	case len(partitions) < minSharedBytes || !r.shared:
		e.buf = append(e.buf, partitions...)
	default:
		splices = append(splices, transport.Splice{At: len(e.buf), Pieces: [][]byte{partitions}})
	}
	if r.Version >= 8 {
		e.int32(t.AuthorizedOperations)
	}
	e.noTags()
	return splices
}
