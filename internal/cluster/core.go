// Package cluster works out who is alive and who should own which lane.
//
// All of it is a hint for speed. A wrong answer costs a takeover that was not needed, or a wait
// for one that is; it can never cost an acknowledged event, because the store decides who owns a lane.
//
// Each node keeps links to a few others, and floods a statement about itself ([format.Member])
// when that changes. A node is reachable if a path of links that work both ways leads to it, so
// a cut between two nodes changes nothing while a third hears both. Whoever is next in line for
// a lane whose owner is not reachable watches the chain, and takes over only if it stalls. An
// owner that may be watched keeps the chain moving. So a takeover needs two witnesses, the
// network and the store.
//
// [Core] is pure, and its [View] gives the node a [Duty] on each lane. [Heir] carries that out on a
// lane that the node does not own, and [Term] on one that it does. [Cluster] is the shell.
package cluster

import (
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// TickInterval is how often the core expects Tick.
	TickInterval = 25 * time.Millisecond
	pingInterval = 100 * time.Millisecond
	// linkSilence is how long a peer may be quiet before it is no longer heard.
	linkSilence = 400 * time.Millisecond
	// A gap between ticks of more than hiccup is our own stall, not the peers' silence. After
	// one of more than longPause they may have stopped expecting us.
	hiccup, longPause = 200 * time.Millisecond, 2 * time.Second
	// alertPeriod is how long a node stays alert after the last sign that the cluster is split.
	alertPeriod = 5 * time.Second
	// joinWait is how long a new node tries to reach listed members before it acts alone.
	joinWait = 500 * time.Millisecond
	// forgetAfter is how long an unreachable member is remembered after the last sign of it.
	forgetAfter = 30 * time.Second
	// resyncAfter is how long two neighbours may disagree before one sends all that it knows.
	resyncAfter, membersPerResyncWait = time.Second, 10
	// minStorelessSilence is the least silence from the store that a node tells others about.
	minStorelessSilence = 700 * time.Millisecond
	// replanInterval bounds how late the passing of time alone changes the view.
	replanInterval = 100 * time.Millisecond
	// fewMembers is the most for which each statement is acted on, and passed on, at once. A plan
	// costs as much as there are members, and so many more statements come, that beyond this they
	// wait for a Tick.
	fewMembers = 32
)

// Local is what a node knows about itself, from outside this package.
type Local struct {
	Store        store.Health
	CatalogSlots int64
	Lanes        int
	Serving      bool
}

// A Core is one node's picture of the cluster, as a pure state machine. Events change it, and
// take effect at the next Tick or Settle, which returns messages to send and may replace the View.
type Core struct {
	now   time.Duration
	local Local
	self  format.Member // as it will next be stated
	// members includes this node, as last stated.
	members map[format.NodeID]*member
	links   map[format.NodeID]*link
	lanes   []laneRecord
	claims  map[format.LaneID]*format.Claim
	warm    map[format.LaneID]bool

	listed, leaving bool
	listedAt        time.Duration
	alertUntil      time.Duration
	knock           knock
	balance         balance

	outbox []Envelope
	unsent []*format.Member // news for the next Tick to flood
	// dirty asks for a new plan at once, and news for one at the next Tick.
	dirty, news, placesStale bool
	lastPing, lastPlan       time.Duration
	view                     *View
}

type member struct {
	*format.Member
	reachable bool
	// since is when reachable last changed, and seen the last sign of the member from anywhere.
	since, seen time.Duration
	// met says that it has been reachable since this node was last out of touch, and so will
	// have noticed losing us.
	met bool
	// hungUp says that its connection closed, rather than fell silent.
	hungUp bool
	// adjacent says that it had a link to this node when it went out of reach.
	adjacent bool

	// The rest is from its heartbeats in the store, read while it is not reachable.
	beat    uint64
	beats   int // how many different ones
	beatAt  time.Duration
	serving bool
}

type link struct {
	heardAt time.Duration
	// agreedAt is when the peer's digest last matched ours, or we last sent it everything.
	agreedAt time.Duration
	// difference is between the two digests. It stays the same while only a lost statement parts them.
	difference   uint64
	differenceAt time.Duration
}

// A laneRecord is the newest epoch of a lane that this node has heard of.
type laneRecord struct {
	format.Claim
	owner format.NodeID
	// stated says that the owner has claimed the epoch itself. Otherwise we read it in the store.
	stated bool
	// settledAt is when clients could last be told where all that it holds is.
	settledAt time.Duration
	// heldAt is when its owner was last beyond suspicion.
	heldAt time.Duration
}

var unknownHoldings = &format.Holdings{AsOf: format.Position{Epoch: format.NoEpoch}}

// NewCore starts a node's picture from its own ID and addresses.
func NewCore(self format.Member, now time.Duration) *Core {
	c := &Core{
		now:     now,
		self:    self,
		members: map[format.NodeID]*member{self.ID: {Member: &self}},
		links:   map[format.NodeID]*link{},
		claims:  map[format.LaneID]*format.Claim{},
		warm:    map[format.LaneID]bool{},
		dirty:   true,
	}
	c.Settle()
	return c
}

// View is the picture as of the last Tick or Settle.
func (c *Core) View() *View { return c.view }

// Received takes a message from a peer.
func (c *Core) Received(from format.NodeID, m Message) {
	l := c.links[from]
	if l == nil {
		l = &link{}
		c.links[from], c.dirty = l, true
		c.sendEverything(from)
	}
	l.heardAt = c.now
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

// Observed takes an open record that was read in the store.
func (c *Core) Observed(lane format.LaneID, epoch format.Epoch, owner format.NodeID) {
	if r := c.lane(lane); epoch > r.Epoch {
		r.Claim = format.Claim{Lane: lane, Epoch: epoch, Load: r.Load, Holdings: r.Holdings}
		r.owner, r.stated, c.dirty = owner, false, true
	}
}

// Own says that this node has opened an epoch, in which the lane holds this so far.
func (c *Core) Own(lane format.LaneID, holdings *format.Holdings) {
	c.claims[lane] = &format.Claim{Lane: lane, Epoch: holdings.AsOf.Epoch, Load: c.lane(lane).Load, Holdings: holdings}
	c.SetWarm(lane, false)
	c.dirty = true
}

// Hold says that what one of this node's lanes holds has changed. Its load stays as a guess: while
// both ends of a move state their old loads, the sum is right.
func (c *Core) Hold(lane format.LaneID, holdings *format.Holdings) {
	if claim := c.claims[lane]; claim != nil {
		claim.Holdings, claim.Steady, c.dirty = holdings, false, true
	}
}

// Measured takes [Meter.Roll]. A small change is not worth telling every node.
func (c *Core) Measured(lane format.LaneID, load int64, steady bool) {
	claim := c.claims[lane]
	if claim == nil || !steady {
		return
	}
	if change := max(load-claim.Load, claim.Load-load); !claim.Steady || change > max(claim.Load/20, minShedLoad/4) {
		claim.Load, claim.Steady, c.dirty = load, true, true
	}
}

// SetMoving says whether part of one of this node's lanes is frozen, to be released.
func (c *Core) SetMoving(lane format.LaneID, moving bool) {
	if claim := c.claims[lane]; claim != nil {
		claim.Moving, c.dirty = moving, true
	}
}

// Disown says that this node's epoch of a lane is over.
func (c *Core) Disown(lane format.LaneID) {
	delete(c.claims, lane)
	c.dirty = true
}

// SetWarm says whether this node has followed a lane to its end.
func (c *Core) SetWarm(lane format.LaneID, warm bool) {
	c.dirty = c.dirty || c.warm[lane] != warm
	if warm {
		c.warm[lane] = true
	} else {
		delete(c.warm, lane)
	}
}

// Leave makes this node release its lanes and take no more.
func (c *Core) Leave() { c.leaving, c.dirty = true, true }

// Tick lets time pass.
func (c *Core) Tick(now time.Duration, local Local) []Envelope {
	gap := now - c.now
	c.now = now
	c.dirty = c.dirty || c.news || now-c.lastPlan >= replanInterval || local.CatalogSlots != c.local.CatalogSlots
	c.local = local
	c.dirty = c.dirty || c.storeless() != (c.self.Condition == format.Storeless)
	if gap > longPause || c.storeless() {
		c.loseTouch()
	}
	for _, peer := range sortedKeys(c.links) {
		switch l := c.links[peer]; {
		case gap > hiccup:
			l.heardAt += gap
		case now-l.heardAt > linkSilence:
			delete(c.links, peer)
			c.dirty = true
		}
	}
	if gap > hiccup {
		for i := range c.lanes {
			c.lanes[i].heldAt += gap
		}
	}
	c.flood(c.unsent, c.self.ID)
	c.unsent = nil
	if now-c.lastPing >= pingInterval {
		c.lastPing = now
		c.send(Everyone, Message{Digest: c.view.digest})
	}
	return c.Settle()
}

// Settle acts on the events so far, without waiting for a Tick.
func (c *Core) Settle() []Envelope {
	if c.dirty {
		c.dirty, c.news, c.lastPlan = false, false, c.now
		c.lane(format.LaneID(c.local.Lanes - 1))
		c.restate()
		c.findReachable()
		c.decide()
		c.restate()
		c.view = c.plan()
	}
	outbox := c.outbox
	c.outbox = nil
	return outbox
}

func (c *Core) stated() *format.Member { return c.members[c.self.ID].Member }

// restate makes and floods a new version of this node's statement, if it has changed.
func (c *Core) restate() {
	next := c.self
	next.Hears, next.Warm, next.CatalogSlots = sortedKeys(c.links), sortedKeys(c.warm), c.local.CatalogSlots
	for _, lane := range sortedKeys(c.claims) {
		next.Claims = append(next.Claims, *c.claims[lane])
	}
	last := c.stated()
	if next.Condition == last.Condition && next.CatalogSlots == last.CatalogSlots && next.Reading.Equal(last.Reading) &&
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

func (c *Core) noteClaims(statement *format.Member) {
	for _, claim := range statement.Claims {
		if r := c.lane(claim.Lane); claim.Epoch >= r.Epoch {
			if claim.Holdings.AsOf.Before(r.Holdings.AsOf) {
				continue
			}
			c.placesStale = c.placesStale || claim.Holdings.AsOf != r.Holdings.AsOf
			r.Claim, r.owner, r.stated = claim, statement.ID, true
		}
	}
}

// lane returns a lane's record, making records for it and all before it if need be.
func (c *Core) lane(id format.LaneID) *laneRecord {
	for len(c.lanes) <= int(id) {
		claim := format.Claim{Lane: format.LaneID(len(c.lanes)), Epoch: format.NoEpoch, Holdings: unknownHoldings}
		c.lanes = append(c.lanes, laneRecord{Claim: claim, settledAt: c.now, heldAt: c.now})
	}
	if id < 0 {
		return nil
	}
	return &c.lanes[id]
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

// loseTouch is for when others may have given this node up, and so stopped proving to it that they live.
func (c *Core) loseTouch() {
	for _, m := range c.members {
		m.met = false
	}
	c.knock = knock{}
	c.raiseAlert()
}

func (c *Core) raiseAlert() { c.alertUntil = c.now + c.scaled(alertPeriod) }

// scaled stretches a wait for something to happen through the store, if the store is slow.
func (c *Core) scaled(wait time.Duration) time.Duration {
	const usualLatency, roundTrips = 150 * time.Millisecond, 4
	return wait + roundTrips*max(0, c.local.Store.Latency-usualLatency)
}

func (c *Core) storeless() bool { return c.local.Store.Silence > c.scaled(minStorelessSilence) }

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

func sortedKeys[K ~int32 | ~uint64, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }
