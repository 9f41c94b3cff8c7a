package forward

import (
	"slices"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
)

// Routes are what a node knows of the cluster at one moment. They never change, and can be compared.
type Routes interface {
	Destination(format.Partition) Destination
	// Forwards reports whether this node may hold appends, and pass them to others.
	Forwards() bool
	// Shared reports whether a producer's batches may have come through more than one node.
	Shared() bool
	// Reaches reports whether some node is known to hear from this one.
	Reaches(format.NodeID) bool
	// Seat is the owner in whose crew this node is a member, or nil.
	Seat() *format.Member
	// Expected are the nodes that appends are likely to go to, now or after a failure.
	Expected() []*format.Member
}

// A Destination is where a partition's appends go. Owner is nil if that is nowhere for now.
type Destination struct {
	Owner       *format.Member
	Here        bool
	Lane        format.LaneID
	Epoch       format.Epoch
	LeaderEpoch int32
}

// same leaves out the leader epoch, which an owner may raise. It answers all that it has been sent in any case.
func (d Destination) same(other Destination) bool {
	return d.Owner != nil && other.Owner != nil && d.Owner.ID == other.Owner.ID && d.Lane == other.Lane && d.Epoch == other.Epoch
}

// ViewRoutes are the Routes that follow from a view.
type ViewRoutes struct{ *cluster.View }

func (v ViewRoutes) Forwards() bool { return v.Crews && v.Self.Condition == format.Ready }

// Shared does not wait for crews, since another node may hear first that the write version has been raised.
func (v ViewRoutes) Shared() bool { return len(v.Members)+len(v.Unreachable) > 1 }

func (v ViewRoutes) Reaches(id format.NodeID) bool { return v.member(id) != nil }

func (v ViewRoutes) member(id format.NodeID) *format.Member {
	if i, found := slices.BinarySearchFunc(v.Members, id, format.CompareID); found {
		return v.Members[i]
	}
	return nil
}

// Destination goes by this node's own claims first: it serves a lane until it lets go, even once others are not sent there.
func (v ViewRoutes) Destination(p format.Partition) Destination {
	place, known := v.Partition(p)
	if !known {
		return Destination{}
	}
	route := v.Lane(place.Lane)
	to := Destination{Lane: place.Lane, Epoch: route.Holdings.AsOf.Epoch, LeaderEpoch: place.LeaderEpoch}
	if route.Role.Action == cluster.Keep {
		to.Owner, to.Here = v.Self, true
	} else if route.Owner != nil && route.Owner.ID != v.Self.ID {
		to.Owner = route.Owner
	}
	return to
}

func (v ViewRoutes) Seat() *format.Member {
	if !v.Self.Seat.Taken {
		return nil
	}
	return v.Lane(v.Self.Seat.Lane).Owner
}

// Expected are the owner and the standby of each lane in whose crew this node is.
func (v ViewRoutes) Expected() (expected []*format.Member) {
	for i, route := range v.Lanes {
		if route.Owner == nil || len(route.Holdings.Partitions) == 0 || !v.InCrew(format.LaneID(i)) {
			continue
		}
		expected = append(expected, route.Owner)
		for _, claim := range route.Owner.Claims {
			if standby := v.member(claim.Standby); standby != nil && claim.Lane == format.LaneID(i) {
				expected = append(expected, standby)
			}
		}
	}
	return slices.DeleteFunc(expected, func(m *format.Member) bool { return m.ID == v.Self.ID })
}
