package check

import (
	"slices"
	"strings"
	"time"

	"driftlog/test/chaos/history"
)

// This file tells the late deliveries that open bugs explain from all others. A setback is a time in which
// the history shows one of their causes at work on a group's partition. A delivery is expected if it was on time but for those.

const (
	// maxCatchUp limits how long a setback outlasts its cause. Up to that, it does so by half as long as the cause lasted,
	// since both a consumer's backlog and its wait before the next attempt grow with that time.
	maxCatchUp = 10 * time.Second
	// yieldBound is how long a node that is slow, cut off or dead may keep its work.
	yieldBound = 10 * time.Second
	// maxHold is how much of a lookup's wait is put down to a change of owner.
	maxHold = time.Second
	// vacancy is how long a killed node's lanes usually have no owner.
	vacancy = 750 * time.Millisecond
)

// deliveryBugs are in the order in which they are tried as explanations.
var deliveryBugs = []string{lateDelivery, behindAHeartbeat, heldForAnOwner, lateAfterAKill}

// An explanation is a bug, and the setbacks that a group's partition has by it and by those before it in deliveryBugs.
type explanation struct {
	bug string
	setbacks
}

func (c *checker) explanationsFor(key groupKey) (explanations []explanation) {
	causes := map[string][]span{lateDelivery: slices.Concat(c.conditions.unreadableStore(), c.deliveries.rejoins[key.group])}
	for _, member := range c.groups[key].members {
		for bug, spans := range c.causesFor(readingKey{member.name, key.partition}) {
			for _, cause := range spans {
				causes[bug] = append(causes[bug], cause.within(member.span))
			}
		}
	}
	var soFar, all setbacks
	for _, bug := range deliveryBugs {
		if bug != lateAfterAKill { // which gets no time to catch up
			soFar = merged(soFar, causes[bug])
		}
		all = merged(withCatchUp(soFar), causes[bug])
		explanations = append(explanations, explanation{bug, all})
	}
	return explanations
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

func withCatchUp(causes setbacks) (longer []span) {
	for _, cause := range causes {
		longer = append(longer, span{cause.from, cause.to + min(cause.length()/2, maxCatchUp)})
	}
	return longer
}

// A hold is a time for which a bug kept a consumer waiting for a node.
type hold struct {
	span
	bug string
	// delaysSearch says that the consumer may have needed the answer to find any partition that it had lost.
	delaysSearch bool
}

// causesFor has, by bug, the times for which one consumer's reading of one partition was held up.
func (c *checker) causesFor(key readingKey) map[string][]span {
	holds, sources := c.holdsOf(key.client), c.deliveries.reading(key.client, key.partition).sources
	var searches []span
	for _, h := range holds {
		if h.delaysSearch {
			searches = append(searches, h.span)
		}
	}
	runs, unserved := bridged(retryPause, searches), c.conditions.unserved(sources)
	causes := map[string][]span{lateAfterAKill: c.conditions.afterKillsOf(slices.Concat(sources, c.deliveries.owners[key.partition]))}
	for _, h := range holds {
		if h.delaysSearch && (slices.ContainsFunc(unserved, h.overlaps) || c.seeks(key, h.span, runs.around(h.span))) {
			causes[h.bug] = append(causes[h.bug], h.span)
			continue
		}
		for _, without := range unserved {
			if without.overlaps(h.span) {
				causes[h.bug] = append(causes[h.bug], h.within(without))
			}
		}
	}
	return causes
}

func (c *checker) holdsOf(client string) []hold {
	holds, known := c.deliveries.holds[client]
	if !known {
		holds = c.conditions.unseenWaits()
		for _, e := range c.deliveries.keptWaiting[client] {
			holds = append(holds, c.conditions.atFaultyNode(e)...)
			holds = append(holds, c.conditions.heldHeartbeat(e)...)
			holds = append(holds, c.deliveries.heldLookup(e)...)
		}
		c.deliveries.holds[client] = holds
	}
	return holds
}

func (f *fault) holdsUpReaders() bool {
	return f.hidesANode() || f.hidesReaders || f.effect == history.Storeless
}

func isToCoordinator(e history.Entry) bool {
	return slices.Contains([]string{"Heartbeat", "ConsumerGroupHeartbeat", "OffsetCommit"}, e.Text)
}

// sharesConnection is true of franz-go. Other libraries keep a connection for their coordinator alone.
func sharesConnection(e history.Entry) bool {
	return strings.HasPrefix(e.Client, history.OwnClientPrefix)
}

// atFaultyNode has the parts of a wait in which a fault made its node silent or slow, or cut it off from the store.
func (c *conditions) atFaultyNode(e history.Entry) (holds []hold) {
	wait := span{e.Asked, e.At}
	delaysSearch := e.Text != "Fetch" && (!isToCoordinator(e) || sharesConnection(e))
	for _, f := range c.faults {
		if f.holdsUpReaders() && f.node == e.Node && f.outer.overlaps(wait) {
			holds = append(holds, hold{wait.within(f.outer), lateDelivery, delaysSearch})
		}
	}
	return holds
}

// unseenWaits has the start of each fault in a node's path to its clients. Such a fault can hide from the tap the requests that it holds up.
func (c *conditions) unseenWaits() (holds []hold) {
	for _, f := range c.faults {
		if f.effect == history.ClientCut || f.effect == history.Isolated || f.effect == history.Slow {
			holds = append(holds, hold{span{f.outer.from, min(f.outer.to, f.inner.from+yieldBound)}, lateDelivery, true})
		}
	}
	return holds
}

// heldHeartbeat has a wait in which a fault held up a franz-go member's request to its coordinator.
func (c *conditions) heldHeartbeat(e history.Entry) []hold {
	stopsWrites := func(f *fault) bool {
		gotOver := (f.effect == history.Down || f.effect == history.Frozen) && e.Asked-f.inner.from > yieldBound
		return !gotOver
	}
	if !sharesConnection(e) || !isToCoordinator(e) || !c.any(span{e.Asked - recovery, e.At}, stopsWrites) {
		return nil
	}
	return []hold{{span: span{e.Asked, e.At}, bug: behindAHeartbeat, delaysSearch: true}}
}

// heldLookup has the start of a wait to learn where or what to read, while a lane or a partition changed hands.
// That may be any lane, since one answer is about them all.
func (d *deliveries) heldLookup(e history.Entry) []hold {
	near := span{e.Asked - maxHold, e.At + recovery}
	if !slices.Contains([]string{"Metadata", "FindCoordinator", "OffsetForLeaderEpoch"}, e.Text) || !slices.ContainsFunc(d.newOwnersAt, near.has) {
		return nil
	}
	return []hold{{span: span{e.Asked, min(e.At, e.Asked+maxHold)}, bug: heldForAnOwner, delaysSearch: true}}
}

// afterKillsOf has the vacancy that follows each kill of a node in its stint.
func (c *conditions) afterKillsOf(stints []stint) (spans []span) {
	for _, f := range c.faults {
		after := span{f.outer.from, f.outer.from + vacancy}
		if f.effect == history.Down && f.killed && slices.ContainsFunc(stints, func(s stint) bool { return f.strikes(s.name) && s.overlaps(after) }) {
			spans = append(spans, after)
		}
	}
	return spans
}

// unreadableStore has the times when no node could count on reading the store. No delivery is promised then.
func (c *conditions) unreadableStore() (spans []span) {
	for _, f := range c.faults {
		if f.spoilsWholeStore() && !f.readsWell {
			spans = append(spans, f.outer)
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
