package presence

import (
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// This file is what nodes learn of each other through the store, when the network fails them.
//
// A quiet cluster hardly uses the store for this: it must cost a few dollars a month. A node
// that loses a node goes on alert: it writes its heartbeat often, reads those of the nodes
// that it cannot reach, and pulses on its lanes. The node that it lost, if alive, has lost it
// too and does the same, and each one's heartbeats keep the other alert. alert.go says which nodes of a large cluster take part.
//
// That leaves a node that the owner does not know to expect: a new one, or one that was paused
// for long. It knocks, by rewriting one object that every node reads once a second, and gives
// the owners time to notice before it believes a stalled chain.

const (
	// beatsToProveLife is how many heartbeats, each newer than the last, show a node to be alive. One that
	// has just died can show two: its last, and one that was in flight.
	beatsToProveLife = 3
)

// KnockInterval is how often every node looks for a knock.
const KnockInterval = time.Second

var (
	// AlertPeriod is how long a node stays alert after the last sign that the cluster is split.
	AlertPeriod = store.Wait{RoundTrips: 4, Plus: 4400 * time.Millisecond}
	// knockWait is how long a live owner may take to read a knock and pulse.
	knockWait = store.Wait{RoundTrips: 4, Plus: KnockInterval, AtLeast: KnockInterval + 300*time.Millisecond}
	// beatLife is how long a heartbeat counts for.
	beatLife = store.Wait{RoundTrips: 4, Plus: 1400 * time.Millisecond}
	// proofWait is how long a living node takes to notice that it has lost us, and its next heartbeat to be read here.
	proofWait = store.Wait{RoundTrips: 4, Plus: 400 * time.Millisecond}
)

type knock struct {
	wanted, landed bool
	at             time.Duration
}

// Listed says that the nodes in the store have been listed, and their heartbeats given to ReadHeartbeat.
func (t *Table) Listed() {
	if !t.listed {
		t.listed, t.listedAt, t.changed = true, t.now, true
	}
}

// ReadHeartbeat takes another node's heartbeat from the store, and reports whether its statement is news.
func (t *Table) ReadHeartbeat(h format.Heartbeat) (news bool) {
	heardUs := t.nodes[h.Statement.ID] != nil && slices.Contains(t.nodes[h.Statement.ID].Hears, t.self)
	news = t.learn(h.Statement)
	n := t.nodes[h.Statement.ID]
	// A put that failed may land at any time, and replace a newer heartbeat. So a change alone is no sign of life.
	// Nor is a heartbeat that still hears us, if the connection has closed.
	newer := h.Beat > n.beat && h.Statement.Version >= n.lostVersion && !(n.HungUp && slices.Contains(h.Statement.Hears, t.self))
	if n.Reachable || !newer && n.beats > 0 {
		return news
	}
	if newer {
		n.seen = t.now
	}
	if n.beats > 0 {
		t.showedLife(n)
	}
	if t.now-n.beatAt >= beatLife.At(t.latency) {
		// Life is proved afresh, or one put that lands late would bring back a node long dead.
		n.beats = 0
	}
	if n.beats == 0 || n.Condition != format.Ready {
		n.readyAt = t.now
	}
	n.beat, n.beatAt, n.serving = max(n.beat, h.Beat), t.now, h.Serving
	if heardUs && !slices.Contains(n.Hears, t.self) {
		// It has noticed losing us, so it outlived the link, and more beats would prove no more.
		n.beats = beatsToProveLife
		t.showedLife(n)
	}
	n.beats++
	t.changed = true
	return news
}

// Knocked says that some node has knocked. A few are enough to find out which.
func (t *Table) Knocked() {
	if t.expectWatchers(); t.small() || t.first {
		t.seekAll()
	}
	t.changed = true
}

// KnockLanded says that the knock which was due is in the store.
func (t *Table) KnockLanded() {
	if t.knock.wanted && !t.knock.landed {
		t.knock.landed, t.knock.at, t.changed = true, t.now, true
	}
}

// Watch says whose lanes this node is watching, at each plan. An owner that is not known is nil.
func (t *Table) Watch(owners []*Node) {
	for _, n := range owners {
		if t.raiseAlert(); n != nil {
			t.seek(n)
		}
	}
	if t.knock.wanted = slices.ContainsFunc(owners, func(n *Node) bool { return n == nil || !n.met }); !t.knock.wanted {
		t.knock = knock{}
	}
}

// KnockDue reports whether one is to be written.
func (t *Table) KnockDue() bool { return t.knock.wanted && !t.knock.landed }

// loseTouch is for when others may have given this node up, and so stopped proving to it that they live.
func (t *Table) loseTouch() {
	for _, n := range t.nodes {
		n.met = false
	}
	t.knock = knock{}
	t.seekAll()
}

// beating reports whether a node is alive beyond our reach.
func (t *Table) beating(n *Node) bool {
	return !n.Reachable && n.beats >= beatsToProveLife && t.now-n.beatAt < beatLife.At(t.latency)
}

// Beating picks those that are alive from the unreachable nodes.
func (t *Table) Beating(unreachable []*format.Statement) (alive []*format.Statement) {
	for _, s := range unreachable {
		if t.beating(t.nodes[s.ID]) {
			alive = append(alive, s)
		}
	}
	return alive
}

// MayBeInCompany reports whether a node is beyond our reach together with a neighbour of its, and has either
// proved its life or not yet had the time.
func (t *Table) MayBeInCompany(n *Node) bool {
	since := n.Since
	if t.stirredAt > t.wholeAt { // it may be sought only since the split was stated
		since = max(since, t.wholeAt)
	}
	return !n.Reachable && t.inCompany(n) && (t.beating(n) || t.now-since < proofWait.At(t.latency))
}

func (t *Table) inCompany(n *Node) bool {
	return slices.ContainsFunc(n.Hears, func(id format.NodeID) bool { return t.outOfReach(id) && slices.Contains(t.nodes[id].Hears, n.ID) })
}

// ExpectsUs reports whether a lane's owner, if it lives, knows that it may be watched.
func (t *Table) ExpectsUs(owner *Node) bool {
	if t.knock.landed && t.now-t.knock.at > knockWait.At(t.latency) {
		return true
	}
	return owner != nil && (owner.met || t.Replaced(owner))
}

// Replaced reports whether another process now has a node's address.
func (t *Table) Replaced(old *Node) bool {
	first, found := slices.BinarySearch(t.brokers, old.Broker)
	if old.Reachable {
		return first+1 < len(t.brokers) && t.brokers[first+1] == old.Broker
	}
	return found
}

// Outranked reports whether this node is cut off from all others while one of them is better
// placed: it has peers, or it has clients and we have none. Equals keep what they own. So does a node
// that has just been late itself, which is then the likelier reason why nobody hears it.
func (t *Table) Outranked(yielding, serving bool) bool {
	if alone := len(t.Neighbours()) == 0; alone != t.alone {
		t.alone, t.aloneAt = alone, t.now
	}
	if !t.alone || t.now-t.aloneAt < timing.Hiccup || t.links.Starved() && !yielding {
		return false
	}
	for _, n := range t.nodes {
		if !t.beating(n) || n.Condition != format.Ready {
			continue
		}
		hasPeers := slices.ContainsFunc(n.Hears, func(id format.NodeID) bool { return id != t.self })
		if hasPeers || n.serving && !serving {
			return true
		}
	}
	return false
}
