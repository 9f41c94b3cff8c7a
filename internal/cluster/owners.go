package cluster

import (
	"slices"
	"time"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/presence"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// This file is who should own what. Every node works it out from the same statements, and acts
// only on its own part, so none plans for the others.

const (
	// LeaveWithin is how long a node that is leaving has for its lanes to find new owners. For up to half of that it
	// serves them while their standbys catch up.
	LeaveWithin = 1200 * time.Millisecond
	// slowHandOver is how long a slow node may take over its last puts, before it leaves them to its heir.
	slowHandOver = 1500 * time.Millisecond
	// maxRescuers bounds the nodes that load a lane which none of them can take.
	maxRescuers = 6
)

// decide sets this node's condition, and what it will do with the lanes that it owns.
func (c *Core) decide() {
	c.judgeRoom()
	verdict := c.fitness.Verdict()
	c.self.Condition, c.self.Unvisited, c.self.Shut = c.condition(verdict), verdict.Unvisited, verdict.Shut
	c.judgeTheft()
	c.self.Crowding = max(c.local.Crowding, c.theft.shed)
	warmUp, unwilling := map[format.Condition]time.Duration{
		format.Leaving: LeaveWithin / 2, format.Yielding: 0, format.Stuck: 0, format.Slow: 0,
	}[c.self.Condition]
	overdue := c.unwilling.Has(unwilling, c.now, warmUp)
	for _, id := range sortedKeys(c.claims) {
		claim := c.claims[id]
		c.keepStandby(claim, unwilling)
		worthWaiting := c.canStandBy(claim.Standby) && !slices.Contains(c.nodes.Node(claim.Standby).Warm, id)
		claim.HandingOver = claim.HandingOver || overdue || unwilling && !worthWaiting
	}
	c.rebalance()
	c.relieve()
	for _, id := range sortedKeys(c.claims) {
		c.keepSecond(c.claims[id])
	}
	c.takeSeat()
}

// HoldBack keeps a node that is starting from getting ready, and so from taking any work, or lets it go on.
func (c *Core) HoldBack(held bool) { c.heldBack, c.dirty = held, true }

func (c *Core) condition(verdict fitness.Verdict) format.Condition {
	switch {
	case c.leaving:
		return format.Leaving
	case c.self.Condition == format.Starting && (c.heldBack || !c.nodes.Joined()):
		return format.Starting
	case verdict.Storeless:
		return format.Storeless
	case c.nodes.Outranked(c.self.Condition == format.Yielding, c.local.Serving), c.room.lacking:
		return format.Yielding
	}
	return verdict.Condition
}

// able are the nodes that can take a lane or a seat, in the order of their ids.
func (c *Core) able() []*presence.Node {
	able := make([]*presence.Node, 0, len(c.nodes.All()))
	for _, m := range c.nodes.All() {
		if isAble(m) {
			able = append(able, m)
		}
	}
	return able
}

// successors are for the lanes that are not held.
func (c *Core) successors(snapshot *placement.Snapshot) map[format.LaneID]format.NodeID {
	for i := range c.lanes {
		snapshot.Lanes[i].Standby = c.heirOf(&c.lanes[i].Claim)
	}
	return snapshot.Successors(c.nodes.Lonely())
}

// claimed reports whether a lane's owner, by its newest statement, still has it.
func (c *Core) claimed(r *laneRecord) bool {
	owner := c.nodes.Node(r.owner)
	return owner != nil && slices.ContainsFunc(owner.Claims, func(claim format.Claim) bool {
		return claim.Lane == r.Lane && claim.Epoch == r.Epoch
	})
}

// held reports whether a lane's owner is beyond suspicion.
func (c *Core) held(r *laneRecord) bool {
	return c.claimed(r) && c.nodes.Node(r.owner).Reachable && c.nodes.Node(r.owner).Condition != format.Storeless && !c.forsaken(r)
}

// forsaken reports whether a follower need not wait for the last of an owner's neighbours to lose it.
func (c *Core) forsaken(r *laneRecord) bool {
	owner := c.nodes.Node(r.owner)
	return r.isFollowedBy(c.self.ID) && c.links.Overdue(r.owner) && c.claimed(r) && !owner.Behind && c.nodes.LostByAllButOne(owner)
}

// rescues reports whether this node is to act as a lane's successor because no other has. Nodes may
// know different things of a lane whose owner is gone, and each then leave it to another. So the
// rescuers are chosen by nothing but who is able, on which they come to agree. The successor may also be
// unable to read the lane, and so may a rescuer: there are two at first, and more as time passes.
func (c *Core) rescues(r *laneRecord) bool {
	if c.held(r) || c.self.Condition != format.Ready {
		r.heldAt = c.now
	}
	waits := int((c.now - r.heldAt) / c.length(rescueAfter))
	if waits == 0 {
		return false
	}
	ahead := slices.DeleteFunc(c.able(), func(m *presence.Node) bool { return format.Mix(m.ID, r.Lane) >= format.Mix(c.self.ID, r.Lane) })
	return len(ahead) < min(1+waits, maxRescuers)
}

func (c *Core) role(r *laneRecord, successor format.NodeID) routing.Role {
	if claim := c.claims[r.Lane]; claim != nil {
		return c.ownersRole(r, claim)
	}
	owner := c.nodes.Node(r.owner)
	switch {
	case successor != c.self.ID && r.isFollowedBy(c.self.ID) && !c.leaving && !c.room.lacking:
		return routing.Role{Action: routing.Follow, Epoch: r.Epoch, Missed: c.links.Has(r.owner) && !c.links.Fresh(r.owner) && !r.Holdings.Empty()}
	case successor != c.self.ID:
		return routing.Role{}
	case r.stated && owner != nil && !c.claimed(r):
		return routing.Role{Action: routing.Take, Epoch: r.Epoch}
	case !c.nodes.ExpectsUs(owner):
		return routing.Role{Action: routing.Watch, Epoch: r.Epoch}
	case owner != nil && owner.HungUp && !owner.Behind && c.nodes.LostAlone(owner):
		return routing.Role{Action: routing.Take, Epoch: r.Epoch, Lost: true}
	case r.Holdings != routing.UnknownHoldings && r.Holdings.Empty() && !c.hasArrival(r):
		return routing.Role{Action: routing.Watch, Epoch: r.Epoch, Patience: emptyPatience}
	case c.forsaken(r):
		return routing.Role{Action: routing.Take, Epoch: r.Epoch, Lost: true}
	case owner != nil && (owner.HungUp || owner.Reachable && r.stated):
		return routing.Role{Action: routing.Watch, Epoch: r.Epoch, Patience: ShortPatience}
	case owner != nil && !owner.Behind && c.nodes.LostAlone(owner):
		return c.roleOnSuspicion(r)
	}
	return routing.Role{Action: routing.Watch, Epoch: r.Epoch, Patience: LongPatience}
}

// roleOnSuspicion is for an owner that was on time, and has fallen silent to all its neighbours. If it lives, it has stalled or is about to yield.
// Its standby knows how punctual it was, and so does not ask the chain. A takeover is safe at any time: see journal/suspicion.md.
func (c *Core) roleOnSuspicion(r *laneRecord) routing.Role {
	timesSilence := r.isFollowedBy(c.self.ID) && c.claimed(r) && !c.links.Has(r.owner) && c.links.Quiet(r.owner) < links.WireSilence
	switch {
	case timesSilence && c.links.Overdue(r.owner):
		return routing.Role{Action: routing.Take, Epoch: r.Epoch, Lost: true}
	case timesSilence && c.isWarm(r.Lane): // a look at the chain might be under way when the time is up
		return routing.Role{Action: routing.Follow, Epoch: r.Epoch}
	}
	return routing.Role{Action: routing.Watch, Epoch: r.Epoch, Patience: ShortPatience}
}

// hasArrival reports whether a release waits for a lane to adopt it. Its readers wait too, so the
// lane is watched as if it held something. An owner that lives, but cannot hear of that, is no use to them.
func (c *Core) hasArrival(r *laneRecord) bool {
	return slices.ContainsFunc(c.lanes, func(source laneRecord) bool { return source.awaits(r) })
}

// awaits reports whether a lane has made a release that another has yet to adopt.
func (r *laneRecord) awaits(to *laneRecord) bool {
	return r.Holdings.Moves.Awaits(r.Lane, to.Lane, to.Holdings.Moves)
}

func (c *Core) ownersRole(r *laneRecord, claim *format.Claim) routing.Role {
	role := routing.Role{Action: routing.Keep, Epoch: claim.Epoch, Standby: claim.Standby, Inherited: r.heirs.inherited}
	if !claim.HandingOver { // whoever is sent the seal takes the lane
		role.Second = claim.Second
	}
	switch {
	case r.Epoch > claim.Epoch || c.fitness.Verdict().Storeless && c.local.Store.Silence > c.length(store.GiveUp),
		claim.HandingOver && c.fitness.Verdict().Stuck,
		c.self.Condition == format.Slow && (c.now-c.unwilling.Since >= slowHandOver || c.fitness.Verdict().Far):
		role.Action = routing.Abandon
	case claim.HandingOver:
		role.Action = routing.HandOver
	}
	return role
}
