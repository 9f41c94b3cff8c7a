package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// This file is who serves a partition's readers while it has no owner. Any node can, from a
// replica, and so needs nobody's leave.
//
// Metadata names one leader for readers and writers alike. Writers are best kept waiting for the
// next owner, so a reader is named only once an ordinary change of hands would be over.

const (
	// readersWait is from the failure, as far as that can be told. It leaves the node that is
	// named time to fail too, and another to serve within two seconds of the first failure.
	readersWait = 900 * time.Millisecond
	// prepareAfter spares the store a look for each hand-over.
	prepareAfter = 300 * time.Millisecond
	// allPrepareAfter is for the nodes that serve if the named one fails too. To read a lane from the store can take them over a second.
	// Most takeovers after a kill are over by then.
	allPrepareAfter = 500 * time.Millisecond
)

// A vacancy is a time in which a lane has no owner to send clients to, or none that lasts.
type vacancy struct {
	open bool
	// began is about when the first owner failed, and filled when there last came to be one.
	began  time.Duration
	filled placement.Lasting
	// successor is the first that was next in line.
	successor format.NodeID
	// plannedUntil is how long it passes for a hand-over, if the last owner gave the lane up in good health.
	plannedUntil time.Duration
}

func (c *Core) planReaders(v *routing.View, successors map[format.LaneID]format.NodeID) {
	overdue := false
	for i := range v.Lanes {
		r, route := &c.lanes[i], &v.Lanes[i]
		// An owner that fails at once does not give readers a second wait.
		if r.vacancy.filled.Has(route.Owner != nil, c.now, changeOfHands) {
			r.vacancy.open = false
		} else if route.Owner == nil {
			c.planVacancy(v, r, route, successors[r.Lane])
		}
		inTransit := !v.Delivered(r.Lane)
		route.Overdue = r.transit.Has(inTransit, c.now, timing.Brief) // an adoption takes one put
		route.Prepare = route.Prepare || route.Overdue && c.claims[r.Lane] != nil && c.now-r.transit.Since < changeOfHands

		// The rest is over when its owner has committed a segment or two.
		busy := r.Moving || route.Holdings.CatalogSlots != v.CatalogSlots
		v.Awaited = v.Awaited || inTransit && !route.Overdue || busy && route.Reader == nil && c.now-r.settledAt < readersWait
		overdue = overdue || route.Reader != nil && len(r.Holdings.Partitions) > 0 && c.now-r.vacancy.began < changeOfHands
	}
	// Readers that have waited for one lane do not also wait for the next.
	v.Awaited = v.Awaited && !overdue
}

func (c *Core) planVacancy(v *routing.View, r *laneRecord, route *routing.Route, successor format.NodeID) {
	if !r.vacancy.open {
		r.vacancy.open, r.vacancy.began, r.vacancy.successor = true, c.now-c.unnoticed(r), 0
		if r.transit.Holds { // the readers of what it released have been waiting since then
			r.vacancy.began = min(r.vacancy.began, max(r.transit.Since, c.now-readersWait))
		}
	}
	successor = cmp.Or(successor, r.Standby) // an owner that is giving the lane up still holds it
	r.vacancy.successor = cmp.Or(r.vacancy.successor, successor)
	reader, lasted := c.reader(v, r, successor), c.now-r.vacancy.began
	if lasted >= readersWait {
		route.Reader = reader
	}
	if c.view != nil && c.view.Lane(r.Lane).Owner != nil && c.handedOver(c.view.Lane(r.Lane).Owner.ID) {
		r.vacancy.plannedUntil = c.now + changeOfHands
	}
	if c.now < r.vacancy.plannedUntil {
		route.Heir = reader
	}
	if len(r.Holdings.Partitions) == 0 && v.Delivered(r.Lane) {
		return
	}
	v.Awaited = v.Awaited || lasted < readersWait && len(route.Crew) == 0
	soon := (reader == v.Self || slices.Contains(route.Crew, v.Self)) && lasted >= prepareAfter || len(v.Nodes) <= routing.FewReaders && lasted >= allPrepareAfter
	// A node that has lost all of many others waits for readers to come, as it waits to take their lanes.
	route.Prepare = soon && !c.room.lacking && lasted < readersWait+changeOfHands && (successor == c.self.ID || !c.nodes.Lonely())
}

// handedOver reports whether the node that has just ceased to be a lane's owner did so by plan.
func (c *Core) handedOver(was format.NodeID) bool {
	owner := c.nodes.Node(was)
	return owner != nil && (owner.Condition == format.Leaving || owner.Condition == format.Ready && owner.Reachable)
}

// unnoticed is how long an owner that has just been given up has probably served no reader.
func (c *Core) unnoticed(r *laneRecord) time.Duration {
	if owner := c.nodes.Node(r.owner); c.claimed(r) && !owner.Reachable && !owner.HungUp {
		return min(c.links.Quiet(r.owner), links.Silence)
	}
	return 0
}

// reader is the lane's successor, where writers will want to be. After a second failure it is this
// node, which its clients are known to reach. But hundreds of nodes must not all read one lane,
// so in a large cluster it is one that they agree on.
func (c *Core) reader(v *routing.View, r *laneRecord, successor format.NodeID) *format.Statement {
	few, next := len(v.Nodes) <= routing.FewReaders, c.nodes.Node(successor)
	switch {
	case next != nil && next.Reachable && next.Condition == format.Ready && (successor == r.vacancy.successor || !few):
		return next.Statement
	case c.local.Store.ReadSilence > c.length(store.Silent):
		return nil
	case few && !c.room.lacking:
		return v.Self
	}
	inReach := slices.DeleteFunc(slices.Clone(v.Nodes), func(m *format.Statement) bool {
		if m == v.Self {
			return c.room.lacking
		}
		return m.Condition == format.Leaving || m.Condition == format.Yielding || routing.IsShunned(m)
	})
	if len(inReach) == 0 {
		return v.Self
	}
	return slices.MinFunc(inReach, func(a, b *format.Statement) int {
		return cmp.Compare(format.Mix(a.ID, r.Lane), format.Mix(b.ID, r.Lane))
	})
}

// keepReleased adds the partitions that are between lanes, at the lane that they left.
func (c *Core) keepReleased(places routing.Places) {
	if c.view == nil || !slices.ContainsFunc(c.lanes, func(r laneRecord) bool { return r.Holdings.Moves.Outgoing != nil }) {
		return
	}
	for p, place := range c.view.Places.All() {
		if _, held := places.Of(p); !held && c.lanes[place.Lane].Holdings.Moves.Outgoing != nil {
			place.Released = true
			places.Set(p, place)
		}
	}
}
