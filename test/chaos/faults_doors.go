package chaos

import (
	"time"

	"driftlog/test/chaos/network"
)

// doorEpisodes are for a run with two doors or more. Each is in its opening.
var doorEpisodes = []episode{
	{"a door is killed", 2, func(t *turn) { t.endure(t.killDoor(t.door())) }},
	{"the doors are restarted in turn", 2, func(t *turn) {
		for _, d := range t.doors {
			t.stopDoor(d)()
		}
	}},
	{"a door freezes", 2, func(t *turn) { t.endure(t.freezeDoor(t.door())) }},
	{"all doors die", 1, (*turn).killAllDoors},
	{"a door and a node fail together", 2, (*turn).failWithDoor},
	{"an owner's long freeze behind doors", 1, func(t *turn) { t.inBackground(zombieSleep, t.sigstop(t.owner())) }},
	{"an owner's long cut from the doors", 1, func(t *turn) { t.inBackground(zombieSleep, t.cutFromDoors(t.owner(), network.Blackhole)) }},
	{"a member is cut from the doors", 2, func(t *turn) {
		_, m := t.crew()
		t.endure(t.cutFromDoors(m, anyCut(t.random)))
	}},
}

// doorsOpening is the opening of a run with doors. It leaves out two long episodes that only direct clients' promises of time need.
func doorsOpening() (names []string) {
	for _, name := range opening {
		if name != noSegments && name != longClientCut {
			names = append(names, name)
		}
	}
	for _, e := range doorEpisodes {
		names = append(names, e.name)
	}
	return names
}

func (t *turn) door() *door { return oneOf(t.random, t.doors...) }

// killAllDoors starts them again at once, as a supervisor would.
func (t *turn) killAllDoors() {
	var restarts []func()
	for _, d := range t.doors {
		restarts = append(restarts, t.killDoor(d))
	}
	together(restarts, func(restart func()) { restart() })
}

// failWithDoor has a door wake, or start, to find that a node has failed meanwhile.
func (t *turn) failWithDoor() {
	m := t.owner()
	endDoors := inTurn(t.schedule, "door fails", []func(*door) func(){t.freezeDoor, t.killDoor})(t.door())
	endNodes := oneOf(t.random, t.sigkill, t.sigstop)(m)
	sleep(t.ctx, between(t.random, 100*time.Millisecond, shortest))
	endDoors()
	t.endure(endNodes)
}
