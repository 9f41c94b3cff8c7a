package routing

import (
	"slices"
	"testing"

	"driftlog/internal/format"
)

func TestALanesGuestsAreOtherCrewsMembersInEachZoneThatHasItsShareOfNodes(t *testing.T) {
	// Each crew is its owner and its members, and a zone is one letter.
	for _, test := range []struct {
		crews []string
		want  string // of the first lane
	}{
		{[]string{"aabc", "babc", "cabc", "aabc"}, "aabbcc"},
		{[]string{"aabc", "babc"}, "abc"},
		{[]string{"a", "b", "c"}, "bc"},
		{[]string{"aabb", "aaab", "babb", "aabc"}, "aabb"},
		{[]string{"aaaa", "aaaa"}, ""},
	} {
		v, zones := viewWithLanes(len(test.crews), 0, 1, 2, 3), map[format.NodeID]string{}
		for lane, crew := range test.crews {
			for i, zone := range crew {
				seat := format.Seat{Taken: i > 0, Lane: format.LaneID(lane), Serving: i > 0}
				m := &format.Statement{ID: format.NodeID(len(v.Nodes)), Zone: string(zone), DoorAddress: "node:9095", Condition: format.Ready, Seat: seat}
				if v.Nodes, zones[m.ID] = append(v.Nodes, m), m.Zone; i == 0 {
					v.Lanes[lane].Owner = m
				}
			}
		}
		got, guests := "", v.DoorGuests(v.DoorCrews())[0]
		for i, id := range guests {
			if got += zones[id]; int(id) < len(test.crews[0]) || slices.Contains(guests[:i], id) {
				t.Errorf("with crews %v, the guests are %v", test.crews, guests)
			}
		}
		if got != test.want {
			t.Errorf("with crews %v, the guests are in %q, want %q", test.crews, got, test.want)
		}
	}
}
