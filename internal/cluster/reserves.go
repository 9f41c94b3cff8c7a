package cluster

import (
	"slices"

	"driftlog/internal/cluster/placement"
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
	lanesPerReserve = placement.LanesPerReserve
	// A failed node is usually back within unseatAfter. Only then does a member give up its seat to become a reserve.
	unseatAfter = 2 * reseatAfter
)

// keepReserves gives each full row of lanes one of the unseated nodes, and returns the rest. A row keeps the one that stands by there.
// It reports the rows that are still without one.
func (c *Core) keepReserves(crews []*crew, free int, unseated []member) (rest []member, lacking int) {
	wanted := max(0, min(len(crews)/lanesPerReserve, free-routing.AmpleMembers*len(crews)))
	rows := slices.Collect(slices.Chunk(crews[:wanted*lanesPerReserve], lanesPerReserve))
	if wanted > 0 && wanted == len(crews)/lanesPerReserve {
		rows[wanted-1] = crews[(wanted-1)*lanesPerReserve:] // the last row takes the odd lanes too
	}
	for _, anyone := range []bool{false, true} {
		rows = slices.DeleteFunc(rows, func(row []*crew) bool {
			i := slices.IndexFunc(unseated, func(m member) bool {
				standsBy := slices.ContainsFunc(row, func(k *crew) bool { return k.Standby == m.id })
				return (standsBy || anyone) && (m.id != c.self.ID || c.mayBeReserve())
			})
			if i >= 0 {
				for _, k := range row {
					k.reserve = unseated[i].id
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

func (c *Core) sharesZone(m *presence.Node) bool { return m.Zone == c.self.Zone }

// reserveOf is for a lane of this node's, and nil if it has none. It borrows another row's if its own is in this zone.
func (c *Core) reserveOf(lane format.LaneID) *presence.Node {
	own := c.nodes.Node(c.seating.reserves[lane])
	for i := 0; own != nil && i < len(c.lanes); i++ {
		if m := c.nodes.Node(c.seating.reserves[format.LaneID((int(lane)+i)%len(c.lanes))]); m != nil && !c.sharesZone(m) {
			return m
		}
	}
	return own
}
