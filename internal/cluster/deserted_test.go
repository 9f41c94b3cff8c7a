package cluster

import (
	"testing"
	"time"

	"driftlog/internal/format"
)

func TestANodeThatClientsCannotReachHasNoLaneUntilTheyCan(t *testing.T) {
	for name, c := range map[string]struct {
		busy        []format.LaneID
		shut        bool
		staysIdle   time.Duration
		clientsCall bool
	}{
		"all nodes are busy":          {[]format.LaneID{0, 1, 2}, false, blindSpell - time.Second, true},
		"all the traffic was there":   {[]format.LaneID{0}, false, blindSpell - time.Second, true},
		"it cannot call itself":       {[]format.LaneID{0, 1, 2}, true, longestSpell - time.Minute, false},
		"it was idle, and cannot too": {nil, true, longestSpell - time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := busyNetwork(t, 3, c.busy...)
			victim := n.owner(0)
			witness := n.but(victim)[0]
			victim.cut, victim.shut, witness.asked = true, c.shut, true
			n.run(desertedAfter + 300*time.Millisecond)
			n.wantEvenlyOwned(n.but(victim)...)
			if v := witness.View(); len(v.Brokers) != 2 || len(v.Silent) != 1 {
				t.Fatalf("%d brokers are offered, and %d are silent", len(v.Brokers), len(v.Silent))
			}
			n.wantIdleFor(victim, c.staysIdle-3*time.Second)
			victim.ailments = ailments{asked: c.clientsCall}
			n.run(2 * time.Second)
			n.wantEvenlyOwned()
			n.wantTakeovers(2)
		})
	}
}

func TestClientsThatWaitOutAStockTimeoutStillFindANewOwner(t *testing.T) {
	n := busyNetwork(t, 3, 0)
	victim := n.owner(0)
	victim.cut = true
	n.run(30 * time.Second)
	n.wantTakeovers(0) // they might have finished
	witness := n.but(victim)[0]
	witness.asked = true
	n.run(TickInterval)
	witness.asked = false
	n.run(2 * time.Second)
	n.wantEvenlyOwned(n.but(victim)...)
}

func TestAProducerThatACutNodeHasBlockedEverywhereGetsItsLaneMoved(t *testing.T) {
	for _, shut := range []bool{false, true} {
		n := busyNetwork(t, 3, 0, 1, 2)
		victim := n.owner(0)
		victim.cut, victim.shut, n.busy = true, shut, nil
		// A node that cannot tell by itself needs most of the others to be asked.
		n.but(victim)[0].asked, n.but(victim)[1].asked = true, !shut
		n.run(desertedAfter + outaskedFor)
		n.wantEvenlyOwned(n.but(victim)...)
		n.wantTakeovers(1)
	}
}

func TestAStrayRequestDoesNotBringBackANodeWhoseAddressIsShut(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	victim.cut, victim.shut = true, true
	n.run(10 * time.Second)
	victim.local.Clients.Served = true
	n.deliver(victim, victim.Tick(n.now, victim.local))
	n.wantIdleFor(victim, time.Minute)
}

func TestStrayRequestsDoNotKeepANodeWhoseAddressIsShutAtWork(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	victim.cut, victim.shut = true, true
	for range 4 {
		n.run(2500 * time.Millisecond)
		victim.local.Clients.Served = true
		n.deliver(victim, victim.Tick(n.now, victim.local))
	}
	n.wantEvenlyOwned(n.but(victim)...)
}

func TestACutThatEndsJustAfterTheNodeHasYieldedEndsItsSpell(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	victim.cut, victim.shut = true, true
	for end := n.now + 2*desertedAfter; !victim.unfit() && n.now < end; {
		n.run(TickInterval)
	}
	victim.ailments = ailments{}
	n.run(3 * time.Second)
	n.wantEvenlyOwned()
	n.wantTakeovers(2)
}

func TestACutThatLastsIsTriedEverLessOftenAndNeverForLong(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	victim.cut = true
	var owning lasting
	for end := n.now + 30*time.Minute; n.now < end; n.run(TickInterval) {
		if owning.has(len(victim.claims) > 0, n.now, followTime+desertedAfter+300*time.Millisecond) {
			t.Fatalf("at %v it keeps a lane", n.now)
		}
	}
	if n.takeovers > 1+2*5 {
		t.Fatalf("%d takeovers", n.takeovers)
	}
}

func TestANewNodeThatClientsCannotReachGivesItsFirstLaneBack(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	n.nodes[0].stopped = true
	misnamed := n.add()
	misnamed.cut, misnamed.shut = true, true
	n.run(10 * time.Second)
	n.wantEvenlyOwned(n.but(misnamed)...)
}

func TestClientsThatComeAndGoMoveNothing(t *testing.T) {
	all := func(n *network, busy bool) { n.busy = map[format.LaneID]bool{0: busy, 1: busy, 2: busy} }
	for name, play := range map[string]func(*network){
		"there are none":             func(*network) {},
		"they only ask for Metadata": func(n *network) { n.nodes[0].asked = true },
		"they use one node":          func(n *network) { n.busy[0] = true },
		"the only one finishes": func(n *network) {
			n.busy[0] = true
			n.run(time.Minute)
			n.busy[0] = false
		},
		"all finish, and a monitor goes on": func(n *network) {
			n.nodes[0].asked = true
			all(n, true)
			n.run(time.Minute)
			all(n, false)
		},
		"all pause, and start again one by one": func(n *network) {
			all(n, true)
			n.run(time.Minute)
			all(n, false)
			n.run(20 * time.Second)
			for id := range format.LaneID(3) {
				n.busy[id] = true
				n.run(200 * time.Millisecond)
			}
		},
		"one node's come now and then": func(n *network) {
			all(n, true)
			for range 20 {
				n.busy[0] = true
				n.run(time.Second)
				n.busy[0] = false
				n.run(9 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := busyNetwork(t, 3)
			play(n)
			n.run(3 * time.Minute)
			n.wantTakeovers(0)
		})
	}
}

func TestAJobThatHangsUpEverywhereMovesNothingThoughTheNextIsSlowToStart(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	n.busy[1], n.busy[2] = false, false // and the next job's coordinator has lane 0
	for _, node := range n.nodes {
		node.left = true
	}
	n.run(time.Second)
	n.owner(0).asked = true
	n.run(3 * time.Second)
	n.owner(0).asked = false
	n.run(3 * time.Minute)
	n.wantTakeovers(0)
}

func TestAGroupThatStartsAsAJobEndsHasItsFullTimeToCome(t *testing.T) {
	n := busyNetwork(t, 2, 0, 1)
	n.busy[0] = false
	for _, node := range n.nodes {
		node.left = true
	}
	for range 2 {
		n.run(2 * time.Second)
		n.owner(1).told = Referrals{Sought: 1}
	}
	n.run(desertedAfter)
	n.busy[0] = true
	n.run(time.Minute)
	n.wantTakeovers(0)
}

func TestANodeThatIsOnlyAskedForOffsetsKeepsItsLane(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	n.busy[0], n.owner(0).reached = false, true
	n.run(3 * time.Minute)
	n.wantTakeovers(0)
}

func TestACutThatClosesConnectionsIsNotTakenForAJobsEnd(t *testing.T) {
	for name, c := range map[string]struct {
		byChance, shut bool
		within         time.Duration
	}{
		"only they close":                 {false, false, desertedAfter},
		"one closes at a neighbour too":   {true, false, insistedFor},
		"that, and it cannot call itself": {true, true, desertedAfter},
	} {
		t.Run(name, func(t *testing.T) {
			n := busyNetwork(t, 3, 0, 1, 2)
			victim := n.owner(0)
			witness := n.but(victim)[0]
			victim.cut, victim.shut, victim.left, witness.left = true, c.shut, true, c.byChance
			for began := n.now; n.now < began+c.within+500*time.Millisecond; n.run(TickInterval) {
				witness.asked = (n.now-began)%(5*time.Second) == 0 // as a stock franz-go does
			}
			n.wantEvenlyOwned(n.but(victim)...)
		})
	}
}

func TestANodeWhoseOnlyClientStopsIsWronglyDesertedOnlyOnce(t *testing.T) {
	for asked, back := range map[bool]time.Duration{false: blindSpell, true: briefSpell} {
		n := busyNetwork(t, 3, 0, 1, 2)
		n.owner(0).asked, n.busy[0] = asked, false
		n.run(desertedAfter + back + time.Second)
		n.wantEvenlyOwned()
		n.run(2 * longestSpell)
		n.wantTakeovers(2)
	}
}

func TestAJobThatComesInBurstsDoesNotMakeSpellsGrow(t *testing.T) {
	for asks, longest := range map[bool]time.Duration{true: 10 * time.Second, false: blindSpell + time.Second} {
		n := busyNetwork(t, 3, 0, 1, 2)
		unfit := make([]lasting, len(n.nodes))
		for end := n.now + 10*time.Minute; n.now < end; n.run(TickInterval) {
			inBurst := n.now%(15*time.Second) < 5*time.Second
			n.busy[1], n.busy[2] = inBurst, inBurst // and lane 0 has a steady client
			for i, node := range n.nodes {
				if node.asked = asks && inBurst; unfit[i].has(node.unfit(), n.now, longest) {
					t.Fatalf("at %v a sound node has been unfit for %v", n.now, longest)
				}
			}
		}
	}
}

func TestCutsThatKeepComingBackMakeSpellsGrow(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	for range 5 {
		victim.ailments = ailments{cut: true}
		n.run(10 * time.Second)
		victim.ailments = ailments{asked: true}
		n.run(15 * time.Second)
	}
	if spells := victim.health.spells[format.Deserted]; spells != 5 {
		t.Fatalf("%d spells are held against it", spells)
	}
}

func TestSpellsOfBeingStuckDoNotLengthenOneOfBeingDeserted(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	victim.noSegments = true
	n.run(time.Minute)
	victim.noSegments = false
	n.run(time.Minute)
	n.wantEvenlyOwned()
	for id := range victim.claims {
		n.busy[id] = false
	}
	if n.run(desertedAfter + 300*time.Millisecond); !victim.unfit() {
		t.Fatal("it does not miss its clients")
	}
	n.busy = nil
	if n.run(lately + allQuiet + 300*time.Millisecond); victim.unfit() {
		t.Fatal("all clients have finished, and it is still deserted")
	}
}
