package cluster

import (
	"slices"
	"time"

	"driftlog/internal/format"
)

// This file is how statements spread over the links, and who is reachable by them.

type link struct {
	heardAt time.Duration
	// agreedAt is when the peer's digest last matched ours, or we last sent it everything.
	agreedAt time.Duration
	// difference is between the two digests. It stays the same while only a lost statement parts them.
	difference   uint64
	differenceAt time.Duration
	signs        Signs // from its last ping
	echoes       echoes
}

// Received takes a message from a peer.
func (c *Core) Received(from format.NodeID, m Message) {
	l := c.links[from]
	if l == nil {
		l = &link{}
		c.links[from], c.dirty = l, true
		c.sendEverything(from)
	}
	if l.heardAt = c.now; m.Echo != 0 {
		l.echoes.add(m.Arrived - m.Echo)
		return
	} else if m.Probe != 0 {
		c.send(from, Message{Echo: m.Probe})
	}
	var news []*format.Member
	for _, statement := range m.Members {
		if c.learn(statement) {
			news = append(news, statement)
		}
	}
	if len(c.members) <= fewMembers {
		c.flood(news, from)
	} else {
		c.unsent = append(c.unsent, news...)
	}
	if len(m.Members) == 0 {
		l.signs = m.Signs
		c.noteReferrals(m.Signs.Referrals)
		c.compareDigests(from, l, m.Digest)
	}
}

// compareDigests repairs the loss of a statement. In a large cluster some statement is nearly
// always on its way, and sending everything costs much, so digests that keep changing get longer.
func (c *Core) compareDigests(peer format.NodeID, l *link, theirs uint64) {
	if difference := theirs ^ c.view.digest; difference != l.difference {
		l.difference, l.differenceAt = difference, c.now
	}
	switch {
	case l.difference == 0:
		l.agreedAt = c.now
	case c.now-max(l.agreedAt, l.differenceAt) > resyncAfter,
		c.now-l.agreedAt > resyncAfter*time.Duration(max(1, len(c.members)/membersPerResyncWait)):
		c.sendEverything(peer)
	}
}

// Connected says that there is now a way to send to a peer.
func (c *Core) Connected(peer format.NodeID) {
	c.send(peer, Message{Members: []*format.Member{c.stated()}})
}

// Disconnected says that the last connection to a peer has closed.
func (c *Core) Disconnected(peer format.NodeID) {
	if c.links[peer] == nil {
		return
	}
	delete(c.links, peer)
	c.dirty = true
	if m := c.members[peer]; m != nil {
		m.hungUp = true
	}
}

func (c *Core) stated() *format.Member { return c.members[c.self.ID].Member }

// restate makes and floods a new version of this node's statement, if it has changed.
func (c *Core) restate() {
	next := c.self
	next.Hears, next.CatalogSlots = sortedKeys(c.links), c.local.CatalogSlots
	next.Warm = slices.DeleteFunc(sortedKeys(c.warm), func(id format.LaneID) bool { return !c.isWarm(id) })
	for _, lane := range sortedKeys(c.claims) {
		next.Claims = append(next.Claims, *c.claims[lane])
	}
	last := c.stated()
	if next.Condition == last.Condition && next.Seat == last.Seat && next.Standing == last.Standing &&
		next.CatalogSlots == last.CatalogSlots &&
		slices.Equal(next.Hears, last.Hears) && slices.Equal(next.Claims, last.Claims) && slices.Equal(next.Warm, last.Warm) {
		return
	}
	next.Version = last.Version + 1
	c.members[next.ID].Member = &next
	c.noteClaims(&next)
	// Also to those that we no longer hear: over a one-way cut, this is how they learn of it.
	c.send(Everyone, Message{Members: []*format.Member{&next}})
}

// learn keeps another node's statement, and reports whether it was news.
func (c *Core) learn(statement *format.Member) bool {
	m := c.members[statement.ID]
	switch {
	case statement.ID == c.self.ID || m != nil && statement.Version <= m.Version:
		return false
	case m == nil:
		m = &member{since: c.now}
		c.members[statement.ID] = m
	}
	m.Member, m.seen = statement, c.now
	c.news, c.dirty = true, c.dirty || len(c.members) <= fewMembers
	c.noteClaims(statement)
	return true
}

// findReachable walks from this node along the links that both ends report.
func (c *Core) findReachable() {
	reached := map[format.NodeID]bool{c.self.ID: true}
	for queue := []*format.Member{c.stated()}; len(queue) > 0; queue = queue[1:] {
		for _, id := range queue[0].Hears {
			if m := c.members[id]; m != nil && !reached[id] && slices.Contains(m.Hears, queue[0].ID) {
				reached[id], queue = true, append(queue, m.Member)
			}
		}
	}
	for id, m := range c.members {
		if m.reachable != reached[id] {
			m.reachable, m.since, m.beats = reached[id], c.now, 0
			if !m.reachable && m.Condition != format.Leaving {
				c.lost(m, reached)
			}
		}
		switch {
		case m.reachable:
			m.met, m.seen = true, c.now
			m.hungUp = m.hungUp && c.links[id] == nil
		case c.now-m.seen > forgetAfter:
			delete(c.members, id)
		}
	}
}

func (c *Core) sendEverything(to format.NodeID) {
	c.links[to].agreedAt = c.now
	var all []*format.Member
	for _, id := range sortedKeys(c.members) {
		if m := c.members[id]; m.reachable {
			all = append(all, m.Member)
		}
	}
	c.send(to, Message{Members: all})
}

func (c *Core) flood(news []*format.Member, from format.NodeID) {
	if len(news) == 0 {
		return
	}
	for _, peer := range sortedKeys(c.links) {
		if peer != from {
			c.send(peer, Message{Members: news})
		}
	}
}

func (c *Core) send(to format.NodeID, m Message) { c.outbox = append(c.outbox, Envelope{to, m}) }
