package cluster

import (
	"slices"
	"time"

	"driftlog/internal/format"
)

// A node whose work is late by its own fault (delays.go) gives it up, and gets it back in two steps:
//
//	Slow        no lane, no seat and no clients, until it has proved that it could serve them
//	Probation   a seat, but no lane and no place as a standby, until it has kept up there and proved itself again
//
// One that is late only to the store begins at the second. An idle node looks well whatever its link or its
// processor, so a proof is work: see [Proof]. Every relapse doubles each wait.
//
// Overload makes nodes late too, and to take one away would make it worse. So a node bears with a load that
// no lane has yet been seen to carry, with the clients of a member that has gone, or with a trouble that
// many have, and only so many may be out at once.

const (
	// A late window adds lateWeight to a node's arrears, and any other takes one away. So a node that
	// keeps losing its work, and is well until it gets more, is found out too.
	lateWeight = 4
	// At behindAt it says so, and is given no lane. At slowAt it gives up, or on probation at behindAt.
	behindAt, slowAt = 2 * lateWeight, 4 * lateWeight
	// amplePuts is how many a window needs for its owner to be judged by its clients' appends alone.
	amplePuts = 4
	// A lane is overloaded above overloadPercent of the most that any has carried on time. That
	// keeps its crew at work for overloadGrace, in which more lanes should open.
	overloadPercent, overloadGrace = 110, 30 * time.Second
	// So is a node that gets one part in busyShare of its processors' time, or more. One that is starved does not.
	busyShare = 3
	// So does the loss of a member, for bereftFor: its clients come here, and are slow to go back.
	bereftFor = time.Minute
	// minOverload is the least load that could be too much for a sound node.
	minOverload = DefaultLaneLoad / 16
	// One node in slowShare may be Slow, and fewer than half may be that or on probation. One always may.
	slowShare = 4

	// These are the least that the two steps last, the first time. They count afresh after forgetSlowAfter.
	firstSlowSpell, firstProbation, forgetSlowAfter = 10 * time.Second, 20 * time.Second, 10 * time.Minute
	// slowHandOver is how long a slow node may take over its last puts, before it leaves them to its heir.
	slowHandOver = 1500 * time.Millisecond

	// A proof that has failed is made again after proofInterval.
	proofInterval = 10 * time.Second
	// A proof moves proofFactor times what a neighbour does in proofTime, within that time and two round trips.
	// If that is over maxProofBytes the time is less, down to minProofTime.
	proofFactor, proofTime, minProofTime = 2, 500 * time.Millisecond, 150 * time.Millisecond
	maxProofBytes                        = 4 * maxTrialBytes
)

// A Proof is work like a node's, for one that has been slow: a small put, so many bytes to the store and
// back, and perhaps a spell of computing. The zero Proof is none.
type Proof struct {
	Bytes    int64
	Computes bool
}

// slowness is a node's record.
type slowness struct {
	arrears int
	windows int // that were not late
	late    lateness
	behind  lasting
	busy    bool
	// carried is the highest load that any lane has had while all nodes were on time.
	carried int64
	// mates is how many other nodes serve its crew's clients, and bereft when that last fell under a heavy load.
	mates  int
	bereft moment
	// putBytes is the size of the puts that it would like its neighbours to try. It samples them too if it has few of its own.
	putBytes int64
	samples  bool

	// falls counts the times that it has given up, and stepAt is when it last took a step either way. rose says that it was up.
	rose   bool
	falls  int
	stepAt time.Duration
	proof  proof
}

// A proof is the one that is running, or else the last.
type proof struct {
	running bool
	// at is when it began, or its last part ended. Each transfer is allowed limit.
	at, limit time.Duration
	parts     int
	// sound says that all but its transfers went well, and passed that those did too.
	sound, passed bool
}

// weighWindow is for the end of each.
func (c *Core) weighWindow() {
	s, standing := &c.health.slowness, &c.self.Standing
	most := slowAt
	if c.health.spell.condition == format.Slow {
		most = lateWeight // it has no work that a lull could hide
	}
	// An owner with few appends has windows with no put, which say little for it.
	untested := s.putBytes > 0 && s.arrears > 0 && len(c.claims) > 0 && c.health.signs.Put == 0
	if s.late = c.lateness(); s.late != (lateness{}) {
		s.arrears = min(s.arrears+lateWeight, most)
	} else if s.windows++; !untested || s.windows%lateWeight == 0 {
		s.arrears = max(s.arrears-1, 0)
	}
	standing.Behind = s.arrears >= behindAt || standing.Behind && s.arrears > lateWeight
	if c.wantsComparison() {
		s.putBytes = max(c.health.window.putBytes, minTrialBytes)
	} else if !untested {
		s.putBytes = 0
	}
	s.samples = s.putBytes > 0 && len(c.health.window.puts) < amplePuts
	behind := func(m *format.Member) bool { return m.Standing.Behind && !m.Standing.Probation }
	if s.arrears == 0 && !slices.ContainsFunc(c.view.Members, behind) {
		for i := range c.lanes {
			s.carried = max(s.carried, c.lanes[i].Load)
		}
	}
	c.countMates()
	c.dirty = true
}

func (c *Core) countMates() {
	s, mates, load := &c.health.slowness, 0, int64(0)
	for i, route := range c.view.Lanes {
		if id := format.LaneID(i); c.view.InCrew(id) {
			load = max(load, c.lane(id).Load)
			for _, m := range route.Crew {
				mates += oneIf(m.ID != c.self.ID)
			}
		}
	}
	// The clients that come are about as many as a node has. A lane's load does not say how many that is.
	served := max(c.health.signs.Sending, median(c.fitNeighbours(format.Slow), func(s Signs) int64 { return s.Sending }))
	if mates < s.mates && min(load, served) >= minOverload {
		s.bereft.mark(c.now)
	}
	s.mates = mates
}

// judgePace takes the steps down and up.
func (c *Core) judgePace() {
	h, s, standing := &c.health, &c.health.slowness, &c.self.Standing
	slow, limit, grace := h.spell.condition == format.Slow, slowAt, time.Duration(0)
	if standing.Probation {
		limit = behindAt
	}
	if s.late.itself && (c.overloaded() || s.bereft.within(bereftFor, c.now)) {
		grace = overloadGrace
	}
	due := s.behind.has(standing.Behind, c.now, grace) && s.arrears >= limit && !slow
	switch {
	case due && s.late.itself && c.mayFall(true):
		c.fall()
		c.beginSpell(format.Slow)
	case due && s.late.toStore && !standing.Probation && c.mayFall(false):
		c.fall()
	case !standing.Probation || !c.hasProved():
	case slow:
		h.spell, h.fitSince, s.stepAt, s.arrears, s.rose = spell{}, c.now, c.now, 0, true
	default:
		standing.Probation, s.stepAt = false, c.now
	}
}

func (c *Core) fall() {
	s := &c.health.slowness
	if !c.self.Standing.Probation && c.now-s.stepAt > forgetSlowAfter {
		s.falls = 0
	}
	s.falls += oneIf(!c.self.Standing.Probation || s.rose) // to fall further is no relapse
	c.self.Standing.Probation, s.rose, s.stepAt, s.arrears = true, false, c.now, 0
	c.balance.strain = strain{} // which was no measure of its size
}

func (c *Core) overloaded() bool {
	var load int64
	for _, claim := range c.claims {
		load = max(load, claim.Load)
	}
	if c.self.Seat.Taken {
		load = c.lane(c.self.Seat.Lane).Load
	}
	return c.health.slowness.busy || load >= minOverload && 100*load > overloadPercent*c.health.slowness.carried
}

// mayFall reports whether the cluster can spare this node from its lanes, or else wholly.
func (c *Core) mayFall(wholly bool) bool {
	var behind, slow, fallen int
	for _, m := range c.view.Members {
		if m.ID != c.self.ID {
			behind += oneIf(m.Standing.Behind && !m.Standing.Probation)
			slow += oneIf(m.Condition == format.Slow)
			fallen += oneIf(m.Standing.Probation)
		}
	}
	room := fallen < max(1, (len(c.view.Members)-1)/2) || c.self.Standing.Probation
	return room && behind <= c.mostSlow() && (!wholly || slow < c.mostSlow())
}

func (c *Core) mostSlow() int { return max(1, len(c.view.Members)/slowShare) }

// isSpared reports whether a slow node is among those that may be out. More may have fallen at the same moment.
func (c *Core) isSpared() bool {
	ahead := 0
	for _, m := range c.view.Members {
		ahead += oneIf(m.Condition == format.Slow && m.ID < c.self.ID)
	}
	return ahead < c.mostSlow()
}

// stepIsDue reports whether a node that has fallen has waited, and kept up with what it has, for long enough.
func (c *Core) stepIsDue() bool {
	s, wait := &c.health.slowness, firstProbation
	switch c.health.spell.condition {
	case format.Slow:
		wait = firstSlowSpell
	case format.Stuck:
		return false
	}
	return c.self.Standing.Probation && s.arrears == 0 && c.now-s.stepAt >= doubled(wait, s.falls)
}

// hasProved lets off the transfers in the end, since a sound node may not have so much to spare either.
func (c *Core) hasProved() bool {
	s := &c.health.slowness
	return c.stepIsDue() && !s.proof.running && s.proof.at > s.stepAt && (s.proof.passed || s.proof.sound && c.now-s.stepAt >= longestSpell)
}

// wantedProof is in proportion to the work that this node would get.
func (c *Core) wantedProof() (_ Proof, transfer time.Duration) {
	s := &c.health.slowness
	if !c.stepIsDue() || s.proof.at > s.stepAt && c.now-s.proof.at < proofInterval {
		return Proof{}, 0
	}
	var load int64
	for i := range c.lanes {
		load = max(load, c.lanes[i].Load)
	}
	rate := proofFactor * max(1, load+median(c.fitNeighbours(format.Slow), func(s Signs) int64 { return s.Sending }))
	bytes := min(rate*proofTime.Milliseconds()/1000, maxProofBytes)
	transfer = max(time.Duration(bytes*1000/rate)*time.Millisecond, minProofTime)
	return Proof{max(bytes, minTrialBytes), c.health.spell.condition == format.Slow}, transfer
}

// ProofBegan is for the one that the View asked for. ProofPartEnded follows for its small put and for each transfer,
// until one fails, with whether the store did as it was asked. ProofEnded says whether the computing kept pace.
func (c *Core) ProofBegan() {
	_, transfer := c.wantedProof()
	c.health.slowness.proof = proof{running: true, at: c.now, limit: transfer, sound: true, passed: true}
}

func (c *Core) ProofPartEnded(done bool) (goOn bool) {
	p, latency := &c.health.slowness.proof, c.usualLatency()
	if latency == 0 {
		latency = c.local.Store.Latency
	}
	if took := c.now - p.at; p.parts == 0 {
		p.sound = done && took <= latency+putMargin
	} else {
		p.passed = p.passed && done && took <= p.limit+2*latency
	}
	p.at, p.parts = c.now, p.parts+1
	return p.sound && p.passed
}

func (c *Core) ProofEnded(keptPace bool) {
	p := &c.health.slowness.proof
	p.sound = p.sound && keptPace
	p.running, p.at, p.passed, c.dirty = false, c.now, p.passed && p.sound, true
}
