package fitness

import (
	"slices"
	"time"
)

// Nodes that share a crowded machine, or have the same small quota, are all short of processor. Each of their delays then
// swings by several times from one window to the next, and none of them would do another's work better.

// timerJitter is what the ticks of a window may be overdue in all, with processors to spare.
const timerJitter = 50 * time.Millisecond

// crowding has the Stalled of the last windows, the newest first. A node stalls only while it has work, so one window proves no plenty.
type crowding struct {
	own, others [2 * slowAt / lateWeight]time.Duration
}

// observeCrowding is for the end of a window. Owners count by themselves too, since nodes with little work may never use up a quota.
func (j *Judge) observeCrowding() {
	all := j.usual(func(n Neighbour) time.Duration { return n.Stalled + 1 })
	owners := j.usual(func(n Neighbour) time.Duration { return (n.Stalled + 1) * time.Duration(oneIf(n.Owns)) })
	push(j.crowding.own[:], j.signs.Stalled)
	push(j.crowding.others[:], max(all, owners))
}

// exceeds reports whether a node that stalls for so much of a window is shorter of processor than its neighbours.
func (c *crowding) exceeds(stalled time.Duration) bool {
	return over(stalled, slices.Max(c.others[:]), stalledMargin)
}

// shared is for how long anything may have waited in the last window, for a shortage that the neighbours have too.
func (c *crowding) shared() time.Duration {
	return max(min(c.own[0], lateFactor*slices.Max(c.others[:]))-timerJitter, 0)
}

func (c *crowding) worst() time.Duration { return slices.Max(c.own[:]) }

// push puts a figure first, and drops the last.
func push[T any](figures []T, newest T) {
	copy(figures[1:], figures)
	figures[0] = newest
}
