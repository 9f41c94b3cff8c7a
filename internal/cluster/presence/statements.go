package presence

import (
	"slices"
	"time"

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
	few := len(t.nodes) <= fewNodes
	for _, statement := range m.Statements {
		isNews := t.learn(statement)
		if isNews {
			news = append(news, statement)
		}
		if !few {
			t.holdForTick(statement, from, isNews)
		}
	}
	if few {
		t.links.Flood(news, from)
	}
	if n := t.nodes[from]; n != nil && m.IsPing() {
		n.Behind = m.Signs.Strained || max(m.Signs.Stalled, m.Signs.Link) > behindBy
	}
	if m.IsPing() && t.links.Disagrees(from, m.Digest^t.digest, len(t.nodes)) {
		t.sendEverything(from) // to repair the loss of a statement
	}
	return news
}

func (t *Table) holdForTick(statement *format.Statement, from format.NodeID, isNews bool) {
	switch n := t.nodes[statement.ID]; {
	case isNews:
		if len(n.toldBy) == 0 {
			t.unsent = append(t.unsent, n)
		}
		n.toldBy = append(n.toldBy[:0], from)
	case len(n.toldBy) > 0 && statement.Version == n.Version:
		n.toldBy = append(n.toldBy, from)
	}
}

// floodUnsent passes on only each node's newest statement, to the peers that have not shown that they have it.
func (t *Table) floodUnsent() {
	if len(t.unsent) == 0 {
		return
	}
	for _, peer := range t.links.Peers() {
		news := make([]*format.Statement, 0, len(t.unsent))
		for _, n := range t.unsent {
			if n.ID != peer && !slices.Contains(n.toldBy, peer) {
				news = append(news, n.Statement)
			}
		}
		if len(news) > 0 {
			t.links.Send(peer, links.Message{Statements: news})
		}
	}
	for _, n := range t.unsent {
		n.toldBy = n.toldBy[:0]
	}
	t.unsent = nil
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
// It fills in the version, who is heard and whether the cluster is split.
func (t *Table) State(next format.Statement) bool {
	last := t.Self()
	next.Hears, next.Split = t.links.Peers(), t.statesSplit
	if next.Condition == last.Condition && next.Seat == last.Seat && next.Unvisited == last.Unvisited && next.Shut == last.Shut &&
		next.Crowding == last.Crowding && next.CatalogSlots == last.CatalogSlots && slices.Equal(next.WideClients, last.WideClients) &&
		t.statesLinks(next.Hears) && slices.Equal(next.Claims, last.Claims) && slices.Equal(next.Warm, last.Warm) &&
		slices.Equal(next.ShardSizes, last.ShardSizes) && next.RoomBytes == last.RoomBytes && next.Carries == last.Carries &&
		next.Millicores == last.Millicores && next.Stolen == last.Stolen && next.Split == last.Split && next.Sleepers == last.Sleepers {
		return false
	}
	next.Version, t.statedAt = last.Version+1, t.now
	t.take(t.nodes[t.self], &next)
	t.digest ^= format.Mix(t.self, last.Version) ^ format.Mix(t.self, next.Version)
	// Also to those that we no longer hear: over a one-way cut, this is how they learn of it.
	t.links.Send(links.Everyone, links.Message{Statements: []*format.Statement{&next}})
	return true
}

// statesLinks reports whether the last statement will do for these. One that is lost cannot wait. A new one can,
// unless it is among the first, and in a large cluster it does for so long that others are stated with it.
func (t *Table) statesLinks(hears []format.NodeID) bool {
	stated := t.Self().Hears
	if len(t.nodes) > fewNodes && len(stated) >= LinksWanted/2 && t.now-t.statedAt < min(time.Duration(len(t.nodes))*strangersTurn/crowdNodes, strangersTurn) {
		return !slices.ContainsFunc(stated, func(id format.NodeID) bool { return !t.links.Has(id) })
	}
	return slices.Equal(hears, stated)
}

// learn keeps another node's statement, and reports whether it was news.
func (t *Table) learn(statement *format.Statement) bool {
	n := t.nodes[statement.ID]
	switch {
	case statement.ID == t.self || n != nil && statement.Version <= n.Version:
		return false
	case n == nil:
		n = &Node{Since: t.now}
		i, _ := slices.BinarySearchFunc(t.all, statement.ID, func(other *Node, id format.NodeID) int { return format.CompareID(other.Statement, id) })
		t.nodes[statement.ID], t.all = n, slices.Insert(t.all, i, n)
	}
	t.take(n, statement)
	n.seen = t.now
	t.news, t.changed = true, t.changed || len(t.nodes) <= fewNodes
	return true
}

// Settle finds who is reachable, by a walk from this node along the links that both ends report.
// It does not go through a slow node, which notices a silence late, and says so later still.
func (t *Table) Settle() {
	t.changed, t.news, t.digest = false, false, 0
	if t.rewired {
		t.walk()
	}
	var lost []*Node
	for _, n := range t.all {
		if reached := n.walk == t.walks; n.Reachable != reached {
			if n.Reachable, n.Since, n.beats, n.former = reached, t.now, 0, nil; !reached && n.Condition != format.Leaving {
				lost = append(lost, n)
			}
		}
	}
	for _, n := range lost {
		n.HungUp = n.HungUp || t.hungUpOnMost(n)
		t.lost(n)
	}
	t.all = slices.DeleteFunc(t.all, func(n *Node) (forgotten bool) {
		if n.Succeeded = !n.Reachable && (n.Succeeded || t.Replaced(n)); n.Reachable {
			n.met, n.seen = true, t.now
			n.HungUp = n.HungUp && !t.links.Has(n.ID) && t.now-max(n.hungUpAt, n.Since) < links.WireSilence
			t.digest ^= format.Mix(n.ID, n.Version)
		} else if forgotten = t.now-n.seen > ForgetAfter; forgotten {
			delete(t.nodes, n.ID)
		}
		return forgotten
	})
	t.keepLookout()
}

func (t *Table) walk() {
	t.walks, t.rewired, t.brokers = t.walks+1, false, append(t.brokers[:0], t.Self().Broker)
	queue := append(make([]*Node, 0, len(t.all)), t.nodes[t.self])
	for queue[0].walk = t.walks; len(queue) > 0; queue = queue[1:] {
		for _, id := range queue[0].Hears {
			if n := t.nodes[id]; n != nil && n.walk != t.walks && slices.Contains(n.Hears, queue[0].ID) {
				if n.walk, t.brokers = t.walks, append(t.brokers, n.Broker); n.Condition != format.Slow {
					queue = append(queue, n)
				}
			}
		}
	}
	slices.Sort(t.brokers)
}

// take gives a node its next statement.
func (t *Table) take(n *Node, next *format.Statement) {
	last := n.Statement
	t.rewired = t.rewired || last == nil || !slices.Equal(last.Hears, next.Hears) || last.Condition != next.Condition || last.Broker != next.Broker
	n.Statement = next
}

func (t *Table) sendEverything(to format.NodeID) {
	reachable, _ := t.ByReach()
	t.links.Send(to, links.Message{Statements: reachable})
}
