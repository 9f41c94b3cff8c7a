// Package history is the record of a fault run: what clients sent and got, and what was done to
// the cluster meanwhile. It is all that the checker knows.
//
// A history file is one JSON object a line, compressed with zstd, in the order of their times.
package history

import (
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// The topics of a run. Each life of the topic that is deleted and made again has a label of its own.
const (
	// Main keeps everything, and is audited to its last event.
	Main = "main"
	// Brief keeps events for BriefRetention.
	Brief = "brief"

	BriefRetention = 10 * time.Second
	// ExpiryBound is how long after its time an event may still be there.
	ExpiryBound = time.Minute
)

// OwnClientPrefix opens the client ids of the tool's own process.
const OwnClientPrefix = "chaos-"

// SteadyPrefix opens the names of groups whose members never come or go.
const SteadyPrefix = "steady"

// ServerSideGroup is the steady group whose franz-go member uses the consumer protocol of KIP-848.
const ServerSideGroup = SteadyPrefix + "-server-side"

// StockSuffix ends the names of franz-go clients that have no settings and go through a door, and of their groups.
const StockSuffix = "-stock"

// MortalPrefix opens the names of groups in which one member is made to die, and no other.
const MortalPrefix = "mortal-"

// These are the Text of a Starved entry that is about no node: a put took too long, or a timer did.
const TheStore, TheTool = "the store", "the tool"

// Killed is the Text of a Fault that ends one node with no warning.
const Killed = "SIGKILL"

// An event is readable within ReadableBound of its ack, by way of a node that has had no fault for Recovery.
const ReadableBound, Recovery = 2 * time.Second, 3 * time.Second

// NoAnswer is the Code of a request that timed out or lost its connection.
const NoAnswer = -2

// MayBeStored reports whether clients take an error for an append to leave its fate open. They take any other to mean "not stored".
func MayBeStored(code int16) bool {
	return code == NoAnswer || code == kerr.RequestTimedOut.Code || code == kerr.NotEnoughReplicasAfterAppend.Code
}

// An EventID names an event, and determines all of its bytes.
type EventID uint64

// Torn stands for bytes that no producer made.
const Torn EventID = 0

// PlainProducer marks the number of a producer that has no idempotence and no retries. It has one connection,
// unless MappedProducer marks it too: then it has one to each node that its Metadata names.
const PlainProducer, MappedProducer = 1 << 30, 1 << 29

// NewEventID names a producer's n-th event, from 0. Producers count from 1.
func NewEventID(producer, n uint32) EventID { return EventID(producer)<<32 | EventID(n) }

func (id EventID) Producer() uint32 { return uint32(id >> 32) }
func (id EventID) Number() uint32   { return uint32(id) }
func (id EventID) String() string   { return fmt.Sprintf("%d-%d", id.Producer(), id.Number()) }

// A Kind says what an Entry tells, and so which of its fields are set.
type Kind string

// What clients did and saw. Node is set if a probe went straight to one.
const (
	Sent     Kind = "sent"     // Event was handed to a client, for Topic
	Batched  Kind = "batched"  // Events went over the wire as one append
	Acked    Kind = "acked"    // Event is at Offset
	Routed   Kind = "routed"   // right after its ack of Event, Node said that Server owns the partition
	Refused  Kind = "refused"  // an append got Code
	Read     Kind = "read"     // Events are at Offset and on; Client is set if it reads in order
	Assigned Kind = "assigned" // Client was given partitions of Group, and may start elsewhere
	Dropped  Kind = "dropped"  // Client lost its session in Group, for the reason in Text; ID is set if that is a refused dial
	Stranded Kind = "stranded" // every node that a member of Group knew is gone, and it starts from its seeds
	Waited   Kind = "waited"   // Client's fetch of Partition was long unanswered by Node; At it was answered or given up
	Failed   Kind = "failed"   // Client gave its application the error in Text

	KeptWaiting  Kind = "kept-waiting"  // as Waited, for any request of a consumer; Text names the request
	FetchRefused Kind = "fetch-refused" // Node gave Code to a fetch of Client, a consumer, and an error for each of Partitions
	Consulted    Kind = "consulted"     // Client, a consumer, asked Node where to read, or greeted it; Text names the request
	Turned       Kind = "turned"        // Client, a consumer, sent its fetch of Partition to Node, and the one before elsewhere
	LookupLost   Kind = "lookup-lost"   // Client, a member of the run's own, got no answer to the FindCoordinator that it sent Node

	// These are recorded only of the run's own classic members. Value is the broker's id, and negative for a seed.
	DialFailed Kind = "dial-failed" // Client got no working connection to Node; ID is set if it was refused
	LookupSent Kind = "lookup-sent" // Client sent a FindCoordinator, on a connection to Node that it has had since Asked
	// These three are as LookupSent, for a JoinGroup, a SyncGroup and an OffsetFetch.
	JoinSent     Kind = "join-sent"
	SyncSent     Kind = "sync-sent"
	CommitsAsked Kind = "commits-asked"
	// CommitsRefused says that Client's OffsetFetch has failed for good with the refusal that has this ID. It has no Value.
	CommitsRefused Kind = "commits-refused"

	// These are recorded only of librdkafka's consumer.
	Dialled    Kind = "dialled"     // Client dialled its seed, which led to Node, or to none
	Requested  Kind = "requested"   // Client sent Node a request
	SeedSilent Kind = "seed-silent" // Client gave up waiting for its seed's first answer
	Lapsed     Kind = "lapsed"      // Client's own timer ended its session in Group; Text is the line of its log

	Abandoned Kind = "abandoned" // Event got Code and is not sent again; no earlier answer for it was MayBeStored
	Reused    Kind = "reused"    // Event was acknowledged at Offset, under the sequence of one that was abandoned
	Overtaken Kind = "overtaken" // Event got Code on an old route, after a later event had its ack on a new one

	Member   Kind = "member"   // Client has the id in Text, in a mortal Group
	Orphaned Kind = "orphaned" // Client died while it held Partition; its session is Value nanoseconds
	Polled   Kind = "polled"   // Client read from Partition, for a mortal Group

	Commit    Kind = "commit"    // request ID, on connection Conn, commits Offset for Group
	Committed Kind = "committed" // request ID was acknowledged for Partition
	Resumed   Kind = "resumed"   // OffsetFetch answered Offset

	Latest     Kind = "latest"       // ListOffsets said that the partition ends at Offset
	Earliest   Kind = "earliest"     // the partition was said to start at Offset
	EpochEnd   Kind = "epoch-end"    // the leader epoch of the event at offset Value was said to end at Offset
	OutOfRange Kind = "out-of-range" // a fetch at Offset was told so
	CaughtUp   Kind = "caught-up"    // Node, which is not the owner, told a fetch that nothing is at Offset yet
	NoTopic    Kind = "no-topic"     // Topic, which was made and not deleted, was called unknown
	StaleID    Kind = "stale-id"     // Metadata gave the id of Topic, a life that had ended seconds before
	Rerouted   Kind = "rerouted"     // a new client that cannot reach Node got no ack for Value partitions; Text is set if it was sent there
	Readable   Kind = "readable"     // an event acknowledged at Asked was served by way of Node, unless Code is set
)

// What happened to the cluster, and how the run went.
const (
	Began    Kind = "began"    // at Wall, with topics named after Text; Value is the nodes' --memory; the run does without Lacks
	Loaded   Kind = "loaded"   // every client is at work
	Fault    Kind = "fault"    // ID, called Text, took Effect on Node (or on all) between Asked and At
	Healed   Kind = "healed"   // fault ID ended between Asked and At
	Landed   Kind = "landed"   // at Asked the store took a segment with Events, under the key in Text, or with Group's commit of Offset
	Sampled  Kind = "sampled"  // Node's /readyz gave Code, and Value bytes were resident
	TookOver Kind = "takeover" // Node took Value lanes
	Moved    Kind = "moved"    // Node moved Value partitions between lanes
	Owned    Kind = "owned"    // a probe was first told that Node owns Partition of the main topic, at the leader epoch in Value
	Shaped   Kind = "shaped"   // a client's map had Value owners, and so many Members of one's crew
	Stopped  Kind = "stopped"  // Node ended on SIGTERM; Text is set unless with status 0
	Exited   Kind = "exited"   // Node ended unasked
	Starved  Kind = "starved"  // the machine held Text back for Value nanoseconds
	Stuck    Kind = "stuck"    // Text did not finish, long after the last fault
	Drained  Kind = "drained"  // Group has had time to read everything
	Audited  Kind = "audited"  // as Read, by the audit
	AuditEnd Kind = "audit"    // the audit found that the partition ends at Offset
	Sought   Kind = "sought"   // a seek to the time in Text gave Offset, and by what the audit read it is Value
	Verified Kind = "verified" // "driftlog verify" ran; Text is its complaint, if any

	// Suspended says that the machine has just stood still for Value nanoseconds, which the history's clock does not count.
	Suspended Kind = "suspended"
)

// An Effect is what a fault does, as far as the promises' conditions care.
type Effect string

const (
	Down         Effect = "down"
	Frozen       Effect = "frozen"
	Storeless    Effect = "storeless"     // no request reaches the store
	StoreTrouble Effect = "store-trouble" // requests are slow or fail
	PeerCut      Effect = "peer-cut"      // some nodes do not hear some others
	ClientCut    Effect = "client-cut"    // only clients cannot reach the node
	Isolated     Effect = "isolated"      // it reaches the store and nothing else
	Slow         Effect = "slow"          // the node has little CPU or little bandwidth
	Flushless    Effect = "flushless"     // the node's segments never land, though its small puts may
	ChoreTrouble Effect = "chore-trouble" // only deletes, or puts of packs or checkpoints, fail
	DoorCut      Effect = "door-cut"      // only the doors cannot reach the node
	DoorDown     Effect = "door-down"     // Node is a door, here and in the next
	DoorFrozen   Effect = "door-frozen"
	// Unknown is for a run whose faults come from outside. No time bound can be judged under it.
	Unknown Effect = "unknown"
)

// HidesReaders reports whether an entry is a fault that keeps one node from serving its readers in
// time, while its peers hear it as ever. They go on naming it, until it yields.
func (e Entry) HidesReaders() bool {
	return e.Node != "" && (e.Effect == ClientCut || e.Effect == Slow || e.Effect == StoreTrouble && !e.ReadsWell)
}

// A Means is something that a run needs, to put some of the promises to the test.
type Means string

const (
	OwnFaults   Means = "faults of its own"
	Audit       Means = "an audit" // which may be added later
	Crews       Means = "crews"
	SmallLanes  Means = "a small --lane-load"
	OneRelease  Means = "nodes of one release"
	Metrics     Means = "the nodes' metrics"
	MemoryLimit Means = "the nodes' --memory"
)

// An Entry is one line of a history. Times count from when the run began.
type Entry struct {
	Kind Kind `json:"kind"`
	// At is just after the thing was seen, and Asked just before it was asked for.
	At    time.Duration `json:"at"`
	Asked time.Duration `json:"asked,omitempty"`

	Client    string    `json:"client,omitempty"`
	Node      string    `json:"node,omitempty"`
	Group     string    `json:"group,omitempty"`
	Topic     string    `json:"topic,omitempty"`
	Partition int32     `json:"partition,omitempty"`
	Offset    int64     `json:"offset,omitempty"`
	Event     EventID   `json:"event,omitempty"`
	Events    []EventID `json:"events,omitempty"`

	ID     int64     `json:"id,omitempty"`
	Conn   int64     `json:"conn,omitempty"`
	Code   int16     `json:"code,omitempty"`
	Value  int64     `json:"value,omitempty"`
	Effect Effect    `json:"effect,omitempty"`
	Text   string    `json:"text,omitempty"`
	Wall   time.Time `json:"wall,omitzero"`

	// Partitions are of the main topic.
	Partitions []int32 `json:"partitions,omitempty"`
	// ReadsWell says of a fault in the store that it leaves gets and listings as they usually are.
	ReadsWell bool `json:"reads_well,omitempty"`
	// Direct is when Node itself served a Readable event, if it was asked to. Young says that it had
	// been running for less than Recovery at the ack.
	Direct time.Duration `json:"direct,omitempty"`
	Young  bool          `json:"young,omitempty"`
	// Named has the nodes to which Metadata sent its readers, while ReadableBound lasted.
	Named []string `json:"named,omitempty"`
	// Server is the node that answered in the end, where Node only led to it.
	Server string `json:"server,omitempty"`
	// ByMember says that Server was not the owner.
	ByMember bool    `json:"by_member,omitempty"`
	Members  int     `json:"members,omitempty"`
	Lacks    []Means `json:"lacks,omitempty"`
	// Doors, in the Began entry, is how many the run has. ByDoor says that an answer came through one.
	Doors  int  `json:"doors,omitempty"`
	ByDoor bool `json:"by_door,omitempty"`

	// Features are in the Began entry, and the rest in those of features.go.
	Features  []Feature `json:"features,omitempty"`
	Key       string    `json:"key,omitempty"`
	Tombstone bool      `json:"tombstone,omitempty"`
	Source    EventID   `json:"source,omitempty"`
	Offsets   []int64   `json:"offsets,omitempty"`
	Outcome   Outcome   `json:"outcome,omitempty"`
	// Contested says, as a transaction begins, that a rival may fence it at any time: its successor, its own late InitProducerId, or a rebalance.
	Contested bool `json:"contested,omitempty"`
	// Recovered says that after the error in Text, the same client aborted the transaction.
	Recovered bool `json:"recovered,omitempty"`
	// Uncommitted says that a reader did not ask for committed events alone.
	Uncommitted bool `json:"uncommitted,omitempty"`
	// JustDeleted says that Node, as the owner, had acknowledged the deletion of Offset just before, on the same connection.
	JustDeleted bool `json:"just_deleted,omitempty"`
	// TLS says that an answer came over it.
	TLS bool `json:"tls,omitempty"`
	// Final marks what the audit found.
	Final bool `json:"final,omitempty"`
}
