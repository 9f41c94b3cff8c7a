package cluster

import (
	"slices"
	"time"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// This file is what the core tells its [fitness.Judge], at each tick.

func (c *Core) judge(awake time.Duration) {
	work := fitness.Work{
		Awake: awake, Overdue: max(0, awake-TickInterval), Store: c.local.Store, Moved: c.local.Moved, Computed: c.local.Computed,
		Clients: c.local.Clients, Ready: c.self.Condition == format.Ready, Named: c.isNamed(), Owns: worksAsOwner(len(c.claims), c.self.Seat),
		Pressed: c.local.Pressed, Queued: c.local.Queued, Refused: c.local.Refused,
		Reading: max(c.local.Reading, c.local.ReadingLive, c.coldFor()), ReadingLive: c.local.ReadingLive, Flushing: c.local.Flushing,
	}
	if heard := work.Clients.Heard; heard != "" {
		c.links.Send(links.Everyone, links.Message{Heard: heard})
	}
	for _, claim := range c.claims {
		work.Committing += c.lanes[claim.Lane].pace.Committing
		work.Coordinates = work.Coordinates || claim.Holdings.Shards != 0
	}
	var oldest lane.Signs
	for _, l := range c.local.Owned {
		if work.HoldsBack = work.HoldsBack || l.HoldsBack; l.Undecided > oldest.Undecided {
			oldest = l
		}
	}
	work.Undecided, work.UndecidedBytes = oldest.Undecided, oldest.Bytes
	if seat := c.self.Seat; seat.Taken {
		r := c.lane(seat.Lane)
		work.Seat = fitness.Seat{
			Taken: true, Fed: c.seating.fed[seat.Lane], Stranded: c.seating.stranded,
			Owned: c.view.Lane(seat.Lane).Owner != nil, Held: c.held(r) && !r.HandingOver,
		}
	}
	c.fitness.Tick(c.now, work, c.company())
	verdict := c.fitness.Verdict()
	c.dirty = c.dirty || verdict.CallSelf != c.view.Fitness.CallSelf || verdict.Unvisited != c.view.Fitness.Unvisited                                      // readers are waiting
	c.dirty = c.dirty || verdict.Storeless != c.view.Fitness.Storeless || verdict.Silent != c.view.Fitness.Silent || verdict.Probe != c.view.Fitness.Probe // writers are
}

// worksAsOwner is false of a node with a seat. Its lanes have no partitions, so it is judged as the member that it is.
func worksAsOwner(lanes int, seat format.Seat) bool { return lanes > 0 && !seat.Taken }

func (c *Core) company() fitness.Company {
	company, seat := fitness.Company{Nodes: len(c.view.Nodes), Heir: c.heir()}, c.self.Seat
	for _, m := range c.view.Nodes {
		switch {
		case m.ID == c.self.ID:
		case m.Condition == format.Slow:
			if company.Slow++; m.ID < c.self.ID {
				company.SlowAhead++
			}
		case m.Condition == format.Stuck:
			if company.Stuck++; m.ID < c.self.ID {
				company.StuckAhead++
			}
		}
	}
	for _, m := range c.nodes.Neighbours() {
		if m.Condition == format.Ready || c.yieldsToUs(m.Statement) {
			company.Neighbours = append(company.Neighbours, fitness.Neighbour{
				Signs: c.links.Signs(m.ID), Owns: worksAsOwner(len(m.Claims), m.Seat),
				Leads: seat.Taken && c.lane(seat.Lane).owner == m.ID, Follows: m.Seat.Taken && c.claims[m.Seat.Lane] != nil,
			})
		}
	}
	return company
}

// heir is the least of those that stand by for this node's busy lanes.
func (c *Core) heir() fitness.Heir {
	least, some := fitness.Reserve, false
	for id, claim := range c.claims {
		if claim.Holdings.Empty() {
			continue
		}
		m := c.nodes.Node(claim.Standby)
		if m == nil || !c.canRelieve(m) || !slices.Contains(m.Warm, id) {
			return fitness.NoHeir
		}
		if some = true; m != c.reserveOf(id) {
			least = fitness.Standby
		}
	}
	return least * fitness.Heir(oneIf(some))
}

// coldFor is how long this node has been trying to catch up with some lane.
func (c *Core) coldFor() time.Duration {
	cold := false
	for i, route := range c.view.Lanes {
		action := route.Role.Action
		cold = cold || (action == routing.Follow || action == routing.Watch || action == routing.Take) && !c.isWarm(format.LaneID(i)) &&
			!c.view.CannotStandBy(format.LaneID(i), c.local.MaxPartitions)
	}
	if !c.cold.Has(cold, c.now, 0) {
		return 0
	}
	return c.now - c.cold.Since
}

// isNamed reports whether maps send clients to this node, or would if it were visited.
func (c *Core) isNamed() bool {
	for i, route := range c.view.Lanes {
		near := 0
		for _, m := range route.Crew {
			if m.Zone == c.self.Zone && m.Seat.Taken && int(m.Seat.Lane) == i {
				near++
			}
		}
		serves := c.claims[format.LaneID(i)] != nil && near < routing.AmpleMembers && !route.Holdings.Empty()
		if serves || slices.Contains(route.Crew, c.view.Self) {
			return true
		}
	}
	return c.self.Seat.Serving
}
