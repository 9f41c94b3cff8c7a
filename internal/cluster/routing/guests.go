package routing

import (
	"cmp"
	"maps"
	"slices"

	"driftlog/internal/format"
)

// guestsPerZone share the clients of one member, on top of their own.
const guestsPerZone = 2

// DoorGuests are, for each lane, the nodes of other crews that serve a zone's doors while the lane's own crew has no node there.
// Each reader would otherwise have its own copy of the lane sent across zones. They are chosen by rendezvous hashing, so they stay while others come and go.
//
// A zone with under two thirds of an even share of the nodes has none, or the first node back from an outage would get all of that zone's clients.
func (v *View) DoorGuests(crews [][]DoorShare) [][]format.NodeID {
	byZone, serving := map[string][]*format.Statement{}, map[format.NodeID]bool{}
	for id, crew := range crews {
		for _, share := range crew {
			if m := share.Node; m.Zone != "" && !serving[m.ID] && len(v.Lanes[id].Holdings.Partitions) > 0 {
				byZone[m.Zone], serving[m.ID] = append(byZone[m.Zone], m), true
			}
		}
	}
	guests := make([][]format.NodeID, len(crews))
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		if len(byZone) == 1 || 3*len(byZone)*len(byZone[zone]) < 2*len(serving) {
			continue
		}
		for id, crew := range crews {
			others := slices.DeleteFunc(slices.Clone(byZone[zone]), func(m *format.Statement) bool {
				return slices.ContainsFunc(crew, func(s DoorShare) bool { return s.Node == m })
			})
			if members := slices.DeleteFunc(slices.Clone(others), func(m *format.Statement) bool { return !m.Seat.Taken }); len(members) > 0 {
				others = members // an owner that is late holds up its whole lane
			}
			for range min(guestsPerZone, len(crew), len(others)) {
				best := slices.MaxFunc(others, func(a, b *format.Statement) int {
					return cmp.Compare(format.Mix(a.ID, int32(id)), format.Mix(b.ID, int32(id)))
				})
				guests[id], others = append(guests[id], best.ID), slices.DeleteFunc(others, func(m *format.Statement) bool { return m == best })
			}
		}
	}
	return guests
}
