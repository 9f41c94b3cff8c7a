package placement

import (
	"cmp"
	"slices"

	"driftlog/internal/format"
)

// Successors names, for each lane that is not held, who is next in line: its standby if that is able,
// and otherwise the able node with the fewest lanes. An empty one goes where it would be of use.
// A node that doubts what it sees asks for standbys only.
func (s *Snapshot) Successors(standbysOnly bool) map[format.LaneID]format.NodeID {
	successors, shares := map[format.LaneID]format.NodeID{}, s.shares()
	hosts := &hosts{}
	if s.followsLoad() {
		hosts = s.newHosts(shares, s.usage())
		hosts.free = slices.DeleteFunc(hosts.free, func(s *share) bool { return s.lanes() > 0 })
	}
	for i := range s.Lanes {
		l := &s.Lanes[i]
		switch {
		case l.Held || len(shares) == 0:
		case slices.ContainsFunc(shares, func(s *share) bool { return s.ID == l.Standby }):
			successors[l.Lane] = l.Standby
		case standbysOnly:
		case l.Holdings.Empty() && len(hosts.free) > 0:
			successor := hosts.next()
			successors[l.Lane], successor.empty = successor.ID, append(successor.empty, l)
		default:
			successor := slices.MinFunc(shares, func(a, b *share) int {
				return cmp.Or(cmp.Compare(len(a.busy), len(b.busy)), cmp.Compare(a.lanes(), b.lanes()), cmp.Compare(format.Mix(a.ID, l.Lane), format.Mix(b.ID, l.Lane)))
			})
			successors[l.Lane], successor.busy = successor.ID, append(successor.busy, l)
		}
	}
	return successors
}

// host sees to it that so many nodes with no busy lane own an empty one. It returns those that are there, in order.
func (p *plan) host(u usage, shares []*share, count int) (ready []format.LaneID, coming int) {
	hosts := p.newHosts(shares, u)
	hosts.free = slices.DeleteFunc(hosts.free, func(s *share) bool { return len(s.busy) > 0 })
	var lacking []*share
	stray, count := slices.Clone(u.empty), min(count, len(hosts.free))
	for range count {
		host := hosts.next()
		i := slices.IndexFunc(stray, func(l *Lane) bool { return slices.Contains(host.empty, l) })
		if i < 0 {
			lacking = append(lacking, host)
			continue
		}
		if stray[i].stays() {
			ready = append(ready, stray[i].Lane)
		}
		stray = slices.Delete(stray, i, i+1)
	}
	for i, host := range lacking[:min(len(lacking), len(stray))] {
		p.handOver(stray[i:i+1], host)
	}
	if len(lacking) > len(stray) {
		p.lanes, p.Open = len(p.Lanes)+len(lacking)-len(stray), lacking[0].ID == p.Self
	}
	slices.Sort(ready)
	return ready, count - len(ready)
}

// hosts are the nodes that might own another lane.
type hosts struct {
	free []*share
	// zones counts the busy lanes in each, and those that have been given out.
	zones map[string]int
	// seated counts the members of each lane's crew.
	seated map[format.LaneID]int64
	lanes  []Lane
}

func (s *Snapshot) newHosts(shares []*share, u usage) *hosts {
	h := &hosts{zones: map[string]int{}, seated: map[format.LaneID]int64{}, lanes: s.Lanes}
	for _, share := range shares {
		h.zones[share.Zone] += len(share.busy)
		if crew := h.crewOf(share); crew != nil {
			h.seated[crew.Lane]++
		}
		if slices.ContainsFunc(share.empty, func(l *Lane) bool { return slices.Contains(u.busy, l) }) {
			h.zones[share.Zone]++
		} else {
			h.free = append(h.free, share)
		}
	}
	return h
}

// crewOf is the lane where a node has its seat, or nil.
func (h *hosts) crewOf(s *share) *Lane {
	if !s.Seat.Taken || int(s.Seat.Lane) >= len(h.lanes) {
		return nil
	}
	return &h.lanes[s.Seat.Lane]
}

// next takes one from the zone with the fewest lanes: one that has an empty lane already, or else from the crew that can best spare it.
func (h *hosts) next() *share {
	burden := func(s *share) int64 {
		if crew := h.crewOf(s); crew != nil {
			return crew.Load / h.seated[crew.Lane]
		}
		return 0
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
