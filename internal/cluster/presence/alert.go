package presence

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// This file is who goes on alert. In a small cluster every node does. In a larger one that would cost a put
// for each node and a get for each pair, five times a second, just when takeovers need the store.
//
// So there a lost node has a few lookouts, which are all that one needs that is dead, or cut off alone: it yields on
// their heartbeats. If they find that it lives and goes on working, they state that the cluster is split, and all
// go on alert. Owners do not wait for that before they pulse. See journal/lookouts.md.

const (
	// SmallCluster is the most nodes of which each looks out for all others.
	SmallCluster = 12
	// Lookouts is how many a lost node has in a larger one.
	Lookouts = 3
)

// yieldWait is how long a node that is cut off alone takes to give up its work, and its heartbeat to show that here.
var yieldWait = store.Wait{RoundTrips: 6, Plus: 600 * time.Millisecond}

// Alert reports whether this node is to write its heartbeat often, and read those of the nodes that it seeks.
func (t *Table) Alert() bool { return t.now < t.alertUntil }

// MayBeWatched reports whether a node beyond reach may be watching this one's lanes, which are then to pulse.
func (t *Table) MayBeWatched() bool { return t.now < max(t.alertUntil, t.watchedUntil) }

// Sought reports whether an unreachable node's heartbeat is worth reading on alert. One that has shown no sign for an alert's
// length is left to the listing. Where some node is always failing, every alert would otherwise be spent on all the dead.
func (t *Table) Sought(s *format.Statement) bool {
	n := t.nodes[s.ID]
	since := max(n.soughtAt, t.stirredAt)
	if t.small() {
		since = max(since, n.seen)
	}
	return s.Condition != format.Leaving && t.now-since < AlertPeriod.At(t.latency)
}

// small also holds beside an earlier release, which would not pass on that the cluster is split.
func (t *Table) small() bool { return len(t.nodes) <= SmallCluster || t.mixed }

func (t *Table) raiseAlert() { t.alertUntil = t.now + AlertPeriod.At(t.latency) }

func (t *Table) expectWatchers() { t.watchedUntil = t.now + AlertPeriod.At(t.latency) }

func (t *Table) seek(n *Node) {
	n.soughtAt = t.now
	t.raiseAlert()
}

func (t *Table) seekAll() {
	t.stirredAt = t.now
	t.raiseAlert()
}

// lost is for a node that has just gone out of reach. One that is cut off alone watches
// only its neighbours' lanes at first: see [Table.Lonely].
func (t *Table) lost(n *Node) {
	n.adjacent, n.lostVersion = slices.Contains(n.Hears, t.self), n.Version
	n.former = slices.SortedFunc(slices.Values(n.Hears), func(a, b format.NodeID) int {
		return cmp.Compare(format.Mix(a, n.ID), format.Mix(b, n.ID))
	})
	if n.adjacent || slices.ContainsFunc(n.Hears, t.outOfReach) || len(t.nodes) <= fewNodes {
		t.expectWatchers()
	}
	if t.small() {
		t.seek(n)
	}
}

func (t *Table) outOfReach(id format.NodeID) bool {
	return t.nodes[id] != nil && !t.nodes[id].Reachable
}

// showedLife is for an unreachable node whose heartbeat has changed. One that has given up its work needs only its lookouts.
func (t *Table) showedLife(n *Node) {
	if t.small() || n.ours || n.Condition == format.Ready {
		t.seek(n)
	}
}

// keepLookout is the last part of Settle. A lookout that is lost itself is replaced by the next in line.
func (t *Table) keepLookout() {
	var found, told bool
	ahead := 0
	t.mixed = false
	for _, n := range t.all {
		t.mixed = t.mixed || n.canLookOut() && n.Millicores == 0 && t.Self().Millicores > 0
		told = told || n.Reachable && n.Split && n.ID != t.self
		if n.ID < t.self && n.canLookOut() {
			ahead++
		}
	}
	t.first = ahead < Lookouts
	for _, n := range t.all {
		was := n.ours
		if n.ours = !n.Reachable && t.looksOutFor(n); n.ours && !was && n.former != nil && t.now-n.seen < AlertPeriod.At(t.latency) {
			t.seek(n)
		}
		found = found || t.beating(n) && n.Condition == format.Ready && (t.inCompany(n) || n.beatAt-n.readyAt > yieldWait.At(t.latency))
	}
	if len(t.brokers) == 1 {
		t.loneAt = t.now
	}
	// A node that comes back from being alone finds all others at work, until their statements are in. And one statement is enough.
	t.statesSplit = found && !t.small() && t.now-t.loneAt > strangersTurn && (t.statesSplit || !told)
	if t.statesSplit || told {
		t.seekAll()
	} else {
		t.wholeAt = t.now
	}
}

// canLookOut holds for a node on whose heartbeat another would yield.
func (n *Node) canLookOut() bool { return n != nil && n.Reachable && n.Condition == format.Ready }

// looksOutFor picks among a node's former neighbours. With none left, it falls to the cluster's first nodes.
func (t *Table) looksOutFor(n *Node) bool {
	ahead := 0
	for _, id := range n.former {
		if id == t.self {
			return ahead < Lookouts
		} else if t.nodes[id].canLookOut() {
			ahead++
		}
	}
	return ahead == 0 && t.first
}
