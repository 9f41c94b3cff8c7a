package cluster

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
)

// A loaded network has partitions with traffic, which its lanes meter and move as an [Ownership] does.
type loaded struct {
	*network
	*rand.Rand
	lanes []*loadedLane
	// shares are the partitions' parts of total, which is in lanes' worths.
	shares []float64
	total  float64
	// carries is the most that a node takes in, if set, and starved has the nodes that take less. full is what uses all of a node's processors.
	carries, full float64
	starved       map[*testNode]float64
	// retries says that clients keep what is not taken in, and send it later.
	retries bool
	// cores are what each node has, if they say.
	cores float64
	// moved counts each partition's moves, and releases those of all.
	moved    map[format.Partition]int
	releases int
}

type loadedLane struct {
	holdings *format.Holdings
	meter    *placement.Meter
	owner    *testNode
	// backlog is what its clients keep, as a load that lasts for one meterStep.
	backlog float64
	// stalledUntil is when its clients get through to it again.
	stalledUntil time.Duration
	// cargo is being moved, and the next step is due at nextStep.
	cargo    fold.Cargo
	to       format.LaneID
	release  *format.Release
	nextStep time.Duration
}

// retireAfter is how long lanes outlast their load.
const retireAfter = 2 * time.Minute

// meterStep is as near to the real one as the model's steps come.
const meterStep = 3 * replanInterval

// moveStep is how long each of a move's three steps takes.
const moveStep = 400 * time.Millisecond

func zipf(partitions int) (shares []float64) {
	var sum float64
	for i := range partitions {
		shares = append(shares, 1/(float64(i+1)*math.Log(1e6))+0.55/float64(partitions))
		sum += shares[i]
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
}

func newLoaded(t *testing.T, nodes int, shares []float64) *loaded {
	return newWithCores(t, nodes, 0, shares)
}

func newWithCores(t *testing.T, nodes int, cores float64, shares []float64) *loaded {
	t.Parallel()
	n := &loaded{
		network: &network{T: t, cuts: map[[2]format.NodeID]bool{}}, Rand: rand.New(rand.NewPCG(1, 2)),
		shares: shares, cores: cores, moved: map[format.Partition]int{},
	}
	for range nodes {
		n.join()
	}
	n.pass(time.Second)
	first := &format.Holdings{Shards: math.MaxUint64}
	for i := range shares {
		first.Partitions = append(first.Partitions, format.HeldPartition{Partition: format.Partition{Index: int32(i)}})
	}
	n.lanes, n.epochs = []*loadedLane{{holdings: first}}, []format.Epoch{format.NoEpoch}
	n.pass(10 * time.Second)
	return n
}

func (n *loaded) join() {
	node := n.add()
	node.self.Zone = fmt.Sprint("zone-", len(n.nodes)%3)
	node.local = Local{LaneLoad: placement.DefaultLaneLoad, Carries: placement.Carries(n.cores), Millicores: int64(1000 * n.cores)}
}

func (n *loaded) pass(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += replanInterval {
		for _, node := range n.running() {
			node.local.Lanes = len(n.lanes)
			n.deliver(node, node.Tick(n.now, node.local))
			node.KnockLanded()
			node.local.Owned = nil
			for id := range node.View().Lanes {
				n.serve(node, format.LaneID(id))
			}
			for node.View().Open && len(n.lanes) < node.View().Layout.Lanes {
				n.lanes, n.epochs = append(n.lanes, &loadedLane{holdings: &format.Holdings{}}), append(n.epochs, format.NoEpoch)
			}
			n.deliver(node, node.Settle())
		}
	}
}

func (n *loaded) serve(node *testNode, id format.LaneID) {
	l, role := n.lanes[id], node.View().Lane(id).Role
	node.SetFed(id, node.View().InCrew(id))
	switch role.Action {
	case routing.Ignore:
		node.SetWarm(id, format.NoEpoch)
	case routing.Follow:
		node.SetWarm(id, role.Epoch)
	case routing.HandOver, routing.Abandon:
		node.Disown(id)
	case routing.Watch, routing.Take:
		if n.owner(id) == nil {
			n.epochs[id]++
			n.takeovers++
			l.owner, l.holdings = node, n.next(id)
			l.meter = placement.NewMeter(l.holdings, n.now)
			l.meter.Inherit(node.Inheritance(id))
			node.Own(id, l.holdings)
		}
	case routing.Keep:
		n.traffic(id)
		if n.now >= l.nextStep {
			n.move(id, node.View().Lane(id).Shed)
		}
	}
}

func (n *loaded) traffic(id format.LaneID) {
	l, segment := n.lanes[id], &format.Segment{}
	offered, taken, carries := n.load(l), 1.0, cmp.Or(n.starved[l.owner], n.carries)
	if waiting := offered + l.backlog; carries > 0 && waiting > carries {
		taken = carries / offered
	} else if l.backlog > 0 {
		taken = waiting / offered
	}
	holdsBack := carries > 0 && offered+l.backlog > carries
	if n.now < l.stalledUntil {
		taken, holdsBack = 0, false
	}
	l.owner.local.Owned = append(l.owner.local.Owned, lane.Signs{Lane: id, HoldsBack: holdsBack && n.cores > 0})
	if n.full > 0 {
		l.owner.local.Computed += time.Duration(min(offered*taken/n.full, 1) * float64(replanInterval))
	}
	if n.now%meterStep != 0 {
		return
	}
	if n.retries {
		l.backlog = max(0, l.backlog+offered*(1-taken))
	}
	noise := 0.95 + n.Float64()/10
	for _, p := range l.holdings.Partitions {
		bytes := n.shares[p.Partition.Index] * n.total * taken * noise * meterStep.Seconds() * placement.DefaultLaneLoad
		segment.Runs = append(segment.Runs, format.Run{Partition: p.Partition, Bytes: int32(bytes)})
	}
	l.meter.Add(segment)
	l.meter.Roll(n.now, l.owner.View().Fitness.Behind)
	l.owner.SetPace(id, l.meter.Pace())
	l.owner.Measured(id, l.meter.Load(), l.meter.Steady())
}

func (n *loaded) load(l *loadedLane) (load float64) {
	for _, p := range l.holdings.Partitions {
		load += n.total * n.shares[p.Partition.Index]
	}
	return load
}

// next is a copy of a lane's holdings, as of its next slot.
func (n *loaded) next(id format.LaneID) *format.Holdings {
	h := *n.lanes[id].holdings
	h.AsOf = format.Position{Epoch: n.epochs[id], Slot: h.AsOf.Slot + 1}
	h.Partitions, h.Moves.Adopted = slices.Clone(h.Partitions), slices.Clone(h.Moves.Adopted)
	return &h
}

func (n *loaded) hold(id format.LaneID, h *format.Holdings) {
	l := n.lanes[id]
	l.holdings, l.nextStep = h, n.now+moveStep
	l.meter.Hold(h)
	l.owner.Hold(id, h)
	l.owner.Measured(id, l.meter.Load(), l.meter.Steady())
}

func (n *loaded) move(id format.LaneID, shed placement.Shed) {
	l, v := n.lanes[id], n.lanes[id].owner.View()
	switch h, arrivals := n.next(id), v.Arrivals(id); {
	case len(arrivals) > 0:
		parcel := n.lanes[arrivals[0].Lane].release.For(id)
		for _, moved := range parcel.Partitions {
			p := moved.State.Partition
			n.moved[p]++
			h.Partitions = append(h.Partitions, format.HeldPartition{Partition: p, LeaderEpoch: int32(n.moved[p])})
		}
		for _, shard := range parcel.Shards {
			h.Shards |= 1 << shard.Shard
		}
		h.Moves.Adopted = append(slices.DeleteFunc(h.Moves.Adopted, func(s format.LaneSlot) bool { return s.Lane == arrivals[0].Lane }), arrivals[0])
		slices.SortFunc(h.Moves.Adopted, func(a, b format.LaneSlot) int { return int(a.Lane - b.Lane) })
		l.meter = placement.NewMeter(h, n.now)
		n.hold(id, h)
	case h.Moves.Outgoing != nil:
		if v.Delivered(id) {
			h.Moves.Outgoing, h.Moves.AlsoTo, l.cargo = nil, nil, fold.Cargo{}
			n.hold(id, h)
		}
	case !l.cargo.Empty():
		h.Partitions = slices.DeleteFunc(h.Partitions, func(p format.HeldPartition) bool { return slices.Contains(l.cargo.Partitions, p.Partition) })
		var parcel format.Parcel
		for _, p := range l.cargo.Partitions {
			parcel.Partitions = append(parcel.Partitions, format.MovedPartition{State: format.PartitionState{Partition: p}})
		}
		for _, shard := range l.cargo.Shards {
			h.Shards, parcel.Shards = h.Shards&^(1<<shard), append(parcel.Shards, format.ShardState{Shard: shard})
		}
		l.release = l.cargo.Release(parcel, l.to)
		h.Moves.Outgoing, h.Moves.AlsoTo = &format.LaneSlot{Lane: l.release.To, At: h.AsOf}, l.release.Destinations()[1:]
		n.releases++
		n.hold(id, h)
	case !shed.None():
		l.cargo, l.to, l.nextStep = l.meter.Choose(shed), shed.To[0], n.now+moveStep
	}
}

func (n *loaded) busy() []*loadedLane {
	return slices.DeleteFunc(slices.Clone(n.lanes), func(l *loadedLane) bool { return l.holdings.Empty() })
}

// wantBusy also checks that they are on different nodes.
func (n *loaded) wantBusy(least, most int) {
	n.Helper()
	owners, loads := map[*testNode]bool{}, []string{}
	for _, l := range n.busy() {
		owners[l.owner], loads = true, append(loads, fmt.Sprintf("%.2f", n.load(l)))
	}
	if busy := len(n.busy()); busy < least || busy > most || len(owners) != busy {
		n.Fatalf("at %v there are %d busy lanes on %d nodes, want %d to %d: %v", n.now, busy, len(owners), least, most, loads)
	}
	n.Logf("at %v, after %d releases: %v", n.now, n.releases, loads)
}

func (n *loaded) wantNoneAbove(worths float64) {
	n.Helper()
	for id, l := range n.lanes {
		if n.load(l) > worths {
			n.Fatalf("at %v lane %d has %.2f lanes' worth", n.now, id, n.load(l))
		}
	}
}

// wantStill runs f, and checks that nothing moves or changes hands meanwhile.
func (n *loaded) wantStill(f func()) {
	n.Helper()
	releases, takeovers := n.releases, n.takeovers
	if f(); n.releases > releases || n.takeovers > takeovers {
		n.Fatalf("by %v, %d releases and %d takeovers", n.now, n.releases-releases, n.takeovers-takeovers)
	}
}

func TestLanesFollowALoadUpAndDownAndAreUsedAgain(t *testing.T) {
	n := newLoaded(t, 10, zipf(512))
	for range 2 {
		n.total = 0.075
		n.pass(retireAfter + time.Minute)
		n.wantBusy(1, 1)
		if takers := n.nodes[0].View().Layout.Takers; len(takers) != 1 || n.lanes[takers[0]].holdings.Empty() {
			t.Fatalf("new topics would go to %v", takers)
		}
		n.total = 7.5
		n.pass(25 * time.Second)
		n.wantBusy(8, 8)
		n.pass(20 * time.Second)
		n.wantNoneAbove(1.35)
	}
	if len(n.lanes) != 8 {
		t.Errorf("%d lanes were opened", len(n.lanes))
	}
	zones := map[string]int{}
	for id, l := range n.lanes {
		if zones[l.owner.self.Zone]++; zones[l.owner.self.Zone] > 3 || l.holdings.Shards == 0 {
			t.Errorf("lane %d has the shards %x, and the zones have %v", id, l.holdings.Shards, zones)
		}
	}
}

func TestANewClusterBeginsWithLanesForALoad(t *testing.T) {
	for nodes, lanes := range map[int]int{1: 1, 6: 6, 24: 4} {
		if layout := newCrewed(t, nodes).withLaneLoad().View().Layout; layout.Lanes != lanes || len(layout.Takers) != lanes {
			t.Errorf("the first topic of %d nodes would go to %+v", nodes, layout)
		}
	}
	if layout := newCrewed(t, 6, 0).withLaneLoad().View().Layout; layout.Lanes != 1 {
		t.Errorf("a quiet cluster's next topic would go to %+v", layout)
	}
}

func TestALoadThatMultipliesIsSpreadByOneRelease(t *testing.T) {
	n := newLoaded(t, 6, zipf(512))
	for range 2 {
		n.total = 0.1
		n.pass(retireAfter + time.Minute)
		n.wantBusy(1, 1)
		releases := n.releases
		n.total, n.carries = 20, 10
		n.pass(3 * time.Second)
		n.wantBusy(6, 6)
		n.wantNoneAbove(3.5)
		if n.pass(time.Minute); n.releases != releases+1 {
			t.Errorf("it took %d releases", n.releases-releases)
		}
	}
}

func TestARestartOfAllNodesKeepsTheLanesAndSpreadsThem(t *testing.T) {
	n := newLoaded(t, 6, zipf(512))
	n.total = 20
	n.pass(time.Minute)
	releases, takeovers := n.releases, n.takeovers
	for _, node := range n.nodes {
		node.stopped = true
	}
	for range 6 {
		n.join()
	}
	n.pass(3 * time.Second)
	n.wantBusy(6, 6)
	if n.pass(retireAfter + time.Minute); n.releases > releases || n.takeovers > takeovers+2*6 {
		t.Errorf("it took %d releases and %d takeovers", n.releases-releases, n.takeovers-takeovers)
	}
}

func TestANodeThatComesBackFirstHandsOverAllItsSurplusAtOnce(t *testing.T) {
	const nodes = 12
	n := newWithCores(t, nodes, 1, zipf(512))
	n.total = 30
	n.pass(time.Minute)
	for _, node := range n.nodes {
		node.stopped = true
	}
	releases := n.releases
	for _, more := range []int{1, 1, nodes - 2} {
		for range more {
			n.join()
		}
		first, share := n.running()[0], nodes/len(n.running())
		var began, ended time.Duration
		for had, end := len(first.claims), n.now+10*time.Second; n.now < end; n.pass(replanInterval) {
			if len(first.claims) >= had {
				began = n.now
			} else if len(first.claims) > share {
				ended = n.now
			}
		}
		if n.wantEvenlyOwned(); ended-began > 3*replanInterval {
			t.Errorf("with %d nodes, it took %v from its first hand-over to its last", len(n.running()), ended-began)
		}
	}
	if n.wantBusy(nodes, nodes); n.releases > releases {
		t.Errorf("it took %d releases", n.releases-releases)
	}
}

func TestNodesThatAreAddedUnderLoadNeitherMergeNorOpenALane(t *testing.T) {
	n := newWithCores(t, 12, 1, zipf(512))
	n.total = 25
	n.pass(time.Minute)
	n.wantBusy(12, 12)
	n.wantStill(func() {
		for range 9 {
			n.join()
		}
		n.pass(retireAfter + time.Minute)
	})
}

func TestWithALaneOnEachNodeTheyAreStillEvenedByLoad(t *testing.T) {
	shares := slices.Repeat([]float64{1.0 / 256}, 256)
	n := newLoaded(t, 4, shares)
	n.total = 20
	n.pass(time.Minute)
	shares[0] = 0.5
	n.pass(time.Minute)
	n.wantBusy(4, 4)
	n.wantNoneAbove(n.total * 0.55)
}

func TestIdlePartitionsOpenNoLane(t *testing.T) {
	n := newLoaded(t, 3, zipf(5120))
	n.total = 0.6
	n.wantStill(func() { n.pass(20 * time.Second) })
}

func TestAQuarterOfKestrelKeepsFourLanesWhileNodesFail(t *testing.T) {
	n := newWithCores(t, 24, 4, zipf(512))
	n.total = 30
	n.pass(30 * time.Second)
	n.wantBusy(4, 4)
	n.pass(time.Minute)
	n.wantNoneAbove(1.1 * n.total / 4)
	releases := n.releases
	for i := range 24 {
		n.nodes[i].stopped = true
		n.join()
		n.pass(3 * time.Second)
	}
	n.pass(5 * time.Second)
	if n.wantBusy(4, 4); n.releases > releases {
		t.Errorf("the failures caused %d moves", n.releases-releases)
	}
}

func TestASurplusLaneRetiresWithoutOverloadingAnother(t *testing.T) {
	n := newLoaded(t, 8, zipf(32)) // the lightest lane comes to have one partition, which fits nowhere else
	n.total = 7.25
	n.pass(time.Minute)
	n.total = 5.5
	for range retireAfter/time.Second + 90 {
		n.pass(time.Second)
		n.wantNoneAbove(1.35)
	}
	n.wantBusy(6, 6)
	n.wantStill(func() { n.pass(5 * time.Minute) })
}

func TestALoadNearALanesWorthOrInBurstsMovesNothing(t *testing.T) {
	n := newLoaded(t, 4, zipf(512))
	for _, load := range []struct{ high, low float64 }{{1.15, 0.8}, {2.9, 0.1}} {
		cycle := func() {
			n.total = load.high
			n.pass(20 * time.Second)
			n.total = load.low
			n.pass(70 * time.Second)
		}
		cycle()
		cycle()
		n.wantBusy(int(load.high)+1, int(load.high)+1)
		n.wantStill(func() {
			for range 5 {
				cycle()
			}
		})
	}
}

func TestALaneThatTheBacklogOfAnOutageOpensIsMergedAgain(t *testing.T) {
	n := newLoaded(t, 2, zipf(512))
	n.total = 0.8
	n.pass(30 * time.Second)
	for _, phase := range []struct {
		total   float64
		silence time.Duration
	}{{0, time.Second}, {1.6, 0}, {0.8, 0}, {0.8, 0}, {0.8, 0}, {0.8, 0}} {
		for _, node := range n.nodes {
			node.local.Store.Silence = phase.silence
		}
		n.total = phase.total
		n.pass(7 * time.Second)
	}
	n.total = 0.7
	n.pass(retireAfter + 30*time.Second)
	n.wantBusy(1, 1)
}

func TestAHugePartitionNeedsOneLane(t *testing.T) {
	n := newLoaded(t, 6, []float64{0.9, 0.025, 0.025, 0.025, 0.025})
	n.total = 5
	n.pass(retireAfter + time.Minute)
	n.wantBusy(2, 2)
	n.wantStill(func() { n.pass(5 * time.Minute) })
}

func TestANodeThatJoinsGetsWorkOnlyIfLanesAreShort(t *testing.T) {
	n := newLoaded(t, 2, zipf(512))
	n.total = 2.8
	n.pass(30 * time.Second)
	n.wantBusy(2, 2)
	n.join()
	n.pass(30 * time.Second)
	n.wantBusy(3, 3)
	n.total = 0.1
	n.pass(retireAfter + time.Minute)
	n.wantStill(func() {
		n.join()
		n.pass(time.Minute)
	})
}

func TestAMildImbalanceMustLastAndASevereOneNeedNot(t *testing.T) {
	for load, patience := range map[int64]time.Duration{16 << 20: 3 * time.Minute, 40 << 20: 2 * time.Second} {
		n := newNetwork(t, 3)
		for i, node := range n.nodes {
			for id, claim := range node.claims {
				node.Hold(id, &format.Holdings{AsOf: claim.Holdings.AsOf, Partitions: make([]format.HeldPartition, 2)})
				node.Measured(id, []int64{load, 10 << 20, 10 << 20}[i], true)
			}
		}
		n.run(patience - time.Second)
		early := n.nodes[0].balance.Shed
		if n.run(2 * time.Second); !early.None() || n.nodes[0].balance.Shed.None() {
			t.Errorf("with a load of %d, it shed %+v before %v and %+v after", load, early, patience, n.nodes[0].balance.Shed)
		}
	}
}

// The lanes are there already, and empty, so no hand-over comes first.
func TestAMoveWaitsAWhileForANodeWhoseStoreIsSlow(t *testing.T) {
	n := newLoaded(t, 2, zipf(64))
	for _, later := range []struct{ latency, within time.Duration }{{0, 3 * time.Second}, {time.Second, farPatience}} {
		n.total = 2
		n.pass(10 * time.Second)
		n.total = 0.1
		n.pass(retireAfter + time.Minute)
		n.wantBusy(1, 1)
		host := n.but(n.busy()[0].owner)[0]
		host.local.Store.Latency = time.Second
		n.total = 2
		n.wantStill(func() { n.pass(farPatience - time.Second) })
		host.local.Store.Latency = later.latency
		n.pass(later.within)
		n.wantBusy(2, 2)
	}
}
