// Package links knows which peers a node hears, and holds what it has to say to them. It is pure.
//
// A link begins with any [Message] from a peer, and ends when the peer hangs up or has been silent for too long. That is sooner for a punctual one: see overdue.go.
// Pings keep it up. They carry each end's [fitness.Signs], time the round trip, and show when a statement has been lost.
//
// A link says nothing of whether the peer hears us, or of nodes further away. That is for package presence.
// The sockets are in package mesh.
package links

import (
	"maps"
	"slices"
	"time"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

const (
	PingInterval = 100 * time.Millisecond
	// TickInterval is how often a Table expects Tick.
	TickInterval = PingInterval / 4
	// Every pingsPerEcho-th ping asks for an echo.
	pingsPerEcho = 3
	// Silence is how long a peer may be quiet before it is no longer heard, and for so many round trips to the
	// nearest peer besides. Those are long when this node reads its sockets late, or the whole network is slow.
	Silence, echoesOfSilence = 400 * time.Millisecond, 3
	// WireSilence is how long a connection may be quiet before it is closed and dialled anew.
	WireSilence = 1500 * time.Millisecond
	// resyncAfter is how long two peers may disagree before one sends all that it knows.
	resyncAfter, nodesPerResyncWait = time.Second, 10
)

// A Table is one node's links.
type Table struct {
	now    time.Duration
	links  map[format.NodeID]*link
	peers  []format.NodeID // nil once links has changed
	outbox []Envelope
	// rhythms outlast their links by a moment. ownGap is what this node's own stalls would make of a punctual peer's pings.
	rhythms map[format.NodeID]*rhythm
	ownGap  longest

	pings    int
	lastPing time.Duration
	// starvedUntil is when peers will have had time to hear this node again, since it was last late itself.
	starvedUntil time.Duration
}

type link struct {
	heardAt time.Duration
	// agreedAt is when the peer's digest last matched ours, or we last sent it everything.
	agreedAt time.Duration
	// difference is between the two digests. It stays the same while only a lost statement parts them.
	difference   uint64
	differenceAt time.Duration
	signs        fitness.Signs // from its last ping
}

func NewTable(now time.Duration) *Table {
	return &Table{now: now, links: map[format.NodeID]*link{}, rhythms: map[format.NodeID]*rhythm{}}
}

// Tick lets time pass, given the round trip to the nearest peer. It reports whether some link has ended or stopped being fresh, or some peer has become overdue.
func (t *Table) Tick(now, echo time.Duration) (changed bool) {
	gap := now - t.now
	t.now = now
	changed = t.judgeRhythms(gap, echo)
	for peer, l := range t.links {
		switch {
		case gap > timing.Hiccup:
			l.heardAt += gap
		case now-l.heardAt > min(Silence+echoesOfSilence*echo, WireSilence) || t.Overdue(peer):
			t.Close(peer)
			changed = true
		case now-l.heardAt > Silence/2 && now-gap-l.heardAt <= Silence/2:
			changed = true
		}
	}
	if max(gap, echoesOfSilence*echo) > timing.Hiccup {
		t.starvedUntil = now + WireSilence
	}
	return changed
}

// Open makes a link to a peer that has been heard, and reports whether there was none.
func (t *Table) Open(peer format.NodeID) bool {
	if t.Has(peer) {
		return false
	}
	t.links[peer], t.peers = &link{heardAt: t.now, agreedAt: t.now}, nil
	return true
}

// Received takes a message on an open link.
func (t *Table) Received(from format.NodeID, m Message) {
	t.noteRhythm(from)
	l := t.links[from]
	if l.heardAt = t.now; m.Echo == 0 && m.Probe != 0 {
		t.Send(from, Message{Echo: m.Probe})
	}
	if m.IsPing() {
		l.signs = m.Signs
	}
}

// Close ends a link, and reports whether there was one.
func (t *Table) Close(peer format.NodeID) bool {
	defer delete(t.links, peer)
	t.peers = nil
	return t.Has(peer)
}

// Disagrees takes the difference between a peer's digest and ours, and reports whether the peer is now to be sent every statement.
// In a large cluster some statement is nearly always on its way, and sending them all costs much, so digests that keep changing get longer.
func (t *Table) Disagrees(peer format.NodeID, difference uint64, nodes int) bool {
	l := t.links[peer]
	if difference != l.difference {
		l.difference, l.differenceAt = difference, t.now
	}
	lasts := t.now-max(l.agreedAt, l.differenceAt) > resyncAfter || t.now-l.agreedAt > resyncAfter*time.Duration(max(1, nodes/nodesPerResyncWait))
	if difference == 0 || lasts {
		l.agreedAt = t.now
	}
	return difference != 0 && lasts
}

// Ping sends one to everyone, if that is due.
func (t *Table) Ping(digest uint64, signs func() fitness.Signs) {
	if t.now-t.lastPing < PingInterval-TickInterval/2 { // or a tick that is a little early would put it off to the next
		return
	}
	ping := Message{Digest: digest, Signs: signs()}
	if t.lastPing, t.pings = t.now, t.pings+1; t.pings%pingsPerEcho == 0 {
		ping.Probe = t.now
	}
	t.Send(Everyone, ping)
}

// Flood passes statements on to every peer but the one that they came from.
func (t *Table) Flood(news []*format.Statement, from format.NodeID) {
	if len(news) == 0 {
		return
	}
	for _, peer := range t.Peers() {
		if peer != from {
			t.Send(peer, Message{Statements: news})
		}
	}
}

func (t *Table) Send(to format.NodeID, m Message) { t.outbox = append(t.outbox, Envelope{to, m}) }

// Outbox takes what is to be sent.
func (t *Table) Outbox() (outbox []Envelope) {
	outbox, t.outbox = t.outbox, nil
	return outbox
}

// Peers are those that are heard, in order. The slice is shared, and never changes.
func (t *Table) Peers() []format.NodeID {
	if t.peers == nil {
		t.peers = slices.Clip(slices.Sorted(maps.Keys(t.links)))
	}
	return t.peers
}

func (t *Table) Has(peer format.NodeID) bool { return t.links[peer] != nil }

// Fresh reports whether a link is far from timing out. When a node is cut off its links end one
// by one, and the last of them are no better than the first.
func (t *Table) Fresh(peer format.NodeID) bool { return t.now-t.links[peer].heardAt <= Silence/2 }

// Signs are those of a peer's last ping.
func (t *Table) Signs(peer format.NodeID) fitness.Signs {
	if link := t.links[peer]; link != nil {
		return link.signs
	}
	return fitness.Signs{}
}

// Starved reports whether this node has lately been so late that peers may have stopped hearing it.
func (t *Table) Starved() bool { return t.now < t.starvedUntil }
