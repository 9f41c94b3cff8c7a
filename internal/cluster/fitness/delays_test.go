package fitness

import (
	"testing"
	"time"
)

func TestASlowLinkMakesAnOwnerLateThoughItSitsInAStrainedCrew(t *testing.T) {
	const tick = 25 * time.Millisecond
	quick := Delays{Link: 2 * time.Millisecond}
	company := Company{Nodes: 3, Neighbours: []Neighbour{{Signs: Signs{Delays: quick, Strained: true}, Owns: true, Leads: true}, {Signs: Signs{Delays: quick}}}}
	for _, owns := range []bool{false, true} {
		var j Judge
		for now := tick; now <= 2*delayWindow; now += tick {
			j.Echoed(1, 120*time.Millisecond)
			j.Tick(now, Work{Awake: tick, Ready: true, Owns: owns, Seat: Seat{Taken: true, Held: true, Owned: true, Fed: true}}, company)
		}
		if late := j.Ping().Late; late != owns {
			t.Errorf("it owns a lane: %v, and is late: %v", owns, late)
		}
	}
}
