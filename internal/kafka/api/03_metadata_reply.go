package api

import (
	"math"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
)

// When a node fails, all its clients ask the others for Metadata, again and again, just as those
// need their cores for the takeover. So a topic's partitions are looked up and encoded once for each version of
// the routes. Replies share those bytes, or copy them with their own client's leaders. See journal/readable.md.

// minSharedBytes is the least that is worth a piece of its own in a reply.
const minSharedBytes = 4 << 10

// These are what a reply takes while it is made. A partition is encoded for the client's map, and then copied.
const metadataTopicBytes, metadataPartitionBytes = 160, 96

// A partitionList is a topic's partitions as one version of Metadata has them, and the nodes that they name.
type partitionList struct {
	partitionListKey
	flexible bool
	encoded  []byte
	brokers  []wire.Broker
	routes   []steer.PartitionRoute
}

// encodedFor returns the shared bytes if it can.
func (l partitionList) encodedFor(v steer.Leaders) []byte {
	if v.SameForAll() {
		return l.encoded
	}
	const memberBytes = 8 // as a replica, and in sync
	e := wire.Encoder{Buf: make([]byte, 0, len(l.encoded)+memberBytes*len(l.routes)), Flexible: l.flexible}
	e.Length(len(l.routes))
	v.BeginTopic(l.topic.ID, l.routes)
	var p kmsg.MetadataResponseTopicPartition
	for index := range int32(len(l.routes)) {
		v.Show(&p, format.Partition{Topic: l.topic.ID, Index: index}, &l.routes[index])
		e.MetadataPartition(&p, l.version)
	}
	return e.Buf
}

// partitionLists are those of the newest routes.
type partitionLists struct {
	mu     sync.Mutex // held while one is made, so that it is made once
	routes uint64
	lists  map[partitionListKey]partitionList
	bytes  int
}

type partitionListKey struct {
	topic      *catalog.Topic // which never changes
	version    int16          // from wire.MetadataLayout
	onlyOwners bool
}

// shown is for the APIs that describe a few partitions at a time.
func (s *Server) shown(v steer.Leaders, topic *catalog.Topic, index int32) (p kmsg.MetadataResponseTopicPartition) {
	list := s.partitionList(partitionListKey{topic: topic, version: wire.MetadataLayout(math.MaxInt16)}, true)
	v.Show(&p, format.Partition{Topic: topic.ID, Index: index}, &list.routes[index])
	return p
}

func (l partitionList) bytes() int {
	const entryBytes, routeBytes, brokerBytes = 256, 40, 56
	return entryBytes + cap(l.encoded) + len(l.routes)*routeBytes + cap(l.brokers)*brokerBytes
}

// keep makes room by forgetting lists at random, since clients can ask for every topic in several versions.
func (l *partitionLists) keep(list partitionList, maxBytes int) {
	l.bytes += list.bytes()
	for key, old := range l.lists {
		if l.bytes <= maxBytes {
			break
		}
		delete(l.lists, key)
		l.bytes -= old.bytes()
	}
	l.lists[list.partitionListKey] = list
}

func (s *Server) partitionList(key partitionListKey, flexible bool) partitionList {
	l, topic := &s.partitionLists, key.topic
	l.mu.Lock()
	defer l.mu.Unlock()
	if routes := s.backend.Routes.RoutesVersion(); routes != l.routes || l.lists == nil {
		l.routes, l.lists, l.bytes = routes, map[partitionListKey]partitionList{}, 0
	}
	list, known := l.lists[key]
	if !known {
		const usualPartitionBytes = 34
		routes := &routeView{routes: s.backend.Routes, replicas: map[int32][]int32{}, onlyOwners: key.onlyOwners}
		e := wire.Encoder{Buf: make([]byte, 0, usualPartitionBytes*(1+topic.Partitions())), Flexible: flexible}
		e.Length(int(topic.Partitions()))
		listed := make([]steer.PartitionRoute, topic.Partitions())
		for index := range topic.Partitions() {
			p := routes.partition(topic, index)
			e.MetadataPartition(&p, key.version)
			lane, placed := s.backend.Routes.CrewOf(format.Partition{Topic: topic.ID, Index: index})
			if !placed {
				lane = topic.Lanes[index]
			}
			listed[index] = steer.PartitionRoute{Lane: lane, Placed: placed, Served: p.ErrorCode == 0, LeaderEpoch: p.LeaderEpoch, Replicas: p.Replicas}
		}
		list = partitionList{key, flexible, e.Buf, routes.brokers, listed}
		l.keep(list, s.transport.MaxCost()/2)
	}
	return list
}

// A metadataReply is a response that has its topics apart. It encodes itself.
type metadataReply struct {
	*kmsg.MetadataResponse
	topics []listedTopic
	// shared says that other replies have the same partitions, so they take none of this one's memory.
	shared      bool
	noNullNames bool
}

type listedTopic struct {
	*foundTopic
	operations int32
	partitions []byte // empty if there is an error
}

func (r metadataReply) splices(t listedTopic) bool {
	return r.shared && len(t.partitions) >= minSharedBytes
}

// size is a little more than the topics take in the reply's own buffer.
func (r metadataReply) size() (bytes int) {
	const fixedBytes = 32
	for _, t := range r.topics {
		if bytes += fixedBytes + len(t.name()); !r.splices(t) {
			bytes += len(t.partitions)
		}
	}
	return bytes + fixedBytes
}

func (r metadataReply) encodeReply(c *call) {
	e := c.beginReply()
	if r.Version >= 3 {
		e.Int32(c.throttleMillis())
	}
	e.Length(len(r.Brokers))
	for _, broker := range r.Brokers {
		e.Int32(broker.NodeID)
		e.Text(broker.Host)
		e.Int32(broker.Port)
		if r.Version >= 1 {
			e.NullableText(orEmpty(broker.Rack))
		}
		e.NoTags()
	}
	if r.Version >= 2 {
		e.Text(*r.ClusterID)
	}
	if r.Version >= 1 {
		e.Int32(r.ControllerID)
	}
	e.Buf = slices.Grow(e.Buf, r.size())
	e.Length(len(r.topics))
	var splices []transport.Splice
	for _, t := range r.topics {
		splices = r.encodeTopic(&e, t, splices)
	}
	if r.Version >= 8 && r.Version <= 10 {
		e.Int32(r.AuthorizedOperations)
	}
	if r.Version >= 13 {
		e.Int16(r.ErrorCode)
	}
	e.NoTags()
	c.EndReply(e.Buf, splices)
}

func (r metadataReply) encodeTopic(e *wire.Encoder, t listedTopic, splices []transport.Splice) []transport.Splice {
	code, id := t.code, t.ref.ID
	if t.topic != nil {
		code, id = 0, t.topic.UUID
	}
	e.Int16(code)
	if t.topic == nil && t.ref.ByID && r.Version >= 12 && !r.noNullNames {
		e.TextLength(-1)
	} else {
		e.Text(t.name())
	}
	if r.Version >= 10 {
		e.Buf = append(e.Buf, id[:]...)
	}
	if r.Version >= 1 {
		internal := byte(0)
		if t.internal() {
			internal = 1
		}
		e.Buf = append(e.Buf, internal)
	}
	switch {
	case len(t.partitions) == 0:
		e.Length(0)
	case r.splices(t):
		splices = append(splices, transport.Splice{At: len(e.Buf), Pieces: [][]byte{t.partitions}})
	default:
		e.Buf = append(e.Buf, t.partitions...)
	}
	if r.Version >= 8 {
		e.Int32(t.operations)
	}
	e.NoTags()
	return splices
}
