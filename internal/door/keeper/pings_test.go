package keeper

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/door/protocol"
)

// busyWorld has clients at its first nodes, which send them something all the time.
func busyWorld(t *testing.T, size, busy int) *world {
	w := newWorld(t, size)
	for i, n := range w.nodes[:busy] {
		w.leads(i, n.id)
		n.flowing = true
	}
	w.run(3 * time.Second)
	return w
}

func TestBusyNodesAndIdleOnesAreAskedOnceASecond(t *testing.T) {
	const size, seconds = 96, 10
	w := busyWorld(t, size, 72)
	w.pings = 0
	w.run(seconds * time.Second)
	if most := (size + 10*viewers) * seconds; w.pings < size*seconds || w.pings > most {
		t.Errorf("there were %d pings in %d s", w.pings, seconds)
	}
	if nodes, _ := w.Answering(); nodes != size {
		t.Errorf("%d nodes answer", nodes)
	}
}

func TestABusyNodeThatFreezesIsLeftAsSoonWheneverItWasLastAsked(t *testing.T) {
	const busy = 2 * viewers // the first give views, and so never rest
	for reason, want := range map[Reason]time.Duration{Lost: missedPing, Silent: patience} {
		for phase := time.Duration(0); phase < restInterval; phase += TickInterval {
			for _, frozen := range []int{1, busy - 1} {
				w := busyWorld(t, 12, busy)
				w.run(phase)
				began, n := w.now, w.nodes[frozen]
				n.silent, n.flowing = true, false
				w.change(w.nodes, func(v *protocol.View) { v.Nodes[frozen].Lost = reason == Lost })
				w.run(time.Second)
				if w.wantCuts(n.id + " " + string(reason)); w.cutAt-began > want {
					t.Errorf("%v into a rest, it took %v for %s to be %s", phase, w.cutAt-began, n.id, reason)
				}
			}
		}
	}
}

func TestNodesThatWereNotAskedAreNoWitnessesWhenADoorsOwnLinkFails(t *testing.T) {
	for phase := time.Duration(0); phase < restInterval; phase += TickInterval {
		w := busyWorld(t, 12, 6)
		w.run(phase)
		for _, n := range w.nodes {
			n.silent, n.flowing = true, false
		}
		w.run(10 * time.Second)
		w.wantCuts()
	}
}

func TestIdleNodesAreAskedAtOnceWhenAllOthersFreeze(t *testing.T) {
	for phase := time.Duration(0); phase < restInterval; phase += TickInterval {
		w := busyWorld(t, 12, 1)
		w.run(phase)
		for i, n := range w.nodes {
			n.silent, n.flowing = i == 0 || w.pathTo(n.address).viewer, false
		}
		w.run(patience + 2*TickInterval)
		w.wantCuts("n0 silent")
	}
}

func TestOnlyANodeThatHasRestedMustAnswerBeforeItGetsAClient(t *testing.T) {
	w := busyWorld(t, 12, 6)
	var rested []*Path
	for range restInterval / TickInterval {
		w.run(TickInterval)
		rested = append(rested, slices.DeleteFunc(slices.Clone(w.Paths()), func(p *Path) bool { return !p.Rested() })...)
	}
	for _, p := range w.Paths() {
		if want := len(p.seats) == 0 && !p.viewer; slices.Contains(rested, p) != want {
			t.Errorf("%s has %d clients, and rested is %v", p.Node, len(p.seats), !want)
		}
	}
}
