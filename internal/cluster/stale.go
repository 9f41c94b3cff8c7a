package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// This file is who keeps up with a stale lane: one whose checkpoints are not being written. A cold
// mirror of it has ever more slots to read, and soon more than its readers can wait for. So its owner
// says so, and the nodes that might be asked to serve them read those slots as they come. One that
// comes late borrows what another has read.

const (
	// A lane misses a checkpoint with each new owner, and for each missAfter that one is late.
	// Owners that come and go therefore hide nothing, and one hand-over or one slow put costs nothing.
	missAfter   = 2 * time.Second
	staleMisses = 3
	// maxStale bounds the memory of a node's mirrors. It is asked for about fewReaders at most,
	// unless there are far more lanes than nodes.
	maxStale = 32
	// KeepUpInterval is how often such a mirror leaps. It then has less to read than a sound lane's cold one.
	KeepUpInterval = 2 * time.Second
	// BorrowAfter is how long since it was last at the end a mirror is better off with a peer's image.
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
	if claim == nil || !c.local.WriteVersion.Has(format.MissedCheckpoints) {
		return
	}
	missed := int64(signs.CheckpointLate / missAfter)
	if !signs.Checkpointed {
		missed += int64(c.lane(signs.Lane).missedBefore)
	}
	if stated := uint8(min(missed, staleMisses)); stated != claim.MissedCheckpoints {
		claim.MissedCheckpoints, c.dirty = stated, true
	}
}

// planStale goes by what was last stated, so a lane stays stale while it has no owner.
func (c *Core) planStale(v *View) {
	for i := range c.lanes {
		r := &c.lanes[i]
		hasReaders := len(r.Holdings.Partitions) > 0 || r.Holdings.Moves.Outgoing != nil
		if r.MissedCheckpoints >= staleMisses && hasReaders && c.amongReaders(v, r.Lane) {
			v.Stale = append(v.Stale, r.Lane)
		}
	}
	slices.SortFunc(v.Stale, func(a, b format.LaneID) int { return cmp.Compare(mix(c.self.ID, a), mix(c.self.ID, b)) })
	v.Stale = v.Stale[:min(len(v.Stale), maxStale)]
}

// amongReaders reports whether this node is one of the first fewReaders that [Core.reader] would
// name after the successor, which follows the lane anyway. No segment is thus read by more than those.
func (c *Core) amongReaders(v *View, id format.LaneID) bool {
	own, before := mix(c.self.ID, id), 0
	for i := 0; i < len(v.Members) && before < fewReaders; i++ {
		if mix(v.Members[i].ID, id) < own {
			before++
		}
	}
	return before < fewReaders
}

// Lenders are the peers that keep up with a stale lane, or did before this node came.
func (v *View) Lenders(id format.LaneID) []*format.Member {
	peers := slices.DeleteFunc(slices.Clone(v.Members), func(m *format.Member) bool { return m.ID == v.Self.ID })
	slices.SortFunc(peers, func(a, b *format.Member) int { return cmp.Compare(mix(a.ID, id), mix(b.ID, id)) })
	return peers[:min(len(peers), fewReaders)]
}
