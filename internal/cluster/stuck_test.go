package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/test/known"
)

// These are package fitness's.
const (
	stuckAfter, missedAfter, followTime = 3 * time.Second, 3500 * time.Millisecond, 2 * time.Second
	blindSpell, longestSpell            = time.Minute, 10 * time.Minute
)

// ailments are what is wrong with a testNode, and what its clients do.
type ailments struct {
	// noSegments and noProbes never land, and noReads keeps it from following or taking a lane.
	noSegments, noProbes, noReads bool
	// waitingBytes is the size of the segments that do not land.
	waitingBytes int64
	// checkpoints is how those of each of its lanes are going, if not well.
	checkpoints *lane.Checkpoints
	stuckSince  map[format.LaneID]time.Duration
	// cut keeps all clients from it, and shut its own calls too. asked has a client ask it for Metadata.
	cut, shut, asked bool
	// reached has a client ask it for offsets, and left closes a connection in the next tick.
	reached, left bool
	// told is what it tells a client in the next tick.
	told fitness.Referrals
	// machine is the hash of its clients' address.
	machine uint32
	// roll is what its kernel says of clients' machines.
	roll fitness.RollCall
}

// work stands in for the node's clients, its lanes' puts and its probes.
func (n *network) work(node *testNode) {
	node.local.Owned, node.local.Clients = nil, fitness.Clients{Asked: node.asked && !node.cut, Reached: node.reached && !node.cut, Left: node.left}
	if k := &node.local.Clients; node.told != (fitness.Referrals{}) {
		k.Asked, k.Referrals, node.told = true, node.told, fitness.Referrals{}
	}
	since := map[format.LaneID]time.Duration{}
	for id := range node.claims {
		signs := lane.Signs{Lane: id, Checkpointed: true}
		if node.checkpoints != nil {
			node.checkpoints.Show(&signs, n.now)
		}
		if node.noSegments && n.busy[id] {
			since[id] = n.now
			if earlier, stuck := node.stuckSince[id]; stuck {
				since[id] = earlier
			}
			signs.Undecided, signs.Bytes = n.now-since[id], node.waitingBytes
		}
		node.local.Owned, node.local.Clients.Served = append(node.local.Owned, signs), node.local.Clients.Served || n.busy[id] && !node.cut
	}
	node.stuckSince, node.left, node.local.Clients.Connected = since, false, node.local.Clients.Served
	if node.local.Clients.RollCall = node.roll; node.roll.Silent > 0 {
		node.local.Clients.Missed.Add(node.machine)
	}
	if node.local.Clients.Served {
		node.local.Clients.Heard.Add(node.machine)
	}
	node.probe()
	if n.now%time.Second == 0 && node.View().Fitness.CallSelf {
		node.fitness.CalledSelf(!node.shut)
	}
}

// probe makes those that the node wants, each in one step.
func (node *testNode) probe() {
	if node.probing && !node.noProbes {
		node.probing = false
		node.fitness.ProbeStepped()
		node.fitness.ProbeEnded(true)
	} else if probe := node.fitness.Verdict().Probe; probe.Bytes > 0 {
		node.probing = true
		node.fitness.ProbeBegan(probe)
	}
}

// redirect has a lane's clients, if it has any, ask some other node where it has gone.
func (n *network) redirect(lane format.LaneID, to *testNode) {
	others, bit := n.but(to), uint64(1)<<to.self.Broker
	if i := slices.IndexFunc(others, func(other *testNode) bool { return !other.cut }); i >= 0 && n.busy[lane] {
		others[i].told = fitness.Referrals{Named: bit, Sent: bit}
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

func TestANodeWhoseSegmentsNeverLandHasNoLaneUntilItsProbePasses(t *testing.T) {
	t.Parallel()
	for _, busy := range [][]format.LaneID{{0}, {0, 1, 2}} {
		n := busyNetwork(t, 3, busy...)
		sick := n.owner(0)
		sick.noSegments, sick.noProbes = true, true
		n.run(stuckAfter + 300*time.Millisecond)
		n.wantEvenlyOwned(n.but(sick)...)
		n.wantIdleFor(sick, 2*longestSpell)
		if v := sick.View(); !v.Fitness.Stuck || v.Self.Condition != format.Stuck {
			t.Fatalf("it is %v", v.Self.Condition)
		}
		sick.ailments = ailments{}
		n.run(4 * time.Second)
		n.wantEvenlyOwned()
		n.wantTakeovers(2)
	}
}

func TestANodeThatPassesItsProbeAndSticksAgainIsTriedEverLessOften(t *testing.T) {
	t.Parallel()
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
			node.noSegments, node.noProbes = true, true
		}
		n.run(time.Minute)
		if !n.owner(0).View().Fitness.Stuck {
			t.Fatal("the owner says that all is well")
		}
		for _, node := range n.nodes {
			node.ailments = ailments{}
		}
		n.run(time.Minute)
		n.wantTakeovers(0)
		for _, node := range n.nodes {
			if v := node.View(); v.Fitness.Stuck || v.Fitness.Probe.Bytes > 0 || node.probing {
				t.Fatal("a node is still stuck, or makes probes")
			}
		}
	}
}

func TestAPauseDoesNotCountAsLag(t *testing.T) {
	n := busyNetwork(t, 2, 0, 1)
	node := n.owner(0)
	node.local.Owned = []lane.Signs{{Undecided: time.Minute}}
	if node.Tick(n.now+time.Minute, node.local); node.View().Fitness.Stuck {
		t.Fatal("it is stuck")
	}
}

func TestTheLastNodeStandingServesHoweverUnfit(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	for _, node := range n.nodes[1:] {
		node.ailments = ailments{noSegments: true, noProbes: true}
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

func TestANodeWhoseReadsHangIsStuckOnlyIfItsProbeHangsToo(t *testing.T) {
	for own, want := range map[bool]format.Condition{false: format.Ready, true: format.Stuck} {
		n := busyNetwork(t, 3, 0, 1, 2)
		node := n.nodes[0]
		node.local.Reading, node.noProbes = time.Minute, own
		if n.run(stuckAfter + time.Second); node.self.Condition != want {
			t.Errorf("the fault is its own: %v, and it is %v", own, node.self.Condition)
		}
	}
}

func TestAStandbyThatCannotReadIsReplaced(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	n.nodes[0].stopped = true
	blind := n.add()
	blind.noReads, blind.noProbes = true, true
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
		if n.run(links.Silence + changeOfHands + 500*time.Millisecond); n.owner(victim) == nil {
			t.Fatalf("lane %d has no owner", victim)
		}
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
		n.run(LeaveWithin / 4)
		if owner := standby.View().Lane(0).Owner; owner == nil || owner.ID != leaving.id {
			t.Fatalf("clients are sent to %v", owner)
		}
		if standby.noReads = !warms; !warms {
			n.run(LeaveWithin / 4)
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

func TestANodeThatAloneIsRefusedOldEventsHasNoLaneUntilThatEnds(t *testing.T) {
	t.Parallel()
	n := busyNetwork(t, 3, 0, 1, 2)
	sick := n.owner(0)
	sick.local.Refused = true
	n.run(time.Second)
	n.wantEvenlyOwned(n.but(sick)...)
	n.wantIdleFor(sick, 2*longestSpell)
	if v := sick.View(); !v.Fitness.Stuck || v.Self.Condition != format.Stuck {
		t.Fatalf("it is %v", v.Self.Condition)
	}
	sick.local.Refused = false
	n.run(4 * time.Second)
	n.wantEvenlyOwned()
	n.wantTakeovers(2)
}

func TestNodesThatAreEachRefusedOldEventsStillOwnEveryLane(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	for _, node := range n.nodes {
		node.local.Refused = true
	}
	n.run(5 * time.Second)
	n.takeovers = 0
	for range 600 {
		n.run(100 * time.Millisecond)
		for id := range format.LaneID(3) {
			if owner := n.nodes[0].View().Lane(id).Owner; owner == nil || owner.Condition != format.Ready {
				t.Fatalf("at %v lane %d is owned by %+v", n.now, id, owner)
			}
		}
	}
	n.wantTakeovers(0)
}

// Two sound witnesses are enough for each of them, and would be left with all the work.
func TestNoMoreNodesLeaveForRefusedPacksThanTheClusterCanSpare(t *testing.T) {
	t.Parallel()
	const nodes, sound, spare = 12, 2, 3
	for _, apart := range []time.Duration{0, 2 * time.Second} {
		n := busyNetwork(t, nodes, 0, 1, 2)
		refused := slices.Clone(n.nodes[sound:])
		slices.Reverse(refused)
		for _, node := range refused {
			node.local.Refused = true
			n.run(apart)
		}
		n.run(5 * time.Second)
		n.takeovers = 0
		for range 300 {
			n.run(100 * time.Millisecond)
			out, unready := 0, 0
			for _, node := range refused {
				if node.View().Self.Condition != format.Ready {
					out++
				}
				if node.View().Fitness.Stuck {
					unready++
				}
			}
			if out != spare || unready != spare {
				t.Fatalf("refused %v apart, %d of %d nodes are out and %d fail /readyz, want %d", apart, out, nodes, unready, spare)
			}
		}
		n.wantTakeovers(0)
	}
}

func TestAllNodesOfAZoneThatIsRefusedOldEventsLoseTheirReaders(t *testing.T) {
	n := busyNetwork(t, 6, 0, 1, 2)
	zone := n.nodes[:2]
	for _, node := range zone {
		node.local.Refused = true
	}
	n.run(10 * time.Second)
	switch left := slices.DeleteFunc(slices.Clone(zone), func(node *testNode) bool { return node.View().Self.Condition == format.Stuck }); len(left) {
	case 0:
	case 1:
		known.Shows(t, "many-without-packs", "one of the two stays")
	default:
		t.Error("both stay")
	}
}
