package forward

import (
	"slices"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

// Routes are what a node knows of the cluster at one moment. They never change, and can be compared.
type Routes interface {
	Destination(format.Partition) Destination
	// Forwards reports whether this node may hold appends, and pass them to others.
	Forwards() bool
	// Lingers is Forwards for an append that [lane.Append.Lingers], at a node that is being stopped.
	Lingers() bool
	// Holds reports whether a node that lingers is to pass nothing on yet. Only its hand-over shows that the store is still quick
	// enough for an ack to come before the exit. If that is late, what has waited can be refused, but what has been sent would be stored twice.
	Holds() bool
	// Reaches reports whether some node is known to hear from this one.
	Reaches(format.NodeID) bool
	// Retired reports whether a node is being stopped, and has handed over all that it had.
	Retired(format.NodeID) bool
	// Seat is the owner in whose crew this node is a member, or nil.
	Seat() *format.Statement
	// Expected are the nodes that appends are likely to go to, now or after a failure.
	Expected() []*format.Statement
}

// A Destination is where a partition's appends go. Owner is nil if that is nowhere for now.
type Destination struct {
	Owner       *format.Statement
	Here        bool
	Lane        format.LaneID
	Epoch       format.Epoch
	LeaderEpoch int32
	// Placeless says that every lane has an owner, and none has the partition.
	Placeless bool
}

// same leaves out the leader epoch, which an owner may raise. It answers all that it has been sent in any case.
func (d Destination) same(other Destination) bool {
	return d.Owner != nil && other.Owner != nil && d.Owner.ID == other.Owner.ID && d.Lane == other.Lane && d.Epoch == other.Epoch
}

// ViewRoutes are the Routes that follow from a view.
type ViewRoutes struct {
	*routing.View
	// Lingering says that the node is being stopped, and has time to see an append through.
	Lingering bool
}

func (v ViewRoutes) Forwards() bool { return v.Self.Condition == format.Ready && !v.Fitness.Refusing }

func (v ViewRoutes) Lingers() bool {
	return v.Lingering && v.Able > 0 && !v.Fitness.Refusing
}

func (v ViewRoutes) Holds() bool { return v.Lingers() && !v.Forwards() && !v.HandedOver() }

func (v ViewRoutes) Reaches(id format.NodeID) bool { return v.node(id) != nil }

func (v ViewRoutes) Retired(id format.NodeID) bool {
	m := v.node(id)
	return m != nil && m.Condition == format.Leaving && len(m.Claims) == 0
}

func (v ViewRoutes) node(id format.NodeID) *format.Statement {
	if i, found := slices.BinarySearchFunc(v.Nodes, id, format.CompareID); found {
		return v.Nodes[i]
	}
	return nil
}

// Destination goes by this node's own claims first: it serves a lane until it lets go, even once others are not sent there.
func (v ViewRoutes) Destination(p format.Partition) Destination {
	place, known := v.Partition(p)
	if !known {
		return Destination{Placeless: len(v.Lanes) > 0 && !slices.ContainsFunc(v.Lanes, func(r routing.Route) bool { return r.Owner == nil })}
	}
	route := v.Lane(place.Lane)
	to := Destination{Lane: place.Lane, Epoch: route.Holdings.AsOf.Epoch, LeaderEpoch: place.LeaderEpoch}
	if route.Role.Action == routing.Keep {
		to.Owner, to.Here = v.Self, true
	} else if route.Owner != nil && route.Owner.ID != v.Self.ID {
		to.Owner = route.Owner
	}
	return to
}

func (v ViewRoutes) Seat() *format.Statement {
	if !v.Self.Seat.Taken {
		return nil
	}
	return v.Lane(v.Self.Seat.Lane).Owner
}

// Expected are the owner and the standby of each lane in whose crew this node is.
func (v ViewRoutes) Expected() (expected []*format.Statement) {
	for i, route := range v.Lanes {
		if route.Owner == nil || len(route.Holdings.Partitions) == 0 || !v.InCrew(format.LaneID(i)) {
			continue
		}
		expected = append(expected, route.Owner)
		for _, claim := range route.Owner.Claims {
			if standby := v.node(claim.Standby); standby != nil && claim.Lane == format.LaneID(i) {
				expected = append(expected, standby)
			}
		}
	}
	return slices.DeleteFunc(expected, func(m *format.Statement) bool { return m.ID == v.Self.ID })
}
