package keeper

import (
	"maps"
	"testing"
	"time"
)

func TestTheClientsOfASharedBrokerAreSpreadOverAllItsCrewsAndStayThere(t *testing.T) {
	w := newWorld(t, 16)
	w.LanesPerBroker = 4
	got := map[string]int{}
	for range 40 {
		got[w.connect(4)]++
	}
	if w.run(time.Minute); !maps.Equal(got, map[string]int{"n4": 10, "n5": 10, "n6": 10, "n7": 10}) || w.moves > 0 {
		t.Errorf("they go to %v, and %d are moved", got, w.moves)
	}
}
