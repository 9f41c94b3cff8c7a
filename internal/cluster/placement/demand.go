package placement

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
)

// This file is how the busy lanes become as many as sizing.go wants. Each costs the same in requests whatever it carries, but a move
// stalls its partitions, and the longer the busier their owner is. So lanes open long before an owner is full:
//
//	a new cluster                               begins with those for a load that suits its size
//	the lanes carry more than they are worth    the busiest split, onto empty lanes at nodes with no busy one
//	fewer would have done, for minutes          the lightest retire, into the others: see [plan.mayMerge]
//
// A lane that has retired stays in the catalog, empty and owned, and is the first to be used again.

const (
	// splitAfter is how long a shortage of lanes must last: a meter's first reading of a new load is of only part of it.
	splitAfter = 2 * MeterInterval
	// A cluster that has manyLanes, or its ceiling, waits for backlogsEnd, unless demand has outgrown some owner and it lacks over one lane in overrunShortage.
	manyLanes, overrunShortage, backlogsEnd = 8, 6, 15 * time.Second
	// retireAfter is how long a peak is remembered, in so many steps. Bursts that are closer keep their lanes.
	retireAfter, peakSteps = 2 * time.Minute, 12
	// A merge that saves little, or stalls many clients, waits for so many times retireAfter more.
	slightRetires, loadedRetires = 10, 1
	// The lanes that stay must leave spare one sparePerLane of a lane, and one sparePerTotal of the peak.
	sparePerLane, sparePerTotal = 4, 40
	// A retiring lane fills another to fullPercent of a lane's worth. Only a lane that is fuller sheds to even the load.
	fullPercent = 110
)

// Allowance is how many shares of the bill are this node's, and how many busy lanes it has to spend them on.
// A second lane brings it no more.
func (s *Snapshot) Allowance() (shares float64, lanes int) {
	u := s.usage()
	for _, l := range u.busy {
		if l.Mine {
			lanes++
		}
	}
	if !s.followsLoad() || s.Carries == 0 {
		return 1, lanes
	}
	_, bill := s.size(u.demand, s.Alive, s.ceiling())
	return min(max(float64(bill)/float64(max(len(u.busy), 1)), 1), sharesPerLane), lanes
}

func (s *Snapshot) hasPartitions() bool {
	return slices.ContainsFunc(s.Lanes, func(l Lane) bool { return len(l.Holdings.Partitions) > 0 })
}

// traffic is a lane's load, less what its partitions count for when they are idle.
func (l *Lane) traffic() int64 { return max(0, l.Load-IdleLoad*int64(len(l.Holdings.Partitions))) }

// A usage is the lanes by what they hold. One that has something on its way there is busy.
type usage struct {
	busy, empty []*Lane
	demand
	// overrun counts the lanes that could be split, and are well over their rating.
	overrun int
}

func (s *Snapshot) usage() (u usage) {
	for i := range s.Lanes {
		l := &s.Lanes[i]
		awaits := func(source Lane) bool { return source.Holdings.Moves.Awaits(source.Lane, l.Lane, l.Holdings.Moves) }
		if l.Holdings.Empty() && !slices.ContainsFunc(s.Lanes, awaits) {
			u.empty = append(u.empty, l)
		} else {
			partitions := int64(len(l.Holdings.Partitions))
			u.busy = append(u.busy, l)
			u.worths, u.whole = u.worths+min(l.traffic(), s.LaneLoad*partitions), u.whole+min(l.traffic(), s.rated()*partitions)
			if partitions > 1 && 100*l.traffic() > fullPercent*s.rated() {
				u.overrun++
			}
		}
	}
	return u
}

// broad is the load if all lanes had the median's. New demand shows in most lanes, and a stall that has outlasted its debt in a few.
func (u usage) broad() int64 {
	if len(u.busy) == 0 {
		return 0
	}
	byLoad := slices.SortedFunc(slices.Values(u.busy), func(a, b *Lane) int { return cmp.Compare(a.traffic(), b.traffic()) })
	return byLoad[len(byLoad)/2].traffic() * int64(len(byLoad))
}

// followLoad is this node's part in making the busy lanes as many as are wanted.
func (p *plan) followLoad(shares []*share, own *share) {
	u, worth := p.usage(), p.LaneLoad
	wanted, _ := p.size(u.demand, p.Alive, p.ceiling())
	if wanted > len(u.busy) && p.Carries > 0 && p.doubted() {
		// An overrun owner shows only a little of what it is offered, so lanes would open a few at a time, for minutes.
		wanted = max(wanted, len(u.busy)+min(u.overrun, len(u.busy)/2))
	}
	lacking, patience := min(wanted, len(shares))-len(u.busy), splitAfter
	if len(u.busy) >= min(manyLanes, p.ceiling()) && (overrunShortage*lacking <= len(u.busy) || !p.doubted()) {
		patience = backlogsEnd
	}
	// Lanes may have been short for hours, with owners that had processor to spare. A moment without that is then no reason to split.
	unspared := p.unspared.Has(len(own.busy) > 0 && !p.spares(own.busy[0].Load, splitPercent), p.Now, patience)
	// A node that is not ready may know nothing of the load, and a cluster's first topic has yet to get its own.
	wasBare := p.bare
	if p.bare = !p.hasPartitions(); !p.Ready || wasBare && !p.bare {
		p.peaks = peaks{}
	}
	peak, known := p.peaks.note(u.demand, p.Now, p.retireAfter())
	p.observeRise(u, peak.whole, known)
	withSpare := func(load int64) int64 { return load + max(worth/sparePerLane, load/sparePerTotal) }
	room := demand{withSpare(peak.worths), withSpare(peak.whole)}
	// Neither a failure nor a ceiling that has fallen is a reason to retire a lane.
	kept, _ := p.size(room, max(p.Known, len(u.busy)), len(u.busy))
	if !known {
		kept = len(u.busy)
	}
	surplus := len(u.busy) - kept
	loaded := u.worths > sharesPerLane*worth*int64(len(u.busy))
	p.merging = p.mayMerge(u, surplus, loaded)
	switch {
	case p.short.Has(lacking > 0, p.Now, patience):
		p.split(u, shares, lacking, unspared)
	case p.merging && !loaded:
		p.retire(u, surplus, max(worth, room.whole/int64(kept)))
	case p.merging && p.Now >= p.movingUntil:
		p.retire(u, 1, max(worth, room.whole/int64(kept)))
	}
}

func (s *Snapshot) retireAfter() time.Duration { return cmp.Or(s.RetireAfter, retireAfter) }

// observeRise takes the load's recent peak, and whether this node has seen all of that time. A node that has only just become ready is still learning of the lanes.
func (p *plan) observeRise(u usage, peak int64, known bool) {
	knows := p.ready.Has(p.Ready, p.Now, 2*SteadyAfter)
	if known {
		p.level = min(p.level, peak)
	}
	if knows && p.Now >= p.risingUntil && 100*min(u.broad(), peak) > risenPercent*p.level {
		p.risingUntil = p.Now + afterMove
	}
	if !knows || p.Now < p.risingUntil {
		p.level = max(peak, u.broad())
	}
}

// mayMerge weighs what a merge saves against what it stalls. Lanes are loaded if they carry more than two worths each. Those retire one at a time.
//
//	lanes that are not loaded, a quarter of them spare    at once
//	half of them spare                                    a little later, so that a peak's bill ends though nodes keep failing
//	otherwise                                             much later, and if they are loaded, only when no owner has failed for as long
func (p *plan) mayMerge(u usage, surplus int, loaded bool) bool {
	failing := slices.ContainsFunc(u.busy, func(l *Lane) bool { return !l.stays() })
	calm := p.calm.Has(!failing || !loaded, p.Now, slightRetires*p.retireAfter())
	lasted := func(retires time.Duration) bool { return p.spare.Has(surplus > 0, p.Now, retires*p.retireAfter()) }
	switch {
	case !lasted(0):
		return false
	case !loaded:
		return p.merging || 4*surplus >= len(u.busy) || lasted(slightRetires)
	case 2*surplus >= len(u.busy):
		return lasted(loadedRetires)
	}
	return calm && lasted(slightRetires) || p.merging && !failing
}

// peaks has the highest demand of each step, the newest last, and when that began.
type peaks struct {
	steps []demand
	began time.Duration
}

// note returns the highest demand for so long, if the node has been there to see.
func (p *peaks) note(d demand, now, memory time.Duration) (peak demand, known bool) {
	if len(p.steps) == 0 || now-p.began >= memory/peakSteps {
		p.steps, p.began = append(p.steps[max(0, len(p.steps)-peakSteps):], d), now
	}
	p.steps[len(p.steps)-1].raise(d)
	for _, step := range p.steps {
		peak.raise(step)
	}
	return peak, len(p.steps) > peakSteps
}

// split shares so many more lanes among the busy ones. Each sheds to all of its own at once.
func (p *plan) split(u usage, shares []*share, more int, unspared bool) {
	gets, given := map[format.LaneID]int{}, 0
	splittable := slices.Clone(u.busy)
	for ; given < more; given++ {
		splittable = slices.DeleteFunc(splittable, func(l *Lane) bool { return len(l.Holdings.Partitions) < gets[l.Lane]+2 })
		if len(splittable) == 0 {
			break
		}
		gets[slices.MaxFunc(splittable, func(a, b *Lane) int {
			return cmp.Compare(a.Load/int64(gets[a.Lane]+1), b.Load/int64(gets[b.Lane]+1))
		}).Lane]++
	}
	ready, coming := p.host(u, shares, given)
	// An owner that is overrun should stop its partitions once, and not again for each lane that comes a little later.
	if coming > 0 && !p.short.Has(true, p.Now, openAfter) {
		return
	}
	_, quick := p.forSpeed(u.demand, p.Alive)
	for _, l := range u.busy {
		to := ready[:min(gets[l.Lane], len(ready))]
		if ready = ready[len(to):]; len(to) > 0 && l.Steady && (len(u.busy) < quick || unspared) {
			p.shedFrom(l, Shed{To: to, Parts: gets[l.Lane] + 1})
		}
	}
}

// retire empties so many of the lightest lanes, and at most one into each that stays. What does not fit there goes elsewhere next.
func (p *plan) retire(u usage, surplus int, worth int64) {
	// Small differences are noise, and should not make lanes take turns to retire.
	full, grain := worth*fullPercent/100, max(1, p.LaneLoad/20)
	lighter := func(a, b *Lane) int {
		return cmp.Or(cmp.Compare(a.traffic()/grain, b.traffic()/grain), cmp.Compare(b.Lane, a.Lane))
	}
	// The partitions of a lumpy lane would fit nowhere.
	lumpy := func(l *Lane) int {
		if l.traffic()/int64(max(1, len(l.Holdings.Partitions))) > full-u.worths/int64(len(u.busy)) {
			return 1
		}
		return 0
	}
	ranked := slices.SortedFunc(slices.Values(u.busy), func(a, b *Lane) int { return cmp.Or(lumpy(a)-lumpy(b), lighter(a, b)) })
	leaving, staying := ranked[:surplus], ranked[surplus:]
	slices.SortFunc(staying, lighter)
	for i, l := range leaving {
		p.retiring = append(p.retiring, l.Lane)
		if i >= len(staying) || !l.Steady || !staying[i].Held || !staying[i].Steady {
			continue
		}
		switch room := full - staying[i].traffic(); {
		case l.traffic() <= room:
			p.shedFrom(l, shedTo(staying[i].Lane, everything, 0))
		case room > 0:
			p.shedFrom(l, shedTo(staying[i].Lane, room, 2*room))
		}
	}
}

// takersByLoad gives new partitions to the busy lanes, and a cluster's first ones to as many as it begins with.
func (s *Snapshot) takersByLoad(retiring []format.LaneID) (takers []format.LaneID) {
	for _, l := range s.Lanes {
		if !l.Holdings.Empty() && !slices.Contains(retiring, l.Lane) && !s.drained(&l) {
			takers = append(takers, l.Lane)
		}
	}
	least := 1
	if !s.hasPartitions() {
		least = min(cmp.Or(max(0, s.FirstLanes), s.firstLanes()), max(1, s.Alive), format.MaxLanes)
	}
	for id := format.LaneID(0); len(takers) < least; id++ {
		if !slices.Contains(takers, id) {
			takers = append(takers, id)
		}
	}
	slices.Sort(takers)
	return takers
}

// drained reports whether a lane has given its partitions away. Its shards follow, perhaps before this node has come to think that it should retire.
func (s *Snapshot) drained(l *Lane) bool {
	hasAdopted := func(other Lane) bool {
		return other.Lane != l.Lane && slices.ContainsFunc(other.Holdings.Moves.Adopted, func(from format.LaneSlot) bool { return from.Lane == l.Lane })
	}
	return len(l.Holdings.Partitions) == 0 && s.hasPartitions() && (l.moves() || slices.ContainsFunc(s.Lanes, hasAdopted))
}
