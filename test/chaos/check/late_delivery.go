package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"driftlog/test/chaos/history"
)

// This file tells the late deliveries that open bugs explain from all others. A setback is a time in which
// the history shows one of their causes at work on a group. A delivery is expected if it was on time but for those.

const (
	// maxCatchUp limits how long a setback outlasts its cause. Up to that, it does so by as long as the cause lasted,
	// since both a consumer's backlog and its wait before the next attempt grow with that time.
	maxCatchUp = 10 * time.Second
	// yieldBound is how long a node that is slow, cut off or dead may keep its work.
	yieldBound = 10 * time.Second
	// maxHold is how much of a lookup's wait is put down to a change of owner.
	maxHold = time.Second
	// vacancy is how long a killed node's lanes usually have no owner.
	vacancy = 750 * time.Millisecond
)

// setbacks are in order, and do not overlap.
type setbacks []span

// leave is how much of a span is outside all of them.
func (s setbacks) leave(of span) time.Duration {
	left := of.to - of.from
	for _, setback := range s {
		left -= max(0, min(setback.to, of.to)-max(setback.from, of.from))
	}
	return left
}

func merged(spans []span) (apart setbacks) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, next := range spans {
		if last := len(apart) - 1; last >= 0 && next.from <= apart[last].to {
			apart[last].to = max(apart[last].to, next.to)
		} else {
			apart = append(apart, next)
		}
	}
	return apart
}

// An explanation is a bug, and the setbacks that a group has by it and by those before it in a list.
type explanation struct {
	bug string
	setbacks
}

func (c *checker) explanationsFor(group string) []explanation {
	if c.isBehindDoors(group) { // which are there to end every other cause
		return []explanation{{lateDelivery, withCatchUp(c.conditions.lossesOfTheStore())}}
	}
	causes := slices.Concat(c.waitsOnFaultyNodes(group), c.conditions.lossesOfTheStore(), c.conditions.hiddenWaits(), c.deliveries.rejoins[group])
	heartbeats := c.heldHeartbeats(group)
	held := withCatchUp(causes, heartbeats, c.heldLookups(group))
	return []explanation{
		{lateDelivery, withCatchUp(causes)},
		{behindAHeartbeat, withCatchUp(causes, heartbeats)},
		{heldForAnOwner, held},
		{lateAfterAKill, merged(slices.Concat(held, c.conditions.afterKills()))},
	}
}

// lateBy names the first bug but for which a delivery would have been on time. If there is none, it says how much time is unexplained.
func (c *checker) lateBy(took span, explanations []explanation) (bug string, unexplained time.Duration) {
	for _, e := range explanations {
		if unexplained = e.leave(took); unexplained <= readableBound || unexplained <= readableBound+c.conditions.starvation(took) {
			return e.bug, 0
		}
	}
	return "", unexplained
}

func withCatchUp(spans ...[]span) setbacks {
	causes := merged(slices.Concat(spans...))
	for i, cause := range causes {
		causes[i].to += min(cause.to-cause.from, maxCatchUp)
	}
	return merged(causes)
}

// waitsOnFaultyNodes has the times for which any request of a group's members was at a node that a fault made silent or slow, or cut off from the store.
func (c *checker) waitsOnFaultyNodes(group string) (waits []span) {
	for _, e := range c.deliveries.keptWaiting {
		if c.deliveries.groupOf[e.Client] != group {
			continue
		}
		for _, f := range c.conditions.faults {
			if (f.hidesANode() || f.hidesReaders || f.effect == history.Storeless) && f.node == e.Node && f.outer.overlaps(span{e.Asked, e.At}) {
				waits = append(waits, span{max(e.Asked, f.outer.from), min(e.At, f.outer.to)})
			}
		}
	}
	return waits
}

// heldHeartbeats has the times for which a fault held up a franz-go member's request to its coordinator.
// Other libraries keep a connection for those alone.
func (c *checker) heldHeartbeats(group string) (waits []span) {
	for _, e := range c.deliveries.keptWaiting {
		wait := span{e.Asked, e.At}
		stopsWrites := func(f *fault) bool {
			gotOver := (f.effect == history.Down || f.effect == history.Frozen) && e.Asked-f.inner.from > yieldBound
			return !gotOver
		}
		if c.deliveries.groupOf[e.Client] == group && strings.HasPrefix(e.Client, history.OwnClientPrefix) &&
			slices.Contains([]string{"Heartbeat", "ConsumerGroupHeartbeat", "OffsetCommit"}, e.Text) &&
			c.conditions.any(span{wait.from - recovery, wait.to}, stopsWrites) {
			waits = append(waits, wait)
		}
	}
	return waits
}

// heldLookups has the times for which a member waited to learn where or what to read, while a lane or a partition changed hands.
func (c *checker) heldLookups(group string) (waits []span) {
	for _, e := range c.deliveries.keptWaiting {
		near := func(at time.Duration) bool { return e.Asked-maxHold <= at && at <= e.At+recovery }
		if c.deliveries.groupOf[e.Client] == group && slices.ContainsFunc(c.deliveries.newOwnersAt, near) &&
			slices.Contains([]string{"Metadata", "FindCoordinator", "OffsetForLeaderEpoch"}, e.Text) {
			waits = append(waits, span{e.Asked, min(e.At, e.Asked+maxHold)})
		}
	}
	return waits
}

// afterKills has the vacancy that follows each. It gets no time to catch up.
func (c *conditions) afterKills() (spans setbacks) {
	for _, f := range c.faults {
		if f.effect == history.Down && f.killed {
			spans = append(spans, span{f.outer.from, f.outer.from + vacancy})
		}
	}
	return merged(spans)
}

// lossesOfTheStore has the times when no node could count on reading it.
func (c *conditions) lossesOfTheStore() (spans []span) {
	for _, f := range c.faults {
		if f.spoilsWholeStore() && !f.readsWell {
			spans = append(spans, f.outer)
		}
	}
	return spans
}

// hiddenWaits has the start of each fault in a node's path to its clients. Such a fault can hide from the tap the requests that it holds up.
func (c *conditions) hiddenWaits() (spans []span) {
	for _, f := range c.faults {
		if f.effect == history.ClientCut || f.effect == history.Isolated || f.effect == history.Slow {
			spans = append(spans, span{f.outer.from, min(f.outer.to, f.inner.from+yieldBound)})
		}
	}
	return spans
}

// followSession notes how long a group was without a member that lost its session. Whether it may lose one is for NoRebalance to say.
func (d *deliveries) followSession(e history.Entry) {
	since, lost := d.lostAt[e.Group]
	switch lost = lost && e.At-since < strandedTime; { // an older complaint led to no rebalance
	case e.Kind != history.Assigned && !lost:
		d.lostAt[e.Group] = e.At
	case e.Kind == history.Assigned && lost:
		delete(d.lostAt, e.Group)
		d.rejoins[e.Group] = append(d.rejoins[e.Group], span{since, e.At})
	}
}
