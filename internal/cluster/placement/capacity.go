package placement

import (
	"cmp"
	"time"
)

// This file is how much load an owner takes on one lane. Its cores give a first rating, and what comes of its work corrects that both ways.
// Only demand does. Strain under a load that the owner has carried before is its own trouble, or a backlog. See journal/demand-alone.md.

const (
	// With fewer than leastCores, a node has none to spare for another's share.
	leastCores = 2
	// An owner is strained if its processors are busy, or it holds appends back, for strainedPercent of a [SteadyAfter].
	// A break in holding back takes away breakWeight times its length.
	strainedPercent, breakWeight = 80, 2
	// One that uses up to sparePercent of its processors has room for a failure's backlog. Its link may not, so
	// it is spared a split only up to splitPercent of its rating, and a move to a lighter lane, which costs no share, up to evenedPercent.
	sparePercent, splitPercent, evenedPercent = 60, 200, 150
	// A load has risen if it is risenPercent of an earlier one.
	risenPercent = 110
	// Strain that has gone on for unrelievedFor has outlasted any backlog, and no hand-over has cured it. The load has crept up to the owner's limit.
	unrelievedFor = time.Minute
	// What a node has learnt from strain doubles after each learntLife.
	learntLife = time.Hour
)

// Carries is the load that a node with so many processors may have on one lane. It is 0 for one that takes only a lane's worth.
func Carries(processors float64) int64 {
	if processors < leastCores {
		return 0
	}
	return rated(processors, DefaultLaneLoad)
}

// A Capacity lowers what a node says that it carries to half of any demand that has outgrown it. An overrun owner commits
// less than it is offered, so its meter alone might never show that its lane is too full. This opens
// no lane beyond the [Ceiling]. The zero Capacity is ready for use.
type Capacity struct {
	span       span
	last, held time.Duration
	// These are of the last span. catchesUp says that the node committed more than its load.
	busy, catchesUp bool
	strained        Lasting
	// taxedSpans counts the last that have left it no processor to spare.
	taxedSpans int
	// proven is the most that it has carried without strain, or has taken over. It is new to that until inheritedUntil.
	proven         int64
	inheritedUntil time.Duration
	// learnt is 0 until a demand has outgrown the node.
	learnt   int64
	learntAt time.Duration
}

// A span is the present [SteadyAfter].
type span struct {
	// These are as it began.
	began, computed time.Duration
	load            int64
	// surplus is the bytes that have been committed beyond the load.
	surplus  float64
	heldBack bool
}

func (s *span) catchesUp(now time.Duration, load int64) bool {
	return 100*s.surplus > (risenPercent-100)*float64(load)*(now-s.began).Seconds()
}

// An Effort is how a node is doing at one moment.
type Effort struct {
	// Load is that of its lanes, or 0 if none has been measured. Committing is what they take in just now, backlogs included.
	Load, Committing int64
	// Computed is all the processor time that it has used, divided by its processors.
	Computed time.Duration
	// HoldsBack says that appends wait, and not for the store's sake. Shared says that most other owners are strained too.
	HoldsBack, Shared bool
	// Robbed says that its host gives it less than other nodes get. It then learns nothing.
	Robbed bool
}

// TookOver says that the node has become the owner of a lane that had this load. What its clients have saved up meanwhile would strain
// any node, and says nothing of what this one carries. See journal/kestrel-through-doors.md.
func (c *Capacity) TookOver(now time.Duration, load int64) {
	if load >= DefaultLaneLoad {
		c.proven, c.inheritedUntil = max(c.proven, load), now+backlogsEnd
	}
}

// Taxed reports whether the node's load, and no backlog, leaves it short of processor for a failure.
func (c *Capacity) Taxed() bool { return c.taxedSpans > 1 }

// Tick is called many times a second with what [Carries] gives, and returns what the node is to state.
func (c *Capacity) Tick(now time.Duration, carries int64, e Effort) int64 {
	passed := min(now-c.last, MeterInterval)
	if c.last = now; e.HoldsBack && e.Load > 0 {
		c.held, c.span.heldBack = min(c.held+passed, SteadyAfter), true
	} else {
		c.held = max(0, c.held-breakWeight*passed)
	}
	if c.span.surplus += float64(e.Committing-e.Load) * passed.Seconds(); now-c.span.began >= SteadyAfter {
		c.endSpan(now, e)
	}
	if c.outgrown(now, e) {
		c.learnt, c.learntAt = min(cmp.Or(c.learnt, carries), max(e.Load/2, DefaultLaneLoad)), now
		c.held, c.busy = 0, false
	} else if now-c.learntAt >= learntLife {
		c.learnt, c.learntAt = min(2*c.learnt, carries), now
	}
	return min(carries, cmp.Or(c.learnt, carries))
}

func (c *Capacity) endSpan(now time.Duration, e Effort) {
	length, used := now-c.span.began, 100*(e.Computed-c.span.computed)
	c.busy = e.Load > 0 && used >= strainedPercent*length
	c.catchesUp = c.span.catchesUp(now, e.Load)
	if c.taxedSpans++; e.Load == 0 || e.Robbed || used < sparePercent*length || c.catchesUp || now < c.inheritedUntil {
		c.taxedSpans = 0
	}
	if !c.busy && !c.span.heldBack {
		c.proven = max(c.proven, min(c.span.load, e.Load))
	}
	c.span = span{began: now, computed: e.Computed, load: e.Load}
}

// outgrown reports whether the node is strained by demand. An owner that is overrun may commit no more than it did, or less. So may one
// that is starved, but not most owners at once.
func (c *Capacity) outgrown(now time.Duration, e Effort) bool {
	strained := e.Load > 0 && !e.Robbed && (c.busy || 100*c.held >= strainedPercent*SteadyAfter)
	unrelieved, isNew := c.strained.Has(strained, now, unrelievedFor), now < c.inheritedUntil
	catchesUp := c.catchesUp || c.span.catchesUp(now, e.Load)
	return strained && !isNew && (100*e.Load > risenPercent*c.proven || (e.Shared || unrelieved) && !catchesUp)
}

// doubted reports whether some owner has been outgrown below its rating.
func (s *Snapshot) doubted() bool { return s.Carries < s.rated() }

// spares reports whether this node can keep a load that is over its rating. A move would stall its partitions for nothing.
func (s *Snapshot) spares(load, percent int64) bool {
	return !s.Taxed && !s.doubted() && 100*load < min(percent*s.Carries, evenedPercent*rated(mostCores, s.LaneLoad))
}
