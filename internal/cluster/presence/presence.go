// Package presence works out which nodes are alive, and what each has last said of itself. It is pure.
//
// Each node keeps links to a few others, and floods a [format.Statement] when that changes. A node is reachable
// if a path of links that work both ways leads to it, so a cut between two nodes changes nothing while a third
// hears both. One that is not reachable may still show by its heartbeats in the store that it lives.
//
// What a statement says of lanes and seats is for package cluster.
//
// # Where to start
//
//	presence.go     the Table, and what may be asked of it
//	statements.go   how statements spread, and who is reachable by them
//	split.go        what nodes learn through the store when the network fails them
//	alert.go        which of them take part in that
package presence

import (
	"slices"
	"time"

	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
)

const (
	// LinksWanted is how many peers a node picks. Others pick it too, so it has about half as
	// many again, whatever the cluster's size.
	LinksWanted = 6
	// StrangersDialled bounds the unreachable nodes that are tried at once. They take turns, or
	// the dead could keep a node from ever trying the living.
	StrangersDialled, strangersTurn = 8, 500 * time.Millisecond
	// ForgetAfter is how long an unreachable node is remembered after the last sign of it.
	ForgetAfter = 30 * time.Second
	// fewNodes is the most for which each statement is acted on, and passed on, at once. A plan
	// costs as much as there are nodes, and so many more statements come, that beyond this they
	// wait for a Tick.
	fewNodes = 32
	// With crowdNodes, a new link waits for a whole strangersTurn to be stated. Arrivals put off the choice of links for crowdTurns at most.
	crowdNodes, crowdTurns = 250, 6
)

// A Table is the nodes that one node knows of. Events change it, and take effect at the next Settle.
type Table struct {
	now, latency time.Duration
	self         format.NodeID
	links        *links.Table
	// nodes includes this one, as last stated. all has the same, by id.
	nodes map[format.NodeID]*Node
	all   []*Node
	// walks counts those that Settle has made. rewired says that links have changed since the last.
	walks   uint64
	rewired bool
	// brokers are the ids of the reachable nodes, in order.
	brokers []int32
	// digest sums up the statements of those that are reachable.
	digest uint64
	unsent []*Node // for the next Tick to flood
	// statedAt is when this node last made a statement, and grewAt when it last heard of another node.
	statedAt, grewAt time.Duration
	// picked are the peers that it last chose for its links.
	picked   []*format.Statement
	pickedAt time.Duration
	// changed asks for Settle at once, and news for it at the next Tick.
	changed, news bool

	listed               bool
	listedAt, alertUntil time.Duration
	// stirredAt is when this node last had reason to look for all that it has lost.
	stirredAt   time.Duration
	wakingUntil time.Duration
	knock       knock
	// watchedUntil is how long its lanes pulse without an alert, and wholeAt when no node last stated a split.
	watchedUntil, wholeAt time.Duration
	// loneAt is when it last reached no other.
	loneAt time.Duration
	// first says that it is among the first Lookouts of the cluster, by id.
	first, statesSplit, mixed bool
	// alone says that this node has no neighbour, and aloneAt since when.
	alone   bool
	aloneAt time.Duration
}

// A Node is what is known of one. Only the Table changes it.
type Node struct {
	*format.Statement
	Reachable bool
	// Since is when Reachable last changed.
	Since time.Duration
	// HungUp says that its connection closed, rather than fell silent, and that it was not found to be reachable in spite of that.
	HungUp bool
	// Succeeded says that it has been [Table.Replaced] while out of reach. It holds no clients, even once its successor has gone too.
	Succeeded bool
	// Behind says that its last ping to this node showed it to be short of time.
	Behind bool

	// seen is the last sign of it from anywhere, and soughtAt when this node last had a reason of its own to look for it.
	seen, soughtAt, hungUpAt time.Duration
	// toldBy are the peers that have sent its statement, while that is unsent.
	toldBy []format.NodeID
	// walk is the last that reached it.
	walk uint64
	// met says that it has been reachable since this node was last out of touch, and so will
	// have noticed losing us.
	met bool
	// adjacent says that it had a link to this node when it went out of reach.
	adjacent bool
	// former were its neighbours then, in the order in which they look out for it. ours says that this node does.
	former []format.NodeID
	ours   bool
	// lostVersion is that of its statement then.
	lostVersion uint64

	// The rest is from its heartbeats in the store, read while it is not reachable.
	beat    uint64 // the highest
	beats   int    // how many new ones, each within beatLife of the last
	beatAt  time.Duration
	serving bool
	// readyAt is the first of those since which all have said that it is ready.
	readyAt time.Duration
}

// NewTable starts from a node's own ID and addresses. The Table opens, closes and ticks the links.
func NewTable(self format.Statement, l *links.Table, now time.Duration) *Table {
	n := &Node{Statement: &self}
	return &Table{now: now, self: self.ID, links: l, nodes: map[format.NodeID]*Node{self.ID: n}, all: []*Node{n}, rewired: true}
}

// Tick lets time pass, given the round trips to the nearest peer and to the store, and whether that has stopped answering.
func (t *Table) Tick(now, echo, latency time.Duration, storeless bool) {
	woken := now-t.now > links.WireSilence
	if woken {
		t.wake(now)
	}
	if t.now, t.latency = now, latency; woken || storeless {
		t.loseTouch()
	}
	t.changed = t.links.Tick(now, echo) || t.changed || t.news
	t.floodUnsent()
}

// wake is for a pause in which peers will have closed their connections to this node. That says nothing of what has become of them.
func (t *Table) wake(now time.Duration) {
	for _, n := range t.nodes {
		n.HungUp = n.HungUp && n.hungUpAt < t.now
	}
	t.wakingUntil = now + links.Silence
}

// Changed reports whether Settle is due.
func (t *Table) Changed() bool { return t.changed }

// Digest is for pings.
func (t *Table) Digest() uint64 { return t.digest }

// Self is this node's last statement.
func (t *Table) Self() *format.Statement { return t.nodes[t.self].Statement }

// Node is nil for one that is not known.
func (t *Table) Node(id format.NodeID) *Node { return t.nodes[id] }

// All are those that are known, by id. The slice is the Table's own, and holds until its next event.
func (t *Table) All() []*Node { return t.all }

// Neighbours are the nodes with which a link works both ways, by id.
func (t *Table) Neighbours() (neighbours []*Node) {
	for _, id := range t.links.Peers() {
		if n := t.nodes[id]; n != nil && slices.Contains(n.Hears, t.self) {
			neighbours = append(neighbours, n)
		}
	}
	return neighbours
}

// Alive reports whether a node is reachable, or has proved its life through the store.
func (t *Table) Alive(n *Node) bool { return n.Reachable || t.beating(n) }

// Joined reports whether a new node has met the others, or has dialled them for one turn.
func (t *Table) Joined() bool {
	return t.listed && (len(t.nodes) == 1 || len(t.Neighbours()) > 0 || t.now-t.listedAt > strangersTurn)
}

// Lonely reports whether this node has lost all of many others. It is then most likely the one
// that was paused or cut off, and would load every lane in the cluster for nothing. If it is in
// fact the last, it rescues them.
func (t *Table) Lonely() bool { return len(t.nodes) > LinksWanted+1 && len(t.Neighbours()) == 0 }

// LostAlone reports whether a node has gone out of reach and taken none of its neighbours with it, while this one has
// a neighbour and is on time. If it lives it is cut off from all, and will give its lanes up: see [Table.Outranked].
func (t *Table) LostAlone(n *Node) bool {
	heard := func(neighbour *Node) bool { return t.links.Fresh(neighbour.ID) }
	return !n.Reachable && n.met && !slices.ContainsFunc(n.Hears, t.outOfReach) && slices.ContainsFunc(t.Neighbours(), heard) && !t.links.Starved()
}

// LostByAllButOne reports whether a single one of a node's many neighbours is all that keeps it in reach. That one is probably
// stalled itself, and could take seconds to agree. It is false if this node is losing others too, as when a zone is cut off.
func (t *Table) LostByAllButOne(n *Node) bool {
	hearing := 0
	for _, id := range n.Hears {
		if m := t.nodes[id]; m == nil || !m.Reachable {
			return false
		} else if slices.Contains(m.Hears, n.ID) {
			hearing++
		}
	}
	fading := func(neighbour *Node) bool { return !t.links.Fresh(neighbour.ID) }
	return hearing == 1 && len(n.Hears) >= LinksWanted && !t.links.Has(n.ID) && !slices.ContainsFunc(t.Neighbours(), fading) && !t.links.Starved()
}

// ByReach divides the nodes. Former neighbours are first among the unreachable, because not all their heartbeats may be read.
func (t *Table) ByReach() (reachable, unreachable []*format.Statement) {
	reachable = make([]*format.Statement, 0, len(t.brokers))
	for _, n := range t.All() {
		if n.Reachable {
			reachable = append(reachable, n.Statement)
		} else if n.adjacent {
			unreachable = slices.Insert(unreachable, 0, n.Statement)
		} else {
			unreachable = append(unreachable, n.Statement)
		}
	}
	return reachable, unreachable
}

// Prefer returns so many of some peers, by a hash that both ends share. Those of turn 0 are a node's choice for its links.
func Prefer[Peer any](peers []Peer, id func(Peer) format.NodeID, self format.NodeID, count int, turn uint64) (best []Peer) {
	var ranks []uint64
	for _, peer := range peers {
		if rank := format.Mix(id(peer)^self, turn); id(peer) != self && (len(ranks) < count || rank < ranks[count-1]) {
			i, _ := slices.BinarySearch(ranks, rank)
			kept := min(len(ranks)+1, count)
			ranks, best = slices.Insert(ranks, i, rank)[:kept], slices.Insert(best, i, peer)[:kept]
		}
	}
	return best
}

// ToDial are a few of the reachable nodes, and some of the others, in case that mends a split.
func (t *Table) ToDial(reachable, unreachable []*format.Statement) []*format.Statement {
	id := func(s *format.Statement) format.NodeID { return s.ID }
	// While a crowd arrives, each choice would soon be outdone. And each new link costs two floods, and a copy of all statements.
	if len(t.nodes) > fewNodes && t.now-t.grewAt < strangersTurn && t.now-t.pickedAt < crowdTurns*strangersTurn && len(t.Neighbours()) >= LinksWanted/2 {
		return slices.Clone(t.picked)
	}
	// Only a few try each stranger in a turn. If hundreds did, one that had merely stalled would
	// come back to hundreds of handshakes and links, and stall again.
	var turn uint64
	if t.listed {
		turn = uint64((t.now - t.listedAt) / strangersTurn)
	}
	strangers := slices.DeleteFunc(slices.Clone(unreachable), func(s *format.Statement) bool {
		return s.Condition == format.Leaving || format.Mix(s.ID^t.self, ^turn)%uint64(len(reachable)) >= LinksWanted
	})
	t.picked, t.pickedAt = Prefer(reachable, id, t.self, LinksWanted, 0), t.now
	return slices.Concat(t.picked, Prefer(strangers, id, t.self, StrangersDialled, turn))
}
