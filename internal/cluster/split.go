package cluster

import (
	"slices"
	"time"

	"driftlog/internal/format"
)

// This file is what nodes learn of each other through the store, when the network fails them.
//
// A quiet cluster hardly uses the store for this: it must cost a few dollars a month. A node
// that loses a member goes on alert: it writes its heartbeat often, reads those of the members
// that it cannot reach, and pulses on its lanes. The member that it lost, if alive, has lost it
// too and does the same, and each one's heartbeats keep the other alert.
//
// That leaves a node that the owner does not know to expect: a new one, or one that was paused
// for long. It knocks, by rewriting one object that every node reads once a second, and gives
// the owners time to notice before it believes a stalled chain.

const (
	// beatsToProveLife is how many different heartbeats show a member to be alive. One that
	// has just died can show two: its last, and one that was in flight.
	beatsToProveLife = 3
)

type knock struct {
	wanted, landed bool
	at             time.Duration
}

// Listed says that the members in the store have been listed, and their heartbeats given to ReadHeartbeat.
func (c *Core) Listed() {
	if !c.listed {
		c.listed, c.listedAt, c.dirty = true, c.now, true
	}
}

// ReadHeartbeat takes another node's heartbeat from the store.
func (c *Core) ReadHeartbeat(h format.Heartbeat) {
	heardUs := c.members[h.Member.ID] != nil && slices.Contains(c.members[h.Member.ID].Hears, c.self.ID)
	c.learn(h.Member)
	m := c.members[h.Member.ID]
	if m.reachable || h.Beat == m.beat && m.beats > 0 {
		return
	}
	if h.Beat != m.beat {
		m.seen = c.now
	}
	if m.beats > 0 {
		c.raiseAlert()
	}
	if c.now-m.beatAt >= c.length(beatLife) {
		// Life is proved afresh, or one put that lands late would bring back a member long dead.
		m.beats = 0
	}
	m.beat, m.beatAt, m.serving = h.Beat, c.now, h.Serving
	if heardUs && !slices.Contains(m.Hears, c.self.ID) {
		// It has noticed losing us, so it outlived the link, and more beats would prove no more.
		m.beats = beatsToProveLife
		c.raiseAlert()
	}
	m.beats++
	c.dirty = true
}

// Knocked says that some node has knocked.
func (c *Core) Knocked() {
	c.raiseAlert()
	c.dirty = true
}

// KnockLanded says that the knock which the View asked for is in the store.
func (c *Core) KnockLanded() {
	if c.knock.wanted && !c.knock.landed {
		c.knock.landed, c.knock.at, c.dirty = true, c.now, true
	}
}

// lost goes on alert, unless this is one member of many and others will see to it. A member that
// is cut off alone watches only its neighbours' lanes ([Core.lonely]), and yields on their
// heartbeats. Hundreds of nodes on alert for every crash would be a storm of requests.
func (c *Core) lost(m *member, reached map[format.NodeID]bool) {
	m.adjacent = slices.Contains(m.Hears, c.self.ID)
	hasCompany := slices.ContainsFunc(m.Hears, func(id format.NodeID) bool { return c.members[id] != nil && !reached[id] })
	if m.adjacent || hasCompany || len(c.members) <= fewMembers {
		c.raiseAlert()
	}
}

// beating reports whether a member is alive beyond our reach.
func (c *Core) beating(m *member) bool {
	return !m.reachable && m.beats >= beatsToProveLife && c.now-m.beatAt < c.length(beatLife)
}

// expectsUs reports whether a lane's owner, if it lives, knows that it may be watched.
func (c *Core) expectsUs(owner *member) bool {
	if c.knock.landed && c.now-c.knock.at > c.length(knockWait) {
		return true
	}
	return owner != nil && (owner.met || c.replaced(owner))
}

// replaced reports whether another process now has a member's address.
func (c *Core) replaced(old *member) bool {
	for _, m := range c.members {
		if m.reachable && m != old && m.Broker == old.Broker {
			return true
		}
	}
	return false
}

// outranked reports whether this node is cut off from all others while one of them is better
// placed: it has peers, or it has clients and we have none. Equals keep what they own.
func (c *Core) outranked() bool {
	if len(c.neighbours()) > 0 {
		return false
	}
	for _, m := range c.members {
		if !c.beating(m) || m.Condition != format.Ready {
			continue
		}
		hasPeers := slices.ContainsFunc(m.Hears, func(id format.NodeID) bool { return id != c.self.ID })
		if hasPeers || m.serving && !c.local.Serving {
			return true
		}
	}
	return false
}
