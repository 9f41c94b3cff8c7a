package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
)

// This file is who helps an owner with its clients. A node that owns no partitions takes a seat in the
// crew of one lane. Every node works out the same seating from the same statements, and takes only its own seat.
//
// A seat is stated as serving once the node's copy of the lane is current, and only then do maps name it.
// So a member that cannot reach its owner drops out of every node's maps by its own word.

const (
	// maxMembers bounds what an owner feeds. With nine, one of four cores was busy at half a lane's worth.
	maxMembers = 9
	// memberLoad is the least that is worth a member, unless there is a partition for it.
	memberLoad = 1 << 20
	// A member goes to another crew only if the nodes there are this many percent as busy as those it leaves would be.
	reseatPercent = 125
	// It waits so long first, or reseatSoon if that crew has no member. A crew that has lost one usually gets it back.
	reseatAfter, reseatSoon = 15 * time.Second, 2 * time.Second
	// A seat stops serving once its copy has been stale for so long under one owner, or for
	// staleInVacancy in all, which outlasts a takeover.
	staleUnderOwner, staleInVacancy = 500 * time.Millisecond, 2500 * time.Millisecond
)

// seating is what a node knows of its own seat.
type seating struct {
	// fed are the lanes of which it has a current copy.
	fed                         map[format.LaneID]bool
	unfed, neglected, misplaced lasting
	stranded                    bool
}

// SetFed says whether this node's copy of a lane is current.
func (c *Core) SetFed(lane format.LaneID, current bool) {
	c.dirty = c.dirty || current != c.seating.fed[lane]
	if c.seating.fed[lane] = current; !current {
		delete(c.seating.fed, lane)
	}
}

// SetStranded says whether this node has tried in vain to pass appends to the owner in whose crew it is.
func (c *Core) SetStranded(stranded bool) {
	c.dirty, c.seating.stranded = c.dirty || stranded != c.seating.stranded, stranded
}

func (c *Core) hasCrews() bool { return c.local.WriteVersion.Has(format.Crews) }

// takeSeat sets the seat that this node will state.
func (c *Core) takeSeat() {
	s, seat := &c.seating, &c.self.Seat
	crews := c.crews()
	own := func(k *crew) bool { return slices.Contains(k.members, c.self.ID) }
	stays := func(k *crew) bool { return seat.Taken && k.Lane == seat.Lane }
	i := slices.IndexFunc(crews, own)
	if i < 0 || c.self.Condition != format.Ready {
		*seat, s.misplaced = format.Seat{}, lasting{}
		return
	}
	wait := reseatAfter
	if !slices.ContainsFunc(crews, stays) {
		*seat, wait = format.Seat{}, 0
	} else if crews[i].stated == 0 {
		wait = reseatSoon
	}
	if s.misplaced.has(!stays(crews[i]), c.now, wait) {
		*seat, s.misplaced = format.Seat{Taken: true, Lane: crews[i].Lane}, lasting{}
	}
	r, fed := c.lane(seat.Lane), s.fed[seat.Lane]
	unfed := s.unfed.has(!fed, c.now, staleInVacancy)
	neglected := s.neglected.has(!fed && c.held(r) && !r.HandingOver, c.now, staleUnderOwner)
	seat.Serving = !s.stranded && (fed || seat.Serving && !unfed && !neglected)
}

// A crew is a lane that has partitions, and the members that it should have.
type crew struct {
	*laneRecord
	members []format.NodeID
	// stated is how many have their seats there already.
	stated int
}

// burden is the load on each of the crew's nodes, if it had so many more members.
func (k *crew) burden(more int) int64 { return max(k.Load, idleLoad) / int64(1+len(k.members)+more) }

// hasRoom reports whether the lane has work for another member. One quiet partition is served by its owner alone.
func (k *crew) hasRoom() bool {
	return len(k.members) < min(maxMembers, max(len(k.Holdings.Partitions)-1, int(k.Load/memberLoad)))
}

// crews seats the free nodes in proportion to the lanes' loads, and moves as few as it can.
func (c *Core) crews() (crews []*crew) {
	byLane, owners := map[format.LaneID]*crew{}, map[format.NodeID]bool{}
	for i := range c.lanes {
		if r := &c.lanes[i]; len(r.Holdings.Partitions) > 0 {
			byLane[r.Lane], owners[r.owner] = &crew{laneRecord: r}, owners[r.owner] || c.claimed(r)
			crews = append(crews, byLane[r.Lane])
		}
	}
	able := c.ready()
	if !c.hasCrews() || len(crews) == 0 {
		return nil
	}
	var unseated []format.NodeID
	for _, m := range able {
		switch k := byLane[m.Seat.Lane]; {
		case owners[m.ID]:
		case m.Seat.Taken && k != nil && len(k.members) < maxMembers:
			k.members, k.stated = append(k.members, m.ID), k.stated+1
		case len(able) > len(crews): // or else it is about to be handed a lane
			unseated = append(unseated, m.ID)
		}
	}
	for _, id := range unseated {
		if k := neediest(crews); k != nil {
			k.members = append(k.members, id)
		}
	}
	for moves := 0; moves < len(able) && reseatOne(crews); {
		moves++
	}
	return crews
}

// neediest is the crew with room whose nodes are the busiest, or nil.
func neediest(crews []*crew) (found *crew) {
	for _, k := range crews {
		if k.hasRoom() && (found == nil || k.burden(0) > found.burden(0)) {
			found = k
		}
	}
	return found
}

// reseatOne moves a member from the crew that can best spare one to the neediest, if that is worth it.
func reseatOne(crews []*crew) (moved bool) {
	var from *crew
	for _, k := range crews {
		if len(k.members) > 0 && (from == nil || k.burden(-1) < from.burden(-1)) {
			from = k
		}
	}
	to := neediest(crews)
	if from == nil || to == nil || 100*to.burden(0) <= reseatPercent*from.burden(-1) {
		return false
	}
	last := len(from.members) - 1
	if last > 0 && from.members[last] == from.Standby {
		last--
	}
	to.members, from.members = append(to.members, from.members[last]), slices.Delete(from.members, last, last+1)
	return true
}

// serves reports whether maps may name a node as a member of a lane's crew.
func (m *member) serves(lane format.LaneID) bool {
	return m.reachable && m.Condition == format.Ready && !m.Standing.Unvisited && m.Seat.Serving && m.Seat.Lane == lane
}

// preferMember makes one of a lane's members its standby, since that has the lane's data too.
func (c *Core) preferMember(claim *format.Claim) {
	if standby := c.members[claim.Standby]; claim.HandingOver || len(c.balance.receivers) > 0 || standby != nil && standby.serves(claim.Lane) && !standby.inReserve() {
		return
	}
	for _, m := range c.neighbours() {
		if m.serves(claim.Lane) && c.canStandBy(m.ID) && c.now-c.links[m.ID].heardAt <= linkSilence/2 {
			claim.Standby = m.ID
			return
		}
	}
}

// planCrews needs the view's members and its lanes' owners.
func (c *Core) planCrews(v *View) {
	v.Crews = c.hasCrews()
	for _, m := range v.Members {
		if lane := m.Seat.Lane; int(lane) < len(v.Lanes) && c.members[m.ID].serves(lane) && m != v.Lanes[lane].Owner {
			v.Lanes[lane].Crew = append(v.Lanes[lane].Crew, m)
		}
	}
	for i := range v.Lanes {
		route := &v.Lanes[i]
		slices.SortStableFunc(route.Crew, func(a, b *format.Member) int { return cmp.Compare(a.Broker, b.Broker) })
		if route.Owner != nil && route.Owner.Standing.Unvisited && len(route.Crew) == 0 {
			route.Owner = nil // it is about to give the lane up, and clients are better kept waiting
		}
		if len(route.Holdings.Partitions) > 0 {
			v.busyLanes++
		}
	}
}

// InCrew reports whether this node owns a lane, or has its seat there.
func (v *View) InCrew(lane format.LaneID) bool {
	owns := slices.ContainsFunc(v.Self.Claims, func(claim format.Claim) bool { return claim.Lane == lane })
	return owns || v.Self.Seat.Taken && v.Self.Seat.Lane == lane
}
