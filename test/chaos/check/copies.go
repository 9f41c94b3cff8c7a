package check

import (
	"time"

	"driftlog/test/chaos/history"
)

// This file judges the answers of nodes that do not own a partition, when they say that it has no more events.

// copyBound is how far behind docs/failover.md lets a member be.
const copyBound = 600 * time.Millisecond

// A lag is an answer that left out an event which had been known of for too long. Its Asked is when that became known.
type lag struct {
	history.Entry
	promise Promise
	bound   time.Duration
}

// listed takes the end that ListOffsets gave.
func (p *partition) listed(e history.Entry) {
	if p.listedBy == nil {
		p.listedBy = map[string]highWater{}
	}
	ends := p.listedBy[e.Node]
	ends.raise(e.At, e.Offset)
	p.listedBy[e.Node] = ends
	p.listedEnds.raise(e.At, e.Offset)
}

// caughtUp holds a node to its own ListOffsets at once, as Kafka's leader is. Another node's counts as an ack would.
func (c *checker) caughtUp(e history.Entry) {
	p := c.partition(e)
	c.noteLag(e, CopiesKeepUp, p.seen, readableBound)
	c.noteLag(e, CopiesAreClose, p.seen, copyBound)
	if own := p.listedBy[e.Node]; own.passed(e.Offset) < e.Asked {
		verdict, ahead := c.report.Promises[ListedIsServed], e.Asked-own.passed(e.Offset)
		verdict.Worst = max(verdict.Worst, ahead)
		c.broken(ListedIsServed, e.At, "%s says that nothing is at %v@%d, and had itself listed a later end %v before",
			e.Node, p, e.Offset, ahead.Round(time.Millisecond))
	} else if p.listedEnds.before(e.Asked) > 0 {
		c.noteLag(e, ListedIsServed, p.listedEnds, readableBound)
	}
}

func (c *checker) noteLag(e history.Entry, p Promise, known highWater, bound time.Duration) {
	e.Asked, e.At = known.passed(e.Offset), e.Asked
	if e.At-e.Asked <= bound/2 { // a longer lag may be the margin
		c.kept(p)
	} else {
		c.lags = append(c.lags, lag{e, p, bound})
	}
}

// checkLags holds a node to its bounds whatever has befallen it or its links, since it can always
// refuse. Only one that reads from an unwell store may be late without knowing.
//
// A lag runs from after the tool learnt of an event until before it sent the fetch. So a starved tool or node cannot lengthen one, and excuses none.
func (c *checker) checkLags() {
	for _, l := range c.lags {
		during := span{l.Asked, l.At}
		verdict, behind := c.report.Promises[l.promise], l.At-l.Asked
		unbound := c.conditions.any(during, func(f *fault) bool {
			return f.effect == history.Unknown || f.strikes(l.Node) && f.effect == history.StoreTrouble && !f.readsWell
		})
		if !unbound {
			c.noteMargin(l.promise, behind, l.bound, l.Entry)
		}
		switch {
		case behind <= l.bound:
			c.kept(l.promise)
		case unbound:
			verdict.Unbound++
		case behind-l.bound <= c.conditions.storeStarvation(during):
			verdict.Starved++
		default:
			verdict.Worst = max(verdict.Worst, behind)
			c.broken(l.promise, l.At, "%s says that nothing is at %v@%d, to a fetch that was sent %v after that event was known",
				l.Node, c.partition(l.Entry), l.Offset, behind.Round(time.Millisecond))
		}
	}
}
