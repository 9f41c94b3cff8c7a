package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// ailments are what is wrong with a testNode, and what its clients do.
type ailments struct {
	// noSegments and noTrials never land, and noReads keeps it from following or taking a lane.
	noSegments, noTrials, noReads bool
	// checkpoints is how those of each of its lanes are going, if not well.
	checkpoints *lane.Checkpoints
	stuckSince  map[format.LaneID]time.Duration
	// cut keeps all clients from it, and shut its own calls too. asked has a client ask it for Metadata.
	cut, shut, asked bool
	// reached has a client ask it for offsets, and left closes a connection in the next tick.
	reached, left bool
}

// work stands in for the node's clients, its lanes' puts and its trials.
func (n *network) work(node *testNode) {
	node.local.Owned, node.local.Clients = nil, Clients{Asked: node.asked && !node.cut, Reached: node.reached && !node.cut, Left: node.left}
	since := map[format.LaneID]time.Duration{}
	for id := range node.claims {
		signs := lane.Signs{Lane: id, Visited: n.busy[id] && !node.cut, Checkpointed: true}
		if node.checkpoints != nil {
			node.checkpoints.Show(&signs, n.now)
		}
		if node.noSegments && n.busy[id] {
			since[id] = n.now
			if earlier, stuck := node.stuckSince[id]; stuck {
				since[id] = earlier
			}
			signs.Undecided = n.now - since[id]
		}
		node.local.Owned, node.local.Clients.Served = append(node.local.Owned, signs), node.local.Clients.Served || signs.Visited
	}
	node.stuckSince, node.left, node.local.Clients.Connected = since, false, node.local.Clients.Served
	if node.health.trial.running && !node.noTrials {
		node.TrialEnded()
	}
	if n.now%trialInterval == 0 {
		if node.View().TrialBytes > 0 && !node.health.trial.running {
			node.TrialBegan()
		}
		if node.View().CallSelf {
			node.CalledSelf(!node.shut)
		}
	}
}

// busyNetwork has had clients on some lanes for a while.
func busyNetwork(t *testing.T, nodes int, lanes ...format.LaneID) *network {
	n := newNetwork(t, nodes)
	n.busy = map[format.LaneID]bool{}
	for _, id := range lanes {
		n.busy[id] = true
	}
	n.run(5 * time.Second)
	return n
}

func (n *network) but(node *testNode) []*testNode {
	return slices.DeleteFunc(n.running(), func(other *testNode) bool { return other == node })
}

// wantIdleFor checks at every tick that a node has no lane.
func (n *network) wantIdleFor(node *testNode, d time.Duration) {
	n.Helper()
	for end := n.now + d; n.now < end; n.run(TickInterval) {
		if len(node.claims) > 0 {
			n.Fatalf("it has a lane, %v before the end", end-n.now)
		}
	}
}

func TestANodeWhoseSegmentsNeverLandHasNoLaneUntilItsTrialPasses(t *testing.T) {
	for _, busy := range [][]format.LaneID{{0}, {0, 1, 2}} {
		n := busyNetwork(t, 3, busy...)
		sick := n.owner(0)
		sick.noSegments, sick.noTrials = true, true
		n.run(stuckLag.At(storeLatency) + 300*time.Millisecond)
		n.wantEvenlyOwned(n.but(sick)...)
		n.wantIdleFor(sick, 2*longestSpell)
		if v := sick.View(); !v.Stuck || v.Self.Condition != format.Stuck {
			t.Fatalf("it is %v", v.Self.Condition)
		}
		sick.ailments = ailments{}
		n.run(4 * time.Second)
		n.wantEvenlyOwned()
		n.wantTakeovers(2)
	}
}

func TestANodeThatPassesItsTrialAndSticksAgainIsTriedEverLessOften(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	n.owner(0).noSegments = true
	n.run(20 * time.Minute)
	if n.takeovers > 2*11 {
		t.Fatalf("%d takeovers", n.takeovers)
	}
}

func TestSegmentsThatLandForNobodyMoveNothing(t *testing.T) {
	for _, busy := range [][]format.LaneID{{0}, {0, 1, 2, 3}} {
		n := busyNetwork(t, 4, busy...)
		for _, node := range n.nodes {
			node.noSegments, node.noTrials = true, true
		}
		n.run(time.Minute)
		if !n.owner(0).View().Stuck {
			t.Fatal("the owner says that all is well")
		}
		for _, node := range n.nodes {
			node.ailments = ailments{}
		}
		n.run(time.Minute)
		n.wantTakeovers(0)
		for _, node := range n.nodes {
			if v := node.View(); v.Stuck || v.TrialBytes > 0 {
				t.Fatal("a node is still stuck, or makes trials")
			}
		}
	}
}

func TestAPauseDoesNotCountAsLag(t *testing.T) {
	n := busyNetwork(t, 2, 0, 1)
	node := n.owner(0)
	node.local.Owned = []lane.Signs{{Undecided: time.Minute}}
	if node.Tick(n.now+time.Minute, node.local); node.View().Stuck {
		t.Fatal("it is stuck")
	}
}

func TestTheLastNodeStandingServesHoweverUnfit(t *testing.T) {
	for _, sickness := range []ailments{{noSegments: true, noTrials: true}, {cut: true}} {
		n := busyNetwork(t, 3, 0, 1, 2)
		for _, node := range n.nodes[1:] {
			node.ailments = sickness
			n.run(10 * time.Second)
		}
		n.wantEvenlyOwned(n.nodes[0])
		n.nodes[0].stopped = true
		n.run(5 * time.Second)
		n.takeovers = 0
		n.run(20 * time.Second)
		n.wantEvenlyOwned()
		n.wantTakeovers(0)
	}
}

func TestAStandbyThatCannotReadIsReplaced(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	n.nodes[0].stopped = true
	blind := n.add()
	blind.noReads, blind.noTrials = true, true
	n.run(10 * time.Second)
	for _, r := range blind.lanes {
		if r.Standby == blind.id || r.owner == blind.id {
			t.Fatalf("lane %d counts on it", r.Lane)
		}
	}
}

func TestALaneDoesNotWaitOnASuccessorThatCannotReadIt(t *testing.T) {
	for victim := range format.LaneID(4) {
		n := busyNetwork(t, 4)
		dead := n.owner(victim)
		for _, node := range n.nodes {
			node.noReads = node.id == dead.claims[victim].Standby
		}
		dead.stopped = true
		if n.run(linkSilence + changeOfHands + 500*time.Millisecond); n.owner(victim) == nil {
			t.Fatalf("lane %d has no owner", victim)
		}
	}
}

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

func TestANodeThatLeavesServesUntilItsStandbyIsWarmButNotForEver(t *testing.T) {
	for _, warms := range []bool{true, false} {
		n := busyNetwork(t, 2)
		leaving, standby := n.owner(0), n.owner(1)
		standby.noReads = true
		standby.SetWarm(0, format.NoEpoch)
		n.run(TickInterval)
		leaving.Leave()
		n.run(leavingWarmUp / 2)
		if owner := standby.View().Lane(0).Owner; owner == nil || owner.ID != leaving.id {
			t.Fatalf("clients are sent to %v", owner)
		}
		if standby.noReads = !warms; !warms {
			n.run(leavingWarmUp / 2)
		}
		if n.run(4 * TickInterval); len(leaving.claims) > 0 {
			t.Fatal("it keeps its lane")
		}
	}
}

func TestAStandbyIsWarmOnlyInTheNewestEpochAndWithTheLanesCatalog(t *testing.T) {
	n := busyNetwork(t, 2)
	standby := n.owner(1)
	wantWarm := func(want bool) {
		t.Helper()
		if standby.Settle(); slices.Contains(standby.View().Self.Warm, 0) != want {
			t.Fatalf("it is warm on %v", standby.View().Self.Warm)
		}
	}
	wantWarm(true)
	owner := n.owner(0)
	owner.Hold(0, &format.Holdings{AsOf: format.Position{Epoch: n.epochs[0], Slot: 1}, CatalogSlots: 1, Shards: 1})
	n.run(2 * TickInterval)
	wantWarm(false)
	standby.local.CatalogSlots = 1
	n.run(TickInterval)
	wantWarm(true)
	standby.Observed(0, n.epochs[0]+1, owner.id)
	wantWarm(false)
}
