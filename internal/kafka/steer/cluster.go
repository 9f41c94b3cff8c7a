package steer

import (
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// A Cluster is a node's picture of who lives and who owns what. Its answers are hints: a wrong one costs a retry. None of them waits.
type Cluster interface {
	// Self is this node. Any node can do a controller's work.
	Self() wire.Broker
	// Brokers are the live nodes, in the order of their ids.
	Brokers() []wire.Broker
	// Nodes has them too, with more that is of the same moment.
	Nodes() Nodes
	// Leader is the owner of a partition's lane. If no live one is known, only the epoch is set.
	Leader(p format.Partition) (owner wire.Broker, leaderEpoch int32, ok bool)
	// LaneOf is the lane that has a partition, unless that is not known or it is between two.
	LaneOf(p format.Partition) (lane format.LaneID, ok bool)
	// InCrew reports whether this node owns a lane, or has its seat there.
	InCrew(lane format.LaneID) bool
	// Map says to which nodes one client goes in place of a Leader . It is nil if there are none for any client.
	Map(client compat.Client) Map
	// WideNodes are the ids of all that a client's map leads to, in order, if any node wants that map to be wide. Otherwise there are none.
	WideNodes(client compat.Client) ([]int32, Width)
	// Deputies are other nodes that will take a lane's appends in place of this one. There may be none.
	Deputies(lane format.LaneID) []wire.Broker
	// Forwards reports whether this node takes appends for lanes that it does not own.
	Forwards() bool
	// Lingers is Forwards for a producer's first append that [lane.Append.Lingers], at a node that is being stopped.
	Lingers() bool
	// Home is the owner of a group's lane, or has the id -1. direct says that it is another node, and is the one that FindCoordinator names.
	Home(group string) (owner wire.Broker, direct bool)
	// Steer is asked before a read. If it names another node, it has set the read's Start and End.
	Steer(zone string, read *lane.Read) (server int32, steered bool)
	// ServesZone reports whether a partition's readers in a zone belong at this node.
	ServesZone(zone string, p format.Partition) bool
	// InDoubt reports whether this node has been without news of the catalog for too long to serve anyone.
	InDoubt() bool
}

// Nodes is the cluster at one moment. It never changes.
type Nodes struct {
	Brokers []wire.Broker
	// Silent are the ids of nodes that dropped out of Brokers without closing their connections, or that clients cannot reach.
	// Shunned are those of them that have said so themselves.
	Silent, Shunned []int32
	// Leaving are the ids of nodes that are stopping in good order.
	Leaving []int32
	// Crews has one for each lane that has partitions.
	Crews []Crew
	// LeaderEpoch is -1 for a partition that is not known.
	LeaderEpoch func(format.Partition) int32
	// StoreSilent says that the store is not answering this node, and Storeless that the node has given up its work for that.
	StoreSilent, Storeless bool
}

// A Crew is the nodes that serve one lane's clients at one moment, by their ids. It is small, and may be kept for minutes.
type Crew struct {
	Lane format.LaneID
	// Owner is -1 if there is none.
	Owner   int32
	Members []int32
	// Crowding is how full the members are, and then the owner. Maps go by that too.
	Crowding []uint8
	// For are those that a client's map has.
	For func(compat.Client) []int32
}

// A Map is one client's node in each lane's crew. It is for one goroutine.
type Map interface {
	// Pick is false if the lane's owner has no members.
	Pick(lane format.LaneID, p format.Partition) (broker int32, ok bool)
	// Picked are all that Pick may have returned so far.
	Picked() []wire.Broker
}
