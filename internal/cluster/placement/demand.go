package placement

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
)

// This file is how many lanes are busy. Each costs the same in requests whatever it carries, but a move
// stalls its partitions, and the longer the busier their owner is. So lanes open long before an owner is full:
//
//	a new cluster                               begins with as many as it may have
//	the lanes carry more than they are worth    the busiest split, onto empty lanes at nodes with no busy one
//	fewer would have done, for minutes          the lightest retire, into the others
//
// A lane that has retired stays in the catalog, empty and owned, and is the first to be used again.

const (
	// DefaultLaneLoad is about 5,000 events of 1 KB a second, each a batch. The smallest owner commits
	// several times that when it is overloaded, so what it commits is enough to tell that lanes are short.
	DefaultLaneLoad = 10 << 20
	// splitAfter is how long a shortage of lanes must last: a meter's first reading of a new load is of only part of it.
	splitAfter = 2 * MeterInterval
	// retireAfter is how long a peak is remembered, in so many steps. Bursts that are closer keep their lanes.
	retireAfter, peakSteps = 2 * time.Minute, 12
	// The lanes that stay must leave spare one sparePerLane of a lane, and one sparePerTotal of the peak.
	sparePerLane, sparePerTotal = 4, 40
	// A retiring lane fills another to fullPercent of a lane's worth. Only a lane that is fuller sheds to even the load.
	fullPercent = 110
	// Up to smallCluster nodes may each have a lane. A large cluster has one for each crewNodes.
	smallCluster, crewNodes = 12, 6
)

// Ceiling is the most busy lanes that so many nodes open. Between small and large, each node more
// turns one owner into a member. See journal/lanes-by-load.md.
func Ceiling(nodes int) int {
	return max(1, min(nodes, 2*smallCluster-nodes), (nodes+crewNodes/2)/crewNodes)
}

// ceiling keeps a large cluster that has lost nodes from passing for a small one, or for a larger.
func (s *Snapshot) ceiling() int { return min(Ceiling(s.Alive), Ceiling(s.Known)) }

func (s *Snapshot) hasPartitions() bool {
	return slices.ContainsFunc(s.Lanes, func(l Lane) bool { return len(l.Holdings.Partitions) > 0 })
}

// traffic is a lane's load, less what its partitions count for when they are idle.
func (l *Lane) traffic() int64 { return max(0, l.Load-IdleLoad*int64(len(l.Holdings.Partitions))) }

// A usage is the lanes by what they hold. One that has something on its way there is busy.
type usage struct {
	busy, empty []*Lane
	// total is their traffic. No partition counts for more than a lane, since it cannot be split.
	total int64
}

func (s *Snapshot) usage() (u usage) {
	for i := range s.Lanes {
		l := &s.Lanes[i]
		awaits := func(source Lane) bool { return source.Holdings.Moves.Awaits(source.Lane, l.Lane, l.Holdings.Moves) }
		if l.Holdings.Empty() && !slices.ContainsFunc(s.Lanes, awaits) {
			u.empty = append(u.empty, l)
		} else {
			u.busy, u.total = append(u.busy, l), u.total+min(l.traffic(), s.LaneLoad*int64(len(l.Holdings.Partitions)))
		}
	}
	return u
}

// followLoad is this node's part in making the busy lanes as many as are wanted.
func (p *plan) followLoad(shares []*share) {
	u, worth := p.usage(), p.LaneLoad
	lanesFor := func(load int64) int { return int(max(1, (load+worth-1)/worth)) }
	wanted := min(lanesFor(u.total), p.ceiling(), len(shares))
	// A node that is not ready may know nothing of the load, and a cluster's first topic has yet to get its own.
	wasBare := p.bare
	if p.bare = !p.hasPartitions(); !p.Ready || wasBare && !p.bare {
		p.peaks = peaks{}
	}
	peak, known := p.peaks.note(u.total, p.Now, cmp.Or(p.RetireAfter, retireAfter))
	switch surplus := len(u.busy) - lanesFor(peak+max(worth/sparePerLane, peak/sparePerTotal)); {
	case p.short.Has(wanted > len(u.busy), p.Now, splitAfter):
		p.split(u, shares, wanted-len(u.busy))
	case known && surplus > 0:
		p.retire(u, surplus)
	}
}

// peaks has the highest total of each step, the newest last, and when that began.
type peaks struct {
	steps []int64
	began time.Duration
}

// note returns the highest total for so long, if the node has been there to see.
func (p *peaks) note(total int64, now, memory time.Duration) (peak int64, known bool) {
	if len(p.steps) == 0 || now-p.began >= memory/peakSteps {
		p.steps, p.began = append(p.steps[max(0, len(p.steps)-peakSteps):], 0), now
	}
	p.steps[len(p.steps)-1] = max(p.steps[len(p.steps)-1], total)
	return slices.Max(p.steps), len(p.steps) > peakSteps
}

// split shares so many more lanes among the busy ones. Each sheds to all of its own at once.
func (p *plan) split(u usage, shares []*share, more int) {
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
	for _, l := range u.busy {
		to := ready[:min(gets[l.Lane], len(ready))]
		if ready = ready[len(to):]; len(to) > 0 && l.Steady {
			p.shedFrom(l, Shed{To: to, Parts: gets[l.Lane] + 1})
		}
	}
}

// retire empties so many of the lightest lanes, and at most one into each that stays. What does not fit there goes elsewhere next.
func (p *plan) retire(u usage, surplus int) {
	// Small differences are noise, and should not make lanes take turns to retire.
	full, grain := p.LaneLoad*fullPercent/100, max(1, p.LaneLoad/20)
	lighter := func(a, b *Lane) int {
		return cmp.Or(cmp.Compare(a.traffic()/grain, b.traffic()/grain), cmp.Compare(b.Lane, a.Lane))
	}
	// The partitions of a lumpy lane would fit nowhere.
	lumpy := func(l *Lane) int {
		if l.traffic()/int64(max(1, len(l.Holdings.Partitions))) > full-u.total/int64(len(u.busy)) {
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

// takersByLoad gives new partitions to the busy lanes, and a cluster's first ones to as many as it may have.
func (s *Snapshot) takersByLoad(retiring []format.LaneID) (takers []format.LaneID) {
	for _, l := range s.Lanes {
		if !l.Holdings.Empty() && !slices.Contains(retiring, l.Lane) && !s.drained(&l) {
			takers = append(takers, l.Lane)
		}
	}
	least := 1
	if !s.hasPartitions() {
		least = min(s.ceiling(), cmp.Or(max(0, s.FirstLanes), format.MaxLanes))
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
