package placement

import (
	"cmp"
	"time"
)

// This file is how much load an owner takes on one lane, when it could have two lanes' shares of the bill.

const (
	// With fewer than leastCores, a node has none to spare for another's share.
	leastCores = 2
	// An owner is strained if its processors are busy, or it holds appends back, for strainedPercent of a [SteadyAfter].
	// A break in holding back takes away breakWeight times its length.
	strainedPercent, breakWeight = 80, 2
	// What it has learnt from that doubles after each learntLife.
	learntLife = time.Hour
)

// Carries is the load that a node with so many processors may have on one lane. It is 0 for one that takes only a lane's worth.
func Carries(processors float64) int64 {
	if processors < leastCores {
		return 0
	}
	return rated(processors, DefaultLaneLoad)
}

// A Capacity lowers what a node says that it carries to half of any load that has strained it. An overrun owner commits
// less than it is offered, so its meter alone might never show that its lane is too full. This opens
// no lane beyond the [Ceiling]. The zero Capacity is ready for use.
type Capacity struct {
	// began and computed are of the present span.
	began, computed, last, held time.Duration
	// learnt is 0 until the node has been strained.
	learnt   int64
	learntAt time.Duration
	// Until excusedUntil, strain teaches it nothing.
	excusedUntil time.Duration
}

// An Effort is how a node is doing at one moment.
type Effort struct {
	// Load is that of its lanes, or 0 if none has been measured.
	Load int64
	// Computed is all the processor time that it has used, divided by its processors.
	Computed time.Duration
	// HoldsBack says that appends wait, and not for the store's sake.
	HoldsBack bool
}

// TookOver says that the node has become the owner of a lane that had this load. What its clients have saved up meanwhile would strain
// any node, and says nothing of what this one carries. See journal/kestrel-through-doors.md.
func (c *Capacity) TookOver(now time.Duration, load int64) {
	if load >= DefaultLaneLoad {
		c.excusedUntil = now + backlogsEnd
	}
}

// Tick is called many times a second with what [Carries] gives, and returns what the node is to state.
func (c *Capacity) Tick(now time.Duration, carries int64, e Effort) int64 {
	if passed := min(now-c.last, MeterInterval); e.HoldsBack && e.Load > 0 && now >= c.excusedUntil {
		c.held += passed
	} else {
		c.held = max(0, c.held-breakWeight*passed)
	}
	c.last = now
	strained := 100*c.held >= strainedPercent*SteadyAfter
	if span := now - c.began; span >= SteadyAfter {
		strained = strained || e.Load > 0 && 100*(e.Computed-c.computed) >= strainedPercent*span
		c.began, c.computed = now, e.Computed
	}
	if strained && now >= c.excusedUntil {
		c.learnt, c.learntAt, c.held = min(cmp.Or(c.learnt, carries), max(e.Load/2, DefaultLaneLoad)), now, 0
	} else if now-c.learntAt >= learntLife {
		c.learnt, c.learntAt = min(2*c.learnt, carries), now
	}
	return min(carries, cmp.Or(c.learnt, carries))
}
