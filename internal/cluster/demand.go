package cluster

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

// This file is how many lanes are busy. Each costs the same in requests whatever it carries, so there
// are as few as the load allows. Owners state what their lanes need (need.go), and every node works out the same steps:
//
//	the lanes need more than they are worth    the neediest split, onto empty lanes at nodes with no busy one
//	fewer would have done, for minutes         the lightest retire, into the others
//
// A large cluster also keeps a lane for every few nodes. One owner cannot feed them all, and would be
// overrun by the load that they are there for before it could split.
//
// A lane that has retired stays in the catalog, empty, and is the first to be used again.

const (
	// A shortage of lanes must last splitAfter, or splitSoon if they need direPercent of what they are worth
	// or some have just moved.
	splitAfter, splitSoon = 5 * time.Second, time.Second
	direPercent           = 150
	// catchUpTime is how long after an outage of the store the load is mostly its backlog.
	catchUpTime = 15 * time.Second
	// retireAfter is how long a peak is remembered, in so many steps. Bursts that are closer keep their lanes.
	retireAfter, peakSteps = 2 * time.Minute, 12
	// The lanes that stay must leave spare one sparePerLane of a lane, and one sparePerTotal of the peak.
	sparePerLane, sparePerTotal = 4, 40
	// A retiring lane fills another to fullPercent of a lane's worth. Only a lane that is fuller sheds to even the load.
	fullPercent = 110
	// Whatever the load, there is a lane for each crewNodes, up to mostKeptLanes.
	crewNodes, mostKeptLanes = 5, 16
)

// followsLoad holds before the catalog's first slot too, so that a new cluster begins with one lane.
func (c *Core) followsLoad() bool {
	return c.local.LaneLoad > 0 && (c.hasCrews() || c.local.CatalogSlots == 0)
}

// keptLanes is the fewest that a cluster has. Up to ten nodes have one.
func keptLanes(nodes int) int { return min(max(1, (nodes-1)/crewNodes), mostKeptLanes) }

// A demand is what a node remembers of the lanes' needs, and what it last made of them.
type demand struct {
	short, dire lasting
	storeless   moment
	// peaks has the highest total of each step, the newest last. The last began at peakBegan.
	peaks     []int64
	peakBegan time.Duration

	// lanes is how many the catalog should have, and retiring are those that are being emptied.
	lanes    int
	retiring []format.LaneID
}

// A usage is the lanes by what they hold. One that has something on its way there is busy.
type usage struct {
	busy, empty []*laneRecord
	// needs has the busy lanes', as they will be once the moves that have begun are over.
	needs map[format.LaneID]int64
	total int64
}

func (c *Core) usage() usage {
	u := usage{needs: map[format.LaneID]int64{}}
	for i := range c.lanes {
		r := &c.lanes[i]
		if !r.Holdings.Empty() {
			u.needs[r.Lane] += r.need()
		}
		switch to, shedding := r.Holdings.Moves.Outgoing, r.Shedding; {
		case to != nil && int(to.Lane) < len(c.lanes) && r.awaits(&c.lanes[to.Lane]):
			u.needs[to.Lane] += shedding.Need
		case to == nil && shedding.Need > 0 && c.held(r):
			u.needs[shedding.To] += shedding.Need
			u.needs[r.Lane] -= shedding.Need
		}
	}
	for i := range c.lanes {
		if need, busy := u.needs[c.lanes[i].Lane]; busy {
			u.busy, u.total = append(u.busy, &c.lanes[i]), u.total+need
		} else {
			u.empty = append(u.empty, &c.lanes[i])
		}
	}
	return u
}

// followLoad is this node's part in making the busy lanes as many as are wanted.
func (c *Core) followLoad(shares []*share) {
	d, u, worth := &c.balance.demand, c.usage(), c.local.LaneLoad
	lanesFor := func(need int64) int { return int(max(1, (need+worth-1)/worth)) }
	kept := keptLanes(len(shares))
	wanted := min(max(lanesFor(u.total), kept), len(shares))
	if c.storeless() {
		d.storeless.mark(c.now)
	}
	lacking := wanted > len(u.busy) && !d.storeless.within(catchUpTime, c.now)
	short := d.short.has(lacking, c.now, splitAfter)
	pressing := 100*u.total > direPercent*worth*int64(len(u.busy)) || c.now < c.balance.movingUntil
	dire := d.dire.has(lacking && pressing, c.now, splitSoon)
	if c.self.Condition != format.Ready {
		d.peaks = nil // it may know nothing of the load, or the load may be waiting for the store
	}
	peak, known := d.notePeak(max(u.total, int64(kept-1)*worth), c.now, cmp.Or(c.local.RetireAfter, retireAfter))
	switch surplus := len(u.busy) - lanesFor(peak+max(worth/sparePerLane, peak/sparePerTotal)); {
	case short || dire:
		c.split(u, shares, wanted-len(u.busy))
	case known && surplus > 0:
		c.retire(u, surplus)
	}
}

// notePeak returns the highest total for so long, if the node has been there to see.
func (d *demand) notePeak(total int64, now, memory time.Duration) (peak int64, known bool) {
	if len(d.peaks) == 0 || now-d.peakBegan >= memory/peakSteps {
		d.peaks, d.peakBegan = append(d.peaks[max(0, len(d.peaks)-peakSteps):], 0), now
	}
	d.peaks[len(d.peaks)-1] = max(d.peaks[len(d.peaks)-1], total)
	return slices.Max(d.peaks), len(d.peaks) > peakSteps
}

// split shares so many more lanes among the busy ones. Each sheds to its own in turn, side by side
// with the others, so no partition moves twice.
func (c *Core) split(u usage, shares []*share, more int) {
	gets, given := map[format.LaneID]int{}, 0
	splittable := slices.Clone(u.busy)
	for ; given < more; given++ {
		splittable = slices.DeleteFunc(splittable, func(r *laneRecord) bool { return len(r.Holdings.Partitions) < gets[r.Lane]+2 })
		if len(splittable) == 0 {
			break
		}
		gets[slices.MaxFunc(splittable, func(a, b *laneRecord) int {
			return cmp.Compare(u.needs[a.Lane]/int64(gets[a.Lane]+1), u.needs[b.Lane]/int64(gets[b.Lane]+1))
		}).Lane]++
	}
	ready := c.host(u, shares, given)
	for _, r := range u.busy {
		if gets[r.Lane] > 0 && len(ready) > 0 && r.Steady {
			c.shedFrom(r, Shed{To: ready[0], Load: r.need() / int64(gets[r.Lane]+1), Gap: r.need(), Splits: true})
		}
		ready = ready[min(gets[r.Lane], len(ready)):]
	}
}

// host sees to it that so many nodes with no busy lane own an empty one. It returns those that are there, in order.
func (c *Core) host(u usage, shares []*share, count int) (ready []format.LaneID) {
	hosts := c.newHosts(shares, u)
	hosts.free = slices.DeleteFunc(hosts.free, func(s *share) bool { return len(s.busy) > 0 })
	var lacking []*share
	stray := slices.Clone(u.empty)
	for range min(count, len(hosts.free)) {
		host := hosts.next()
		i := slices.IndexFunc(stray, func(r *laneRecord) bool { return slices.Contains(host.empty, r) })
		if i < 0 {
			lacking = append(lacking, host)
			continue
		}
		if r := stray[i]; c.held(r) && !r.HandingOver {
			ready = append(ready, r.Lane)
		}
		stray = slices.Delete(stray, i, i+1)
	}
	for i, host := range lacking[:min(len(lacking), len(stray))] {
		c.handOver(host.member, stray[i:i+1])
	}
	if len(lacking) > len(stray) {
		c.balance.lanes = len(c.lanes) + len(lacking) - len(stray)
		c.balance.open = lacking[0].ID == c.self.ID
	}
	slices.Sort(ready)
	return ready
}

// hosts are the nodes that might own another lane.
type hosts struct {
	free []*share
	// zones counts the busy lanes in each, and those that have been given out.
	zones map[string]int
	// seated counts the members of each lane's crew, and needs is that of [usage].
	seated map[format.LaneID]int64
	needs  map[format.LaneID]int64
}

func (c *Core) newHosts(shares []*share, u usage) *hosts {
	h := &hosts{zones: map[string]int{}, seated: map[format.LaneID]int64{}, needs: u.needs}
	for _, s := range shares {
		h.zones[s.Zone] += len(s.busy)
		if s.Seat.Taken {
			h.seated[s.Seat.Lane]++
		}
		if !slices.ContainsFunc(s.empty, func(r *laneRecord) bool { return slices.Contains(u.busy, r) }) {
			h.free = append(h.free, s)
		} else {
			h.zones[s.Zone]++
		}
	}
	return h
}

// next takes one from the zone with the fewest lanes: one that has an empty lane already, or else from the crew that can best spare it.
func (h *hosts) next() *share {
	burden := func(s *share) int64 {
		if !s.Seat.Taken {
			return 0
		}
		return h.needs[s.Seat.Lane] / h.seated[s.Seat.Lane]
	}
	best := slices.MinFunc(h.free, func(a, b *share) int {
		return cmp.Or(
			cmp.Compare(h.zones[a.Zone], h.zones[b.Zone]),
			cmp.Compare(min(len(b.empty), 1), min(len(a.empty), 1)),
			cmp.Compare(burden(a), burden(b)),
		)
	})
	h.free = slices.DeleteFunc(h.free, func(s *share) bool { return s == best })
	if h.zones[best.Zone]++; best.Seat.Taken {
		h.seated[best.Seat.Lane]--
	}
	return best
}

// retire empties so many of the lightest lanes, and at most one into each that stays. What does not fit there goes elsewhere next.
func (c *Core) retire(u usage, surplus int) {
	// Small differences are noise, and should not make lanes take turns to retire.
	full, grain := c.local.LaneLoad*fullPercent/100, max(1, c.local.LaneLoad/20)
	lighter := func(a, b *laneRecord) int {
		return cmp.Or(cmp.Compare(u.needs[a.Lane]/grain, u.needs[b.Lane]/grain), cmp.Compare(b.Lane, a.Lane))
	}
	// The partitions of a lumpy lane would fit nowhere.
	lumpy := func(r *laneRecord) int {
		return oneIf(r.need()/int64(max(1, len(r.Holdings.Partitions))) > full-u.total/int64(len(u.busy)))
	}
	ranked := slices.SortedFunc(slices.Values(u.busy), func(a, b *laneRecord) int { return cmp.Or(lumpy(a)-lumpy(b), lighter(a, b)) })
	leaving, staying := ranked[:surplus], ranked[surplus:]
	slices.SortFunc(staying, lighter)
	for i, r := range leaving {
		c.balance.retiring = append(c.balance.retiring, r.Lane)
		if i >= len(staying) || !r.Steady || !c.held(staying[i]) {
			continue
		}
		room := full - u.needs[staying[i].Lane]
		switch {
		case r.need() <= room:
			c.shedFrom(r, Shed{To: staying[i].Lane, Load: everything})
		case room > 0:
			c.shedFrom(r, Shed{To: staying[i].Lane, Load: room, Gap: 2 * room})
		}
	}
}

// layoutByLoad gives new partitions to the busy lanes, and to as many others as the cluster keeps.
func (c *Core) layoutByLoad() catalog.Layout {
	var takers []format.LaneID
	for _, r := range c.lanes {
		if !r.Holdings.Empty() && !slices.Contains(c.balance.retiring, r.Lane) {
			takers = append(takers, r.Lane)
		}
	}
	for id, kept := format.LaneID(0), keptLanes(len(c.able())); len(takers) < kept; id++ {
		if !slices.Contains(takers, id) {
			takers = append(takers, id)
		}
	}
	slices.Sort(takers)
	return catalog.Layout{Lanes: max(c.balance.lanes, int(slices.Max(takers))+1), Takers: takers}
}
