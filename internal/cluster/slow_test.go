package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

const usualPut = 40 * time.Millisecond

// A drag is how a node is slow.
type drag struct {
	// link is added to each way of its links, put to its puts, and append to its clients' appends.
	link, put, append time.Duration
	// crawls lets it run at one tick in four.
	crawls bool
	// narrow makes link and put apply only while it has work, and its proofs' transfers late. hidden lets those pass too.
	narrow, hidden bool
}

// A paced network has one lane with a crew, whose nodes' work takes time.
type paced struct {
	*crewed
	drags map[*testNode]drag
	load  int64
	idle  bool // the owner has nothing to put
	// proofAt is when each running proof's next part ends, and lateFor how long some client has been served late.
	proofAt map[*testNode]time.Duration
	lateFor time.Duration
}

func newPaced(t *testing.T, nodes int) *paced {
	n := &paced{crewed: newCrewed(t, nodes, 10<<20), drags: map[*testNode]drag{}, load: 10 << 20, proofAt: map[*testNode]time.Duration{}}
	n.epochs, n.roundTrip = []format.Epoch{0}, func(a, b *testNode) time.Duration { return 2 * (n.dragOf(a).link + n.dragOf(b).link) }
	n.play(5 * time.Second)
	return n
}

func (n *paced) dragOf(node *testNode) drag {
	if d := n.drags[node]; !d.narrow || len(node.claims) > 0 || node.self.Seat.Serving {
		return d
	}
	return drag{}
}

func (n *paced) play(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += TickInterval {
		late := false
		for _, node := range n.nodes {
			d := n.dragOf(node)
			late = late || d != drag{} && (len(node.claims) > 0 || node.self.Seat.Serving && d != drag{put: d.put})
			if !d.crawls || n.now%(4*TickInterval) == 0 {
				n.workOn(node, d)
				n.prove(node)
				n.deliver(node, node.Tick(n.now, node.local))
				n.changeHands(node)
			}
		}
		if late {
			n.lateFor += TickInterval
		}
	}
}

func (n *paced) workOn(node *testNode, d drag) {
	owner, local := n.owner(0), &node.local
	local.Owned, local.Clients = nil, Clients{}
	if node == owner && !n.idle || node.View().TrialBytes > 0 && n.now%trialInterval == 0 {
		local.Store.Claims, local.Store.LastClaim = local.Store.Claims+1, usualPut+d.put
	}
	if node == owner {
		local.Owned = []lane.Signs{{Checkpointed: true}}
		node.Measured(0, n.load, true)
	} else if behind := n.dragOf(owner); owner != nil && node.self.Seat.Serving {
		local.Clients.AppendTook = usualPut + behind.put + behind.append + 2*(behind.link+d.link) + d.append
	}
	node.SetFed(0, node.View().InCrew(0))
}

func (n *paced) prove(node *testNode) {
	d, p := n.drags[node], &node.health.slowness.proof
	switch {
	case !p.running && node.View().Proof != Proof{}:
		node.ProofBegan()
		n.proofAt[node] = n.now + usualPut + n.dragOf(node).put
	case !p.running || n.now < n.proofAt[node]:
	case p.parts == 3:
		node.ProofEnded(!d.crawls)
	default:
		node.ProofPartEnded(true)
		if n.proofAt[node] = n.now + storeLatency; d.narrow && !d.hidden {
			n.proofAt[node] += time.Second
		}
	}
}

func (n *paced) changeHands(node *testNode) {
	switch route := node.View().Lane(0); route.Role.Action {
	case Follow:
		node.SetWarm(0, route.Epoch)
	case HandOver, Abandon:
		node.Disown(0)
	case Take:
		if n.owner(0) == nil {
			holdings := *route.Holdings
			n.epochs[0]++
			n.takeovers++
			holdings.AsOf.Epoch = n.epochs[0]
			node.Own(0, &holdings)
		}
	}
	n.deliver(node, node.Settle())
}

func (n *paced) wantOnProbation(want ...*testNode) {
	n.Helper()
	for i, node := range n.nodes {
		if is := node.View().Self.Standing.Probation; is != slices.Contains(want, node) {
			n.Fatalf("at %v node %d is on probation: %v", n.now, i, is)
		}
	}
}

var (
	farLink    = drag{link: 50 * time.Millisecond}
	narrowLink = drag{link: 50 * time.Millisecond, put: 300 * time.Millisecond, narrow: true}
	farStore   = drag{put: time.Second}
)

func TestASlowNodeGivesUpItsWorkUntilItIsSoundAndThenGetsASeatBeforeALane(t *testing.T) {
	for name, c := range map[string]struct {
		victim int
		drag
	}{
		"an owner's link":            {0, narrowLink},
		"an owner's CPU":             {0, drag{crawls: true}},
		"a member's link":            {1, narrowLink},
		"a member's CPU":             {1, drag{crawls: true}},
		"a member's link, only just": {1, drag{link: 10 * time.Millisecond, append: 40 * time.Millisecond, narrow: true}},
		"a member's appends":         {1, drag{append: 300 * time.Millisecond, narrow: true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newPaced(t, 5)
			victim := n.nodes[c.victim]
			n.drags[victim] = c.drag
			n.play(longestSpell - time.Minute)
			n.wantOnProbation(victim)
			n.wantNamed(victim, false, format.Slow)
			if n.wantTakeovers(1 - c.victim); n.lateFor > 5500*time.Millisecond || len(n.nodes[2].View().Silent) != 1 {
				t.Fatalf("clients were served late for %v", n.lateFor)
			}

			delete(n.drags, victim)
			for end := n.now + proofInterval + 2*time.Second; victim.unfit() && n.now < end; {
				n.play(TickInterval)
			}
			n.play(firstProbation - time.Second)
			if n.wantNamed(victim, true, format.Ready); n.owner(0).claims[0].Standby == victim.id || n.nodes[2].View().Able != 4 {
				t.Fatal("it is counted on for a lane")
			}
			n.play(2 * time.Second)
			n.wantOnProbation()
		})
	}
}

func TestANodeThatIsSlowOnlyToTheStoreGivesUpItsLaneAndServesAsAMember(t *testing.T) {
	n := newPaced(t, 3)
	victim := n.nodes[0]
	n.drags[victim] = farStore
	n.play(2 * longestSpell)
	n.wantOnProbation(victim)
	if n.wantNamed(victim, true, format.Ready); n.lateFor > 7*time.Second {
		t.Fatalf("clients were served late for %v", n.lateFor)
	}
	n.wantTakeovers(1)
}

func TestAnOwnerWithNoAppendsFindsOutThatItsStoreIsFar(t *testing.T) {
	n := newPaced(t, 3)
	victim := n.nodes[0]
	n.idle = true
	if n.play(5 * time.Second); victim.View().TrialBytes > 0 {
		t.Fatal("it makes trials for no reason")
	}
	n.drags[victim], victim.local.Store.Latency = farStore, storeLatency+farStore.put
	n.play(9 * time.Second)
	n.wantOnProbation(victim)
	n.wantTakeovers(1)
}

func TestANodeThatPassesItsProofAndFallsBehindAgainIsTriedEverLessOftenAndBriefly(t *testing.T) {
	n := newPaced(t, 5)
	d := narrowLink
	d.hidden = true
	n.drags[n.nodes[0]] = d
	n.play(30 * time.Minute)
	if n.wantTakeovers(1); n.lateFor > 30*time.Second {
		t.Fatalf("clients were served late for %v", n.lateFor)
	}
}

func TestATroubleThatAllShareOrThatPassesMovesNothing(t *testing.T) {
	all := func(d drag) func(*paced) {
		return func(n *paced) {
			for _, node := range n.nodes {
				n.drags[node] = d
			}
		}
	}
	for name, begin := range map[string]func(*paced){
		"the store":   all(farStore),
		"the network": all(farLink),
		"the CPUs":    all(drag{crawls: true}),
		"an owner that is well, and makes its members wait": func(n *paced) { n.drags[n.nodes[0]] = drag{append: time.Second} },
		"two bad seconds in every twenty": func(n *paced) {
			for range 10 {
				n.drags[n.nodes[0]] = narrowLink
				n.play(2 * time.Second)
				clear(n.drags)
				n.play(18 * time.Second)
			}
		},
		"a member that uses all its CPU, for 20 s": func(n *paced) {
			n.drags[n.nodes[1]] = farLink
			for range 20 * time.Second / TickInterval {
				n.nodes[1].local.Computed += TickInterval
				n.play(TickInterval)
			}
			clear(n.drags)
		},
		"more load than a lane has carried, for 20 s": func(n *paced) {
			n.drags[n.nodes[0]] = narrowLink
			n.play(time.Second)
			n.load *= 2
			n.play(19 * time.Second)
			clear(n.drags)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newPaced(t, 5)
			begin(n)
			for range 120 {
				n.play(time.Second)
				n.wantOnProbation()
			}
			n.wantTakeovers(0)
		})
	}
}

func TestTheLossOfAMemberExcusesASlowNodeOnlyIfNodesServeManyClients(t *testing.T) {
	for sending, excused := range map[int64]bool{minOverload / 10: false, 2 * minOverload: true} {
		n := newPaced(t, 5)
		serve := func(seconds int) {
			for range seconds {
				for _, node := range n.nodes {
					node.local.ClientBytes += sending
				}
				n.play(time.Second)
			}
		}
		serve(3)
		n.nodes[4].SetStranded(true)
		serve(3)
		n.drags[n.nodes[1]] = farLink
		if serve(10); n.nodes[1].View().Self.Standing.Probation == excused {
			t.Errorf("at %d bytes a second, it is excused: %v", sending, !excused)
		}
	}
}

func TestALoadThatMakesEachOwnerLateDoesNotEmptyTheCluster(t *testing.T) {
	for nodes, most := range map[int]int{3: 1, 8: 3} {
		n := newPaced(t, nodes)
		for end := n.now + 10*time.Minute; n.now < end; n.play(TickInterval) {
			clear(n.drags)
			n.drags[n.owner(0)] = drag{link: 50 * time.Millisecond, put: time.Second}
			var slow, fallen int
			for _, node := range n.nodes {
				slow, fallen = slow+oneIf(node.unfit()), fallen+oneIf(node.self.Standing.Probation)
			}
			if slow > max(1, nodes/slowShare) || fallen > most {
				t.Fatalf("of %d nodes, %d are slow and %d on probation", nodes, slow, fallen)
			}
		}
	}
}

func TestANodeOnProbationTakesALaneThatNobodyElseCan(t *testing.T) {
	n := newPaced(t, 2)
	n.drags[n.nodes[0]] = farStore
	n.play(10 * time.Second)
	n.wantOnProbation(n.nodes[0])
	n.nodes[1].Leave()
	if n.play(5 * time.Second); n.owner(0) != n.nodes[0] {
		t.Fatal("the lane has no owner")
	}
	n.wantTakeovers(2)
}

func TestAMemberThatTakesOnAnothersClientsIsGivenTimeToCarryThem(t *testing.T) {
	n := newPaced(t, 8)
	serve := func(d time.Duration) {
		for range d / time.Second {
			for _, node := range n.nodes {
				node.local.ClientBytes += 2 * minOverload
			}
			n.play(time.Second)
		}
	}
	gone, burdened := n.nodes[1], n.nodes[2]
	n.drags[gone] = narrowLink
	if serve(8 * time.Second); !gone.unfit() {
		t.Fatal("the first member has not given up")
	}
	n.drags[burdened] = drag{append: 300 * time.Millisecond, narrow: true}
	if serve(overloadGrace - 5*time.Second); burdened.self.Standing.Probation {
		t.Fatal("the second gave up too")
	}
	if serve(15 * time.Second); !burdened.self.Standing.Probation {
		t.Fatal("the second is borne with for ever")
	}
}
