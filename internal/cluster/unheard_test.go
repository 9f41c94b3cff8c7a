package cluster

import (
	"testing"
	"time"
)

func TestANodeWhoseClientsMachinesStopAnsweringLeavesTheMapsAtOnce(t *testing.T) {
	for _, machines := range []int{1, 2} {
		n := busyNetwork(t, 3, 0, 1, 2)
		victim := n.owner(0)
		victim.cut = true
		n.run(600 * time.Millisecond)
		victim.roll.Silent = machines
		n.run(200 * time.Millisecond)
		if n.wantUnvisitedFor(victim, 10*time.Second); !victim.self.Shut {
			t.Errorf("with %d silent it is still a broker", machines)
		}
		victim.roll.Silent, victim.roll.Answered = 0, true
		n.run(200 * time.Millisecond)
		n.wantUnvisited()
	}
}

func TestSilentMachinesMoveNothingIfTheyMayHaveDied(t *testing.T) {
	for name, play := range map[string]func(n *network, victim *testNode) (silent int){
		"no node has clients": func(n *network, _ *testNode) int { n.busy = nil; return 2 },
		"another still comes": func(_ *network, victim *testNode) int { victim.reached = true; return 2 },
		"one that was idle":   func(*network, *testNode) int { return 1 },
	} {
		t.Run(name, func(t *testing.T) {
			n := busyNetwork(t, 3, 1, 2)
			victim := n.owner(0)
			silent := play(n, victim)
			n.run(600 * time.Millisecond)
			victim.roll.Silent = silent
			n.wantUnvisitedFor(nil, 10*time.Second)
		})
	}
}

func TestOneSilentMachineKeepsANodeOutForOnlyAMinute(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	victim.cut = true
	n.run(600 * time.Millisecond)
	victim.roll.Silent = 1
	n.run(blindSpell + time.Second)
	n.wantUnvisitedFor(nil, time.Minute)
}

func TestAMachineWhoseOwnNetworkBlinksMovesNothing(t *testing.T) {
	for lasts := 500 * time.Millisecond; lasts <= 1500*time.Millisecond; lasts += 100 * time.Millisecond {
		n := busyNetwork(t, 3, 0, 1, 2)
		victim, others := n.owner(0), n.but(n.owner(0))
		victim.cut, others[0].machine, others[1].machine = true, 1, 1    // another machine goes on there
		for began := n.now; n.now-began < 2*lasts; n.run(TickInterval) { // TCP tries here again only as much later
			if n.now-began >= 600*time.Millisecond {
				victim.roll.Silent = 1
			}
			if n.now-began >= lasts {
				others[0].machine = 0
			}
			n.wantUnvisited()
		}
	}
}
