package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

// This file is how the work is spread: busy lanes are on different nodes, and all about as busy.
//
//	a node has two busy lanes more than another    it hands one over
//	a node has had two busy lanes for long         it merges them
//	a node's lane is well above the mean           it sheds partitions to one below
//
// A failure sets off only the first, which is cheap and is undone when the node is replaced.
// The others wait until what they cure has lasted.
//
// How many lanes are busy is in demand.go. Where that is off, as at write version 1, each node has one:
// empty lanes are spread as busy ones are, a node with none opens one, and it is shed to like any other.

const (
	// settleTime is how long a node must have been reachable to be given any work that has an owner.
	settleTime = time.Second
	// These are how long each trouble must last.
	openAfter, mergeAfter, shedAfter = 5 * time.Second, time.Minute, 2 * time.Second
	// Shedding starts when a lane is this many percent of the mean, or that many above its partner.
	// It aims for the mean, so that it takes a real change of load to start it again.
	shedAbovePercent, shedGapPercent = 125, 40
	// A move pauses its partitions, which a mild imbalance is worth only if it is there to stay.
	// One is severe above this many percent of the mean, or with a partner below that many. For a
	// while after any move all count as severe, so that what has been begun is finished.
	severeAbovePercent, severeBelowPercent = 175, 50
	shedMildAfter, afterMove               = 3 * time.Minute, 30 * time.Second
	// minShedLoad is the least difference, in bytes a second, that is worth a move.
	minShedLoad = 256 << 10
)

// A Shed asks the owner of a lane to move some of it to another. The zero Shed asks nothing.
type Shed struct {
	To format.LaneID
	// Load is about how much, and Gap by how much this lane is the busier. See [Meter.Choose].
	Load, Gap int64
	// Splits says that the other lane is empty, and should get a fair sample of this one.
	Splits bool
}

// everything is the Load of a merge.
const everything = 1 << 60

// A share is one able node's part of the work.
type share struct {
	*member
	// busy are its lanes that hold something, the most loaded first, and empty the others.
	// A lane on its way to the node counts, and one on its way out does not.
	busy, empty []*laneRecord
	load        int64
	// steady says that its load is measured and nothing is arriving or leaving.
	steady bool
}

func (s *share) lanes() int { return len(s.busy) + len(s.empty) }

// main is the lane that should get whatever is sent to the node.
func (s *share) main() format.LaneID { return slices.Concat(s.busy, s.empty)[0].Lane }

// shares is in the order of the nodes' ids.
func (c *Core) shares() (shares []*share) {
	byID := map[format.NodeID]*share{}
	for _, m := range c.able() {
		byID[m.ID] = &share{member: m, steady: true}
		shares = append(shares, byID[m.ID])
	}
	for i := range c.lanes {
		r := &c.lanes[i]
		s, staying := byID[r.owner], c.held(r) && !r.HandingOver
		if !staying {
			s = byID[r.Standby]
		}
		if s == nil {
			continue
		}
		if r.Holdings.Empty() {
			s.empty = append(s.empty, r)
		} else {
			s.busy, s.load = append(s.busy, r), s.load+r.need()
		}
		s.steady = s.steady && staying && r.Steady && !r.Moving && r.Shedding.Need == 0 && r.Holdings.Moves.Outgoing == nil
	}
	for _, s := range shares {
		slices.SortStableFunc(s.busy, func(a, b *laneRecord) int { return cmp.Compare(b.need(), a.need()) })
	}
	return shares
}

// A balance is this node's part in spreading the work, and since when each trouble has lasted.
type balance struct {
	// receivers are the nodes that it is handing lanes to.
	receivers []*member
	from      format.LaneID
	shed      Shed
	open      bool
	demand
	strain strain

	laneless, crowded, overloaded lasting
	// movingUntil is until when the cluster counts as being in the middle of spreading its work.
	movingUntil time.Duration
}

// A lasting condition knows when it became true.
type lasting struct {
	holds bool
	since time.Duration
}

func (l *lasting) has(holds bool, now, lasted time.Duration) bool {
	if holds != l.holds {
		l.holds, l.since = holds, now
	}
	return holds && now-l.since >= lasted
}

func (c *Core) rebalance() {
	b := &c.balance
	b.receivers, b.shed, b.open, b.lanes, b.retiring = nil, Shed{}, false, 0, nil
	shares := slices.DeleteFunc(c.shares(), func(s *share) bool { return c.now-s.since < settleTime })
	own := &share{}
	if i := slices.IndexFunc(shares, func(s *share) bool { return s.ID == c.self.ID }); i >= 0 {
		own = shares[i]
		c.evenLanes(shares, own)
	}
	if b.crowded.has(len(own.busy) > 1 && len(b.receivers) == 0, c.now, mergeAfter) && own.steady {
		c.shedFrom(own.busy[len(own.busy)-1], Shed{To: own.main(), Load: everything})
	}
	if c.followsLoad() {
		c.followLoad(shares)
		shares = slices.DeleteFunc(shares, func(s *share) bool { return len(s.busy) == 0 || slices.Contains(b.retiring, s.main()) })
	} else {
		b.open = b.laneless.has(own.member != nil && own.lanes() == 0 && len(c.lanes) > 0 && len(c.lanes) < len(shares), c.now, openAfter)
	}
	c.evenOut(shares, own)
}

// shedFrom asks for a move, if the lane is this node's and nothing more urgent has been asked for.
func (c *Core) shedFrom(r *laneRecord, shed Shed) {
	if b := &c.balance; c.claims[r.Lane] != nil && b.shed == (Shed{}) {
		b.from, b.shed = r.Lane, shed
	}
}

// evenOut sheds what evenLoad asks for, once that has lasted.
func (c *Core) evenOut(shares []*share, own *share) {
	b := &c.balance
	if slices.ContainsFunc(c.lanes, func(r laneRecord) bool { return r.Moving || r.Holdings.Moves.Outgoing != nil }) {
		b.movingUntil = c.now + afterMove
	}
	shed, severe := evenLoad(shares, own)
	if c.followsLoad() && 100*own.load <= fullPercent*c.local.LaneLoad {
		shed = Shed{}
	}
	wait := shedMildAfter
	if severe || c.now < b.movingUntil {
		wait = shedAfter
	}
	if b.overloaded.has(shed != Shed{}, c.now, wait) {
		c.shedFrom(own.busy[0], shed)
	}
}

// partner pairs the node that has the most with the one that has the least, the second with the
// second, and so on, so that nodes which act at the same moment pick different ones.
func partner(shares []*share, own *share, measure func(*share) int64) *share {
	ranked := slices.Clone(shares)
	slices.SortStableFunc(ranked, func(a, b *share) int { return cmp.Compare(measure(b), measure(a)) })
	return ranked[len(ranked)-1-slices.Index(ranked, own)]
}

// evenLanes hands over a busy lane, or else an empty one, across a difference of two. Such a
// lane never has a reason to move back.
func (c *Core) evenLanes(shares []*share, own *share) {
	if other := partner(shares, own, func(s *share) int64 { return int64(len(s.busy)) }); len(own.busy)-len(other.busy) >= 2 {
		c.handOver(other.member, own.busy)
	} else if other := partner(shares, own, func(s *share) int64 { return int64(s.lanes()) }); own.lanes()-other.lanes() >= 2 && !c.followsLoad() {
		c.handOver(other.member, own.empty)
	}
}

// handOver makes the receiver the standby of one of some lanes, and hands that over once it is warm.
func (c *Core) handOver(receiver *member, lanes []*laneRecord) {
	var chosen *format.Claim
	for _, r := range lanes {
		if claim := c.claims[r.Lane]; claim != nil && !claim.HandingOver && (chosen == nil || chosen.Standby != receiver.ID) {
			chosen = claim
		}
	}
	if chosen == nil {
		return
	}
	if c.balance.receivers = append(c.balance.receivers, receiver); c.canStandBy(receiver.ID) {
		chosen.HandingOver = chosen.Standby == receiver.ID && slices.Contains(receiver.Warm, chosen.Lane)
		chosen.Standby = receiver.ID
	}
}

// evenLoad is what this node's lane should shed, if the imbalance lasts.
func evenLoad(shares []*share, own *share) (_ Shed, severe bool) {
	var total int64
	for _, s := range shares {
		total += s.load
	}
	mean := total / int64(max(1, len(shares)))
	// A node with two busy lanes is about to lose one, and one with a single partition can shed nothing.
	// One that is in a move keeps its rank, or the next busiest would pick the same partner as it has.
	candidates := slices.DeleteFunc(slices.Clone(shares), func(s *share) bool {
		return s.lanes() == 0 || len(s.busy) > 1 || s.load > mean && len(s.busy[0].Holdings.Partitions) < 2
	})
	if !slices.Contains(candidates, own) {
		return Shed{}, false
	}
	other := partner(candidates, own, func(s *share) int64 { return s.load })
	shed := Shed{To: other.main(), Load: min(own.load-mean, mean-other.load), Gap: own.load - other.load}
	uneven := 100*own.load > shedAbovePercent*mean || 100*shed.Gap > shedGapPercent*mean
	if !uneven || !own.steady || !other.steady || shed.Load <= 0 || shed.Gap < minShedLoad {
		return Shed{}, false
	}
	return shed, 100*own.load > severeAbovePercent*mean || 100*other.load < severeBelowPercent*mean
}

// layout is how many lanes the catalog should have, and which get new partitions. With a lane
// for each node, those are all but the empty ones whose node has another.
func (c *Core) layout() catalog.Layout {
	if c.followsLoad() {
		return c.layoutByLoad()
	}
	spare := map[format.LaneID]bool{}
	shares := c.shares()
	for _, s := range shares {
		for _, r := range s.empty {
			spare[r.Lane] = r.Lane != s.main()
		}
	}
	layout := catalog.Layout{Lanes: len(shares)}
	for id := range format.LaneID(max(len(c.lanes), len(shares))) {
		if !spare[id] {
			layout.Takers = append(layout.Takers, id)
		}
	}
	return layout
}
