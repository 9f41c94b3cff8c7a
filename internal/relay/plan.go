package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
)

const (
	// A node is hot above hotPercent of the mean, and then aims for levelPercent or as near as it
	// can get. It does nothing that would leave it with more than worthPercent of what it has.
	hotPercent, levelPercent, worthPercent = 130, 110, 90
	// It acts after hotRolls, which also lets the figures settle after it last did. It takes
	// readers back after far longer.
	hotRolls, swampedRolls, coolRolls = 3, 15, 60
)

func compareReaders(a, b *reader) int {
	return cmp.Or(a.partition.Compare(b.partition), cmp.Compare(a.consumer, b.consumer))
}

func (p Picture) other(id format.NodeID) *format.Member {
	if i, found := slices.BinarySearchFunc(p.Others, id, format.CompareID); found {
		return p.Others[i]
	}
	return nil
}

func (s *Steering) mean(picture Picture) int64 {
	total := s.sending.perSecond
	for _, m := range picture.Others {
		total += m.Reading.Sending
	}
	return total / int64(len(picture.Others)+1)
}

// withdraw ends the appointments that are of no more use. Their readers are sent back.
func (s *Steering) withdraw(now time.Duration, picture Picture) {
	unaided, mean := s.sending.perSecond, s.mean(picture)
	for _, a := range s.appointments {
		if a.zone == "" {
			unaided += a.sending.perSecond
		}
	}
	s.coolRolls = streak(s.coolRolls, unaided < max(s.busyBytes/2, mean))
	for id, a := range s.appointments {
		relay := picture.other(id.Relay)
		if relay == nil || !picture.Holds(id.Partition) || now-a.usedAt > unusedAfter {
			delete(s.appointments, id)
			continue
		}
		theirs := relay.Reading.Sending
		a.swampedRolls = streak(a.swampedRolls, theirs > mean*hotPercent/100 && theirs > s.sending.perSecond+a.sending.perSecond)
		needless := s.coolRolls > coolRolls || a.swampedRolls > swampedRolls
		if a.lifeline {
			needless = !picture.OwnsAll
		}
		if a.zone == "" && needless {
			delete(s.appointments, id)
		}
	}
}

func streak(rolls int, holds bool) int {
	if holds {
		return rolls + 1
	}
	return 0
}

// keepInZones gives a partition one relay in each other zone that has readers of it and a node.
func (s *Steering) keepInZones(now time.Duration, present []*reader, picture Picture) {
	for _, r := range present {
		if r.zone == "" || r.zone == picture.Self.Zone {
			continue
		}
		// One that is assigned already may have caught up since, and need new batches.
		if relay := cmp.Or(picture.other(r.relay), s.relayInZone(r, picture)); relay != nil && relay.Zone == r.zone {
			s.assign(now, r, relay).zone = r.zone
		}
	}
}

// relayInZone is the one that is appointed already, or else goes by the partition's number, which
// spreads a topic evenly without owners having to agree.
func (s *Steering) relayInZone(r *reader, picture Picture) *format.Member {
	var inZone []*format.Member
	for _, m := range picture.Others {
		if m.Zone != r.zone {
			continue
		} else if s.appointments[format.Appointment{Partition: r.partition, Relay: m.ID}] != nil {
			return m
		}
		inZone = append(inZone, m)
	}
	if len(inZone) == 0 {
		return nil
	}
	return inZone[(uint64(r.partition.Topic)+uint64(r.partition.Index))%uint64(len(inZone))]
}

// spread hands readers to idler nodes if this one has been hot for a while. It looks for the lowest
// level that neither it nor any of its relays need exceed: every live relay costs the owner one
// more copy of the partition, so more relays are not always better.
func (s *Steering) spread(now time.Duration, present []*reader, picture Picture) {
	mean := s.mean(picture)
	if s.hotRolls = streak(s.hotRolls, s.isBusy() && s.sending.perSecond > mean*hotPercent/100); s.hotRolls < hotRolls {
		return
	}
	s.hotRolls = 0
	base := s.newPlan(present, picture)
	for level := mean*levelPercent/100 + 1; level < base.own*worthPercent/100; level += level/10 + 1 {
		if p := base.tryLevel(level); p.own <= level {
			for _, move := range p.moves {
				s.assign(now, move.reader, move.to)
			}
			s.hotRolls = -hotRolls
			return
		}
	}
}

// A plan is some moves, and the traffic that there would be after them.
type plan struct {
	steering *Steering
	zones    map[string]bool // that have a node
	// crowds are the unassigned readers of each partition, the busiest partition first.
	crowds [][]*reader
	// candidates are the other nodes, those with the least to do first.
	candidates []*format.Member

	own    int64
	others map[format.NodeID]int64
	moves  []move
}

type move struct {
	reader *reader
	to     *format.Member
}

func (s *Steering) newPlan(present []*reader, picture Picture) plan {
	p := plan{steering: s, own: s.sending.perSecond, others: map[format.NodeID]int64{}, zones: map[string]bool{picture.Self.Zone: true}}
	// Traffic takes seconds to show, but an appointment is known at once. So two hot nodes do not
	// both pick the same idle one.
	appointed := map[format.NodeID]int{}
	for _, m := range picture.Others {
		p.others[m.ID], p.zones[m.Zone] = m.Reading.Sending, true
		for _, a := range m.Reading.Relays {
			appointed[a.Relay]++
		}
	}
	for _, r := range present {
		switch last := len(p.crowds) - 1; {
		case r.relay != 0: // it is about to leave
			p.own -= r.sending.perSecond
			p.others[r.relay] += r.sending.perSecond
		case r.sending.perSecond == 0:
		case last >= 0 && p.crowds[last][0].partition == r.partition:
			p.crowds[last] = append(p.crowds[last], r)
		default:
			p.crowds = append(p.crowds, []*reader{r})
		}
	}
	slices.SortStableFunc(p.crowds, func(a, b []*reader) int { return cmp.Compare(traffic(b), traffic(a)) })
	p.candidates = slices.SortedStableFunc(slices.Values(picture.Others), func(a, b *format.Member) int {
		return cmp.Or(cmp.Compare(appointed[a.ID], appointed[b.ID]), cmp.Compare(p.others[a.ID], p.others[b.ID]))
	})
	return p
}

func traffic(readers []*reader) (perSecond int64) {
	for _, r := range readers {
		perSecond += r.sending.perSecond
	}
	return perSecond
}

// tryLevel fills other nodes up to a level, until this one is down to it.
func (p plan) tryLevel(level int64) plan {
	p.others = maps.Clone(p.others)
	for _, crowd := range p.crowds {
		// Relays that get the partition's batches anyway come first.
		for _, fed := range []bool{true, false} {
			for _, m := range p.candidates {
				if p.own > level && len(crowd) > 0 && p.feeds(crowd[0].partition, m) == fed {
					crowd = p.fill(m, crowd, level, fed)
				}
			}
		}
	}
	return p
}

func (p *plan) feeds(partition format.Partition, m *format.Member) bool {
	a := p.steering.appointments[format.Appointment{Partition: partition, Relay: m.ID}]
	return a != nil && a.live
}

// fill moves as many of a crowd to a node as fit and are needed, if that saves more than feeding
// the node costs. It returns the rest.
func (p *plan) fill(to *format.Member, crowd []*reader, level int64, fed bool) (rest []*reader) {
	var moves []move
	var moved, feed int64
	for _, r := range crowd {
		leavesZone := r.zone != "" && p.zones[r.zone] && r.zone != to.Zone
		if leavesZone || p.others[to.ID]+moved+r.sending.perSecond > level || p.own-moved+feed <= level {
			rest = append(rest, r)
			continue
		}
		moves, moved = append(moves, move{r, to}), moved+r.sending.perSecond
		if !r.cold && !fed {
			feed = max(feed, r.sending.perSecond)
		}
	}
	if moved <= feed*3/2 {
		return crowd
	}
	p.own -= moved - feed
	p.others[to.ID] += moved
	p.moves = append(p.moves, moves...)
	return rest
}
