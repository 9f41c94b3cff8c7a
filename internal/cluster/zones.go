package cluster

import (
	"slices"

	"driftlog/internal/format"
)

// This file is which zones a crew's members are in. Each zone's clients are served there, so a crew wants as many in one as in another.
// Zones only choose among the nodes that take or change seats anyway, so they move no client. See journal/zones.md.

// A member is a node that has a seat, or is to take one.
type member struct {
	id   format.NodeID
	zone string
}

// want says how much a crew would gain by a member in a zone, if it had no others than these. It is 0 in a cluster without zones.
func (k *crew) want(zone string, others []member) int {
	if zone == "" || k.zone == "" {
		return 0
	}
	there := 0
	for _, m := range others {
		there += oneIf(m.zone == zone)
	}
	// The owner of a small crew serves its own zone. An odd member is best beside the owner, since what it forwards then crosses nothing.
	return 2*(maxMembers-there) + oneIf((zone == k.zone) == (there > 0))
}

// loosest is the index of the member that is the first to go, to another crew or, if that is nil, to none.
func (k *crew) loosest(to *crew) (found int) {
	gain := func(i int) int {
		m := k.members[i]
		gain := -k.want(m.zone, slices.Delete(slices.Clone(k.members), i, i+1))
		if to != nil {
			gain += to.want(m.zone, to.members)
		}
		return gain
	}
	found = -1
	for i, m := range k.members {
		if (m.id != k.Standby || len(k.members) == 1) && (found < 0 || gain(i) > gain(found) || gain(i) == gain(found) && m.id != k.Second) {
			found = i
		}
	}
	return found
}

// seatOne gives one of the unseated a seat in the neediest crew, or in one that is about as needy and wants its zone more. It returns the rest.
func seatOne(crews []*crew, unseated []member) (rest []member) {
	first := neediest(crews)
	if first == nil {
		return nil
	}
	best, chosen := first, 0
	var tried []string
	for i, m := range unseated {
		if slices.Contains(tried, m.zone) {
			continue
		}
		tried = append(tried, m.zone)
		for _, k := range slices.Concat([]*crew{first}, crews) {
			if k.hasRoom() && !worthMoving(k.burden(0), first) && k.want(m.zone, k.members) > best.want(unseated[chosen].zone, best.members) {
				best, chosen = k, i
			}
		}
	}
	best.members = append(best.members, unseated[chosen])
	return slices.Delete(unseated, chosen, chosen+1)
}
