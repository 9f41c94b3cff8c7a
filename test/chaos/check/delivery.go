package check

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"driftlog/test/chaos/history"
)

// This file times each acknowledged event on its way to each group that reads live: those whose members never come or go.

// deliveries is what that needs besides the log.
type deliveries struct {
	groupOf map[string]string // by client
	// lives runs from each node's first sample as ready to its last of any kind.
	lives map[string]span
	// waits are the consumers' long fetches, and keptWaiting their long requests of any kind.
	waits, keptWaiting []history.Entry
	redials            redials
	// newOwnersAt has each takeover and move.
	newOwnersAt []time.Duration
	// These are by group: when a member lost its session, and each time from such a loss to the next assignment.
	lostAt  map[string]time.Duration
	rejoins map[string][]span
}

func newDeliveries() deliveries {
	return deliveries{groupOf: map[string]string{}, lives: map[string]span{}, lostAt: map[string]time.Duration{}, rejoins: map[string][]span{}, redials: newRedials()}
}

func (d *deliveries) sampled(e history.Entry) {
	if life, known := d.lives[e.Node]; known {
		d.lives[e.Node] = span{life.from, e.At}
	} else if e.Code == http.StatusOK {
		d.lives[e.Node] = span{e.At, e.At}
	}
}

func (c *checker) checkDeliveries() {
	frozenOut, loaded, ofGroups := c.waitsOnFrozenNodes(), span{c.loadedAt, c.lastAck()}, map[string][]explanation{}
	excused := map[string]*Excused{}
	for group := range c.drained {
		if ofGroups[group], excused[group] = c.explanationsFor(group), &c.report.Excused; c.isBehindDoors(group) {
			excused[group] = &c.report.ExcusedAtDoors
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(c.groups), func(a, b groupKey) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.partition, b.partition))
	}) {
		if !strings.HasPrefix(key.group, history.SteadyPrefix) || !c.drained[key.group] {
			continue // the audit also asks about groups that the run did not have
		}
		explanations := c.deliveries.withRedials(key, ofGroups[key.group])
		excused[key.group].add(loaded, merged(slices.Concat(c.conditions.unpromised(), frozenOut[key])), explanations)
		p := c.partition(history.Entry{Topic: history.Main, Partition: key.partition})
		for offset, cell := range p.cells {
			if sent := c.event(cell.event); sent != nil && sent.ackedAt > c.loadedAt {
				took := span{sent.ackedAt, min(c.groups[key].delivered.passed(int64(offset)), c.report.Duration)}
				c.checkDelivery(key, offset, took, frozenOut[key], explanations, excused[key.group])
			}
		}
	}
}

// checkDelivery starts the clock again when a fetch that was waiting on a frozen node times out. That a node is
// slow or cut off from clients is no excuse, and nor is it that some other node would have served the event.
func (c *checker) checkDelivery(key groupKey, offset int, took span, frozenOut []span, explanations []explanation, excused *Excused) {
	verdict := c.report.Promises[DeliveredInTime]
	c.report.SlowestDelivery = max(c.report.SlowestDelivery, took.to-took.from)
	if isStock(key.group) {
		c.checkThroughDoor(took, history.Entry{At: took.to, Client: "group " + key.group}, fmt.Sprintf("getting %s/%d@%d", history.Main, key.partition, offset))
	}
	if took.to-took.from <= readableBound {
		if c.isNearest(DeliveredInTime, took.to-took.from, readableBound) && c.someNodeLeadsToEvents(took) {
			left := min(explanations[len(explanations)-1].leave(took), merged(slices.Clone(frozenOut)).leave(took))
			c.noteMargin(DeliveredInTime, left, readableBound, history.Entry{At: took.to, Client: "group " + key.group})
		}
		c.kept(DeliveredInTime)
		return
	}
	promised := span{took.from, took.from + readableBound}
	for _, wait := range frozenOut {
		if wait.overlaps(promised) {
			took.from = max(took.from, wait.to)
		}
	}
	if took.to-took.from <= readableBound || !c.someNodeLeadsToEvents(promised) {
		verdict.Unbound++
		return
	}
	about := history.Entry{At: took.to, Client: "group " + key.group}
	bug, unexplained := c.lateBy(took, explanations)
	left := explanations[len(explanations)-1].leave(took)
	excused.MostLeft = max(excused.MostLeft, left)
	c.noteMargin(DeliveredInTime, left, readableBound, about)
	if bug == "" {
		about.Text = fmt.Sprintf("No known cause explains %v of that.", unexplained.Round(time.Millisecond))
	}
	c.withinOr(bug, DeliveredInTime, took, readableBound, about, fmt.Sprintf("getting %s/%d@%d", history.Main, key.partition, offset))
	c.noteLeadUp(DeliveredInTime, key, took)
}

// someNodeLeadsToEvents is the probes' condition, met by any node that has been running for a while.
func (c *checker) someNodeLeadsToEvents(during span) bool {
	for node, life := range c.deliveries.lives {
		if life.covers(span{during.from - recovery, during.to}) && c.conditions.readable(history.Entry{Node: node}, during) {
			return true
		}
	}
	return false
}

// waitsOnFrozenNodes has the times for which a group's fetch of a partition was at a node that was frozen.
func (c *checker) waitsOnFrozenNodes() map[groupKey][]span {
	waits := map[groupKey][]span{}
	for _, e := range c.deliveries.waits {
		key := groupKey{c.deliveries.groupOf[e.Client], e.Partition}
		for _, f := range c.conditions.faults {
			if f.effect == history.Frozen && f.node == e.Node && f.outer.overlaps(span{e.Asked, e.At}) {
				waits[key] = append(waits[key], span{max(e.Asked, f.outer.from), min(e.At, f.outer.to)})
			}
		}
	}
	return waits
}
