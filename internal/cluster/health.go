package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// This file is how a node that is up, and yet no use to its clients, comes to give up its work.
//
// A node judges only itself, by what comes of its work, and only against its neighbours, whose
// pings carry their [Signs]. So a trouble that all share moves nothing. Each way to be unfit has
// a condition, a test and a proof of recovery:
//
//	Stuck      the store leaves its segments undecided, and not its neighbours'   a trial put goes through
//	Deserted   its clients have vanished, and its neighbours' have not            a client comes: see deserted.go
//	Slow       its work is late, and its neighbours' is not                       it does as much again: see slow.go
//
// The rest is common. An unfit node gives up its lanes and takes none. It comes back on that
// proof, but never before a wait that doubles with each spell of its kind. And while no neighbour is
// fit, it serves as well as it can.

const (
	// lagFactor is how many times the usual lag a node must have to be stuck: see stuckLag.
	lagFactor = 4
	// lagMemory is how long a node goes on stating its worst lag.
	lagMemory = 5 * time.Second
	// coldFor is how long a node may fail to catch up with a lane before it puts itself on trial.
	coldFor = 2 * time.Second
	// minTrialBytes is what a follower reads of a slot, and far more than one packet.
	minTrialBytes = 64 << 10
	// maxTrialBytes is a full segment of the default size.
	maxTrialBytes = 8 << 20

	// A first spell lasts at least firstSpell, and each later one twice as long, up to longestSpell.
	firstSpell, longestSpell = time.Second, 10 * time.Minute
	// forgiveAfter is how long a node must have been fit for its next spell to count as a first.
	forgiveAfter = 2 * time.Minute
)

// Signs are how a node's work is going. They change often, so only its neighbours are told.
type Signs struct {
	// Lag is the longest that the store has lately left one of its slots, or its trial, undecided.
	Lag time.Duration
	// Delays are those of its last window, in which it sent clients, or got from them, so many bytes a second. Latency is the store's.
	Delays
	Sending int64
	Latency time.Duration
	// TrialBytes, if set, asks for a trial of that size.
	TrialBytes int64
	// Served, Asked and Left are as in [Clients], lately. Missing says that it expects clients and has none.
	Served, Asked, Left, Missing bool
	// Referrals are those since the last ping.
	Referrals
	// Spell is the condition of the one that it is in, if any, even while it serves for want of a better node.
	Spell format.Condition
}

// health is what a node knows of its own.
type health struct {
	signs Signs

	// lag is the age of what its lanes have waited for longest, not counting pauses, and lagBytes its size.
	lag      time.Duration
	lagBytes int64
	// worstAt is when signs.Lag was seen.
	worstAt   time.Duration
	cold      lasting
	trial     trial
	clients   clients
	desertion desertion
	window    window
	slowness  slowness

	spell spell
	// spells counts those of each kind that have not been forgiven, and fitSince is when the last ended.
	spells   map[format.Condition]int
	fitSince time.Duration
}

// A spell is a time of being unfit. The zero spell is none.
type spell struct {
	condition format.Condition
	began     time.Duration
	// bytes is the size of what was stuck.
	bytes int64
}

// A trial is a put and a get like those of a lane, which shows how the store would treat this node's.
type trial struct {
	running bool
	// age is that of the running trial, not counting pauses.
	age, began time.Duration
	// passedAt is when the last one that was quick had begun.
	passedAt time.Duration
}

// TrialBegan and TrialEnded enclose the trial that the View asked for.
func (c *Core) TrialBegan() {
	t := &c.health.trial
	t.running, t.age, t.began = true, 0, c.now
}

func (c *Core) TrialEnded() {
	t := &c.health.trial
	if t.age < c.length(suspectLag) {
		t.passedAt = t.began
	}
	t.running, t.age = false, 0
}

// observe takes a tick's news, after so much time awake.
func (c *Core) observe(awake time.Duration) {
	h := &c.health
	var oldest lane.Signs
	for _, l := range c.local.Owned {
		if l.Undecided > oldest.Undecided {
			oldest = l
		}
	}
	h.lag, h.lagBytes = min(oldest.Undecided, h.lag+awake), oldest.Bytes
	if h.trial.running {
		h.trial.age += awake
	}
	if lag := max(h.lag, h.trial.age); lag >= h.signs.Lag || c.now-h.worstAt > lagMemory {
		h.signs.Lag, h.worstAt = lag, c.now
	}
	c.observeClients()
	c.observeDesertion()
	c.observeDelays(awake)
}

// judge begins and ends this node's spells.
func (c *Core) judge() {
	h := &c.health
	c.judgePace()
	stuck, deserted := c.stuck(), c.deserted()
	switch s := h.spell; {
	case s.condition != format.Stuck && stuck && c.self.Condition != format.Slow:
		c.beginSpell(format.Stuck)
	case s == spell{} && deserted:
		c.beginSpell(format.Deserted)
	case s == spell{} || c.now-s.began < c.doubled(firstSpell):
	case s.condition == format.Stuck && h.trial.passedAt > s.began && c.ownLag() < c.length(suspectLag),
		s.condition == format.Deserted && c.clientsMayBeBack():
		h.spell, h.fitSince = spell{}, c.now
	}
	h.signs.Spell, h.signs.TrialBytes = h.spell.condition, h.slowness.putBytes
	c.self.Standing.Unvisited = h.spell.condition == format.Deserted && c.hasBetters()
	if c.ownLag() >= c.length(suspectLag) && h.spell.condition != format.Stuck {
		h.signs.TrialBytes = max(h.lagBytes, minTrialBytes)
	}
}

func (c *Core) beginSpell(condition format.Condition) {
	h := &c.health
	if h.spells == nil || h.spell == (spell{}) && c.now-h.fitSince > forgiveAfter {
		h.spells = map[format.Condition]int{}
	}
	h.spell = spell{condition, c.now, max(h.lagBytes, minTrialBytes)}
	h.spells[condition]++
	if condition == format.Deserted {
		c.beginDesertion()
	}
}

// doubled is a wait, doubled for each earlier spell of this one's kind.
func (c *Core) doubled(wait time.Duration) time.Duration {
	return doubled(wait, c.health.spells[c.health.spell.condition])
}

func doubled(wait time.Duration, times int) time.Duration {
	for i := 1; i < times && wait < longestSpell; i++ {
		wait *= 2
	}
	return min(wait, longestSpell)
}

// unfit reports whether this node is to leave its work to others.
func (c *Core) unfit() bool {
	switch c.health.spell.condition {
	case format.Deserted:
		return c.hasBetters() && c.health.desertion.grave
	case format.Slow:
		return c.hasBetters() && c.isSpared()
	}
	return c.hasBetters()
}

// hasBetters reports whether this node is in a spell, and some neighbour is better off.
func (c *Core) hasBetters() bool {
	return c.health.spell != spell{} && len(c.fitNeighbours(c.health.spell.condition)) > 0
}

// fitNeighbours returns the signs of those that could take the work of a node in some condition. One that is only thought
// to be deserted is better than one that is stuck. While some may be too old to send any signs, there is nobody to be compared with.
func (c *Core) fitNeighbours(than format.Condition) (signs []Signs) {
	if !c.local.WriteVersion.Has(format.HealthSigns) {
		return nil
	}
	for _, m := range c.neighbours() {
		if s := c.links[m.ID].signs; m.Condition == format.Ready && (s.Spell == 0 || s.Spell == format.Deserted && than != format.Deserted) {
			signs = append(signs, s)
		}
	}
	return signs
}

// ownLag leaves out a trial that is made only for a neighbour's sake, or trials would spread for ever.
func (c *Core) ownLag() time.Duration {
	if h := &c.health; c.onTrial() {
		return max(h.lag, h.trial.age)
	}
	return c.health.lag
}

// onTrial holds for a node that cannot catch up with a lane. The fault may be its own, or the lane's.
func (c *Core) onTrial() bool { return c.health.cold.holds && c.now-c.health.cold.since >= coldFor }

func (c *Core) stuck() bool {
	lag := c.ownLag()
	if lag < c.length(stuckLag) {
		return false
	}
	others := c.fitNeighbours(format.Stuck)
	slices.SortFunc(others, func(a, b Signs) int { return cmp.Compare(a.Lag, b.Lag) })
	return len(others) > 0 && lag > lagFactor*others[(len(others)-1)/2].Lag
}

func (c *Core) planHealth(v *View) {
	h := &c.health
	cold := false
	for i, route := range v.Lanes {
		action := route.Role.Action
		cold = cold || (action == Follow || action == Watch || action == Take) && !c.isWarm(format.LaneID(i))
	}
	h.cold.has(cold, c.now, coldFor)
	switch {
	case h.spell.condition == format.Stuck:
		v.TrialBytes = h.spell.bytes
	case c.onTrial():
		v.TrialBytes = minTrialBytes
	case h.slowness.samples && len(c.claims) > 0:
		v.TrialBytes, v.TrialPutsOnly = h.slowness.putBytes, true
	default:
		for _, l := range c.links {
			v.TrialBytes = max(v.TrialBytes, l.signs.TrialBytes)
		}
	}
	v.TrialBytes = min(v.TrialBytes, maxTrialBytes)
	v.Proof, _ = c.wantedProof()
	v.Delays = h.signs.Delays
	v.Lag, v.Stuck = h.lag, h.lag >= c.length(stuckLag) || h.spell.condition == format.Stuck
	v.CallSelf, v.Answers = c.wantsCall(), h.clients.answered.happened && !h.clients.shut()
}
