package api

import (
	"context"
	"time"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// A Backend is the rest of the node, as the protocol sees it. Methods that take a context may
// wait for the store. An error that is not one of lane's or catalog's means that the store did
// not answer in time, or that an object is damaged; the client may retry. Those that change
// anything check the context's [pause.Permit] once they have settled what to change.
type Backend interface {
	Topics
	Routes
	Log
	Steering
	auth.Keeper
}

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
	// Behind reports whether this node has been paused, and must CatchUp before it serves a request. It takes no lock.
	Behind() bool
	// CatchUp returns nil once this node may judge clients by the catalog that it has. It gives up by itself.
	CatchUp(ctx context.Context) error
	// InDoubt reports whether this node has been without news of the catalog for too long to let anyone at events or groups.
	// Ask it before asking for a client's rights, or the catalog could catch up in between. It takes no lock.
	InDoubt() bool

	// Policy and ClusterSettings are as of the catalog that this node knows.
	Policy() *auth.Policy
	ClusterSettings() catalog.ClusterSettings

	// Bind is [catalog.Catalog.Bind].
	Bind(ctx context.Context, arrivedAt time.Time) context.Context
	// These validate their arguments, and with dryRun do only that. They return once the
	// change is in the store, and in force on the lanes or the context is nearly over.
	CreateTopic(ctx context.Context, name string, partitions int32, overrides map[string]string, dryRun bool) (*catalog.Topic, error)
	CreateOnFirstUse(ctx context.Context, name string) error
	GrowTopic(ctx context.Context, id format.TopicID, partitions int32, dryRun bool) error
	// ConfigureTopic calls edit on a copy of the newest overrides, again if it loses a race.
	ConfigureTopic(ctx context.Context, id format.TopicID, edit func(overrides map[string]string), dryRun bool) error
	ConfigureCluster(ctx context.Context, edit func(overrides map[string]string), dryRun bool) error
	DeleteTopic(ctx context.Context, id format.TopicID) error
}

// Routes says where clients should go. Its answers are hints: a wrong one costs a retry.
type Routes interface {
	ClusterID() string
	// Self is this node. Any node can do a controller's work.
	Self() wire.Broker
	// Brokers are the live nodes, in the order of their ids.
	Brokers() []wire.Broker
	// Nodes has them too, with more that is of the same moment.
	Nodes() steer.Nodes
	// Leader is the owner of a partition's lane. If no live one is known, only the epoch is set.
	Leader(p format.Partition) (owner wire.Broker, leaderEpoch int32, ok bool)
	// Server is Leader for Metadata. If a partition has had no owner for too long, it is a node that serves its readers.
	Server(topic *catalog.Topic, index int32) (server wire.Broker, leaderEpoch int32, ok bool)
	// Interim is for Metadata too. It is a node that holds a partition's appends while a move or a hand-over leaves it no owner.
	Interim(p format.Partition) (interim wire.Broker, leaderEpoch int32, ok bool)
	// LaneOf is the lane that has a partition, unless that is not known or it is between two.
	LaneOf(p format.Partition) (lane format.LaneID, ok bool)
	// CrewOf is the lane whose crew serves a partition: the one that has it, or has just released it.
	CrewOf(p format.Partition) (lane format.LaneID, ok bool)
	// InCrew reports whether this node owns a lane, or has its seat there.
	InCrew(lane format.LaneID) bool
	// Map says to which nodes one client goes in place of a Leader or a Server. It is nil if there are none for any client.
	Map(client compat.Client) steer.Map
	// WideNodes are the ids of all that a client's map leads to, in order, if any node wants that map to be wide. Otherwise there are none.
	WideNodes(client compat.Client) []int32
	// Deputies are other nodes that will take a lane's appends in place of this one. There may be none.
	Deputies(lane format.LaneID) []wire.Broker
	// Forwards reports whether this node takes appends for lanes that it does not own.
	Forwards() bool
	// Lingers is Forwards for a producer's first appends that are [lane.Append.Reversible], at a node that is being stopped.
	Lingers() bool
	// RoutesVersion rises whenever Server or ZoneServers may have a new answer.
	RoutesVersion() uint64
	// Coordinator is the owner of a group's lane or its deputy, or this node for as long as the lane has no owner.
	Coordinator(ctx context.Context, group string) (named wire.Broker, ok bool)
	// Home is that owner, or has the id -1. direct says that it is another node, and is the one that Coordinator names.
	Home(group string) (owner wire.Broker, direct bool)
	// AwaitOwners returns at once unless a lane is changing hands. Then it waits for the new
	// owner, for under a second, which spares the client a wrong answer and a back-off.
	AwaitOwners(ctx context.Context)
	// AwaitServers is the same for a client that can do with a Server.
	AwaitServers(ctx context.Context)
}

// Steering keeps a consumer that names a rack in that zone (KIP-392).
type Steering interface {
	// ZoneServers are the nodes to which a partition's readers may be steered.
	ZoneServers(p format.Partition) []wire.Broker
	// Steer is asked before a read. If it names another node, it has set the read's Start and End.
	Steer(zone string, read *lane.Read) (server int32, steered bool)
	// ServesZone reports whether a partition's readers in a zone belong at this node.
	ServesZone(zone string, p format.Partition) bool
}

// Log is the partitions that this node serves.
type Log interface {
	// NewProducerID returns an id that was never given out before.
	NewProducerID(ctx context.Context) (int64, error)
	// Append does not block. Batches take effect in the order of the calls. The slice belongs
	// to the lanes until each element's Waiter has been called.
	Append(appends []lane.Append)
	// Read fills in what is in memory, in order, up to maxBytes in all but at least one batch,
	// and starts to load what is not. It waits only to confirm an ErrOutOfRange.
	// The channel is closed when reading again might give more.
	Read(ctx context.Context, reads []lane.Read, maxBytes int) (changed <-chan struct{})
	// Sent is told what a fetch was answered with.
	Sent(reads []lane.Read)
	// Lookup answers all the questions, sharing their round trips to the store.
	Lookup(ctx context.Context, lookups []lane.Lookup)
	// DeleteRecords returns once the partitions' new starts are in the store.
	DeleteRecords(ctx context.Context, deletions []lane.Deletion)
	// DescribeProducers has the partitions' owners list their producers.
	DescribeProducers(ctx context.Context, rolls []lane.Roll)
}
