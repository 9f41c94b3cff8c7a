package cluster

import (
	"slices"
	"time"

	"driftlog/internal/format"
)

// A node is deserted if it expects clients (clients.go), and none come while its neighbours' still do. That is
// a guess, since they may only have finished, so the first step costs nothing if it is wrong: the node says
// that it is Unvisited. Maps leave it out, and it keeps its seat or its lanes, and serves whoever comes.
//
// It gives those up only if the spell is grave: it has a lane with no members, or a group that is missed or
// looked for, or its own address is shut. It also does once its shards have been without a coordinator for long.

const (
	// desertedAfter is longer than a group member's 3 s between heartbeats, and ends before a
	// stock franz-go asks for Metadata a second time. For the last part of it, outdoneFor, the
	// neighbours must be better off, so that clients which all start at once move nothing.
	desertedAfter, outdoneFor = 3500 * time.Millisecond, time.Second
	// outaskedFor is longer than a new job takes from its first Metadata to its first append.
	outaskedFor = 3 * time.Second
	// insistedFor is longer than a new job's questions last, and is what a stock franz-go leaves between two.
	insistedFor = 5 * time.Second
	// A first spell ends after blindSpell with no proof, which is before its lanes would be merged.
	// One that looks like a wrong guess ends after briefSpell.
	briefSpell, blindSpell = 5 * time.Second, 50 * time.Second
	// No member can serve a node's groups, so it gives them up once it has missed clients for shardsWait, asked for or not.
	shardsWait = 8 * time.Second
	// allQuiet is how long the neighbours must have had no clients either, for all to have finished.
	allQuiet = 5 * time.Second
)

// A desertion is the evidence for a spell, and then about it.
type desertion struct {
	outdone, outasked, quiet lasting
	// finished says that the clients have all hung up, just as some did at a neighbour, and
	// insisting is when neighbours were first asked the way after that.
	finished  bool
	insisting moment

	grave       bool
	missedSince time.Duration
	// askedAnyway says that some never stopped asking here, so that asking proves nothing.
	askedAnyway bool
	// lookedFor is when neighbours were first asked the way in the spell, and wasShut says that the node's calls to itself have failed in it.
	lookedFor moment
	wasShut   bool
	// unproven says that nothing has shown the last spell to be more than a pause in its clients' work.
	unproven bool
}

// observeDesertion tells a job that ends from a cut, which closes this node's connections alone, or none.
// A neighbour's client may leave just then by chance, but those that were cut off go on asking.
func (c *Core) observeDesertion() {
	h, news := &c.health, c.local.Clients
	d := &h.desertion
	d.finished = !news.Connected && (d.finished && !news.Served || h.signs.Left && c.someNeighbour(func(s Signs) bool { return s.Left }))
	switch {
	case !d.finished || news.Asked || news.Reached:
		d.insisting = moment{}
	case !d.insisting.happened && c.othersAreAsked():
		d.insisting.mark(c.now)
	}
	if h.spell.condition == format.Deserted {
		c.weighSpell()
	} else if news.Served && h.spell == (spell{}) && c.now-max(h.clients.steadySince, h.fitSince) >= steadyClients {
		if d.unproven { // or a job that comes in bursts would keep a sound node out for longer each time
			delete(h.spells, format.Deserted)
		}
		d.unproven, d.askedAnyway = false, false
	}
}

func (c *Core) deserted() bool {
	k, d, own := &c.health.clients, &c.health.desertion, c.health.signs
	var served, asked, missing, unasked int
	for _, s := range c.fitNeighbours(format.Deserted) {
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
	first, second := d.outdone.has(waiting && outdone, c.now, outdoneFor), d.outasked.has(waiting && outasked, c.now, outaskedFor)
	insisted := asked > 0 && d.insisting.happened && c.now-d.insisting.at >= insistedFor
	return (first || second) && (!d.finished || insisted || k.shut())
}

// beginDesertion forgets what was expected until now.
func (c *Core) beginDesertion() {
	k := &c.health.clients
	// A member that is deserted a second time leaves its seat to one that is of use.
	relapsed := k.doubt == suspect && len(c.claims) == 0
	c.health.desertion = desertion{grave: relapsed || c.missesMembers(), missedSince: c.expectsClients(), askedAnyway: k.asked.within(desertedAfter-outdoneFor, c.now)}
	k.doubt, k.awaited, k.steadySince = suspect, moment{}, c.now
	c.weighSpell()
}

// weighSpell is for each tick of one. A cut shows in an address that is shut, or in clients that
// come back well after they began to look elsewhere.
func (c *Core) weighSpell() {
	k, d, began := &c.health.clients, &c.health.desertion, c.health.spell.began
	alone := func(id format.LaneID) bool { return len(c.view.Lane(id).Crew) == 0 }
	overdue := c.ownShards() != 0 && !d.askedAnyway && c.now-d.missedSince >= shardsWait && c.othersHaveClients()
	d.grave = d.grave || overdue || k.shut() || k.sought.within(missedFor, c.now) || slices.ContainsFunc(sortedKeys(c.claims), alone)
	d.wasShut = d.wasShut || k.shut()
	if !d.lookedFor.happened && c.othersAreAsked() {
		d.lookedFor.mark(c.now)
	}
	first := max(k.came.at, k.asked.at)
	late := first > began && d.lookedFor.happened && first-d.lookedFor.at >= steadyClients
	d.unproven = !d.wasShut && !late
	d.quiet.has(!c.othersHaveClients(), c.now, allQuiet) // so that it runs during the least wait, not after
}

// clientsMayBeBack reports whether a deserted node is to be named to them again.
func (c *Core) clientsMayBeBack() bool {
	k, d, began := &c.health.clients, &c.health.desertion, c.health.spell.began
	switch lasted := c.now - began; {
	case k.shut():
		return k.steady() || lasted >= longestSpell
	case k.came.after(began), d.wasShut, k.asked.after(began) && !d.askedAnyway, d.quiet.has(!c.othersHaveClients(), c.now, allQuiet):
		return true
	case d.askedAnyway && !d.lookedFor.happened:
		return lasted >= c.doubled(briefSpell)
	default:
		return lasted >= c.doubled(blindSpell)
	}
}
