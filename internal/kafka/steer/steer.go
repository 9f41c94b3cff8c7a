package steer

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// A Router steers the client on one connection. None of its methods waits: the server carries out what they decide.
type Router interface {
	// Delay says what a Metadata or FindCoordinator request is to wait for.
	Delay(r compat.Request, now instant) Wait
	// Metadata says which brokers a reply lists. It calls describe once, which encodes the topics and returns the replicas that they name.
	Metadata(q MetadataQuery, describe func(Leaders) []wire.Broker) BrokerList
	// Leaders is for the other APIs that describe partitions.
	Leaders(r compat.Request) Leaders
	// Brokers is for the other APIs that describe those. self is the one that the client takes this node for.
	Brokers() (all []wire.Broker, self wire.Broker)
	// SteadyEpoch is the leader epoch that Metadata gives for a topic's whole life, if it does not give the log's.
	SteadyEpoch(format.TopicID) (_ int32, ok bool)
	// CheckEpoch takes the leader epoch that a request states as current. It returns the one for the log to check, or a refusal.
	CheckEpoch(topic format.TopicID, stated int32) (forLog int32, code int16)
	// Share is nil if the broker is a node, which lists what it has at the moment.
	Share() Share

	// RouteBatch returns nil if a valid batch is to be stored through this node. unfit is why the node cannot do that, or nil. It may set the attempt's Leader.
	RouteBatch(p *ProduceRoute, try *compat.Attempt, b batch.Batch, unfit error) error
	// RouteAppends comes after the request's last batch. An error refuses all the appends.
	RouteAppends(p *ProduceRoute, appends []lane.Append) error
	// RedirectAppends sets the Leader of those that the log has refused with [lane.ErrNotOwner]. ownerless has the partitions for whose new owners the reply has waited.
	RedirectAppends(p *ProduceRoute, ownerless map[format.Partition]bool)
	// Widen is told how a producer uses its requests in flight. It reports whether this node has just asked that it have more leaders to spread them over.
	Widen(r compat.Request, use compat.WindowUse, now instant) (asked bool)

	// RouteReads returns nil if all the reads are to be served here, and otherwise a Redirect for each. It is asked again when there is [Tracker.News].
	RouteReads(f *FetchRoute, reads []lane.Read, now instant) []Redirect
	// RedirectRead is for one that the log has refused with [lane.ErrNotOwner].
	RedirectRead(f *FetchRoute, read *lane.Read) Redirect

	// Coordinator takes the node that the cluster names for a group or a transactional id, and returns the broker to tell the client of, if any.
	Coordinator(r compat.Request, named wire.Broker, key string, isGroup bool, now instant) (_ wire.Broker, ok bool)
	// RedirectsMember reports whether to refuse a heartbeat that could be served, so that its member looks for its coordinator.
	RedirectsMember(group string, now instant) bool
	// CoordinatorError takes the outcome of a request to a coordinator, and returns the one to give, or [ErrReset].
	CoordinatorError(err error, now instant) error

	// ResetReason is asked every so often. Unless it is empty, the connection is reset.
	ResetReason() string
	// Closed is called once. Requests may still be running.
	Closed()
}

// A Share is one broker's part of what clients add up from all. It does not depend on which node has what.
type Share interface {
	Shards() []format.Shard
	Has(p format.Partition) bool
}

// ErrReset stands for no answer: the connection is reset.
var ErrReset = errors.New("the client is to connect again")

// A Wait comes before a reply that says where to go.
type Wait struct {
	// Time is waited first.
	Time time.Duration
	// Owners says to wait out a hand-over. In Metadata it also says to name no node that only serves readers.
	Owners bool
	// None says not even to wait until readers have somewhere to go.
	None bool
}

// A MetadataQuery is a Metadata request.
type MetadataQuery struct {
	compat.Request
	Body *kmsg.MetadataRequest
	// Topics is how many the reply has.
	Topics int
	// OnlyOwners is [Wait.Owners].
	OnlyOwners bool
}

// A BrokerList is the part of a reply to Metadata that is about the cluster, and what becomes of its connection.
type BrokerList struct {
	Brokers    []wire.Broker
	Controller int32
	// Named are the nodes to which the reply's partitions lead.
	Named []wire.Broker
	// Rebootstrap tells the client to start again from its seeds (KIP-1102).
	Rebootstrap bool
	// Close ends the connection behind the reply. CloseUnusedAfter, unless it is 0, ends it then if it has done no work.
	Close            bool
	CloseUnusedAfter time.Duration
}

// Leaders is how partitions are shown to one client, in one reply.
type Leaders interface {
	// SameForAll reports whether each route is shown as it is, so that replies can share its encoding.
	SameForAll() bool
	// BeginTopic comes before Metadata shows a topic's partitions, which it does in order.
	BeginTopic(topic format.TopicID, routes []PartitionRoute)
	// Show fills in a partition, and uses its slices again.
	Show(p *kmsg.MetadataResponseTopicPartition, name format.Partition, route *PartitionRoute)
}

// A PartitionRoute is one partition before any client's map is applied.
type PartitionRoute struct {
	Lane format.LaneID
	// Placed says that the lane is known, and is otherwise where the partition began. Served says that Replicas begins with a node that serves it.
	Placed, Served bool
	LeaderEpoch    int32
	Replicas       []int32
}

// A ProduceRoute is a Produce request, as a Router sees it.
type ProduceRoute struct {
	*compat.Produce
	Pause *PauseState
	// Timeout is the one that the request states.
	Timeout time.Duration
	// Endpoints are the brokers that the reply lists beside its hints. An overdue reply may not read them.
	Endpoints []wire.Broker
	// Unserved says that its connection has had no ack yet.
	Unserved bool
	// Resets says to reset the connection in place of a reply.
	Resets bool
	// AwaitedOwner is for [lane.Append.AwaitedOwner].
	AwaitedOwner atomic.Bool

	brokers  hintedBrokers
	producer routedProducer
	// awaited says that it counts in the node's [Drain], and pauses that its client is to be paused by that.
	awaited, pauses bool
}

// A FetchRoute is a Fetch request, as a Router sees it.
type FetchRoute struct {
	compat.Request
	Rack string
	// Ends says to end the connection behind the reply.
	Ends bool

	brokers hintedBrokers
	conn    *directConn // once its reads have been routed
	// door takes the place of conn behind a door, and brief is for [FetchRoute.IdleWait].
	door  *doorConn
	brief bool
	// routes is set once [routedConsumer.strays] has needed it, and lastRoutes once a read has been refused.
	routes, lastRoutes clientMap
	// cameBack is for [directConn.sendBack].
	cameBack bool
}

// Endpoints are the brokers that the reply lists beside its hints.
func (f *FetchRoute) Endpoints() []wire.Broker { return f.brokers }

// A Redirect sends the reader of one partition to another broker. The zero value leaves it here.
type Redirect struct {
	// Refused answers the partition with NOT_LEADER_OR_FOLLOWER, and with Leader if that is known.
	Refused bool
	Leader  wire.LeaderHint
	// Preferred names Replica as its preferred read replica (KIP-392). Unless it is refused too, the read has been given its Start and End.
	Preferred bool
	Replica   int32
}

// Leaves reports whether the partition is not read here.
func (r Redirect) Leaves() bool { return r.Refused || r.Preferred }

// An instant is the time since the server started. It is never 0, which stands for none.
type instant = time.Duration
