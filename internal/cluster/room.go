package cluster

import (
	"slices"

	"driftlog/internal/cluster/presence"
	"driftlog/internal/format"
)

// This file keeps groups from a node that has too little memory for them. Their records are part of a lane's state, so an owner or
// a standby cannot leave any out, and any node may come to hold them all. So such a node yields, and is neither.
// Nor does it read for a lane without an owner, since a replica begins with the whole checkpoint.
// A catalog that is too large does the same. The node cannot drop that, but has no memory left for lanes beside it.
//
// It needs witnesses, as an ill node does: half of the nodes that work must have more room, and enough. So the largest
// never yields, and the others come back when no such node is left. Groups are then served, whatever that takes.

// Overfill is how many times its room a node can hold, by what its tail gives up.
const Overfill = 2

// room is what a node knows of the cluster's groups.
type room struct {
	// sizes is each shard's last stated one. It stays while a shard is between owners.
	sizes   [format.Shards]int64
	lacking bool
}

func (c *Core) judgeRoom() {
	if c.local.RoomBytes == 0 {
		return
	}
	c.self.RoomBytes = c.local.RoomBytes
	taken, limit := max(c.groupBytes(), c.local.RoomForCatalog), Overfill*c.self.RoomBytes
	if c.room.lacking { // or groups that come and go would move its lanes each time
		limit = c.self.RoomBytes
	}
	c.room.lacking = taken > limit && c.othersHold(taken)
	// Nodes that stay out for its sake, beyond its reach, cannot be witnesses that it commits nothing. So it offers them no room.
	if c.fitness.Verdict().Stuck && slices.ContainsFunc(c.nodes.All(), func(m *presence.Node) bool { return c.yieldsToUs(m.Statement) && c.nodes.MayBeInCompany(m) }) {
		c.self.RoomBytes = 0
	}
}

func (c *Core) groupBytes() (bytes int64) {
	var stated [format.Shards]bool
	for _, m := range c.nodes.All() {
		for _, size := range m.ShardSizes {
			if id := size.Shard; m.Reachable && (!stated[id] || int64(size.Bytes) > c.room.sizes[id]) { // an owner and its successor may both state one
				stated[id], c.room.sizes[id] = true, int64(size.Bytes)
			}
		}
	}
	for _, size := range c.room.sizes {
		bytes += size
	}
	return bytes
}

func (c *Core) othersHold(bytes int64) bool {
	working, holders := 1, 0
	for _, m := range c.able() {
		if m.ID == c.self.ID {
			continue
		}
		if working++; c.holds(m, bytes) {
			holders++
		}
	}
	// One that came back for another small one's being at work would keep that one at work too.
	return 2*holders >= working || c.room.lacking && (holders > 0 || c.heldBeyondReach(bytes))
}

func (c *Core) holds(m *presence.Node, bytes int64) bool {
	return m.RoomBytes > c.self.RoomBytes && m.RoomBytes >= bytes/Overfill && !m.Unvisited
}

// heldBeyondReach keeps a node out when it is the one that is cut off. A holder that is alone does not count: it has no
// witness if it cannot work, and may be the one that clients have lost. Nor does one that owns no lane, while an owner
// beside it offers no room: it puts nothing, so it would not know that it can commit nothing either.
func (c *Core) heldBeyondReach(bytes int64) bool {
	beyond := func(m *presence.Node) bool { return m.Condition == format.Ready && c.nodes.MayBeInCompany(m) }
	stuck := slices.ContainsFunc(c.nodes.All(), func(m *presence.Node) bool { return len(m.Claims) > 0 && m.RoomBytes == 0 && beyond(m) })
	return slices.ContainsFunc(c.nodes.All(), func(m *presence.Node) bool {
		return c.holds(m, bytes) && beyond(m) && (len(m.Claims) > 0 || !stuck)
	})
}

// yieldsToUs reports whether a neighbour would come back if nodes like this one could not work. So it is still a witness of that.
func (c *Core) yieldsToUs(m *format.Statement) bool {
	return m.Condition == format.Yielding && m.RoomBytes > 0 && m.RoomBytes < c.local.RoomBytes
}
