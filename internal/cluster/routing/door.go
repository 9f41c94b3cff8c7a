package routing

import (
	"slices"

	"driftlog/internal/format"
)

// A door's clients know only virtual brokers. Each leads to one lane's crew, so that quiet traffic takes the same way as it
// does without a door. See journal/doors.md.

// DoorLanes has the lane to which each virtual broker leads. Higher brokers go round it again.
//
// It never gets shorter, and no failure changes it. A lane with partitions has the broker with its own number. While such lanes
// are few they borrow the brokers of idle ones, so that a client has its [ClientConnections].
func (v *View) DoorLanes() []format.LaneID {
	lanes := make([]format.LaneID, min(max(len(v.Lanes), ClientConnections), format.SoloBroker))
	var busy []format.LaneID
	var spare []int
	for broker := range lanes {
		lanes[broker] = format.LaneID(broker % max(len(v.Lanes), 1))
		if len(v.Lane(format.LaneID(broker)).Holdings.Partitions) > 0 {
			busy = append(busy, format.LaneID(broker))
		} else {
			spare = append(spare, broker)
		}
	}
	if len(busy) > 0 && len(busy) < ClientConnections {
		for i := range (ClientConnections/len(busy) - 1) * len(busy) {
			lanes[spare[i]] = busy[i%len(busy)]
		}
	}
	return lanes
}

// ShardLane is the lane that was last said to have a shard.
func (v *View) ShardLane(shard format.Shard) (_ format.LaneID, known bool) {
	i := slices.IndexFunc(v.Lanes, func(r Route) bool { return r.Holdings.Shards&(1<<shard) != 0 })
	return format.LaneID(max(i, 0)), i >= 0
}

// A DoorShare is one node's part of a lane's clients.
type DoorShare struct {
	Node   *format.Statement
	Weight int
}

// DoorCrews are the nodes that should have each lane's clients. Whether direct clients can reach them does not count.
func (v *View) DoorCrews() [][]DoorShare {
	crews := make([][]DoorShare, len(v.Lanes))
	share := func(m *format.Statement, weight int) DoorShare {
		return DoorShare{m, weight * (1 + format.MaxCrowding - int(m.Crowding))}
	}
	for _, m := range v.Nodes {
		if seat := m.Seat; takesDoors(m) && seat.Taken && seat.Serving && int(seat.Lane) < len(crews) && v.Lanes[seat.Lane].Owner != m {
			crews[seat.Lane] = append(crews[seat.Lane], share(m, AmpleMembers))
		}
	}
	for id, route := range v.Lanes {
		if members := len(crews[id]); route.Owner != nil && takesDoors(route.Owner) && members < AmpleMembers {
			weight := AmpleMembers - members
			if members*max(v.BusyLanes, 1) < ClientConnections { // every direct client's map has the owner then
				weight = AmpleMembers
			}
			crews[id] = append(crews[id], share(route.Owner, weight))
		}
	}
	return crews
}

func takesDoors(m *format.Statement) bool { return m.DoorAddress != "" && m.Condition == format.Ready }

// DoorStandIns are where a lane's clients should go if a door can use none of its crew: to the owner, or to whoever will be the next.
func (v *View) DoorStandIns(id format.LaneID) (nodes []format.NodeID) {
	route := v.Lane(id)
	add := func(node format.NodeID) {
		if i, found := slices.BinarySearchFunc(v.Nodes, node, format.CompareID); found && takesDoors(v.Nodes[i]) && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	for _, m := range []*format.Statement{route.Owner, route.Heir} {
		if m != nil {
			add(m.ID)
		}
	}
	for _, some := range [][]*format.Statement{v.Nodes, v.Unreachable} {
		for _, m := range some {
			if i := slices.IndexFunc(m.Claims, func(c format.Claim) bool { return c.Lane == id && c.Epoch >= route.Epoch }); i >= 0 {
				add(m.Claims[i].Standby)
			}
		}
	}
	return nodes
}

// Unfit reports whether a door's clients would do better at other nodes. It is false of all nodes in an outage of the store.
func (v *View) Unfit() bool {
	if len(v.Nodes) <= 1 {
		// It has lost its peers. If it has lost the store too, or gives way to them, it is the one that is cut off.
		return len(v.Unreachable) > 0 && (v.Fitness.Silent || v.Self.Condition != format.Ready)
	}
	if v.Self.Condition == format.Storeless {
		return v.Fitness.Witnessed
	}
	return v.Self.Condition != format.Ready
}
