package keeper

import (
	"testing"
	"time"

	"driftlog/internal/door/protocol"
)

// newZoned has one lane, whose crew is the first few nodes. The rest are its guests. A zone is one letter.
func newZoned(t *testing.T, crew, guests string) *world {
	w := newWorld(t, len(crew+guests))
	w.change(w.nodes, func(v *protocol.View) {
		var lane protocol.Lane
		for i, zone := range crew + guests {
			if v.Nodes[i].Zone = string(zone); i < len(crew) {
				lane.Crew = append(lane.Crew, protocol.Share{Node: v.Nodes[i].ID, Weight: 1})
			} else {
				lane.Guests = append(lane.Guests, v.Nodes[i].ID)
			}
		}
		v.Lanes = []protocol.Lane{lane}
	})
	w.run(time.Second)
	return w
}

func TestADoorInNoZoneOfTheClustersUsesTheWholeCrewAndNoGuest(t *testing.T) {
	for _, zone := range []string{"", "edge"} {
		w := newZoned(t, "aabc", "abc")
		w.Zone = zone
		w.connectMany(100)
		w.run(time.Minute)
		w.wantClients(25, 25, 25, 25, 0, 0, 0)
	}
}

func TestADoorWhoseZoneHasNoMemberUsesItsGuestsUntilOneIsBack(t *testing.T) {
	w := newZoned(t, "abc", "abb")
	w.Zone = "b"
	w.connectMany(10)
	w.wantClients(0, 10, 0, 0, 0, 0)
	w.nodes[1].silent = true
	w.run(time.Second)
	w.connectMany(10)
	w.run(10 * time.Second)
	w.wantClients(0, 0, 0, 0, 5, 5)
	w.nodes[1].silent = false
	w.run(time.Minute)
	w.wantClients(0, 10, 0, 0, 0, 0)
}
