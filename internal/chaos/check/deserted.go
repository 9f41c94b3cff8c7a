package check

import (
	"slices"
	"time"

	"driftlog/internal/chaos/history"
)

const reroutedBound = 10 * time.Second

// checkRerouting judges each cut from clients alone that was watched for long enough, and met no
// other fault. Its node's partitions must all take appends elsewhere in time, and then stay away from it.
func (c *checker) checkRerouting() {
	for _, cut := range c.conditions.faults {
		rounds := slices.DeleteFunc(slices.Clone(c.rerouted), func(e history.Entry) bool {
			return cut.effect != history.ClientCut || e.Node != cut.node || !cut.inner.covers(span{e.Asked, e.Asked})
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
			c.report.Promises[Rerouted].Unbound++
		case first < 0:
			c.broken(Rerouted, served.At, "%s is cut off from clients, and after %v its partitions are not served", cut.node, took.to-took.from)
		default:
			c.report.SlowestRerouted = max(c.report.SlowestRerouted, took.to-took.from)
			c.within(Rerouted, took, reroutedBound, served, "serving its partitions elsewhere")
			for _, e := range rounds[first:] {
				if e.Text != "" && cut.inner.covers(span{e.Asked, e.At}) && !c.conditions.troubledBesides(cut, span{took.from, e.At}) {
					c.broken(Rerouted, e.At, "%s is still cut off from clients, and %s again", cut.node, e.Text)
				}
			}
		}
	}
}

// troubledBesides says that some other fault bore on a span. Nodes that failed well before it do not count.
func (c *conditions) troubledBesides(cut *fault, during span) bool {
	return c.any(during, func(f *fault) bool {
		return f != cut && (f.unbounded() || f.effect == history.PeerCut || f.inner.from >= during.from-recovery)
	})
}
