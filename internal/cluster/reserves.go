package cluster

import (
	"slices"

	"driftlog/internal/cluster/presence"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

// This file is who takes a lane over in a large cluster. A member has about as much work as an owner, so one that became the owner would
// hold the whole lane up until its clients had left, and they would then crowd its mates. So for every few lanes one node takes no seat, and is
// the standby of them all. It has no clients, and neither has an owner, so an owner's failure moves none. The next node to come becomes the next reserve.
//
// Lanes without a reserve have members for standbys. See journal/reserves.md.

const (
	// lanesPerReserve is how many lanes' headers a reserve folds, and how many lanes' producers it holds.
	lanesPerReserve = 4
	// A failed node is usually back within unseatAfter. Only then does a member give up its seat to become a reserve.
	unseatAfter = 2 * reseatAfter
)

// keepReserves gives each full row of lanes one of the unseated nodes, and returns the rest. A row keeps the one that stands by there.
// It reports the rows that are still without one.
func (c *Core) keepReserves(crews []*crew, free int, unseated []format.NodeID) (rest []format.NodeID, lacking int) {
	wanted := max(0, min(len(crews)/lanesPerReserve, free-routing.AmpleMembers*len(crews)))
	rows := slices.Collect(slices.Chunk(crews[:wanted*lanesPerReserve], lanesPerReserve))
	for _, anyone := range []bool{false, true} {
		rows = slices.DeleteFunc(rows, func(row []*crew) bool {
			i := slices.IndexFunc(unseated, func(id format.NodeID) bool {
				standsBy := slices.ContainsFunc(row, func(k *crew) bool { return k.Standby == id })
				return (standsBy || anyone) && (id != c.self.ID || c.mayBeReserve())
			})
			if i >= 0 {
				for _, k := range row {
					k.reserve = unseated[i]
				}
				unseated = slices.Delete(unseated, i, i+1)
			}
			return i >= 0
		})
	}
	return unseated, len(rows)
}

// mayBeReserve is false of a node that may be ill, since with no clients nothing would show that before it had taken a lane.
func (c *Core) mayBeReserve() bool { return !c.fitness.InDoubt() && !c.local.ShortOfMemory }

// chooseHeir makes a lane's standby its reserve, or else one of its members, since that has the lane's data too.
func (c *Core) chooseHeir(claim *format.Claim) {
	if claim.HandingOver || len(c.balance.receivers) > 0 {
		return
	}
	ready := func(m *presence.Node) bool {
		return c.canStandBy(m.ID) && (m.ID == claim.Standby || c.links.Fresh(m.ID))
	}
	if reserve := c.reserveOf(claim.Lane); reserve != nil && ready(reserve) {
		claim.Standby = reserve.ID
		return
	}
	if standby := c.nodes.Node(claim.Standby); standby != nil && serves(standby, claim.Lane) {
		return
	}
	for _, m := range c.nodes.Neighbours() {
		if serves(m, claim.Lane) && ready(m) && !c.links.Signs(m.ID).Late {
			claim.Standby = m.ID
			return
		}
	}
}

// reserveOf is nil if the lane has none.
func (c *Core) reserveOf(lane format.LaneID) *presence.Node {
	return c.nodes.Node(c.seating.reserves[lane])
}
