package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// This file is what an owner says that its lane needs. That is its load, except that:
//
//	a partition needs one lane at most, since it cannot be split
//	on a node that was strained by less than a lane's worth, load counts for more
//	producers that fill their share of the node's memory need a lane, whatever they send

const (
	// strainedFor is how long appends must have waited, less the time for which they did not.
	strainedFor = 2 * time.Second
	// A node is taken to carry carriedPercent of the load that strained it, but one smallest of a lane's worth at least.
	// It remembers for strainMemory, or its lanes would merge and strain it again.
	carriedPercent, smallest = 80, 4
	strainMemory             = 30 * time.Minute
	// lateFor is longer than a slow node takes to give up its lanes, if the cluster can spare it.
	lateFor = 10 * time.Second
	// crowdedPercent of the room for producers is a lane's worth.
	crowdedPercent = 75
)

// A scale turns a lane's loads into needs. The zero scale leaves them as they are.
type scale struct {
	// worth is [Local.LaneLoad], and carried how much of that the node can carry.
	worth, carried int64
	// least is what the lane needs for its producers.
	least int64
}

// strain is what a node has learnt of how much it can carry.
type strain struct {
	lasted  time.Duration
	carried int64
	learnt  moment
}

func (r *laneRecord) need() int64 { return cmp.Or(r.Need, r.Load) }

// observeStrain takes a tick's news, after so much time awake. More lanes are no cure for a store that is slow for all.
func (c *Core) observeStrain(awake time.Duration) {
	s := &c.balance.strain
	if !c.strained() || c.storeIsSlow() {
		s.lasted = max(0, s.lasted-awake)
		return
	}
	if s.lasted += awake; s.lasted < strainedFor {
		return
	}
	var load int64
	for _, claim := range c.claims {
		load += claim.Load
	}
	// A node that is strained by far less is not small but ill, which is for health.go.
	if s.lasted = 0; load >= c.local.LaneLoad/smallest {
		s.carried = load * carriedPercent / 100
		s.learnt.mark(c.now)
	}
}

// strained also holds for an owner that is short of processor, which holds nothing back and is only late: see slow.go.
func (c *Core) strained() bool {
	pace := &c.health.slowness
	late := pace.late.itself && pace.behind.holds && (c.overloaded() || c.now-pace.behind.since >= lateFor)
	return late || slices.ContainsFunc(c.local.Owned, func(l lane.Signs) bool { return l.Strained })
}

func (c *Core) storeIsSlow() bool {
	lagging := func(s Signs) bool { return s.Lag >= c.length(suspectLag) }
	return c.local.Store.Throttling || c.storeless() || slices.ContainsFunc(c.fitNeighbours(format.Stuck), lagging)
}

func (c *Core) scale(id format.LaneID) scale {
	if !c.followsLoad() {
		return scale{}
	}
	s := scale{worth: c.local.LaneLoad, carried: c.local.LaneLoad}
	if strain := c.balance.strain; strain.learnt.within(strainMemory, c.now) {
		s.carried = min(max(strain.carried, s.worth/smallest, 1), s.worth)
	}
	for _, l := range c.local.Owned {
		if l.Lane == id {
			s.least = s.worth * l.ProducersPercent / crowdedPercent
		}
	}
	return s
}

// Metered takes what one of this node's lanes' meters says.
func (c *Core) Metered(id format.LaneID, m *Meter) {
	if !m.Steady() {
		return
	}
	need := m.weigh(c.scale(id))
	if claim := c.claims[id]; claim != nil && c.followsLoad() && c.hasCrews() && (!claim.Steady || c.worthStating(claim.Need, need)) {
		claim.Need, c.dirty = need, true
	}
	c.Measured(id, m.Load(), true)
}

// worthStating reports whether a change of load or need is large enough to tell every node.
func (c *Core) worthStating(was, is int64) bool {
	least := int64(minShedLoad)
	if c.followsLoad() {
		least = min(least, c.local.LaneLoad/5)
	}
	return max(is-was, was-is) > max(was/20, least/4)
}
