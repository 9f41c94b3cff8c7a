package cluster

import (
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// This file is whether clients should be coming to this node. One that they cannot reach looks idle
// to itself, and so does a sound one that no client needs. So it expects them only for a reason:
//
//	they came steadily, for something that it is still named for
//	a neighbour has sent one here, and none has come since the node was given its work
//	a neighbour has been asked again and again for the coordinator of one of its groups
//	it used to get through when it called its own advertised address, and now does not
//
// Having a lane or a seat is no reason: clients keep their maps for minutes, and any node serves them.
// deserted.go has what follows if they do not come.

const (
	// lately is how long a request shows that clients reach a node.
	lately = 1500 * time.Millisecond
	// steadyClients is how long they must have kept coming to be missed.
	steadyClients = 2 * time.Second
	// visitLife is how long a request shows that a lane has clients. An idle consumer makes one in 5 s.
	visitLife = 6 * time.Second
	// followTime is what a client is allowed, beyond desertedAfter, to come where it was sent.
	followTime = 2 * time.Second
	// missedFor outlasts the stock timeouts, after which clients that wait in silence turn to other nodes.
	missedFor = time.Minute
	// askedAgainAfter tells a client that has failed to get somewhere from one that asks twice as it starts.
	askedAgainAfter = time.Second
)

// Clients is what they have done at this node since the last tick.
type Clients struct {
	// Served says that one has appended, read or kept its place in a group, or waits in a fetch.
	// Asked says that one has asked where a topic or a group is. A health check does neither.
	Served, Asked bool
	// Reached says that one has asked anything else of a partition or a group. It shows that
	// they can come, and is no reason to expect them again.
	Reached bool
	// Left says that a connection has closed on which one was served, and Connected that some such is open.
	Left, Connected bool
	// Shards has a bit for each whose groups they were members of. Quit says that one has left its group.
	Shards uint64
	Quit   bool
	// Named, Sent and Sought are as in [Referrals].
	Named, Sent, Sought uint64
	// A few appends are timed. Appending says that one of them is waiting, and AppendTook is how
	// long the last took to be decided, or zero.
	Appending  bool
	AppendTook time.Duration
}

// Referrals are where a node has told clients to go.
type Referrals struct {
	// Named has a bit for each broker id, modulo 64, that Metadata gave as a leader. Sent is the same for
	// clients that have appended or read here, which a monitor has not.
	Named, Sent uint64
	// Sought has a bit for each shard whose coordinator was asked for.
	Sought uint64
}

// A moment is when something last happened. The zero moment is never.
type moment struct {
	happened bool
	at       time.Duration
}

func (m *moment) mark(now time.Duration)          { *m = moment{true, now} }
func (m moment) after(t time.Duration) bool       { return m.happened && m.at > t }
func (m moment) within(d, now time.Duration) bool { return m.after(now - d) }

// A doubt is how little it takes for a node to expect a client that was told of it.
type doubt uint8

const (
	proven  doubt = iota // one has come since it was last given work
	untried              // it takes a client that is at work elsewhere
	suspect              // it was deserted, and came back on no proof: any will do
)

// clients is what a node remembers of its own.
type clients struct {
	// came is served, or reached. members is when one last kept its place in a group, in one of shards.
	served, came, asked, left, members moment
	shards                             uint64
	// steadySince is when they began to come with no gap of desertedAfter.
	steadySince time.Duration
	// attentiveSince is when this node was last paused, or no place to send them to, or kept one waiting.
	attentiveSince time.Duration
	// seat is the one that it has had since seatedAt.
	seat     format.Seat
	seatedAt time.Duration

	doubt doubt
	// awaited is when a client that was sent here should have come, and sought is when one first looked for a group that is here.
	awaited, sought moment
	// answered and unanswered are its calls to itself.
	answered, unanswered moment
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

func (c *Core) someNeighbour(shows func(Signs) bool) bool {
	return slices.ContainsFunc(c.fitNeighbours(format.Deserted), shows)
}

func (c *Core) othersHaveClients() bool {
	return c.someNeighbour(func(s Signs) bool { return s.Served || s.Asked })
}

func (c *Core) othersAreAsked() bool { return c.someNeighbour(func(s Signs) bool { return s.Asked }) }

func (c *Core) observeClients() {
	k, news, own := &c.health.clients, &c.local.Clients, &c.health.signs
	if k.shut() && !news.Connected {
		// A path that resets connections may let a request through now and then, and no answer.
		news.Served, news.Reached, news.Asked, news.Appending, news.Shards = false, false, false, false, 0
	}
	if news.Served {
		if !k.served.within(desertedAfter, c.now) {
			k.steadySince = c.now
		}
		k.served.mark(c.now)
	}
	if news.Served || news.Reached {
		k.came.mark(c.now)
		k.sought = moment{}
	}
	if news.Served || news.Reached || news.Asked && !c.health.desertion.askedAnyway {
		k.doubt, k.awaited = proven, moment{}
	}
	if news.Asked {
		k.asked.mark(c.now)
	}
	if news.Left {
		k.left.mark(c.now)
	}
	if news.Reached || news.Appending || c.self.Condition != format.Ready || c.health.lag >= suspectLag.AtLeast {
		k.attentiveSince = c.now
	}
	c.observeWork()
	own.Served, own.Asked, own.Left = k.served.within(lately, c.now), k.asked.within(lately, c.now), k.left.within(lately, c.now)
	own.Missing = !own.Served && c.expectsClients() <= c.now
	own.Named, own.Sent, own.Sought = own.Named|news.Named, own.Sent|news.Sent, own.Sought|news.Sought
}

// observeWork notes what the clients came for.
func (c *Core) observeWork() {
	k, news := &c.health.clients, c.local.Clients
	for _, l := range c.local.Owned {
		if l.Visited {
			c.lane(l.Lane).visited.mark(c.now)
		}
	}
	switch {
	case news.Quit:
		k.members, k.shards = moment{}, 0
	case news.Shards != 0:
		if !k.members.within(visitLife, c.now) {
			k.shards = 0
		}
		k.members.mark(c.now)
		k.shards |= news.Shards
	}
	if k.seat != c.self.Seat {
		if k.seat, k.seatedAt = c.self.Seat, c.now; k.seat.Serving {
			c.tookOnWork()
		}
	}
}

// tookOnWork is for a lane, part of one, or a seat.
func (c *Core) tookOnWork() {
	if k := &c.health.clients; c.someNeighbour(func(s Signs) bool { return s.Served }) {
		k.doubt = max(k.doubt, untried)
	}
}

// noteReferrals takes those of a neighbour's ping. Its client may have got here before the ping.
func (c *Core) noteReferrals(r Referrals) {
	k, bit := &c.health.clients, uint64(1)<<(c.self.Broker%64)
	if r == (Referrals{}) || k.came.within(lately, c.now) {
		return
	}
	sent := (k.doubt == untried && r.Sent&bit != 0 || k.doubt == suspect && r.Named&bit != 0) && c.isNamed()
	if r.Sought&c.ownShards() != 0 {
		if !k.sought.within(missedFor, c.now) {
			k.sought.mark(c.now)
		}
		sent = sent || k.doubt == suspect || c.now-k.sought.at >= askedAgainAfter
	}
	if sent && !k.awaited.within(missedFor, c.now) {
		k.awaited.mark(c.now + followTime)
		if d := &c.health.desertion; d.finished { // so this client alone is expected, and has its full time
			d.finished, k.steadySince = false, k.served.at
		}
	}
}

func (c *Core) ownShards() (shards uint64) {
	for _, claim := range c.claims {
		shards |= claim.Holdings.Shards
	}
	return shards
}

// isNamed reports whether maps send clients to this node.
func (c *Core) isNamed() bool {
	return c.self.Seat.Serving || slices.ContainsFunc(sortedKeys(c.claims), c.servesOwn)
}

// servesOwn reports whether some clients of one of this node's lanes are sent here, and not to its members.
func (c *Core) servesOwn(id format.LaneID) bool {
	near := 0
	for _, m := range c.view.Lane(id).Crew {
		near += oneIf(m.Zone == c.self.Zone)
	}
	return near < ampleMembers && !c.claims[id].Holdings.Empty()
}

// missesMembers reports whether the last clients to come included members of groups that are still here.
func (c *Core) missesMembers() bool {
	k := &c.health.clients
	return k.members.within(visitLife, k.served.at) && k.shards&c.ownShards() != 0
}

// expectsClients says since when, or Never.
func (c *Core) expectsClients() time.Duration {
	k := &c.health.clients
	visited := func(id format.LaneID) bool {
		return c.servesOwn(id) && c.lanes[id].visited.within(visitLife, k.served.at)
	}
	seated := k.seat.Serving && k.served.after(k.seatedAt)
	switch steady := k.steady() && k.served.within(missedFor, c.now); {
	case k.shut(), steady && (seated || c.missesMembers() || slices.ContainsFunc(sortedKeys(c.claims), visited)):
		return k.served.at
	case k.awaited.within(missedFor, c.now) && (c.isNamed() || k.sought.happened):
		return k.awaited.at
	}
	return lane.Never
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
