package cluster

import (
	"cmp"
	"slices"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/presence"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

// This file is who follows a lane, so as to take it over at once. Its owner names two nodes: the standby, which is the best heir, and a second.
//
// A busy lane's state has every producer of every partition, and takes seconds to load. Where some node is always failing, the standby
// is often new or gone. The second is a member, and stays for as long as its seat, so it is warm meanwhile. See journal/second-heirs.md.

// heirs is what an owner remembers of a lane's followers.
type heirs struct {
	// inherited came with the lane. standby is as of the last plan, and stoodBy since when that one has been warm.
	inherited, standby format.NodeID
	stoodBy            placement.Lasting
}

// heirOf is the follower that should take a lane now: one that is able, then warm, then has the fewer busy lanes.
func (c *Core) heirOf(claim *format.Claim) format.NodeID {
	standby, second := c.nodes.Node(claim.Standby), c.nodes.Node(claim.Second)
	switch {
	case !isAble(second):
		return claim.Standby
	case !isAble(standby):
		return claim.Second
	case !claim.HandingOver && isWarmOn(second, claim) && (!isWarmOn(standby, claim) || busyLanes(second) < busyLanes(standby)):
		return claim.Second
	}
	return claim.Standby
}

func isAble(m *presence.Node) bool { return m != nil && m.Reachable && m.Condition == format.Ready }

func isWarmOn(m *presence.Node, claim *format.Claim) bool {
	return isAble(m) && slices.Contains(m.Warm, claim.Lane)
}

func busyLanes(m *presence.Node) (busy int) {
	for _, claim := range m.Claims {
		busy += oneIf(!claim.Holdings.Empty())
	}
	return busy
}

func (r *laneRecord) isFollowedBy(id format.NodeID) bool { return id == r.Standby || id == r.Second }

// outlasting is the follower that is left when a node takes the lane, or 0. It has all but the last few slots, and so goes on following.
func (c *Core) outlasting(r *laneRecord, owner format.NodeID) format.NodeID {
	left := r.Second
	if left == owner {
		left = r.Standby
	}
	if !isAble(c.nodes.Node(left)) {
		return 0
	}
	return left
}

// keepStandby is for one of this node's lanes, which it may want to be rid of.
func (c *Core) keepStandby(claim *format.Claim, unwilling bool) {
	// One that came with the lane may have no link to this node yet.
	beingDialled := isAble(c.nodes.Node(claim.Standby)) && claim.Standby == c.lane(claim.Lane).heirs.inherited && c.now-c.theft.ownedAt < timing.PeerAnswer
	if claim.HandingOver || beingDialled && !c.canStandBy(claim.Standby) {
		return
	}
	if c.canStandBy(claim.Second) && (!c.canStandBy(claim.Standby) || unwilling && c.heirOf(claim) == claim.Second) {
		claim.Standby = claim.Second
	} else if !c.canStandBy(claim.Standby) {
		// With nobody in reach it may be we who are cut off, and the old standby is the one that is warm.
		claim.Standby = cmp.Or(c.chooseStandby(), claim.Standby)
	}
	if !unwilling {
		c.chooseHeir(claim)
	}
}

// keepSecond comes after all that may have changed the standby. A member is made to load the lane only once the standby is warm, and likely
// to stay: in a large cluster a reserve may come, and make that one the second. Any former follower that is still warm will do meanwhile.
func (c *Core) keepSecond(claim *format.Claim) {
	h, standby := &c.lane(claim.Lane).heirs, c.nodes.Node(claim.Standby)
	former := h.standby
	if former != claim.Standby {
		h.standby, h.stoodBy = claim.Standby, placement.Lasting{}
	}
	if len(c.nodes.Neighbours()) == 0 && claim.Second != claim.Standby {
		return // it may be we who are cut off
	}
	seated := func(m *presence.Node) bool { return m.Seat.Taken && m.Seat.Lane == claim.Lane }
	members := slices.DeleteFunc(c.possibleStandbys(), func(m *presence.Node) bool { return m == standby || !serves(m, claim.Lane) })
	wait := reseatAfter
	if len(members) == 0 || len(c.seating.reserves) < lanesPerReserve || standby == c.reserveOf(claim.Lane) {
		wait = 0
	}
	settled := h.stoodBy.Has(isWarmOn(standby, claim), c.now, wait)

	var fit []*presence.Node
	for _, m := range [...]*presence.Node{c.nodes.Node(claim.Second), c.nodes.Node(former)} {
		if isAble(m) && m != standby && (m.ID == claim.Second || isWarmOn(m, claim)) && (!settled || seated(m)) {
			fit = append(fit, m)
		}
	}
	if len(fit) == 0 && settled {
		fit = slices.DeleteFunc(members, func(m *presence.Node) bool { return !c.links.Fresh(m.ID) || c.links.Signs(m.ID).Late })
	}
	if claim.Second = 0; len(fit) > 0 && !claim.Holdings.Empty() {
		// Its headers cost nothing within a zone.
		rank := func(m *presence.Node) int {
			return 8*oneIf(!isWarmOn(m, claim)) + 4*oneIf(!seated(m)) + 2*oneIf(!c.sharesZone(m)) + oneIf(len(m.Claims)+len(m.Warm) > 0)
		}
		claim.Second = slices.MinFunc(fit, func(a, b *presence.Node) int { return rank(a) - rank(b) }).ID
	}
}

func (c *Core) canStandBy(id format.NodeID) bool {
	return slices.ContainsFunc(c.possibleStandbys(), func(m *presence.Node) bool { return m.ID == id })
}

func (c *Core) possibleStandbys() []*presence.Node {
	return slices.DeleteFunc(c.nodes.Neighbours(), func(m *presence.Node) bool { return m.Condition != format.Ready })
}

// chooseStandby prefers the neighbour with the least to do, then one in another zone, then the next after us by id, so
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
	candidates := slices.DeleteFunc(c.possibleStandbys(), func(m *presence.Node) bool { return !c.links.Fresh(m.ID) })
	if len(candidates) == 0 {
		return 0
	}
	return slices.MinFunc(candidates, func(a, b *presence.Node) int {
		return cmp.Or(cmp.Compare(load[a.ID], load[b.ID]), oneIf(c.sharesZone(a))-oneIf(c.sharesZone(b)), cmp.Compare(a.ID-c.self.ID, b.ID-c.self.ID))
	}).ID
}

// chooseHeir makes a lane's standby a reserve, or else one of its members, since that has the lane's data too.
// Any node in another zone comes before either: a lane that loses both has to be read from the store, by hundreds of gets.
func (c *Core) chooseHeir(claim *format.Claim) {
	if len(c.balance.receivers) > 0 {
		return
	}
	reserve := c.reserveOf(claim.Lane)
	fit := slices.DeleteFunc(c.possibleStandbys(), func(m *presence.Node) bool {
		present := m.ID == claim.Standby
		return !present && !c.links.Fresh(m.ID) || m != reserve && (!serves(m, claim.Lane) && c.sharesZone(m) || !present && c.links.Signs(m.ID).Late)
	})
	rank := func(m *presence.Node) int {
		stranger := m != reserve && !serves(m, claim.Lane)
		return 32*oneIf(c.sharesZone(m)) + 16*oneIf(stranger) + 8*oneIf(m != reserve) +
			4*oneIf(m.ID != claim.Standby) + 2*oneIf(m.ID != claim.Second) + oneIf(len(m.Claims)+len(m.Warm) > 0)
	}
	if len(fit) > 0 {
		claim.Standby = slices.MinFunc(fit, func(a, b *presence.Node) int {
			return cmp.Or(rank(a)-rank(b), cmp.Compare(format.Mix(a.ID, claim.Lane), format.Mix(b.ID, claim.Lane)))
		}).ID
	}
}
