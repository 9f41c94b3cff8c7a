package check

import (
	"net/http"
	"slices"
	"time"

	"driftlog/test/chaos/history"
)

const reroutedBound = 10 * time.Second

func (c *checker) checkRerouting() {
	c.checkGivingWay(Rerouted, history.ClientCut, "is cut off from clients")
	c.checkGivingWay(GivesWay, history.Flushless, "lands no segment")
}

// checkGivingWay judges each fault of one kind that was watched for long enough, and met no other.
// Its node's partitions must all take appends elsewhere in time, and then stay away from it.
func (c *checker) checkGivingWay(p Promise, effect history.Effect, plight string) {
	for _, cut := range c.conditions.faults {
		rounds := slices.DeleteFunc(slices.Clone(c.rerouted), func(e history.Entry) bool {
			return cut.effect != effect || e.Node != cut.node || !cut.inner.covers(span{e.Asked, e.Asked})
		})
		if len(rounds) == 0 {
			continue
		}
		first := slices.IndexFunc(rounds, func(e history.Entry) bool { return e.Value <= 0 })
		served := rounds[len(rounds)-1]
		if first >= 0 {
			served = rounds[first]
		}
		took := span{cut.inner.from, served.At}
		switch {
		case first < 0 && took.to-took.from <= reroutedBound, c.conditions.troubledBesides(cut, span{took.from, min(took.to, took.from+reroutedBound)}):
			c.report.Promises[p].Unbound++
		case first < 0:
			c.broken(p, served.At, "%s %s, and after %v its partitions are not served", cut.node, plight, took.to-took.from)
		default:
			c.report.SlowestRerouted = max(c.report.SlowestRerouted, took.to-took.from)
			c.within(p, took, reroutedBound, served, "serving its partitions elsewhere")
			for _, e := range rounds[first:] {
				if e.Text != "" && cut.inner.covers(span{e.Asked, e.At}) && !c.conditions.troubledBesides(cut, span{took.from, e.At}) {
					c.broken(p, e.At, "%s still %s, and %s again", cut.node, plight, e.Text)
				}
			}
		}
	}
}

// checkStuckUnready holds a node whose segments never land to the bound of one without the store.
func (c *checker) checkStuckUnready(e history.Entry) {
	since := span{e.Asked - refusalBound, e.At}
	if c.conditions.any(since, func(f *fault) bool {
		return f.effect == history.Flushless && f.node == e.Node && f.inner.covers(since) && !c.conditions.troubledBesides(f, span{f.inner.from, e.At})
	}) {
		c.expect(StuckUnready, e.Code != http.StatusOK, e.At, "%s is ready, and has landed no segment for %v", e.Node, refusalBound)
	}
}

// troubledBesides says that some other fault bore on a span. Nodes that failed well before it do not count.
func (c *conditions) troubledBesides(cut *fault, during span) bool {
	return c.any(during, func(f *fault) bool {
		return f != cut && (f.unbounded() || f.effect == history.PeerCut || f.inner.from >= during.from-recovery)
	})
}
