package format

// StatusTag is a tagged field of Kafka's DescribeCluster, far above those that Kafka assigns. A request that has it
// gets a [ClusterStatus] as JSON under the same tag. Metadata will not do for that, since it names a leader for readers
// even while nothing takes writes, and one broker for each address.
const StatusTag = 0x444c

// A ClusterStatus is one node's view of the cluster, for "driftlog status". It counts only partitions that the caller may describe.
type ClusterStatus struct {
	WriteVersion           Version
	Nodes                  []NodeStatus
	LanesWithoutOwner      []LaneID
	PartitionsWithoutOwner int
	// Doors are those that watch the node. ThroughDoor says that the caller came through one, and so can ask no node by name.
	Doors       []DoorStatus
	ThroughDoor bool
}

// A DoorStatus is what a door says of itself, but for From, which is its address as a node sees it.
type DoorStatus struct {
	Address        string `json:"address"`
	From           string `json:"from"`
	Zone           string `json:"zone,omitempty"`
	Connections    int    `json:"connections"`
	MaxConnections int    `json:"max_connections"`
	// Nodes counts those that answer it.
	Nodes int `json:"nodes"`
}

// A NodeStatus is one process. Those that advertise the same address have the same Broker.
type NodeStatus struct {
	Broker     int32  `json:"broker"`
	Address    string `json:"address"`
	Zone       string `json:"zone,omitempty"`
	Condition  string `json:"condition,omitempty"`
	Partitions int    `json:"partitions"`
}

// LagTag is another such field. A request has up to MaxLagCommits of [LagCommit] under it as JSON, and gets each one's lag in seconds, or -1.
const LagTag, MaxLagCommits = 0x444e, 10_000

// A LagCommit is an offset that some group has committed.
type LagCommit struct {
	Topic     string
	Partition int32
	Offset    int64
}
