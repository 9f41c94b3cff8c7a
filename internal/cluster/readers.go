package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
)

// This file is who serves a partition's readers while it has no owner. Any node can, from a
// [fold.Mirror], and so needs nobody's leave.
//
// Metadata names one leader for readers and writers alike. Writers are best kept waiting for the
// next owner, so a reader is named only once an ordinary change of hands would be over.

const (
	// readersWait is from the failure, as far as that can be told. It leaves the node that is
	// named time to fail too, and another to serve within two seconds of the first failure.
	readersWait = 900 * time.Millisecond
	// prepareAfter spares the store a mirror for each hand-over.
	prepareAfter = 300 * time.Millisecond
	// transitWait is readersWait for a release. An adoption takes one put.
	transitWait = 500 * time.Millisecond
	// fewReaders is the most members of which each may mirror a lane for its own clients.
	fewReaders = 8
)

// A vacancy is a time in which a lane has no owner to send clients to, or none that lasts.
type vacancy struct {
	open bool
	// began is about when the first owner failed, and filled when there last came to be one.
	began  time.Duration
	filled lasting
	// successor is the first that was next in line.
	successor format.NodeID
}

func (c *Core) planReaders(v *View, successors map[format.LaneID]format.NodeID) {
	overdue := false
	for i := range v.Lanes {
		r, route := &c.lanes[i], &v.Lanes[i]
		// An owner that fails at once does not give readers a second wait.
		if r.vacancy.filled.has(route.Owner != nil, c.now, changeOfHands) {
			r.vacancy.open = false
		} else if route.Owner == nil {
			c.planVacancy(v, r, route, successors[r.Lane])
		}
		inTransit := !v.Delivered(r.Lane)
		route.Overdue = r.transit.has(inTransit, c.now, transitWait)
		route.Mirror = route.Mirror || route.Overdue && c.claims[r.Lane] != nil && c.now-r.transit.since < changeOfHands

		// The rest is over when its owner has committed a segment or two.
		busy := r.Moving || route.Holdings.CatalogSlots != v.CatalogSlots
		v.Awaited = v.Awaited || inTransit && !route.Overdue || busy && route.Reader == nil && c.now-r.settledAt < readersWait
		overdue = overdue || route.Reader != nil && len(r.Holdings.Partitions) > 0 && c.now-r.vacancy.began < changeOfHands
	}
	// Readers that have waited for one lane do not also wait for the next.
	v.Awaited = v.Awaited && !overdue
}

func (c *Core) planVacancy(v *View, r *laneRecord, route *Route, successor format.NodeID) {
	if !r.vacancy.open {
		r.vacancy.open, r.vacancy.began, r.vacancy.successor = true, c.now-c.unnoticed(r), 0
	}
	successor = cmp.Or(successor, r.Standby) // an owner that is giving the lane up still holds it
	r.vacancy.successor = cmp.Or(r.vacancy.successor, successor)
	reader, lasted := c.reader(v, r, successor), c.now-r.vacancy.began
	if lasted >= readersWait {
		route.Reader = reader
	}
	if len(r.Holdings.Partitions) == 0 && v.Delivered(r.Lane) {
		return
	}
	v.Awaited = v.Awaited || lasted < readersWait && len(route.Crew) == 0
	soon := (reader == v.Self || slices.Contains(route.Crew, v.Self)) && lasted >= prepareAfter || len(v.Members) <= fewReaders && lasted >= readersWait
	// A node that has lost all of many others waits for readers to come, as it waits to take their lanes.
	route.Mirror = soon && lasted < readersWait+changeOfHands && (successor == c.self.ID || !c.lonely())
}

// unnoticed is how long an owner that has just been given up has probably served no reader.
func (c *Core) unnoticed(r *laneRecord) time.Duration {
	if owner := c.members[r.owner]; c.claimed(r) && !owner.reachable && !owner.hungUp {
		return linkSilence
	}
	return 0
}

// reader is the lane's successor, where writers will want to be. After a second failure it is this
// node, which its clients are known to reach. But hundreds of nodes must not all mirror one lane,
// so in a large cluster it is one that they agree on.
func (c *Core) reader(v *View, r *laneRecord, successor format.NodeID) *format.Member {
	few, next := len(v.Members) <= fewReaders, c.members[successor]
	switch {
	case next != nil && next.reachable && next.Condition == format.Ready && (successor == r.vacancy.successor || !few):
		return next.Member
	case c.local.Store.ReadSilence > c.length(storelessSilence):
		return nil
	case few:
		return v.Self
	}
	inReach := slices.DeleteFunc(slices.Clone(v.Members), func(m *format.Member) bool {
		return m != v.Self && (m.Condition == format.Leaving || isShunned(m))
	})
	return slices.MinFunc(inReach, func(a, b *format.Member) int { return cmp.Compare(mix(a.ID, r.Lane), mix(b.ID, r.Lane)) })
}

// keepReleased adds the partitions that are between lanes, at the lane that they left.
func (c *Core) keepReleased(places map[format.Partition]Place) {
	if c.view == nil || !slices.ContainsFunc(c.lanes, func(r laneRecord) bool { return r.Holdings.Moves.Outgoing != nil }) {
		return
	}
	for p, place := range c.view.places {
		if _, held := places[p]; !held && c.lanes[place.Lane].Holdings.Moves.Outgoing != nil {
			place.released = true
			places[p] = place
		}
	}
}

// Server is where to send a partition's clients: to its owner, or else to a node that will serve
// its readers. It may be nil. First is the lane on which the catalog put the partition.
func (v *View) Server(p format.Partition, first format.LaneID) (server *format.Member, leaderEpoch int32) {
	place, known := v.places[p]
	if !known {
		return v.readerOfUnknown(first), -1
	}
	if route := v.Lane(place.Lane); !place.released || route.Overdue {
		return cmp.Or(route.Owner, route.Reader), place.LeaderEpoch
	}
	return nil, place.LeaderEpoch
}

// readerOfUnknown is for a partition whose owner failed before this node heard that it had it.
func (v *View) readerOfUnknown(first format.LaneID) *format.Member {
	reader := v.Lane(first).Reader
	for i := 0; reader == nil && i < len(v.Lanes); i++ {
		if route := &v.Lanes[i]; route.Overdue {
			reader = cmp.Or(route.Owner, route.Reader)
		} else if route.Holdings == unknownHoldings {
			reader = route.Reader
		}
	}
	return reader
}

// Unowned reports whether any node may serve a partition's readers, and at which lane to start looking for it.
func (v *View) Unowned(p format.Partition, first format.LaneID) (from format.LaneID, unowned bool) {
	place, known := v.places[p]
	switch route := v.Lane(place.Lane); {
	case !known:
		return first, v.readerOfUnknown(first) != nil
	case place.released:
		return place.Lane, route.Overdue
	default:
		return place.Lane, route.Reader != nil
	}
}
