// Metadata, v0 to v13. It creates topics on first use (03_metadata_create.go). A partition's leader is the
// client's node in its lane's crew (package steer). Its replicas are that leader, first, since tools take the first for the
// preferred one; the lane's owner; and the nodes that serve it in other zones, since Java's client is steered only to a
// replica. All are called in sync, so that no tool reports a partition as under-replicated. That list begins with the owner.

package api

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/timing"
)

// Routes says which nodes serve each partition, before any client is steered. Its answers are hints: a wrong one costs a retry.
type Routes interface {
	ClusterID() string
	// Self is this node. Any node can do a controller's work.
	Self() wire.Broker
	// Leader is the owner of a partition's lane. If no live one is known, only the epoch is set.
	Leader(p format.Partition) (owner wire.Broker, leaderEpoch int32, ok bool)
	// JustLeft reports whether this node, or an earlier one at its address, may have owned a partition in the last few seconds.
	JustLeft(p format.Partition) bool
	// Server is Leader for Metadata. If a partition has had no owner for too long, it is a node that serves its readers.
	Server(topic *catalog.Topic, index int32) (server wire.Broker, leaderEpoch int32, ok bool)
	// Interim is for Metadata too. It is a node that holds a partition's appends while a move or a hand-over leaves it no owner.
	Interim(p format.Partition) (interim wire.Broker, leaderEpoch int32, ok bool)
	// CrewOf is the lane whose crew serves a partition: the one that has it, or has just released it.
	CrewOf(p format.Partition) (lane format.LaneID, ok bool)
	// ZoneServers are the nodes to which a partition's readers may be steered.
	ZoneServers(p format.Partition) []wire.Broker
	// RoutesVersion rises whenever Server or ZoneServers may have a new answer.
	RoutesVersion() uint64
	// Forwards reports whether this node takes appends for lanes that it does not own.
	Forwards() bool
	// AwaitOwners returns at once unless a lane is changing hands. Then it waits for the new
	// owner, for under a second, which spares the client a wrong answer and a back-off.
	AwaitOwners(ctx context.Context)
	// AwaitServers is the same for a client that can do with a Server.
	AwaitServers(ctx context.Context)
}

func asksForAll(req *kmsg.MetadataRequest) bool {
	return req.Topics == nil || req.Version == 0 && len(req.Topics) == 0
}

func (s *Server) weighMetadata(_ *call, req *kmsg.MetadataRequest) (bytes int) {
	weigh := func(name string, partitions int32) {
		bytes += metadataTopicBytes + len(name) + int(partitions)*metadataPartitionBytes
	}
	if asksForAll(req) {
		for _, topic := range s.backend.Topics.AllTopics() {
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
			raise(&connOf(ctx).visits.asked)
		}
		if req.AllowAutoTopicCreation || req.Version < optionalCreationVersion {
			s.createMissing(ctx, topics)
		}
	}
	wait := connOf(ctx).route.Delay(callOf(ctx).request(), s.now())
	if sleep(ctx, wait.Time); wait.Owners {
		awaitOwners(ctx)
	} else if !wait.None {
		awaitServers(ctx)
	}
	// Routes that were read earlier would leave right behind a refusal that has newer ones.
	// librdkafka can then stay with the old owner for good: see journal/strict-again.md.
	callOf(ctx).ClaimTurn()
	return func() kmsg.Response {
		if asksForAll(req) {
			topics = s.visibleTopics(ctx)
		}
		return s.describeRoutes(ctx, req, topics, wait.Owners)
	}
}

func (s *Server) describeRoutes(ctx context.Context, req *kmsg.MetadataRequest, topics []foundTopic, onlyOwners bool) kmsg.Response {
	c := connOf(ctx)
	resp := metadataReply{MetadataResponse: kmsg.NewPtrMetadataResponse(), topics: make([]listedTopic, len(topics)), noNullNames: c.client.FailsOnNullNames()}
	query := steer.MetadataQuery{Request: callOf(ctx).request(), Body: req, Topics: len(topics), OnlyOwners: onlyOwners}
	cluster := c.route.Metadata(query, func(leaders steer.Leaders) (replicas []wire.Broker) {
		resp.shared = leaders.SameForAll()
		seen := map[int32]bool{}
		for i := range topics {
			found := &topics[i]
			resp.topics[i] = listedTopic{foundTopic: found, operations: found.operations(ctx, req.IncludeTopicAuthorizedOperations)}
			if found.topic == nil {
				continue
			}
			list := s.partitionList(partitionListKey{found.topic, wire.MetadataLayout(req.Version), onlyOwners}, req.IsFlexible())
			resp.topics[i].partitions = list.encodedFor(leaders)
			for _, broker := range list.brokers {
				if !seen[broker.ID] {
					seen[broker.ID], replicas = true, append(replicas, broker)
				}
			}
		}
		return replicas
	})

	resp.ClusterID, resp.ControllerID = new(s.backend.Routes.ClusterID()), cluster.Controller
	resp.AuthorizedOperations = authorizedOperations(ctx, req.IncludeClusterAuthorizedOperations, auth.Cluster)
	for _, broker := range cluster.Brokers {
		if !c.client.SeesRacks() {
			broker.Zone = ""
		}
		resp.Brokers = append(resp.Brokers, kmsg.MetadataResponseBroker{NodeID: broker.ID, Host: broker.Host, Port: broker.Port, Rack: nullIfEmpty(broker.Zone)})
	}
	if cluster.Rebootstrap {
		resp.ErrorCode = kerr.RebootstrapRequired.Code // a client that is set not to do that reads the rest
	}
	if len(req.Topics) > 0 {
		callOf(ctx).noteNamed(cluster.Named)
	}
	if cluster.Close {
		c.Finish()
	} else if cluster.CloseUnusedAfter > 0 {
		time.AfterFunc(cluster.CloseUnusedAfter, c.finishIfUnused)
	}
	return resp
}

func (c *conn) finishIfUnused() {
	if c.visit.Load() == notServed {
		c.Finish()
	}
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

func (f foundTopic) internal() bool { return f.topic != nil && f.topic.ID == format.AuditTopicID }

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
	_ = s.backend.Topics.RefreshTopics(ctx) // what is known already will do
}

func (s *Server) visibleTopics(ctx context.Context) []foundTopic {
	caller, all := callerOf(ctx), s.backend.Topics.AllTopics()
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
		case code == compat.CodeRetry:
			code = kerr.LeaderNotAvailable.Code
		}
		found = append(found, foundTopic{ref, topic, code})
	}
	return found
}

// A routeView lists every node that it has named as a leader, even one that came or went while
// a reply was being made. Clients reject a reply that does not.
type routeView struct {
	routes  Routes
	brokers []wire.Broker
	// replicas holds each listed node's id as a replica list, which its partitions share.
	replicas map[int32][]int32
	// onlyOwners leaves a partition without a leader rather than name a node that only serves readers.
	onlyOwners bool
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
		self := v.list(v.routes.Self()) // see [compat.Conn.SeesRacks]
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

// awaitOwners holds a reply while a lane or partition changes hands, so that it can say where to
// go. Replies leave in order, so it gives way as soon as a later one is ready: Java and librdkafka
// ask for metadata on the connections that they append on, and a move affects few partitions.
func awaitOwners(ctx context.Context) { holdReply(ctx, Routes.AwaitOwners) }

// awaitServers is the same, but ends once readers have somewhere to go.
func awaitServers(ctx context.Context) { holdReply(ctx, Routes.AwaitServers) }

func holdReply(ctx context.Context, await func(Routes, context.Context)) {
	c := connOf(ctx)
	c.Hold(ctx, func(ctx context.Context) { await(c.server.backend.Routes, ctx) })
}
