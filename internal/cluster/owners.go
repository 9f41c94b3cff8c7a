package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// This file is who should own what. Every node works it out from the same statements, and acts
// only on its own part, so none plans for the others.

const (
	// A node that must be rid of its lanes serves them while their standbys catch up, but not for
	// longer than this: half of what a node that is leaving has, or what a deserted one can spare.
	leavingWarmUp, desertedWarmUp = 600 * time.Millisecond, 2 * time.Second
	// maxRescuers bounds the nodes that load a lane which none of them can take.
	maxRescuers = 6
)

// An Action is what a node should do about a lane.
type Action uint8

const (
	Ignore   Action = iota
	Follow          // be the standby
	Watch           // take over if the chain stalls
	Take            // the owner has said that it is gone
	Keep            // own it
	HandOver        // hand it to the standby
	Abandon         // stop at once
)

func (r Action) String() string {
	return [...]string{"ignore", "follow", "watch", "take", "keep", "hand over", "abandon"}[r]
}

// A Role is an Action, and what goes with it.
type Role struct {
	Action Action
	// Epoch is the one that the role is about.
	Epoch format.Epoch
	// Patience is how long a watched chain must stall. Zero means that a stall proves nothing yet.
	Patience store.Wait
	// Standby is to be sent the headers of a lane that this node owns.
	Standby format.NodeID
	Shed    Shed
}

// decide sets this node's condition, and what it will do with the lanes that it owns.
func (c *Core) decide() {
	c.judge()
	c.self.Condition = c.condition()
	warmUp, unwilling := map[format.Condition]time.Duration{
		format.Leaving: leavingWarmUp, format.Deserted: desertedWarmUp, format.Yielding: 0, format.Stuck: 0, format.Slow: 0,
	}[c.self.Condition]
	if !unwilling && c.self.Standing.Probation && slices.ContainsFunc(c.possibleStandbys(), func(m *member) bool { return !m.inReserve() }) {
		warmUp, unwilling = desertedWarmUp, true
	}
	overdue := c.unwilling.has(unwilling, c.now, warmUp)
	for _, id := range sortedKeys(c.claims) {
		claim := c.claims[id]
		if !claim.HandingOver && !c.canStandBy(claim.Standby) {
			// With nobody in reach it may be we who are cut off, and the old standby is the one that is warm.
			claim.Standby = cmp.Or(c.chooseStandby(), claim.Standby)
		}
		if !unwilling {
			c.preferMember(claim)
		}
		worthWaiting := c.canStandBy(claim.Standby) && !slices.Contains(c.members[claim.Standby].Warm, id)
		claim.HandingOver = claim.HandingOver || overdue || unwilling && !worthWaiting
	}
	c.rebalance()
	c.takeSeat()
}

func (c *Core) condition() format.Condition {
	joined := c.listed && (len(c.members) == 1 || len(c.neighbours()) > 0 || c.now-c.listedAt > joinWait)
	switch {
	case c.leaving:
		return format.Leaving
	case c.self.Condition == format.Starting && !joined:
		return format.Starting
	case c.storeless():
		return format.Storeless
	case c.outranked():
		return format.Yielding
	case c.unfit():
		return c.health.spell.condition
	}
	return format.Ready
}

// neighbours are the members with which a link works both ways.
func (c *Core) neighbours() (neighbours []*member) {
	for _, id := range sortedKeys(c.links) {
		if m := c.members[id]; m != nil && slices.Contains(m.Hears, c.self.ID) {
			neighbours = append(neighbours, m)
		}
	}
	return neighbours
}

func (c *Core) canStandBy(id format.NodeID) bool {
	return slices.ContainsFunc(c.possibleStandbys(), func(m *member) bool { return m.ID == id })
}

func (c *Core) possibleStandbys() []*member {
	return sparingReserves(slices.DeleteFunc(c.neighbours(), func(m *member) bool { return m.Condition != format.Ready }))
}

// ready are the members that can take a seat, in the order of their ids.
func (c *Core) ready() (ready []*member) {
	for _, id := range sortedKeys(c.members) {
		if m := c.members[id]; m.reachable && m.Condition == format.Ready {
			ready = append(ready, m)
		}
	}
	return ready
}

// able are those of them that can take a lane.
func (c *Core) able() []*member { return sparingReserves(c.ready()) }

// inReserve reports whether a member is to be given a lane only if nobody else can take it.
func (m *member) inReserve() bool {
	return m.Standing.Probation || (m.Standing.Unvisited || m.Standing.Behind) && len(m.Claims) == 0
}

func sparingReserves(members []*member) []*member {
	if slices.ContainsFunc(members, func(m *member) bool { return !m.inReserve() }) {
		return slices.DeleteFunc(members, (*member).inReserve)
	}
	return members
}

// chooseStandby prefers the neighbour with the least to do, then the next after us by id, so
// that nodes which choose at the same moment choose differently.
func (c *Core) chooseStandby() format.NodeID {
	load := map[format.NodeID]int{}
	for _, r := range c.lanes {
		if own := c.claims[r.Lane]; own != nil {
			r.Standby = own.Standby
		}
		load[r.owner]++
		load[r.Standby]++
	}
	// When a node is cut off its links time out one by one, and the last of them are no better than the first.
	candidates := slices.DeleteFunc(c.possibleStandbys(), func(m *member) bool { return c.now-c.links[m.ID].heardAt > linkSilence/2 })
	if len(candidates) == 0 {
		return 0
	}
	return slices.MinFunc(candidates, func(a, b *member) int {
		return cmp.Or(cmp.Compare(load[a.ID], load[b.ID]), cmp.Compare(a.ID-c.self.ID, b.ID-c.self.ID))
	}).ID
}

// claimed reports whether a lane's owner, by its newest statement, still has it.
func (c *Core) claimed(r *laneRecord) bool {
	owner := c.members[r.owner]
	return owner != nil && slices.ContainsFunc(owner.Claims, func(claim format.Claim) bool {
		return claim.Lane == r.Lane && claim.Epoch == r.Epoch
	})
}

// held reports whether a lane's owner is beyond suspicion.
func (c *Core) held(r *laneRecord) bool {
	return c.claimed(r) && c.members[r.owner].reachable && c.members[r.owner].Condition != format.Storeless
}

// successors names, for each lane that is not held, who is next in line: its standby if that is able,
// and otherwise the able node with the fewest lanes. An empty one goes where it would be of use.
func (c *Core) successors() map[format.LaneID]format.NodeID {
	successors := map[format.LaneID]format.NodeID{}
	shares, lonely := c.shares(), c.lonely()
	var hosts *hosts
	if c.followsLoad() {
		hosts = c.newHosts(shares, c.usage())
		hosts.free = slices.DeleteFunc(hosts.free, func(s *share) bool { return s.lanes() > 0 })
	}
	for i := range c.lanes {
		r := &c.lanes[i]
		switch {
		case c.held(r) || len(shares) == 0:
		case slices.ContainsFunc(shares, func(s *share) bool { return s.ID == r.Standby }):
			successors[r.Lane] = r.Standby
		case lonely:
		case r.Holdings.Empty() && hosts != nil && len(hosts.free) > 0:
			successors[r.Lane] = hosts.next().ID
		default:
			successor := slices.MinFunc(shares, func(a, b *share) int {
				return cmp.Or(cmp.Compare(len(a.busy), len(b.busy)), cmp.Compare(a.lanes(), b.lanes()), cmp.Compare(mix(a.ID, r.Lane), mix(b.ID, r.Lane)))
			})
			successors[r.Lane], successor.busy = successor.ID, append(successor.busy, r)
		}
	}
	return successors
}

// lonely reports whether this node has lost all of many members. It is then most likely the one
// that was paused or cut off, and would load every lane in the cluster for nothing. If it is in
// fact the last, it rescues them.
func (c *Core) lonely() bool { return len(c.members) > linksWanted+1 && len(c.neighbours()) == 0 }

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
	ahead := slices.DeleteFunc(c.able(), func(m *member) bool { return mix(m.ID, r.Lane) >= mix(c.self.ID, r.Lane) })
	return len(ahead) < min(1+waits, maxRescuers)
}

func (c *Core) role(r *laneRecord, successor format.NodeID) Role {
	if claim := c.claims[r.Lane]; claim != nil {
		return c.ownersRole(r, claim)
	}
	owner := c.members[r.owner]
	switch {
	case successor != c.self.ID && r.Standby == c.self.ID && !c.leaving:
		return Role{Action: Follow, Epoch: r.Epoch}
	case successor != c.self.ID:
		return Role{}
	case r.stated && owner != nil && !c.claimed(r):
		return Role{Action: Take, Epoch: r.Epoch}
	case !c.expectsUs(owner):
		return Role{Action: Watch, Epoch: r.Epoch}
	case r.Holdings != unknownHoldings && r.Holdings.Empty() && !c.hasArrival(r):
		return Role{Action: Watch, Epoch: r.Epoch, Patience: emptyPatience}
	case owner != nil && (owner.hungUp || owner.reachable && r.stated):
		return Role{Action: Watch, Epoch: r.Epoch, Patience: shortPatience}
	}
	return Role{Action: Watch, Epoch: r.Epoch, Patience: longPatience}
}

// hasArrival reports whether a release waits for a lane to adopt it. Its readers wait too, so the
// lane is watched as if it held something. An owner that lives, but cannot hear of that, is no use to them.
func (c *Core) hasArrival(r *laneRecord) bool {
	return slices.ContainsFunc(c.lanes, func(source laneRecord) bool { return source.awaits(r) })
}

// awaits reports whether a lane has made a release that another has yet to adopt.
func (r *laneRecord) awaits(to *laneRecord) bool { return r.awaitsIn(to.Lane, to.Holdings) }

func (r *laneRecord) awaitsIn(to format.LaneID, theirs *format.Holdings) bool {
	release := r.Holdings.Moves.Outgoing
	return release != nil && release.Lane == to && !theirs.Moves.HasAdopted(format.LaneSlot{Lane: r.Lane, At: release.At})
}

func (c *Core) ownersRole(r *laneRecord, claim *format.Claim) Role {
	role := Role{Action: Keep, Epoch: claim.Epoch, Standby: claim.Standby}
	if c.balance.from == r.Lane {
		role.Shed = c.balance.shed
	}
	switch {
	case r.Epoch > claim.Epoch || c.local.Store.Silence > c.length(giveUpSilence),
		claim.HandingOver && c.health.lag >= c.length(stuckLag),
		c.self.Condition == format.Slow && c.now-c.unwilling.since >= slowHandOver:
		role.Action = Abandon
	case claim.HandingOver:
		role.Action = HandOver
	}
	return role
}

// mix is a hash of two numbers that every node agrees on.
func mix[A, B ~uint64 | ~int32](a A, b B) uint64 {
	x := uint64(a) ^ (uint64(b)+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
