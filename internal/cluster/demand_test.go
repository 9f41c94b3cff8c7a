package cluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// A loaded network has partitions with traffic, which its lanes meter and move as an [Ownership] does.
type loaded struct {
	*network
	*rand.Rand
	lanes []*loadedLane
	// shares are the partitions' parts of total, which is in lanes' worths.
	shares []float64
	total  float64
	// carries is the most that a node takes in, if set. With more it is strained.
	carries float64
	// entries is how much of a node's room for producers each partition takes.
	entries float64
	// moved counts each partition's moves, and releases those of all.
	moved    map[format.Partition]int
	releases int
}

type loadedLane struct {
	holdings *format.Holdings
	meter    *Meter
	owner    *testNode
	// cargo is being moved, and the next step is due at nextStep.
	cargo    fold.Cargo
	to       format.LaneID
	nextStep time.Duration
}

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
	t.Parallel()
	n := &loaded{
		network: &network{T: t, cuts: map[[2]format.NodeID]bool{}}, Rand: rand.New(rand.NewPCG(1, 2)),
		shares: shares, moved: map[format.Partition]int{},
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
	node.local = Local{LaneLoad: DefaultLaneLoad, WriteVersion: format.Newest}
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
	case Ignore:
		node.SetWarm(id, format.NoEpoch)
	case Follow:
		node.SetWarm(id, role.Epoch)
	case HandOver, Abandon:
		node.Disown(id)
	case Watch, Take:
		if n.owner(id) == nil {
			n.epochs[id]++
			n.takeovers++
			l.owner, l.holdings = node, n.next(id)
			l.meter = NewMeter(l.holdings, n.now)
			node.Own(id, l.holdings)
		}
	case Keep:
		n.traffic(id)
		if n.now >= l.nextStep {
			n.move(id, role.Shed)
		}
	}
}

func (n *loaded) traffic(id format.LaneID) {
	l, segment := n.lanes[id], &format.Segment{}
	offered, taken := n.load(l), 1.0
	if n.carries > 0 && offered > n.carries {
		taken = n.carries / offered
	}
	percent := int64(100 * n.entries * float64(len(l.holdings.Partitions)))
	l.owner.local.Owned = append(l.owner.local.Owned, lane.Signs{Lane: id, Strained: taken < 1, ProducersPercent: percent})
	if n.now%MeterInterval != 0 {
		return
	}
	noise := 0.95 + n.Float64()/10
	for _, p := range l.holdings.Partitions {
		bytes := n.shares[p.Partition.Index] * n.total * taken * noise * DefaultLaneLoad
		segment.Runs = append(segment.Runs, format.Run{Partition: p.Partition, Bytes: int32(bytes)})
	}
	l.meter.Add(segment)
	l.meter.Roll(n.now)
	l.owner.Metered(id, l.meter)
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
	l.owner.Metered(id, l.meter)
}

func (n *loaded) move(id format.LaneID, shed Shed) {
	l, v := n.lanes[id], n.lanes[id].owner.View()
	switch h, arrivals := n.next(id), v.Arrivals(id); {
	case len(arrivals) > 0:
		cargo := n.lanes[arrivals[0].Lane].cargo
		for _, p := range cargo.Partitions {
			n.moved[p]++
			h.Partitions = append(h.Partitions, format.HeldPartition{Partition: p, LeaderEpoch: int32(n.moved[p])})
		}
		for _, shard := range cargo.Shards {
			h.Shards |= 1 << shard
		}
		h.Moves.Adopted = append(slices.DeleteFunc(h.Moves.Adopted, func(s format.LaneSlot) bool { return s.Lane == arrivals[0].Lane }), arrivals[0])
		slices.SortFunc(h.Moves.Adopted, func(a, b format.LaneSlot) int { return int(a.Lane - b.Lane) })
		l.meter = NewMeter(h, n.now)
		n.hold(id, h)
	case h.Moves.Outgoing != nil:
		if v.Delivered(id) {
			h.Moves.Outgoing, l.cargo = nil, fold.Cargo{}
			n.hold(id, h)
		}
	case !l.cargo.Empty():
		h.Partitions = slices.DeleteFunc(h.Partitions, func(p format.HeldPartition) bool { return slices.Contains(l.cargo.Partitions, p.Partition) })
		for _, shard := range l.cargo.Shards {
			h.Shards &^= 1 << shard
		}
		h.Moves.Outgoing = &format.LaneSlot{Lane: l.to, At: h.AsOf}
		n.releases++
		n.hold(id, h)
	case shed != Shed{}:
		l.cargo, l.to, l.nextStep = l.meter.Choose(shed), shed.To, n.now+moveStep
		l.owner.SetShedding(id, l.meter.Shedding(l.to, l.cargo))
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

func TestALargeClusterKeepsALaneForEveryFewNodes(t *testing.T) {
	n := newLoaded(t, 21, zipf(512))
	n.total = 0.075
	n.pass(30 * time.Second)
	n.wantBusy(4, 4)
	releases := n.releases
	n.nodes[20].stopped = true
	n.pass(retireAfter / 2)
	n.join()
	n.pass(retireAfter + time.Minute)
	if n.wantBusy(4, 4); n.releases > releases {
		t.Errorf("a node's absence caused %d moves", n.releases-releases)
	}
	if layout := newCrewed(t, 21).withLaneLoad().View().Layout; layout.Lanes != 4 || len(layout.Takers) != 4 {
		t.Errorf("a new cluster's first topic would go to %+v", layout)
	}
}

func TestKestrelKeepsSixteenLanesWhileNodesFail(t *testing.T) {
	n := newLoaded(t, 24, zipf(512))
	n.total = 15.3
	n.pass(30 * time.Second)
	n.wantBusy(16, 17)
	n.pass(time.Minute)
	n.wantNoneAbove(1.35)
	releases := n.releases
	for i := range 24 {
		n.nodes[i].stopped = true
		n.join()
		n.pass(3 * time.Second)
	}
	n.pass(5 * time.Second)
	if n.wantBusy(16, 17); n.releases > releases {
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

func TestTheBacklogOfAnOutageOpensNoLane(t *testing.T) {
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
	n.wantBusy(1, 1)
}

func TestAHugePartitionNeedsOneLane(t *testing.T) {
	n := newLoaded(t, 6, []float64{0.9, 0.025, 0.025, 0.025, 0.025})
	n.total = 5
	n.pass(time.Minute)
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

func TestSmallNodesGetMoreLanesAndKeepThem(t *testing.T) {
	n := newLoaded(t, 6, zipf(512))
	n.total, n.carries = 1.6, 0.7
	n.pass(time.Minute)
	n.wantBusy(3, 4)
	n.wantNoneAbove(n.carries)
	n.pass(3 * time.Minute)
	n.wantStill(func() { n.pass(5 * time.Minute) })
}

func TestAStoreThatThrottlesOpensNoLane(t *testing.T) {
	n := newLoaded(t, 3, zipf(512))
	for _, node := range n.nodes {
		node.local.Store.Throttling = true
	}
	n.total, n.carries = 0.9, 0.7
	n.wantStill(func() { n.pass(time.Minute) })
}

func TestProducersThatFillAnOwnersMemoryOpenLanes(t *testing.T) {
	n := newLoaded(t, 8, zipf(512))
	n.total, n.entries = 0.1, 3.5/512
	n.pass(time.Minute)
	n.wantBusy(5, 5)
	for id, l := range n.lanes {
		if full := n.entries * float64(len(l.holdings.Partitions)); full > 1 {
			t.Errorf("lane %d's producers take %.2f of their room", id, full)
		}
	}
}

func TestAtTheOldestWriteVersionEachNodeHasALane(t *testing.T) {
	n := newLoaded(t, 3, zipf(512))
	for _, node := range n.nodes {
		node.local.WriteVersion, node.local.CatalogSlots = format.Oldest, 1
	}
	n.total = 0.1
	n.pass(time.Minute)
	n.wantBusy(3, 3)
}

func TestAnOwnerThatIsLateUnderANewLoadAsksForAnotherLane(t *testing.T) {
	n := newPaced(t, 4)
	owner := n.owner(0)
	for _, node := range n.nodes {
		node.local.LaneLoad = DefaultLaneLoad
	}
	n.load, n.drags[owner] = DefaultLaneLoad/2, drag{crawls: true}
	n.play(10 * time.Second)
	if carried := owner.scale(0).carried; carried >= n.load {
		t.Errorf("under a load of %d, it takes itself to carry %d", n.load, carried)
	}
}
