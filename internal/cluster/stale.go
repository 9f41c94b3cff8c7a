package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// This file is who keeps up with a stale lane: one whose checkpoints are not being written. A cold
// replica of it has ever more slots to read, and soon more than its readers can wait for. So its owner
// says so, and the nodes that might be asked to serve them read those slots as they come. One that
// comes late borrows what another has read.

const (
	// A lane misses a checkpoint with each new owner, and for each KeepUpInterval that one is late.
	// Owners that come and go therefore hide nothing, and one hand-over or one slow put costs nothing.
	staleMisses = 3
	// maxStale bounds the memory of a node's replicas. It is asked for about FewReaders at most,
	// unless there are far more lanes than nodes.
	maxStale = 32
	// KeepUpInterval is how often such a replica leaps. It then has less to read than a sound lane's cold one.
	KeepUpInterval = 2 * time.Second
	// BorrowAfter is how long since it was last at the end a replica is better off with a peer's image.
	BorrowAfter = 10 * time.Second
)

// inheritMissed is for a lane that this node has just taken.
func (c *Core) inheritMissed(r *laneRecord) {
	r.missedBefore = min(r.MissedCheckpoints, staleMisses) + 1
	c.countMissed(lane.Signs{Lane: r.Lane})
}

func (c *Core) observeCheckpoints() {
	for _, signs := range c.local.Owned {
		c.countMissed(signs)
	}
}

func (c *Core) countMissed(signs lane.Signs) {
	claim := c.claims[signs.Lane]
	if claim == nil {
		return
	}
	missed := int64(signs.CheckpointLate / KeepUpInterval)
	if !signs.Checkpointed {
		missed += int64(c.lane(signs.Lane).missedBefore)
	}
	if stated := uint8(min(missed, staleMisses)); stated != claim.MissedCheckpoints {
		claim.MissedCheckpoints, c.dirty = stated, true
	}
}

// planStale goes by what was last stated, so a lane stays stale while it has no owner.
func (c *Core) planStale(v *routing.View) {
	for i := range c.lanes {
		r := &c.lanes[i]
		hasReaders := len(r.Holdings.Partitions) > 0 || r.Holdings.Moves.Outgoing != nil
		if r.MissedCheckpoints >= staleMisses && hasReaders && !c.room.lacking && c.amongReaders(v, r.Lane) {
			v.Stale = append(v.Stale, r.Lane)
		}
	}
	slices.SortFunc(v.Stale, func(a, b format.LaneID) int { return cmp.Compare(format.Mix(c.self.ID, a), format.Mix(c.self.ID, b)) })
	v.Stale = v.Stale[:min(len(v.Stale), maxStale)]
}

// amongReaders reports whether this node is one of the first FewReaders that [Core.reader] would
// name after the successor, which follows the lane anyway. No segment is thus read by more than those.
func (c *Core) amongReaders(v *routing.View, id format.LaneID) bool {
	own, before := format.Mix(c.self.ID, id), 0
	for i := 0; i < len(v.Nodes) && before < routing.FewReaders; i++ {
		if format.Mix(v.Nodes[i].ID, id) < own {
			before++
		}
	}
	return before < routing.FewReaders
}
