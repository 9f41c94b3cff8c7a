// Metadata, v0 to v13. It creates topics on first use (03_metadata_create.go). A partition's leader is the
// client's node in its lane's crew (maps.go). Its replicas are that leader, first, since tools take the first for the
// preferred one; the lane's owner; and the nodes that serve it in other zones, since Java's client is steered only to a
// replica. All are called in sync, so that no tool reports a partition as under-replicated. That list begins with the owner.

package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/timing"
)

const (
	rebootstrapVersion = 13
	// aiokafkaMetadataVersion is its newest.
	aiokafkaMetadataVersion = 5
)

func asksForAll(req *kmsg.MetadataRequest) bool {
	return req.Topics == nil || req.Version == 0 && len(req.Topics) == 0
}

func (s *Server) weighMetadata(_ *call, req *kmsg.MetadataRequest) (bytes int) {
	weigh := func(name string, partitions int32) {
		bytes += metadataTopicBytes + len(name) + int(partitions)*metadataPartitionBytes
	}
	if asksForAll(req) {
		for _, topic := range s.backend.AllTopics() {
			weigh(topic.Name, topic.Partitions())
		}
	}
	req.Topics = withoutRepeats(req.Topics, func(t kmsg.MetadataRequestTopic) wire.TopicRef { return nameOrID(t.Topic, t.TopicID) })
	for _, asked := range req.Topics {
		if topic := s.cachedTopic(nameOrID(asked.Topic, asked.TopicID)); topic != nil {
			weigh(topic.Name, topic.Partitions())
		} else {
			weigh(orEmpty(asked.Topic), 0)
		}
	}
	return bytes
}

func (s *Server) metadata(ctx context.Context, req *kmsg.MetadataRequest) (respond func() kmsg.Response) {
	var topics []foundTopic
	if asksForAll(req) {
		s.refreshIfPossible(ctx)
	} else {
		refs := make([]wire.TopicRef, len(req.Topics))
		for i, topic := range req.Topics {
			refs[i] = nameOrID(topic.Topic, topic.TopicID)
		}
		if topics = s.findTopics(ctx, refs); len(refs) > 0 {
			raise(&s.config.Visits.asked)
		}
		if req.AllowAutoTopicCreation || req.Version < optionalCreationVersion {
			s.createMissing(ctx, topics)
		}
	}
	connOf(ctx).awaitNews(ctx)
	onlyWrites := connOf(ctx).onlyWrites()
	if onlyWrites {
		awaitOwners(ctx)
	} else {
		awaitServers(ctx)
	}
	// Routes that were read earlier would leave right behind a refusal that has newer ones.
	// librdkafka can then stay with the old owner for good: see journal/strict-again.md.
	callOf(ctx).ClaimTurn()
	return func() kmsg.Response {
		if asksForAll(req) {
			topics = s.visibleTopics(ctx)
		}
		connOf(ctx).closeSeed()
		return s.describeRoutes(ctx, req, topics, onlyWrites)
	}
}

func (s *Server) describeRoutes(ctx context.Context, req *kmsg.MetadataRequest, topics []foundTopic, onlyWrites bool) kmsg.Response {
	resp := metadataReply{MetadataResponse: kmsg.NewPtrMetadataResponse(), topics: make([]listedTopic, len(topics))}
	resp.ClusterID, resp.ControllerID = new(s.backend.ClusterID()), s.backend.Self().ID
	rebootstrap, unannounced := callOf(ctx).owesRebootstrap()
	if rebootstrap {
		resp.ErrorCode = kerr.RebootstrapRequired.Code // a client that is set not to do that reads the rest
	}
	routes, own, away := s.newRouteView(), callOf(ctx).clientMap(), callOf(ctx).deflection(req)
	view := clientView{own.picks, away, routes.brokers, callOf(ctx).wideMapFor(req, own.client), nil, nil}
	// Told of no leader, aiokafka drops a batch that has waited too long, and never fills the gap in its sequences. A refusal it retries for ever.
	if callOf(ctx).mayBeAiokafka(req) {
		view.standIns = []wire.Broker{s.backend.Self()}
	} else if !onlyWrites && connOf(ctx).keepsNoLeader(req) {
		view.standIns = s.standInsFor(own.client, routes.brokers)
	}
	if callOf(ctx).needsOneLeader() {
		view.only = new(callOf(ctx).oneLeader())
	}
	resp.shared = view.sameForAll()
	var named []wire.Broker
	seen := map[int32]bool{}
	for i := range topics {
		found := &topics[i]
		resp.topics[i] = listedTopic{foundTopic: found, operations: found.operations(ctx, req.IncludeTopicAuthorizedOperations)}
		if found.topic == nil {
			continue
		}
		list := s.partitionList(partitionListKey{found.topic, wire.MetadataLayout(req.Version), onlyWrites}, req.IsFlexible())
		resp.topics[i].partitions = list.encodedFor(view)
		for _, broker := range list.brokers {
			if !seen[broker.ID] {
				seen[broker.ID], named = true, append(named, broker)
			}
		}
	}
	if own.picks != nil {
		named = callOf(ctx).withoutShut(named, len(req.Topics))
	}
	named = slices.Concat(named, own.picked(), away.brokers())
	if view.only != nil {
		named = append(named, *view.only)
	}
	for _, broker := range slices.Concat(named, callOf(ctx).lingering(req, len(topics) == 0)) {
		routes.list(broker)
	}
	if len(req.Topics) > 0 {
		callOf(ctx).noteNamed(named)
	}
	if callOf(ctx).asksAnyBroker(len(req.Topics)) {
		unannounced = append(unannounced, callOf(ctx).keptAliases()...)
	}
	for _, broker := range slices.Concat(unannounced, connOf(ctx).sendOff()) {
		routes.list(broker)
	}
	resp.AuthorizedOperations = authorizedOperations(ctx, req.IncludeClusterAuthorizedOperations, auth.Cluster)
	if s.firstListed.Load() == nil {
		s.firstListed.CompareAndSwap(nil, new(routes.brokers))
	}
	for _, broker := range view.wide.listed(routes.brokers) {
		rack := nullIfEmpty(connOf(ctx).routeRack(broker))
		resp.Brokers = append(resp.Brokers, kmsg.MetadataResponseBroker{NodeID: broker.ID, Host: broker.Host, Port: broker.Port, Rack: rack})
	}
	resp.Brokers = append(resp.Brokers, callOf(ctx).bootstrapBrokers(req)...)
	return resp
}

const (
	// newsTime is about how long a node's death takes to reach all others.
	newsTime = 150 * time.Millisecond
)

// awaitNews holds an answer that the client will have to live with. It asks the moment that a connection breaks, which is
// before this node knows why. One that is starting, or that asks often, is not kept waiting.
func (c *conn) awaitNews(ctx context.Context) {
	if !c.gets(compat.AwaitNews) || !c.discovered.Load() {
		return
	}
	now := c.server.now()
	if last := instant(c.askedAt.Swap(int64(now))); last == 0 || now-last >= timing.MetadataGap {
		select {
		case <-time.After(newsTime):
		case <-ctx.Done():
		}
	}
}

// onlyWrites is true of a client that has no use for a node that only serves readers, and that
// would lose time by being sent to one. Java and librdkafka keep producers and consumers apart,
// and ask for Metadata on the connections that they append on.
func (c *conn) onlyWrites() bool { return c.gets(compat.OwnersForWriters) && c.produced.Load() }

// mayBeAiokafka is true of few others. It does not name its software, and nor do KafkaJS and kafka-go, which send later versions.
func (c *call) mayBeAiokafka(req *kmsg.MetadataRequest) bool {
	return c.conn.inNoRow() && c.conn.unnamed.Load() && c.clientID != "" && req.Version <= aiokafkaMetadataVersion
}

// keepsNoLeader is true of a client that may never ask about the topic again, if it is told that a partition has none. A producer's requests create topics.
// A marooned node does not stand in, or its clients would come straight back to it.
func (c *conn) keepsNoLeader(req *kmsg.MetadataRequest) bool {
	return c.gets(compat.StandInForReaders) && !req.AllowAutoTopicCreation && len(c.server.snapshot.Load().elsewhere) == 0
}

// standInsFor chooses alike at every node, or each reply would move all of a consumer's partitions. There are several,
// so that it goes on fetching from a living node if one freezes.
func (s *Server) standInsFor(client Client, listed []wire.Broker) []wire.Broker {
	const most = 3
	r, silent := s.snapshot.Load(), s.backend.Nodes().Silent // the snapshot lags, and forgets
	present := slices.DeleteFunc(slices.Clone(listed), func(b wire.Broker) bool { return r.absenceOf(b.ID) != nil || slices.Contains(silent, b.ID) })
	if len(present) == 0 {
		return []wire.Broker{s.backend.Self()} // which this client has reached
	}
	slices.SortFunc(present, func(a, b wire.Broker) int {
		return cmp.Compare(format.Mix(client.Key, a.ID), format.Mix(client.Key, b.ID))
	})
	return present[:min(len(present), most)]
}

func nameOrID(name *string, id [16]byte) wire.TopicRef {
	if name == nil || id != [16]byte{} {
		return wire.TopicRef{ID: id, ByID: true}
	}
	return wire.TopicRef{Name: *name}
}

// A foundTopic has a topic, or else a code.
type foundTopic struct {
	ref   wire.TopicRef
	topic *catalog.Topic
	code  int16
}

// name is empty for an id that no topic has.
func (f foundTopic) name() string {
	if f.topic != nil {
		return f.topic.Name
	}
	return f.ref.Name
}

func (f foundTopic) operations(ctx context.Context, asked bool) int32 {
	if f.topic == nil {
		return operationsOmitted
	}
	return authorizedOperations(ctx, asked, auth.Topic(f.topic.Name))
}

func (s *Server) refreshIfPossible(ctx context.Context) {
	// A stale list is still of use: clients that ask for nothing else must find the other nodes while this one has no store.
	ctx, cancel := context.WithTimeout(ctx, timing.Brief)
	defer cancel()
	_ = s.backend.RefreshTopics(ctx) // what is known already will do
}

func (s *Server) visibleTopics(ctx context.Context) []foundTopic {
	caller, all := callerOf(ctx), s.backend.AllTopics()
	found := make([]foundTopic, 0, len(all))
	for _, topic := range all {
		if caller.Allows(auth.Describe, auth.Topic(topic.Name)) {
			found = append(found, foundTopic{ref: wire.TopicRef{Name: topic.Name}, topic: topic})
		}
	}
	return found
}

// findTopics skips repeats, with which a small request could ask for a huge reply.
func (s *Server) findTopics(ctx context.Context, refs []wire.TopicRef) (found []foundTopic) {
	finder := s.newTopicFinder(ctx, auth.Describe)
	seen := make(map[wire.TopicRef]bool)
	for _, ref := range refs {
		if seen[ref] {
			continue
		}
		seen[ref] = true
		topic, code := finder.topic(ref)
		switch {
		case topic == nil && !ref.ByID && !catalog.IsLegalName(ref.Name):
			code = kerr.InvalidTopicException.Code
		case code == CodeRetry:
			code = kerr.LeaderNotAvailable.Code
		}
		found = append(found, foundTopic{ref, topic, code})
	}
	return found
}

// A routeView lists every node that it has named as a leader, even one that came or went while
// a reply was being made. Clients reject a reply that does not.
type routeView struct {
	routes  Backend
	brokers []wire.Broker
	// replicas holds each listed node's id as a replica list, which its partitions share.
	replicas map[int32][]int32
	// onlyOwners leaves a partition without a leader rather than name a node that only serves readers.
	onlyOwners bool
}

func (s *Server) newRouteView() *routeView {
	v := &routeView{routes: s.backend, replicas: make(map[int32][]int32)}
	for _, broker := range append(slices.Clip(s.backend.Brokers()), s.backend.Self()) {
		v.list(broker)
	}
	return v
}

func (v *routeView) list(broker wire.Broker) (replicas []int32) {
	if replicas = v.replicas[broker.ID]; replicas == nil {
		replicas = []int32{broker.ID}
		v.replicas[broker.ID], v.brokers = replicas, append(v.brokers, broker)
	}
	return replicas
}

func (v *routeView) partition(topic *catalog.Topic, index int32) kmsg.MetadataResponseTopicPartition {
	partition := format.Partition{Topic: topic.ID, Index: index}
	owner, leaderEpoch, ok := v.routes.Server(topic, index)
	if v.onlyOwners {
		owner, leaderEpoch, ok = v.routes.Leader(partition)
	}
	if !ok {
		// A reply waits for one change, but may be made in the middle of the next.
		if interim, itsEpoch, planned := v.routes.Interim(partition); planned {
			owner, leaderEpoch, ok = interim, itsEpoch, true
		}
	}
	p := kmsg.MetadataResponseTopicPartition{Partition: index, Leader: -1, LeaderEpoch: leaderEpoch}
	if !ok {
		self := v.list(v.routes.Self()) // see racks.go
		p.ErrorCode, p.Replicas, p.ISR = kerr.LeaderNotAvailable.Code, self, self
		return p
	}
	replicas := v.list(owner)
	for _, server := range v.routes.ZoneServers(partition) {
		if !slices.Contains(replicas, server.ID) {
			replicas = slices.Concat(replicas, v.list(server))
		}
	}
	p.Leader, p.Replicas, p.ISR = owner.ID, replicas, replicas
	return p
}
