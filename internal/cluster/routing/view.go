// Package routing says where each partition, group and client belongs, by one node's picture of the cluster. It is pure.
//
// A [View] is that picture at one moment. Package cluster makes each, and none ever changes, so it is read without a lock.
// It is a hint: it may be stale, and nothing that is acknowledged depends on it.
//
// # Where to start
//
//	view.go      the nodes, the lanes, and each partition's place
//	map.go       which nodes of each crew one client is sent to
//	readers.go   where readers go while a lane has no owner
//	deputy.go    where groups go
//	role.go      what this node is to do about a lane
package routing

import (
	"slices"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/format"
)

// A View is what follows from a node's picture of the cluster. It never changes.
type View struct {
	// Serial is higher than that of any earlier view.
	Serial uint64
	Self   *format.Statement
	// Brokers are the nodes that clients may be sent to, by broker id.
	Brokers []*format.Statement
	// Silent are the broker ids of nodes on which clients may be waiting in vain: those that are
	// slow or unvisited, or gone or cut off alone, and were not seen to leave or to hang up.
	Silent []int32
	// Nodes are all that this node knows of and can reach, by id. Unreachable are the rest,
	// with its former neighbours first, because not all their heartbeats may be read.
	Nodes, Unreachable []*format.Statement
	// Beating are those of Unreachable whose heartbeats show them to be alive.
	Beating []*format.Statement
	// Joined says that the node has looked for the others, and has reached some or given them their time.
	Joined bool
	Lanes  []Route
	// Able counts the nodes that can take a lane.
	Able int
	// CatalogSlots is the longest catalog that any node has seen.
	CatalogSlots int64
	// Changing says that some lane or partition is changing hands just now.
	Changing bool
	// Awaited says that some partition's clients will soon be sent somewhere, and are best kept waiting.
	Awaited bool
	// Stale are the lanes that lack a recent checkpoint, and whose replicas this node is to keep up.
	Stale []format.LaneID
	// Layout is what the catalog needs to open lanes and place new partitions. Open asks this node to open them.
	Layout catalog.Layout
	Open   bool
	// Shares is how much of the cluster's bill for puts this node may spend, on its OwnLanes that are busy.
	Shares   float64
	OwnLanes int

	// Alert says that this node is to look for others through the store. Pulse asks this node's lanes to, and Knock for one to be written.
	Alert, Pulse, Knock bool
	// Sought are those of Unreachable whose heartbeats are to be read meanwhile.
	Sought []format.NodeID
	// Fitness is what the node makes of its own work.
	Fitness fitness.Verdict
	// LacksRoom says that the node yields to others, because they can hold the cluster's groups and catalog and it cannot.
	LacksRoom bool
	// Dial are the peers to keep a connection to.
	Dial []*format.Statement

	// Places has those that are between lanes too. It is shared between views.
	Places Places
	// BusyLanes counts those that have partitions.
	BusyLanes int
}

// DoubtsCatalog reports whether a node that has so many of the catalog's slots, and last read on
// at an earlier view, should do so again. A node that has gone may have written one and told nobody.
// In a large cluster its neighbours find that out, and then state it.
func (v *View) DoubtsCatalog(slots int64, earlier *View) bool {
	if len(v.Nodes) > FewReaders && len(earlier.Nodes) > FewReaders {
		return v.CatalogSlots > slots || !slices.Equal(earlier.Self.Hears, v.Self.Hears)
	}
	return v.CatalogSlots > slots || len(v.Nodes) != len(earlier.Nodes)
}

// AllHaveRead reports whether every node that is ready, and in reach, has so many of the catalog's slots.
func (v *View) AllHaveRead(slots int64) bool {
	return !slices.ContainsFunc(v.Nodes, func(m *format.Statement) bool { return m.Condition == format.Ready && m.CatalogSlots < slots })
}

// OwnMembers counts the members of the lanes that this node owns.
func (v *View) OwnMembers() (members int) {
	for _, route := range v.Lanes {
		if route.Owner != nil && route.Owner.ID == v.Self.ID {
			members += len(route.Crew)
		}
	}
	return members
}

// UnknownHoldings are those of a lane of which nothing has been stated.
var UnknownHoldings = &format.Holdings{AsOf: format.Position{Epoch: format.NoEpoch}}

// A Route is where one lane is.
type Route struct {
	// Owner is nil if clients have nowhere to go for now.
	Owner *format.Statement
	// Crew are the members that serve its clients, by broker id. They go on doing so while it changes hands.
	Crew  []*format.Statement
	Epoch format.Epoch
	// Holdings are the newest known, which may be from an earlier epoch.
	Holdings *format.Holdings
	Role     Role
	// Shed is what this node, if it is the owner, should move to other lanes.
	Shed placement.Shed
	// Reader serves the lane's readers from the store, once it has had no Owner for too long.
	// Prepare asks this node to get ready for that.
	Reader  *format.Statement
	Prepare bool
	// Heir is the node to which the lane is being handed over, while it has no Owner.
	Heir *format.Statement
	// Overdue says that the lane's last release has waited too long to be adopted.
	Overdue bool
}

// Lane returns a lane's route, even if the lane is not known.
func (v *View) Lane(id format.LaneID) Route {
	if int(id) < len(v.Lanes) {
		return v.Lanes[id]
	}
	return Route{Epoch: format.NoEpoch, Holdings: UnknownHoldings}
}

// PlacedSlots is how much of the catalog each of the first so many lanes has committed.
func (v *View) PlacedSlots(lanes int) int64 {
	placed := int64(1<<63 - 1)
	for id := range format.LaneID(lanes) {
		placed = min(placed, v.Lane(id).Holdings.CatalogSlots)
	}
	return placed
}

// Partition says where a partition was last said to be. A leader epoch is only ever one that an
// owner has stated, because a client that has seen too high a one ignores the truth.
func (v *View) Partition(p format.Partition) (Place, bool) {
	place, known := v.Places.Of(p)
	return place, known && !place.Released
}

// Leader is the owner of a partition's lane, or nil. The leader epoch is -1 if the partition is not known.
func (v *View) Leader(p format.Partition) (owner *format.Statement, leaderEpoch int32) {
	if place, known := v.Partition(p); known {
		return v.Lane(place.Lane).Owner, place.LeaderEpoch
	}
	return nil, -1
}

// Settled reports whether no new owner is worth waiting for.
func (v *View) Settled() bool { return !v.Changing || v.Able == 0 }

// HandedOver reports whether a node that is leaving may go.
func (v *View) HandedOver() bool { return len(v.Self.Claims) == 0 && v.Settled() }

// Delivered reports whether a lane has no release that is still to be adopted.
func (v *View) Delivered(id format.LaneID) bool {
	moves := v.Lane(id).Holdings.Moves
	return !slices.ContainsFunc(moves.Destinations(), func(to format.LaneID) bool { return moves.Awaits(id, to, v.Lane(to).Holdings.Moves) })
}

// Unused reports whether a lane is known to hold nothing, and to have no part in a move.
func (v *View) Unused(id format.LaneID) bool {
	holdings := v.Lane(id).Holdings
	return holdings != UnknownHoldings && holdings.Empty() && v.Delivered(id) && len(v.Arrivals(id)) == 0
}

// Arrivals are where to read the committed releases that a lane has yet to adopt.
func (v *View) Arrivals(to format.LaneID) (due []format.LaneSlot) {
	for i, route := range v.Lanes {
		if moves := route.Holdings.Moves; moves.Awaits(format.LaneID(i), to, v.Lane(to).Holdings.Moves) {
			due = append(due, format.LaneSlot{Lane: format.LaneID(i), At: moves.Outgoing.At})
		}
	}
	return due
}

// IsShunned reports whether clients are to be kept from a node that may yet answer them.
func IsShunned(m *format.Statement) bool {
	return m.Condition == format.Slow || m.Unvisited
}

// InCrew reports whether this node owns a lane, or has its seat there, or is a deputy.
func (v *View) InCrew(lane format.LaneID) bool {
	owns := slices.ContainsFunc(v.Self.Claims, func(claim format.Claim) bool { return claim.Lane == lane })
	return owns || v.Self.Seat.Taken && v.Self.Seat.Lane == lane || slices.Contains(v.Lane(lane).Crew, v.Self)
}
