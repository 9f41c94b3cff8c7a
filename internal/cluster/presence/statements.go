package presence

import (
	"slices"

	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
)

// This file is how statements spread over the links, and who is reachable by them.

// behindBy is how overdue a node's ticks, or how slow its round trips, show that its next silence may be more of the same.
const behindBy = links.PingInterval

// Received takes a message from a peer, and returns the statements in it that are news.
func (t *Table) Received(from format.NodeID, m links.Message) (news []*format.Statement) {
	if t.links.Open(from) {
		t.changed = true
		t.sendEverything(from)
	}
	if t.links.Received(from, m); m.Echo != 0 {
		return nil
	}
	for _, statement := range m.Statements {
		if t.learn(statement) {
			news = append(news, statement)
		}
	}
	if len(t.nodes) <= fewNodes {
		t.links.Flood(news, from)
	} else {
		t.unsent = append(t.unsent, news...)
	}
	if n := t.nodes[from]; n != nil && m.IsPing() {
		n.Behind = m.Signs.Strained || max(m.Signs.Stalled, m.Signs.Link) > behindBy
	}
	if m.IsPing() && t.links.Disagrees(from, m.Digest^t.digest, len(t.nodes)) {
		t.sendEverything(from) // to repair the loss of a statement
	}
	return news
}

// Connected says that there is now a way to send to a peer.
func (t *Table) Connected(peer format.NodeID) {
	t.links.Send(peer, links.Message{Statements: []*format.Statement{t.Self()}})
}

// Disconnected says that the last connection to a peer has closed.
func (t *Table) Disconnected(peer format.NodeID) {
	if !t.links.Close(peer) {
		return
	}
	t.changed = true
	if n := t.nodes[peer]; n != nil && t.now >= t.wakingUntil {
		n.HungUp, n.hungUpAt = true, t.now
	}
}

// HangUps are the nodes that have just closed their connections to this one. The statement that drops their links
// says so, or in a large cluster most nodes would take a node that was killed for one that is frozen.
func (t *Table) HangUps() (ids []format.NodeID) {
	for id, n := range t.nodes {
		if n.HungUp && t.now-n.hungUpAt < links.Silence {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// hungUpOnMost goes by the statements of a node's former neighbours. One alone may only have had no more use for the link.
func (t *Table) hungUpOnMost(n *Node) bool {
	denies := func(id format.NodeID) bool { return t.nodes[id] == nil || !slices.Contains(t.nodes[id].HangUps, n.ID) }
	return 2*len(slices.DeleteFunc(slices.Clone(n.Hears), denies)) > len(n.Hears)
}

// State floods a new version of this node's statement, and reports true, unless that would say the same as the last.
// It fills in the version and who is heard.
func (t *Table) State(next format.Statement) bool {
	last := t.Self()
	next.Hears = t.links.Peers()
	if next.Condition == last.Condition && next.Seat == last.Seat && next.Unvisited == last.Unvisited && next.Shut == last.Shut &&
		next.Crowding == last.Crowding && next.CatalogSlots == last.CatalogSlots && slices.Equal(next.WideClients, last.WideClients) &&
		slices.Equal(next.Hears, last.Hears) && slices.Equal(next.Claims, last.Claims) && slices.Equal(next.Warm, last.Warm) &&
		slices.Equal(next.ShardSizes, last.ShardSizes) && next.RoomBytes == last.RoomBytes {
		return false
	}
	next.Version = last.Version + 1
	t.nodes[t.self].Statement = &next
	t.digest ^= format.Mix(t.self, last.Version) ^ format.Mix(t.self, next.Version)
	// Also to those that we no longer hear: over a one-way cut, this is how they learn of it.
	t.links.Send(links.Everyone, links.Message{Statements: []*format.Statement{&next}})
	return true
}

// learn keeps another node's statement, and reports whether it was news.
func (t *Table) learn(statement *format.Statement) bool {
	n := t.nodes[statement.ID]
	switch {
	case statement.ID == t.self || n != nil && statement.Version <= n.Version:
		return false
	case n == nil:
		n = &Node{Since: t.now}
		t.nodes[statement.ID] = n
	}
	n.Statement, n.seen = statement, t.now
	t.news, t.changed = true, t.changed || len(t.nodes) <= fewNodes
	return true
}

// Settle finds who is reachable, by a walk from this node along the links that both ends report.
// It does not go through a slow node, which notices a silence late, and says so later still.
func (t *Table) Settle() {
	t.changed, t.news, t.digest = false, false, 0
	reached := map[format.NodeID]bool{t.self: true}
	for queue := []*format.Statement{t.Self()}; len(queue) > 0; queue = queue[1:] {
		for _, id := range queue[0].Hears {
			if n := t.nodes[id]; n != nil && !reached[id] && slices.Contains(n.Hears, queue[0].ID) {
				if reached[id] = true; n.Condition != format.Slow {
					queue = append(queue, n.Statement)
				}
			}
		}
	}
	for id, n := range t.nodes {
		if n.Reachable != reached[id] {
			n.Reachable, n.Since, n.beats = reached[id], t.now, 0
			if !n.Reachable && n.Condition != format.Leaving {
				n.HungUp = n.HungUp || t.hungUpOnMost(n)
				t.lost(n, reached)
			}
		}
		switch {
		case n.Reachable:
			n.met, n.seen = true, t.now
			n.HungUp = n.HungUp && !t.links.Has(id) && t.now-max(n.hungUpAt, n.Since) < links.WireSilence
			t.digest ^= format.Mix(id, n.Version)
		case t.now-n.seen > ForgetAfter:
			delete(t.nodes, id)
		}
	}
}

func (t *Table) sendEverything(to format.NodeID) {
	reachable, _ := t.ByReach()
	t.links.Send(to, links.Message{Statements: reachable})
}
