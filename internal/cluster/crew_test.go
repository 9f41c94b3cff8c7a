package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

const crewPartitions = 64

// crewed is a network in which the first few nodes each own a lane with partitions, and the others are free.
type crewed struct {
	*network
	loads []int64
	// unfed are the nodes that get no feed.
	unfed map[*testNode]bool
}

func newCrewed(t *testing.T, nodes int, loads ...int64) *crewed {
	n := &crewed{&network{T: t, cuts: map[[2]format.NodeID]bool{}}, loads, map[*testNode]bool{}}
	for range nodes {
		n.add()
	}
	n.open(loads)
	return n
}

func (n *crewed) open(loads []int64) {
	n.loads = loads
	n.pass(time.Second)
	for lane := range format.LaneID(len(loads)) {
		holdings := &format.Holdings{}
		for i := range int32(crewPartitions) {
			holdings.Partitions = append(holdings.Partitions, format.HeldPartition{Partition: format.Partition{Topic: format.TopicID(lane), Index: i}})
		}
		n.nodes[lane].Own(lane, holdings)
		n.nodes[lane].Measured(lane, loads[lane], true)
	}
	n.pass(reseatAfter + 3*time.Second)
}

// pass lets time go by with no takeover and no move.
func (n *crewed) pass(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += TickInterval {
		for _, node := range n.running() {
			node.local.Store.Latency = storeLatency
			for lane := range format.LaneID(len(n.loads)) {
				node.SetFed(lane, node.View().InCrew(lane) && !n.unfed[node] && !n.nodes[lane].stopped)
			}
			n.deliver(node, node.Tick(n.now, node.local))
		}
	}
}

// withLaneLoad returns a node whose lanes follow the load.
func (n *crewed) withLaneLoad() *testNode {
	n.nodes[0].local.LaneLoad = placement.DefaultLaneLoad
	n.pass(time.Second)
	return n.nodes[0]
}

func (n *crewed) wantMembers(want ...int) {
	n.Helper()
	for _, node := range n.running() {
		var got []int
		for _, route := range node.View().Lanes {
			got = append(got, len(route.Crew))
		}
		if !slices.Equal(got, want) {
			n.Fatalf("the crews have %v members, want %v", got, want)
		}
	}
}

func TestFreeNodesTakeSeatsInProportionToTheLoad(t *testing.T) {
	n := newCrewed(t, 12, 60<<20, 40<<20, 20<<20)
	n.wantMembers(5, 3, 1)
	for lane, owner := range n.nodes[:3] {
		standby := owner.View().Lanes[lane].Role.Standby
		if !slices.ContainsFunc(owner.View().Lanes[lane].Crew, func(m *format.Statement) bool { return m.ID == standby }) {
			t.Errorf("lane %d's standby is not one of its members", lane)
		}
	}
	n.nodes[0].Measured(0, 20<<20, true)
	n.nodes[2].Measured(2, 60<<20, true)
	n.pass(reseatAfter - time.Second)
	n.wantMembers(5, 3, 1)
	n.pass(3 * time.Second)
	n.wantMembers(1, 3, 5)
}

func TestNoMemberLeavesAFullOwnerBecauseLessGetsThrough(t *testing.T) {
	n := newCrewed(t, 6, 40<<20, 40<<20)
	n.wantMembers(2, 2)
	n.nodes[0].local.Owned = []lane.Signs{{HoldsBack: true, Checkpointed: true}}
	n.nodes[0].Measured(0, 10<<20, true)
	n.pass(2 * reseatAfter)
	n.wantMembers(2, 2)
	n.nodes[0].local.Owned = nil
	n.pass(2 * reseatAfter)
	n.wantMembers(1, 3)
}

func TestACrewThatLosesMembersGetsOneFromAnotherAtOnce(t *testing.T) {
	n := newCrewed(t, 12, 40<<20, 40<<20)
	n.wantMembers(5, 5)
	stop := func() {
		view := n.nodes[0].View().Lanes[0]
		i := slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.self.ID == view.Crew[0].ID })
		n.nodes[i].stopped = true
		n.pass(2 * time.Second)
	}
	stop()
	n.wantMembers(4, 5) // a move would gain nothing
	stop()
	stop()
	n.wantMembers(3, 4)
}

func TestALaneThatOpensAMomentLaterGetsItsMembersAtOnce(t *testing.T) {
	n := newCrewed(t, 10, 40<<20)
	n.loads = append(n.loads, 40<<20)
	holdings := &format.Holdings{Partitions: []format.HeldPartition{{Partition: format.Partition{Topic: 1}}}}
	n.nodes[1].Own(1, holdings)
	n.nodes[1].Measured(1, 40<<20, true)
	n.pass(time.Second)
	n.wantMembers(4, 4)
}

func TestAMemberLeavesTheMapsOnlyForATroubleOfItsOwn(t *testing.T) {
	const alone, shared, news = 500 * time.Millisecond, 2400 * time.Millisecond, 2 * replanInterval
	n := newCrewed(t, 5, 1<<20)
	n.unfed[n.nodes[4]] = true
	n.pass(alone + news)
	n.wantMembers(3)

	n.nodes[0].local.Owned = []lane.Signs{{HoldsBack: true, Checkpointed: true}}
	for _, node := range n.nodes {
		n.unfed[node] = true
	}
	n.pass(time.Minute)
	n.wantMembers(3)

	// Under an owner that is well, they must have lost their way to it, and its clients had better go there.
	n.nodes[0].local.Owned = nil
	n.pass(2*time.Second + shared + news)
	n.wantMembers(0)

	clear(n.unfed)
	n.pass(news)
	n.nodes[0].stopped = true
	n.pass(10 * time.Second)
	if n.wantMembers(4); n.nodes[1].View().Awaited {
		t.Error("clients that have members to go to are kept waiting")
	}
}

// leaders are the broker ids that each of many clients is told for each partition of the first lane.
func leaders(v *routing.View, zone string) (all [][]int32) {
	for key := range uint64(1000) {
		m, told := v.Map(routing.Client{Key: key, Zone: zone}), []int32{}
		for i := range int32(crewPartitions) {
			leader, _ := m.Leader(format.Partition{Index: i})
			told = append(told, leader.Broker)
		}
		all = append(all, told)
	}
	return all
}

func TestMapsSpreadEachPartitionOverTheMembersAndAllNodesAgree(t *testing.T) {
	n := newCrewed(t, 9, 1<<20)
	before, clients := leaders(n.nodes[0].View(), ""), map[int32]int{}
	for _, told := range before {
		clients[told[0]]++
		if nodes := slices.Compact(slices.Sorted(slices.Values(told))); len(nodes) != routing.ClientConnections || nodes[0] == 0 {
			t.Fatalf("a client is sent to %v", nodes)
		}
	}
	for broker, count := range clients {
		if mean := len(before) / 8; count < mean*3/4 || count > mean*5/4 {
			t.Errorf("node %d has %d of one partition's clients", broker, count)
		}
	}
	if !slices.EqualFunc(before, leaders(n.nodes[5].View(), ""), slices.Equal) {
		t.Error("two nodes make different maps")
	}

	n.nodes[8].stopped = true
	n.pass(time.Second)
	for key, told := range leaders(n.nodes[0].View(), "") {
		if slices.Contains(told, 8) || !slices.Contains(before[key], 8) && !slices.Equal(told, before[key]) {
			t.Fatalf("node 8 has gone, and a map changed from %v to %v", before[key], told)
		}
	}
}

func TestANodesDeputiesAreTheOtherMembersOrElseTheOwner(t *testing.T) {
	n := newCrewed(t, 3, 1<<20)
	want := func(asked int, want ...int32) {
		t.Helper()
		var got []int32
		for _, deputy := range n.nodes[asked].View().Deputies(0) {
			got = append(got, deputy.Broker)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("node %d has deputies %v, want %v", asked, got, want)
		}
	}
	want(0, 1, 2)
	want(1, 2)
	n.nodes[2].stopped = true
	n.pass(time.Second)
	want(1, 0)
	n.nodes[1].stopped = true
	n.pass(time.Second)
	want(0)
}

func TestAClientStaysInItsZoneIfTheCrewHasANodeThere(t *testing.T) {
	n := newCrewed(t, 5, 1<<20)
	view := n.nodes[0].View()
	for i, m := range view.Lanes[0].Crew {
		m.Zone = []string{"a", "b"}[i%2]
	}
	for zone, want := range map[string][]int32{"a": {1, 3}, "b": {2, 4}, "c": {1, 2, 3, 4}} {
		if got := slices.Compact(slices.Sorted(slices.Values(slices.Concat(leaders(view, zone)...)))); !slices.Equal(got, want) {
			t.Errorf("clients in zone %s are sent to %v", zone, got)
		}
	}
}
