package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// Topics is the catalog. What a node knows of it may be behind, so a handler calls
// RefreshTopics before it tells a client that a topic or partition does not exist.
type Topics interface {
	// TopicByName and TopicByUUID return nil if this node knows no such topic. They take no lock.
	TopicByName(name string) *catalog.Topic
	TopicByUUID(uuid [16]byte) *catalog.Topic
	// AllTopics is in the order of their names. It is shared, and nobody may change it.
	AllTopics() []*catalog.Topic
	// RefreshTopics returns once this node knows all that was in the catalog when it was called.
	RefreshTopics(ctx context.Context) error
	ClusterSettings() catalog.ClusterSettings
}

// cachedTopic does not wait, and so its nil proves nothing.
func (s *Server) cachedTopic(ref wire.TopicRef) *catalog.Topic {
	if ref.ByID {
		return s.backend.Topics.TopicByUUID(ref.ID)
	}
	return s.backend.Topics.TopicByName(ref.Name)
}

func hasPartition(topic *catalog.Topic, index int32) bool {
	return topic != nil && index >= 0 && index < topic.Partitions()
}

// A topicFinder finds one request's topics. It says that one does not exist only after it has
// read the catalog, which it does at most once. A client that may not do what it
// needs to a name is told so, whether or not there is such a topic.
type topicFinder struct {
	server     *Server
	conn       *conn
	ctx        context.Context
	caller     *auth.Session
	needs      auth.Operation
	refreshed  bool
	refreshErr error
	turn       chan struct{} // for catchUp and newest, which wait for the store with it
	// The last that was found, since a topic's partitions come in a row.
	lastRef wire.TopicRef
	last    *catalog.Topic
}

func (s *Server) newTopicFinder(ctx context.Context, needs auth.Operation) *topicFinder {
	return &topicFinder{server: s, conn: connOf(ctx), ctx: ctx, caller: callerOf(ctx), needs: needs, turn: make(chan struct{}, 1)}
}

// newClusterFinder is for a request that needs a right on the cluster, which then covers every topic.
func (s *Server) newClusterFinder(ctx context.Context, needs auth.Operation) (finder *topicFinder, denied error) {
	if !callerOf(ctx).Authorize(needs, auth.Cluster) {
		return nil, errClusterDenied
	}
	return &topicFinder{server: s, conn: connOf(ctx), ctx: ctx, caller: auth.Unrestricted, needs: auth.Describe, turn: make(chan struct{}, 1)}, nil
}

// cachedTopicFinder never waits.
func (c *conn) cachedTopicFinder(needs auth.Operation) topicFinder {
	return topicFinder{server: c.server, conn: c, caller: c.caller.Load(), needs: needs, refreshed: true}
}

// denies cannot speak for an id that no topic has.
func denies(caller *auth.Session, op auth.Operation, ref wire.TopicRef, topic *catalog.Topic) bool {
	if topic != nil {
		return !caller.Allows(op, auth.Topic(topic.Name))
	}
	return !ref.ByID && !caller.Allows(op, auth.Topic(ref.Name))
}

func (f *topicFinder) refresh() error {
	if !f.refreshed {
		f.refreshed, f.refreshErr, f.last = true, f.server.backend.Topics.RefreshTopics(f.ctx), nil
	}
	return f.refreshErr
}

// topic returns a topic or else an error code, which is compat.CodeRetry if the store did not answer.
func (f *topicFinder) topic(ref wire.TopicRef) (*catalog.Topic, int16) { return f.topicWith(ref, 0) }

// partition is like topic.
func (f *topicFinder) partition(ref wire.TopicRef, index int32) (format.Partition, int16) {
	topic, code := f.topicWith(ref, index)
	if topic == nil {
		return format.Partition{}, code
	}
	return format.Partition{Topic: topic.ID, Index: index}, 0
}

func (f *topicFinder) topicWith(ref wire.TopicRef, index int32) (*catalog.Topic, int16) {
	if ref == f.lastRef && hasPartition(f.last, index) {
		return f.last, 0
	}
	topic := f.server.cachedTopic(ref)
	if !hasPartition(topic, index) && !f.refreshed && !denies(f.caller, f.needs, ref, topic) {
		f.refresh()
		topic = f.server.cachedTopic(ref)
	}
	switch {
	case denies(f.caller, f.needs, ref, topic):
		f.conn.noteDenial(f.needs, auth.Topic(foundTopic{ref: ref, topic: topic}.name()))
		return nil, codeTopicDenied
	case hasPartition(topic, index):
		f.lastRef, f.last = ref, topic
		return topic, 0
	case f.refreshErr != nil:
		return nil, compat.CodeRetry
	case topic == nil && ref.ByID:
		return nil, kerr.UnknownTopicID.Code
	}
	return nil, kerr.UnknownTopicOrPartition.Code
}

// catchUp is refresh for several goroutines.
func (f *topicFinder) catchUp() error {
	f.turn <- struct{}{}
	defer func() { <-f.turn }()
	return f.refresh()
}

// newest is for an administrator, who must see what was just done through another node.
// It too may be called from several goroutines.
func (f *topicFinder) newest(ref wire.TopicRef) (*catalog.Topic, error) {
	f.turn <- struct{}{}
	defer func() { <-f.turn }()
	if err := f.refresh(); err != nil {
		return nil, err
	}
	topic, code := f.topic(ref)
	if topic == nil {
		return nil, topicError(code)
	}
	return topic, nil
}
