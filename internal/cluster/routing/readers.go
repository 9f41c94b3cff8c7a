package routing

import (
	"cmp"
	"slices"

	"driftlog/internal/format"
)

// FewReaders is the most nodes of which each may read a lane from the store for its own clients.
const FewReaders = 8

// Server is where to send a partition's clients: to its owner, or else to a node that will serve
// its readers. It may be nil. First is the lane on which the catalog put the partition.
func (v *View) Server(p format.Partition, first format.LaneID) (server *format.Statement, leaderEpoch int32) {
	place, known := v.Places.Of(p)
	if !known {
		return v.readerOfUnknown(first), -1
	}
	if route := v.Lane(place.Lane); !place.Released || route.Overdue {
		return cmp.Or(route.Owner, route.Reader), place.LeaderEpoch
	}
	return nil, place.LeaderEpoch
}

// Interim is where to send the clients of a partition that a planned change has left without an owner for a moment, or nil.
// That node holds their appends. Some clients fail them if they are told that there is no leader.
func (v *View) Interim(p format.Partition) (interim *format.Statement, leaderEpoch int32) {
	place, known := v.Places.Of(p)
	if !known {
		return nil, -1
	}
	return cmp.Or(v.Lane(place.Lane).Owner, v.Lane(place.Lane).Heir), place.LeaderEpoch
}

// readerOfUnknown is for a partition whose owner failed before this node heard that it had it.
func (v *View) readerOfUnknown(first format.LaneID) *format.Statement {
	reader := v.Lane(first).Reader
	for i := 0; reader == nil && i < len(v.Lanes); i++ {
		if route := &v.Lanes[i]; route.Overdue {
			reader = cmp.Or(route.Owner, route.Reader)
		} else if route.Holdings == UnknownHoldings {
			reader = route.Reader
		}
	}
	return reader
}

// Unowned reports whether any node may serve a partition's readers, and at which lane to start looking for it.
func (v *View) Unowned(p format.Partition, first format.LaneID) (from format.LaneID, unowned bool) {
	place, known := v.Places.Of(p)
	switch route := v.Lane(place.Lane); {
	case !known:
		return first, v.readerOfUnknown(first) != nil
	case place.Released:
		return place.Lane, route.Overdue
	default:
		return place.Lane, route.Reader != nil
	}
}

// Lenders are the peers that keep up with a stale lane, or did before this node came.
func (v *View) Lenders(id format.LaneID) []*format.Statement {
	peers := slices.DeleteFunc(slices.Clone(v.Nodes), func(m *format.Statement) bool { return m.ID == v.Self.ID })
	slices.SortFunc(peers, func(a, b *format.Statement) int { return cmp.Compare(format.Mix(a.ID, id), format.Mix(b.ID, id)) })
	return peers[:min(len(peers), FewReaders)]
}
