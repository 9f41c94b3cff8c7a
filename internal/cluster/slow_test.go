package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

const usualPut = 40 * time.Millisecond

// A drag is how a node is slow.
type drag struct {
	// link is added to each way of its links, put to its puts, and append to its clients' appends.
	link, put, append time.Duration
	// crawls lets it run at one tick in four.
	crawls bool
	// holdsBack is an owner that admits no more, and hangs a member none of whose appends ends.
	holdsBack, hangs bool
	// unfed is a member whose feed does not keep up with the lane. If it starves, its reads from the store do not either. If it is choked, it moves no bytes.
	unfed, starves, choked bool
	// narrow makes link and put apply only while it has work, and leaves it a tenth of the bandwidth. hidden lets its probes pass all the same.
	narrow, hidden bool
}

// A paced network has one lane with a crew, whose nodes' work takes time.
type paced struct {
	*crewed
	drags map[*testNode]drag
	// Each node moves so many bytes a second while it has work, and has a link that can take bandwidth.
	rate, bandwidth int64
	idle            bool // the owner has nothing to put
	// probeAt is when each running probe ends, and lateFor how long some client has been served late.
	probeAt map[*testNode]time.Duration
	lateFor time.Duration
}

func newPaced(t *testing.T, nodes int) *paced {
	n := &paced{crewed: newCrewed(t, nodes, 10<<20), drags: map[*testNode]drag{}, rate: 10 << 20, bandwidth: 100 << 20, probeAt: map[*testNode]time.Duration{}}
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
				n.probe(node)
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
	local.Owned, local.Clients = nil, fitness.Clients{}
	if node == owner && !n.idle {
		local.Store.Claims, local.Store.LastClaim = local.Store.Claims+1, usualPut+d.put
	}
	if !d.choked && (node == owner || node.self.Seat.Serving) {
		local.Moved += n.rate / int64(time.Second/TickInterval)
	}
	if node == owner {
		local.Owned = []lane.Signs{{Checkpointed: true, HoldsBack: d.holdsBack}}
		node.Measured(0, 10<<20, true)
		node.SetPace(0, placement.Pace{Committing: n.rate})
	} else if behind := n.dragOf(owner); owner != nil && node.self.Seat.Serving {
		local.Clients.AppendTook = usualPut + behind.put + behind.append + 2*(behind.link+d.link) + d.append
	}
	if d.hangs && node.self.Seat.Serving {
		local.Clients = fitness.Clients{Appending: true}
	}
	if local.Reading = 0; d.starves {
		local.Reading = 1500 * time.Millisecond
	}
	node.SetFed(0, node.View().InCrew(0) && !d.unfed)
}

func (n *paced) probe(node *testNode) {
	d, bandwidth := n.drags[node], n.bandwidth
	if d.narrow && !d.hidden {
		bandwidth /= 10
	}
	if probe := node.fitness.Verdict().Probe; probe.Bytes > 0 {
		node.fitness.ProbeBegan(probe)
		node.probing, n.probeAt[node] = true, n.now+usualPut+n.dragOf(node).put+store.TransferTime(probe.Bytes, float64(bandwidth))
	} else if node.probing && n.now >= n.probeAt[node] {
		node.local.Store.Claims, node.local.Store.LastClaim = node.local.Store.Claims+1, usualPut+n.dragOf(node).put
		node.probing = false
		node.fitness.ProbeStepped()
		node.fitness.ProbeEnded(!d.crawls)
	}
}

func (n *paced) changeHands(node *testNode) {
	switch route := node.View().Lane(0); route.Role.Action {
	case routing.Follow:
		node.SetWarm(0, route.Epoch)
	case routing.HandOver, routing.Abandon:
		node.Disown(0)
	case routing.Take:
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

func (n *paced) wantSlow(want ...*testNode) {
	n.Helper()
	for i, node := range n.nodes {
		if is := node.View().Self.Condition == format.Slow; is != slices.Contains(want, node) {
			n.Fatalf("at %v node %d is slow: %v", n.now, i, is)
		}
	}
}

var (
	farLink    = drag{link: 50 * time.Millisecond}
	narrowLink = drag{link: 50 * time.Millisecond, put: 300 * time.Millisecond, narrow: true}
	farStore   = drag{put: time.Second}
)

func TestASlowNodeGivesUpItsWorkUntilItIsSound(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		victim int
		drag
	}{
		"an owner's link":            {0, narrowLink},
		"an owner's CPU":             {0, drag{crawls: true}},
		"an owner's store":           {0, farStore},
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
			n.wantSlow(victim)
			n.wantNamed(victim, false, format.Slow)
			if n.wantTakeovers(1 - c.victim); n.lateFor > 5500*time.Millisecond || len(n.nodes[2].View().Silent) != 1 {
				t.Fatalf("clients were served late for %v", n.lateFor)
			}

			delete(n.drags, victim)
			n.play(10 * time.Second)
			n.wantNamed(victim, true, format.Ready)
			n.wantSlow()
		})
	}
}

func TestAMemberWhoseAppendsNeverEndLosesItsClients(t *testing.T) {
	for _, c := range []struct {
		nodes int
		owner drag
	}{{2, drag{}}, {4, drag{}}, {4, drag{holdsBack: true}}} {
		n := newPaced(t, c.nodes)
		n.drags[n.nodes[0]], n.drags[n.nodes[1]] = c.owner, drag{hangs: true}
		n.play(6 * time.Second)
		n.wantNamed(n.nodes[1], false, format.Slow)
		n.wantTakeovers(0)
	}
}

func TestAMemberThatAloneCannotGetItsLaneIsSlow(t *testing.T) {
	n := newPaced(t, 5)
	n.drags[n.nodes[1]] = drag{unfed: true}
	n.play(20 * time.Second)
	n.wantSlow()
	n.drags[n.nodes[1]] = drag{unfed: true, starves: true}
	n.play(6 * time.Second)
	n.wantSlow(n.nodes[1])

	n = newPaced(t, 5)
	for _, member := range n.nodes[1:3] {
		n.drags[member] = drag{unfed: true, starves: true}
	}
	n.play(20 * time.Second)
	n.wantSlow() // it may be their owner's fault
}

func TestAnOwnerWithNoAppendsFindsOutThatItsStoreIsFar(t *testing.T) {
	n := newPaced(t, 3)
	victim := n.nodes[0]
	n.idle = true
	clear(n.probeAt)
	if n.play(5 * time.Second); len(n.probeAt) > 0 {
		t.Fatal("it makes probes for no reason")
	}
	n.drags[victim], victim.local.Store.Latency = farStore, storeLatency+farStore.put
	n.play(9 * time.Second)
	n.wantSlow(victim)
	n.wantTakeovers(1)
}

func TestANodeThatPassesItsProbeAndFallsBehindAgainIsTriedEverLessOftenAndBriefly(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
		"a member that uses all its CPU": func(n *paced) {
			n.drags[n.nodes[1]] = farLink
			for range 5 * time.Minute / TickInterval {
				n.nodes[1].local.Computed += TickInterval
				n.play(TickInterval)
				n.wantSlow()
			}
			clear(n.drags)
		},
		"an owner whose load grows until it fills a link like the others'": func(n *paced) {
			n.rate += n.rate / 4
			n.drags[n.nodes[0]], n.bandwidth = drag{link: 50 * time.Millisecond, put: time.Second}, n.rate
		},
		"a full owner that keeps one member waiting longer than the rest": func(n *paced) {
			n.drags[n.nodes[0]], n.drags[n.nodes[1]] = drag{holdsBack: true, append: time.Second}, drag{append: 2 * time.Second}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newPaced(t, 5)
			begin(n)
			for range 120 {
				n.play(time.Second)
				n.wantSlow()
			}
			n.wantTakeovers(0)
		})
	}
}

func TestASlowNodeGivesUpInTimeThoughItsCrewHasJustLostAMember(t *testing.T) {
	for _, rate := range []int64{512 << 10, 10 << 20} {
		n := newPaced(t, 5)
		n.rate = rate
		n.nodes[4].SetStranded(true)
		n.play(3 * time.Second)
		n.drags[n.nodes[1]] = farLink
		n.play(10 * time.Second)
		n.wantSlow(n.nodes[1])
	}
}

func (n *paced) wantQuotaKept() {
	n.Helper()
	slow := slices.DeleteFunc(n.running(), func(node *testNode) bool { return node.self.Condition != format.Slow })
	if len(slow) > max(1, len(n.nodes)/4) {
		n.Fatalf("of %d nodes, %d are slow", len(n.nodes), len(slow))
	}
}

func TestALoadThatMakesEachOwnerLateDoesNotEmptyTheCluster(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 8} {
		n := newPaced(t, nodes)
		for end := n.now + 10*time.Minute; n.now < end; n.play(TickInterval) {
			clear(n.drags)
			n.drags[n.owner(0)] = drag{link: 50 * time.Millisecond, put: time.Second}
			n.wantQuotaKept()
		}
	}
}

func TestASlowNodeTakesALaneThatNobodyElseCan(t *testing.T) {
	n := newPaced(t, 2)
	n.drags[n.nodes[0]] = farStore
	n.play(10 * time.Second)
	n.wantSlow(n.nodes[0])
	n.nodes[1].Leave()
	if n.play(5 * time.Second); n.owner(0) != n.nodes[0] {
		t.Fatal("the lane has no owner")
	}
	n.wantTakeovers(2)
}

func TestTheClientsOfSlowMembersDoNotTopplePastTheQuota(t *testing.T) {
	n := newPaced(t, 8)
	n.drags[n.nodes[1]] = narrowLink
	for _, burdened := range n.nodes[2:] {
		for range 8 {
			n.play(time.Second)
			n.wantQuotaKept()
		}
		n.drags[burdened] = drag{append: 300 * time.Millisecond, narrow: true}
	}
	if n.nodes[1].self.Condition != format.Slow {
		t.Fatal("the first member has not given up")
	}
}

// No neighbour can show twice its rate, so no probe would find it slow.
func TestAnOwnerThatIsLateForTheSameLoadGivesWayAndItsHeirDoesNot(t *testing.T) {
	late := drag{link: 50 * time.Millisecond, put: time.Second}
	for name, c := range map[string]struct {
		meanwhile func(*paced)
		takeovers int
	}{
		"it alone":               {func(n *paced) { n.drags[n.nodes[0]] = late }, 1},
		"whoever owns the lane":  {func(n *paced) { clear(n.drags); n.drags[n.owner(0)] = late }, 1},
		"only its puts are late": {func(n *paced) { n.drags[n.nodes[0]] = drag{put: late.put} }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newPaced(t, 8)
			n.bandwidth = n.rate
			n.play(5 * time.Second)
			for end := n.now + time.Minute; n.now < end; n.play(TickInterval) {
				if c.meanwhile(n); c.takeovers > n.takeovers && n.lateFor > 5500*time.Millisecond {
					t.Fatal("the lane is still late")
				}
			}
			n.wantTakeovers(c.takeovers)
		})
	}
}

// rob has the hosts steal so many percent from each node.
func (n *paced) rob(percents ...uint8) {
	for i, node := range n.nodes {
		node.local.Stolen, node.local.Millicores = percents[i], 4000
	}
}

func TestARobbedOwnerWhosePutsAreLateHandsItsLaneToTheMemberThatLosesLeast(t *testing.T) {
	for name, c := range map[string]struct {
		stolen []uint8
		put    time.Duration
		owner  int
	}{
		"one is spared":        {[]uint8{60, 50, 50, 10, 50}, 200 * time.Millisecond, 3},
		"all are robbed alike": {[]uint8{60, 50, 50, 50, 50}, 200 * time.Millisecond, 0},
		"its puts are on time": {[]uint8{60, 0, 0, 0, 0}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n := newPaced(t, 5)
			n.rob(c.stolen...)
			n.drags[n.nodes[0]] = drag{put: c.put}
			for _, d := range []time.Duration{5 * time.Second, time.Minute} {
				if n.play(d); n.owner(0) != n.nodes[c.owner] {
					t.Fatalf("at %v node %d is not the owner", n.now, c.owner)
				}
			}
			n.wantTakeovers(min(c.owner, 1))
			n.wantSlow()
		})
	}
}

func TestARobbedMemberPassesOnClientsInProportionUntilItIsSpared(t *testing.T) {
	n := newPaced(t, 5)
	for _, step := range []struct {
		stolen  []uint8
		lasting time.Duration
		want    uint8
	}{
		{[]uint8{0, 60, 0, 0, 0}, time.Second, 0},
		{[]uint8{60, 60, 60, 60, 60}, time.Minute, 0},
		{[]uint8{20, 60, 20, 20, 20}, 3 * time.Second, format.MaxCrowding / 2},
		{[]uint8{20, 56, 24, 17, 20}, time.Minute, format.MaxCrowding / 2},
		{[]uint8{20, 20, 20, 20, 20}, time.Second, 0},
	} {
		n.rob(step.stolen...)
		n.play(step.lasting)
		for i, node := range n.nodes {
			if got := node.View().Self.Crowding; got != step.want*uint8(oneIf(i == 1)) {
				t.Errorf("with %v stolen, node %d passes on %d clients of %d", step.stolen, i, got, format.MaxCrowding)
			}
		}
	}
}

func TestANodeIsFoundSlowWhateverItMoves(t *testing.T) {
	for _, rate := range []int64{200 << 20, 1 << 30} {
		for bandwidth, slow := range map[int64]bool{rate: false, 4 * rate: true} {
			n := newPaced(t, 5)
			n.rate, n.bandwidth = rate, bandwidth
			n.drags[n.nodes[0]] = drag{link: 50 * time.Millisecond, put: time.Second}
			if n.play(10 * time.Second); slow {
				n.wantSlow(n.nodes[0])
			} else {
				n.wantSlow()
			}
		}
	}
}

// After a merge, the owners of the lanes that it has emptied are members like any other.
func TestAMemberThatOwnsAnEmptyLaneGivesUpAsSoonAsAnother(t *testing.T) {
	n := newPaced(t, 6)
	member := n.nodes[3]
	member.Own(1, &format.Holdings{})
	n.rate = 100 << 20
	n.play(10 * time.Second)
	if !member.self.Seat.Serving || member.claims[1] == nil {
		t.Fatalf("it has the seat %+v, and the claims %v", member.self.Seat, member.claims)
	}
	n.drags[member], n.bandwidth = drag{unfed: true, starves: true, choked: true}, 1 // no probe ends
	n.play(3 * time.Second)
	n.wantSlow(member)
}
