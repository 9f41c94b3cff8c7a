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
}

// A NodeStatus is one process. Those that advertise the same address have the same Broker.
type NodeStatus struct {
	Broker     int32  `json:"broker"`
	Address    string `json:"address"`
	Zone       string `json:"zone,omitempty"`
	Condition  string `json:"condition,omitempty"`
	Partitions int    `json:"partitions"`
}
