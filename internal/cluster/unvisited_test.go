package cluster

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/test/known"
)

// wantUnvisited checks that maps leave out some nodes and no others, that all whose addresses answer are still brokers, and that every lane has somewhere to send its clients.
func (n *network) wantUnvisited(want ...*testNode) {
	n.Helper()
	listed := len(slices.DeleteFunc(n.running(), func(node *testNode) bool { return node.self.Shut }))
	for _, node := range n.running() {
		v := node.View()
		if v.Self.Unvisited != slices.Contains(want, node) || v.Self.Condition != format.Ready || len(v.Brokers) != listed {
			n.Fatalf("at %v node %d is %v, unvisited: %v, and lists %d brokers", n.now, v.Self.Broker, v.Self.Condition, v.Self.Unvisited, len(v.Brokers))
		}
		for i := range format.LaneID(len(v.Lanes)) {
			if named := cmp.Or(v.Map(routing.Client{}).Pick(i, format.Partition{}), v.Lanes[i].Owner); named == nil || named.Unvisited {
				n.Fatalf("lane %d's clients are sent to %v", i, named)
			}
		}
	}
}

// wantUnvisitedFor checks that at every tick, for one node or none, and that no lane has ever moved.
func (n *network) wantUnvisitedFor(node *testNode, d time.Duration) {
	n.Helper()
	for end := n.now + d; n.now < end; n.run(TickInterval) {
		n.wantUnvisited(node)
	}
	n.wantTakeovers(0)
}

func TestANodeThatClientsCannotReachIsInNoMapUntilTheyCan(t *testing.T) {
	t.Parallel()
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
			n.run(missedAfter + 300*time.Millisecond)
			n.wantUnvisited(victim)
			if v := witness.View(); len(v.Silent) != 1 {
				t.Fatalf("%d are silent", len(v.Silent))
			}
			n.wantUnvisitedFor(victim, c.staysIdle-3*time.Second)
			victim.ailments = ailments{asked: c.clientsCall}
			n.run(2 * time.Second)
			n.wantUnvisited()
		})
	}
}

func TestClientsThatWaitOutAStockTimeoutAreStillSentElsewhere(t *testing.T) {
	n := busyNetwork(t, 3, 0)
	victim := n.owner(0)
	victim.cut = true
	n.run(30 * time.Second)
	n.wantUnvisited() // they might have finished
	witness := n.but(victim)[0]
	witness.asked = true
	n.run(TickInterval)
	witness.asked = false
	n.run(2 * time.Second)
	n.wantUnvisited(victim)
}

func TestAProducerThatACutNodeHasBlockedEverywhereIsSentElsewhere(t *testing.T) {
	for _, shut := range []bool{false, true} {
		n := busyNetwork(t, 3, 0, 1, 2)
		victim := n.owner(0)
		victim.cut, victim.shut, n.busy = true, shut, nil
		// A node that cannot tell by itself needs most of the others to be asked.
		n.but(victim)[0].asked, n.but(victim)[1].asked = true, !shut
		n.run(missedAfter + 3*time.Second)
		n.wantUnvisited(victim)
	}
}

func TestAStrayRequestDoesNotBringBackANodeWhoseAddressIsShut(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	victim.cut, victim.shut = true, true
	n.run(10 * time.Second)
	victim.local.Clients.Served = true
	n.deliver(victim, victim.Tick(n.now, victim.local))
	n.wantUnvisitedFor(victim, time.Minute)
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
	n.wantUnvisited(victim)
}

func TestACutThatEndsJustAfterTheNodeHasLeftTheMapsEndsItsSpell(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	victim.cut, victim.shut = true, true
	for end := n.now + 2*missedAfter; !victim.self.Unvisited && n.now < end; {
		n.run(TickInterval)
	}
	victim.ailments = ailments{}
	n.run(3 * time.Second)
	n.wantUnvisited()
}

func TestACutThatLastsIsTriedEverLessOftenAndNeverForLong(t *testing.T) {
	t.Parallel()
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	victim.cut = true
	var named placement.Lasting
	returns := 0
	for end := n.now + 30*time.Minute; n.now < end; n.run(TickInterval) {
		if !victim.self.Unvisited && !named.Holds {
			returns++
			n.redirect(0, victim)
		}
		if named.Has(!victim.self.Unvisited, n.now, followTime+missedAfter+300*time.Millisecond) {
			t.Fatalf("at %v it is still in the maps", n.now)
		}
	}
	if n.wantTakeovers(0); returns > 1+5 {
		t.Fatalf("it came back %d times", returns)
	}
}

func TestANewNodeThatClientsCannotReachLeavesTheMaps(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	n.nodes[0].stopped = true
	misnamed := n.add()
	misnamed.cut, misnamed.shut = true, true
	n.run(10 * time.Second)
	n.wantUnvisited(misnamed)
}

func TestClientsThatComeAndGoMoveNothing(t *testing.T) {
	t.Parallel()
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
		"one node's pause for two seconds": func(n *network) {
			all(n, true)
			n.run(time.Minute)
			n.busy[0] = false
			n.run(2 * time.Second)
			n.busy[0] = true
		},
		"all finish, and one node's a little sooner": func(n *network) {
			all(n, true)
			n.run(time.Minute)
			n.busy[0] = false
			n.run(500 * time.Millisecond)
			all(n, false)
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
			n.wantNoneEverLeft(3 * time.Minute)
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
	n.wantNoneEverLeft(3 * time.Minute)
}

// wantNoneEverLeft covers all that has happened so far, and so much more.
func (n *network) wantNoneEverLeft(d time.Duration) {
	n.Helper()
	if n.wantUnvisitedFor(nil, d); n.anyLeft {
		n.Fatal("a node has been out of the maps")
	}
}

func TestTheLastNodesStandingAreInTheMapsThoughUnvisited(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	for _, node := range n.nodes[1:] {
		node.cut = true
		n.run(10 * time.Second)
	}
	n.wantUnvisited(n.nodes[1:]...)
	n.nodes[0].stopped = true
	n.run(5 * time.Second)
	n.takeovers = 0
	for range 200 {
		n.run(TickInterval)
		for _, node := range n.running() {
			for i, r := range node.View().Lanes {
				if node.View().Map(routing.Client{}).Pick(format.LaneID(i), format.Partition{}) == nil && (r.Owner == nil || r.Owner.Unvisited) {
					t.Fatalf("at %v lane %d's clients have nowhere to go", n.now, i)
				}
			}
		}
	}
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
		n.owner(1).told = fitness.Referrals{Sought: 1 << n.owner(0).self.Broker}
	}
	n.run(missedAfter)
	n.busy[0] = true
	n.wantUnvisitedFor(nil, time.Minute)
}

func TestANodeThatIsOnlyAskedForOffsetsKeepsItsLane(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	n.busy[0], n.owner(0).reached = false, true
	n.wantUnvisitedFor(nil, 3*time.Minute)
}

func TestACutThatClosesConnectionsIsNotTakenForAJobsEnd(t *testing.T) {
	for name, c := range map[string]struct {
		byChance, shut bool
		within         time.Duration
	}{
		"only they close":                 {false, false, missedAfter},
		"one closes at a neighbour too":   {true, false, 5 * time.Second},
		"that, and it cannot call itself": {true, true, missedAfter},
	} {
		t.Run(name, func(t *testing.T) {
			n := busyNetwork(t, 3, 0, 1, 2)
			victim := n.owner(0)
			witness := n.but(victim)[0]
			victim.cut, victim.shut, victim.left, witness.left = true, c.shut, true, c.byChance
			for began := n.now; n.now < began+c.within+500*time.Millisecond; n.run(TickInterval) {
				witness.asked = (n.now-began)%(5*time.Second) == 0 // as a stock franz-go does
			}
			n.wantUnvisited(victim)
		})
	}
}

func TestANodeWhoseOnlyClientStopsIsWronglyDesertedOnlyOnce(t *testing.T) {
	t.Parallel()
	n := busyNetwork(t, 3, 0, 1, 2)
	n.busy[0] = false
	n.run(missedAfter + blindSpell + time.Second)
	n.wantUnvisitedFor(nil, 2*longestSpell)
}

func TestAJobThatComesInBurstsDoesNotMakeSpellsGrow(t *testing.T) {
	t.Parallel()
	for asks, longest := range map[bool]time.Duration{true: 10 * time.Second, false: blindSpell + time.Second} {
		n := busyNetwork(t, 3, 0, 1, 2)
		unfit := make([]placement.Lasting, len(n.nodes))
		for end := n.now + 10*time.Minute; n.now < end; n.run(TickInterval) {
			inBurst := n.now%(15*time.Second) < 5*time.Second
			n.busy[1], n.busy[2] = inBurst, inBurst // and lane 0 has a steady client
			for i, node := range n.nodes {
				if node.asked = asks && inBurst; unfit[i].Has(node.self.Unvisited, n.now, longest) {
					t.Fatalf("at %v a sound node has been unfit for %v", n.now, longest)
				}
			}
		}
	}
}

func TestSpellsOfBeingStuckDoNotLengthenOneOfBeingDeserted(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	victim := n.owner(0)
	victim.noSegments = true
	n.run(time.Minute)
	victim.noSegments = false
	n.run(time.Minute)
	n.wantUnvisited()
	for id := range victim.claims {
		n.busy[id] = false
	}
	if n.run(missedAfter + 300*time.Millisecond); !victim.self.Unvisited {
		t.Fatal("it does not miss its clients")
	}
	n.busy = nil
	if n.run(7 * time.Second); victim.self.Unvisited {
		t.Fatal("all clients have finished, and it is still deserted")
	}
}

func TestANodeThatWasCutOffFromClientsWhileIdleLeavesTheMaps(t *testing.T) {
	n := busyNetwork(t, 3)
	victim := n.owner(0)
	victim.cut = true
	n.run(30 * time.Second)
	n.busy = map[format.LaneID]bool{0: true, 1: true, 2: true}
	for end := n.now + 90*time.Second; !victim.self.Unvisited; n.run(time.Second) {
		if n.redirect(0, victim); n.now > end {
			t.Fatal("clients were sent there for 90 s")
		}
	}
	n.wantUnvisited(victim)
}

func TestANodeThatHasLongBeenIdleLeavesTheMapsOnlyIfClientsAreSentThereAgainAndAgainInVain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sentEvery time.Duration
		asks      bool
		leaves    bool
	}{
		"they keep asking the others":       {time.Second, false, true},
		"they wait out a timeout each time": {30 * time.Second, false, true},
		"they seldom ask":                   {5 * time.Minute, false, false},
		"they ask this node too":            {time.Second, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := busyNetwork(t, 3)
			idle := n.owner(0)
			n.run(2 * blindSpell)
			n.busy[1] = true
			for began := n.now; n.now < began+max(2*c.sentEvery, blindSpell); n.run(TickInterval) {
				lasted := n.now - began
				if idle.asked = c.asks && lasted%(10*time.Second) == 3*time.Second; lasted%c.sentEvery == 0 {
					n.owner(1).told = fitness.Referrals{Named: 1 << idle.self.Broker, Sent: 1 << idle.self.Broker}
				}
				if c.leaves && lasted > c.sentEvery+followTime+missedAfter+time.Second {
					n.wantUnvisited(idle)
					return
				}
			}
			n.wantNoneEverLeft(time.Minute)
		})
	}
}

// All that the others see of a client whose only partition is on that node is what they see of a monitor.
func TestANodeThatWasCutOffWhileIdleLeavesTheMapsForAClientThatUsesNoOther(t *testing.T) {
	n := busyNetwork(t, 3)
	victim := n.owner(0)
	victim.cut = true
	for end := n.now + 3*blindSpell; !victim.self.Unvisited; n.run(time.Second) {
		if n.but(victim)[0].told = (fitness.Referrals{Named: 1 << victim.self.Broker}); n.now > end {
			known.Shows(t, "cut-while-idle", "a client was sent there for three minutes")
			return
		}
	}
	n.wantUnvisited(victim)
}
