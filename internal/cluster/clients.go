package cluster

import (
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// This file is the signs of a node that only clients cannot reach. To itself it looks idle, so
// it goes by what it has reason to expect:
//
//	it had clients steadily, for something that it still holds
//	it was handed a lane, or part of one, that had them
//	it used to get through when it called its own advertised address, and now does not
//
// If none come while its neighbours' still do, it is deserted. That is a guess, since they may
// only have finished. A wrong one moves lanes that nobody is using, away and back, once: a lane
// that has stayed idle gives the node nothing to expect. Clients that come in bursts, and stay
// connected between them, cause one after each.
//
// Clients that hang up here and at a neighbour at once have finished, unless some keep asking the way.

const (
	// lately is how long a request shows that clients reach a node.
	lately = 1500 * time.Millisecond
	// desertedAfter is longer than a group member's 3 s between heartbeats, and ends before a
	// stock franz-go asks for Metadata a second time. For the last part of it, outdoneFor, the
	// neighbours must be better off, so that clients which all start at once move nothing.
	desertedAfter, outdoneFor = 3500 * time.Millisecond, time.Second
	// outaskedFor is longer than a new job takes from its first Metadata to its first append.
	outaskedFor = 3 * time.Second
	// insistedFor is longer than a new job's questions last, and is what a stock franz-go leaves between two.
	insistedFor = 5 * time.Second
	// steadyClients is how long they must have kept coming to be missed.
	steadyClients = 2 * time.Second
	// visitLife is how long a request shows that a lane has clients. An idle consumer makes one in 5 s.
	visitLife = 6 * time.Second
	// followTime is what clients are allowed, beyond desertedAfter, to find a lane that has moved.
	followTime = 3 * time.Second
	// missedFor outlasts the stock timeouts, after which clients that wait in silence turn to other nodes.
	missedFor = time.Minute
	// A first spell ends after blindSpell with no proof, which is before its lanes would be merged.
	// One that looks like a wrong guess ends after briefSpell.
	briefSpell, blindSpell = 5 * time.Second, 50 * time.Second
	// allQuiet is how long the neighbours must have had no clients either, for all to have finished.
	allQuiet = 5 * time.Second
)

// Clients is what they have done at this node since the last tick.
type Clients struct {
	// Served says that one has appended, read or kept its place in a group, or waits in a fetch.
	// Asked says that one has asked where a topic or a group is. A health check does neither.
	Served, Asked bool
	// Reached says that one has asked for an offset, or to join a group. It shows that
	// they can come, and is no reason to expect them again.
	Reached bool
	// Left says that a connection has closed on which one was served, and Connected that some such is open.
	Left, Connected bool
	// Shards has a bit for each whose groups they were members of.
	Shards uint64
}

// A moment is when something last happened. The zero moment is never.
type moment struct {
	happened bool
	at       time.Duration
}

func (m *moment) mark(now time.Duration)          { *m = moment{true, now} }
func (m moment) after(t time.Duration) bool       { return m.happened && m.at > t }
func (m moment) within(d, now time.Duration) bool { return m.after(now - d) }

type clients struct {
	served, asked, left moment
	// finished says that they have all hung up, just as some did at a neighbour.
	finished bool
	// sought is when neighbours were first asked the way after that, and after any client came here.
	sought moment
	// steadySince is when they began to come with no gap of desertedAfter.
	steadySince time.Duration
	// awaited is when the clients of something that was handed to this node should have come.
	awaited moment
	// attentiveSince is when this node was last paused, or no place to send them to, or reached by one.
	attentiveSince           time.Duration
	outdone, outasked, quiet lasting
	// doubted says that its last spell was no wrong guess, and ended only because all clients paused.
	doubted bool

	// answered and unanswered are its calls to itself.
	answered, unanswered moment

	// In a spell, given are the lanes that it had, and followed says that their clients have
	// turned up elsewhere. askedAnyway says that others never stopped asking here.
	given                 []format.LaneID
	followed, askedAnyway bool
	// wasShut says that its calls to itself have failed in this spell.
	wasShut bool
	// late says that its clients had been elsewhere for a while before any came here.
	late      bool
	elsewhere lasting
	// unproven says that nothing has shown its last spell to be more than a pause in its clients' work.
	unproven bool
}

// CalledSelf takes the outcome of the call that the View asked for.
func (c *Core) CalledSelf(answered bool) {
	if k := &c.health.clients; answered {
		k.answered.mark(c.now)
	} else {
		k.unanswered.mark(c.now)
	}
}

// shut reports whether the node's address has stopped working. Some networks never let a node call itself.
func (k *clients) shut() bool { return k.answered.happened && k.unanswered.after(k.answered.at) }

func (k *clients) steady() bool {
	return k.served.happened && k.served.at-k.steadySince >= steadyClients
}

func (c *Core) wantsCall() bool {
	k := &c.health.clients
	switch {
	case c.self.Condition == format.Starting:
		return false
	case !k.answered.happened || k.shut() || c.health.spell.condition == format.Deserted:
		return true
	}
	return !c.health.signs.Served && c.othersHaveClients()
}

func (c *Core) othersHaveClients() bool {
	return slices.ContainsFunc(c.fitNeighbours(), func(s Signs) bool { return s.Served || s.Asked })
}

func (c *Core) observeClients() {
	k, news := &c.health.clients, c.local.Clients
	if news.Served {
		if !k.served.within(desertedAfter, c.now) {
			k.steadySince = c.now
		}
		k.served.mark(c.now)
		k.awaited, k.doubted = moment{}, false
		// Or a job that comes in bursts would keep a sound node out for longer each time.
		if h := &c.health; k.unproven && h.spell == (spell{}) && c.now-max(k.steadySince, h.fitSince) >= steadyClients {
			k.unproven = false
			delete(h.spells, format.Deserted)
		}
	}
	if news.Asked {
		k.asked.mark(c.now)
	}
	for _, l := range c.local.Owned {
		if r := c.lane(l.Lane); l.Visited || r.Holdings.Shards&news.Shards != 0 {
			r.visited.mark(c.now)
		}
	}
	if c.health.spell.condition == format.Deserted {
		c.weighSpell()
	}
	// Clients that wait for the store send no more.
	if news.Reached || c.self.Condition != format.Ready || c.health.lag >= suspectLag.AtLeast {
		k.attentiveSince = c.now
	}
	c.observeLeaving()
	s := &c.health.signs
	s.Served, s.Asked, s.Visited = k.served.within(lately, c.now), k.asked.within(lately, c.now), nil
	for _, id := range sortedKeys(c.claims) {
		if k.steady() && k.served.within(desertedAfter-outdoneFor, c.now) && c.lanes[id].visited.within(visitLife, c.now) {
			s.Visited = append(s.Visited, id)
		}
	}
	s.Missing = !s.Served && c.expectsClients() <= c.now
}

// observeLeaving tells a job that ends from a cut, which closes this node's connections alone, or none.
// A neighbour's client may leave just then by chance, but those that were cut off go on asking.
func (c *Core) observeLeaving() {
	k, news, own := &c.health.clients, c.local.Clients, &c.health.signs
	if news.Left {
		k.left.mark(c.now)
	}
	own.Left = k.left.within(lately, c.now)
	if news.Served || news.Connected {
		k.finished = false
	}
	if own.Left && !news.Connected && slices.ContainsFunc(c.fitNeighbours(), func(s Signs) bool { return s.Left }) {
		k.finished = true
	}
	switch {
	case !k.finished || news.Asked || news.Reached:
		k.sought = moment{}
	case !k.sought.happened && c.othersAreAsked():
		k.sought.mark(c.now)
	}
}

func (c *Core) othersAreAsked() bool {
	return slices.ContainsFunc(c.fitNeighbours(), func(s Signs) bool { return s.Asked })
}

// noteVisits takes a neighbour's [Signs.Visited].
func (c *Core) noteVisits(lanes []format.LaneID) {
	for _, id := range lanes {
		if int(id) < len(c.lanes) && c.claims[id] == nil {
			c.lanes[id].visited.mark(c.now)
		}
	}
}

// awaitClientsOf is for when this node has been handed a lane, or part of it. If the node has just
// had clients of its own it awaits them too, since it may have given their lane in exchange.
func (c *Core) awaitClientsOf(r *laneRecord) {
	k := &c.health.clients
	hasClients := r.visited.within(lately, c.now) || k.steady() && k.served.within(lately, c.now)
	if hasClients && !k.awaited.within(missedFor, c.now) {
		k.awaited.mark(c.now + followTime)
	}
	k.finished = k.finished && !r.visited.within(lately, c.now)
}

// expectsClients says since when, or Never.
func (c *Core) expectsClients() (since time.Duration) {
	k, since := &c.health.clients, lane.Never
	if k.shut() {
		return k.served.at
	}
	for id, claim := range c.claims {
		switch {
		case claim.Holdings.Empty():
		case k.doubted, k.steady() && k.served.within(missedFor, c.now) && c.lanes[id].visited.within(visitLife, k.served.at):
			return k.served.at
		case k.awaited.within(missedFor, c.now):
			since = k.awaited.at
		}
	}
	return since
}

func (c *Core) deserted() bool {
	k, own, others := &c.health.clients, c.health.signs, c.fitNeighbours()
	var served, asked, missing, unasked int
	for _, s := range others {
		served += oneIf(s.Served)
		asked += oneIf(s.Asked)
		missing += oneIf(s.Missing)
		unasked += oneIf(s.Missing && !s.Asked)
	}
	waiting := own.Missing && c.now-max(c.expectsClients(), k.attentiveSince) >= desertedAfter-outdoneFor
	// If all the traffic was here, its clients are now asking the others where to go.
	outdone := served > 0 && served >= missing || asked > 0 && missing == 0 && !own.Asked || served+asked > 0 && k.shut()
	// A producer whose buffer has filled with this node's events sends the others none either. That
	// differs from its having finished only in that it keeps asking, everywhere but here.
	outasked := asked > unasked && !own.Asked
	first, second := k.outdone.has(waiting && outdone, c.now, outdoneFor), k.outasked.has(waiting && outasked, c.now, outaskedFor)
	insisted := asked > 0 && k.sought.happened && c.now-k.sought.at >= insistedFor
	return (first || second) && (!k.finished || insisted || k.shut())
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// noteDesertion is for when a spell begins. What was expected until then is forgotten.
func (c *Core) noteDesertion() {
	k := &c.health.clients
	k.given, k.followed, k.askedAnyway = sortedKeys(c.claims), false, k.asked.within(desertedAfter-outdoneFor, c.now)
	k.awaited, k.doubted, k.quiet, k.wasShut = moment{}, false, lasting{}, k.shut()
	k.elsewhere, k.late, k.unproven = lasting{}, false, false
	for _, id := range k.given {
		c.lanes[id].visited = moment{}
	}
}

// weighSpell is for each tick of one. A cut shows in an address that is shut, or in clients that
// come back well after they turned up elsewhere.
func (c *Core) weighSpell() {
	k, began := &c.health.clients, c.health.spell.began
	k.followed = k.followed || slices.ContainsFunc(k.given, func(id format.LaneID) bool { return c.lanes[id].visited.happened })
	came := k.served.after(began) || k.asked.after(began)
	if !came {
		k.late = k.elsewhere.has(k.followed, c.now, steadyClients)
	}
	k.unproven = !k.wasShut && !(came && k.late)
	k.quiet.has(!c.othersHaveClients(), c.now, allQuiet) // so that it runs during the least wait, not after
}

// clientsMayBeBack reports whether a deserted node is to be given work again.
func (c *Core) clientsMayBeBack() bool {
	k, began := &c.health.clients, c.health.spell.began
	k.wasShut = k.wasShut || k.shut()
	quiet := k.quiet.has(!c.othersHaveClients(), c.now, allQuiet)
	switch lasted := c.now - began; {
	case k.served.after(began) && (!k.shut() || k.steady()): // a stray request may have outlived its connection
		return true
	case k.shut():
		return lasted >= longestSpell
	case k.wasShut, k.asked.after(began) && !k.askedAnyway:
		return true
	case quiet:
		k.doubted = k.followed
		return true
	case k.askedAnyway && !k.followed:
		return lasted >= c.doubled(briefSpell)
	default:
		return lasted >= c.doubled(blindSpell)
	}
}
