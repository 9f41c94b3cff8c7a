package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/test/known"
)

const smallRoom, largeRoom = 15 << 20, 145 << 20

// newRoomyNetwork has a node for each room, and no groups yet.
func newRoomyNetwork(t *testing.T, rooms ...int64) *network {
	n := newNetwork(t, len(rooms))
	for i, room := range rooms {
		n.nodes[i].local.RoomBytes = room
	}
	return n
}

// runWithGroups has each lane's owner state an equal part of so many bytes, and shows a visitor every tick.
func (n *network) runWithGroups(d time.Duration, bytes int, visit func()) {
	for end := n.now + d; n.now < end; {
		for _, node := range n.running() {
			node.local.ShardSizes = nil
			for _, lane := range sortedKeys(node.claims) {
				node.local.ShardSizes = append(node.local.ShardSizes, format.ShardSize{Shard: format.Shard(lane), Bytes: int32(bytes / len(n.epochs))})
			}
		}
		if n.run(TickInterval); visit != nil {
			visit()
		}
	}
}

// wantNoRole returns a check that some nodes neither own nor follow any lane.
func (n *network) wantNoRole(nodes ...*testNode) func() {
	return func() {
		n.Helper()
		for _, node := range nodes {
			if slices.ContainsFunc(node.View().Lanes, func(r routing.Route) bool { return r.Role.Action != routing.Ignore }) {
				n.Fatalf("a node with room for %d bytes, which is %v, loads a lane", node.local.RoomBytes, node.View().Self.Condition)
			}
		}
	}
}

func TestANewNodeThatIsTooSmallForTheGroupsLoadsNoLane(t *testing.T) {
	n := newRoomyNetwork(t, largeRoom, largeRoom, largeRoom)
	n.runWithGroups(time.Second, largeRoom, nil)
	small := n.add()
	small.local.RoomBytes = smallRoom
	n.runWithGroups(10*time.Second, largeRoom, n.wantNoRole(small))
	for i, dead := range n.nodes[:2] {
		dead.stopped = true
		n.runWithGroups(10*time.Second, largeRoom, n.wantNoRole(small))
		n.wantEvenlyOwned(n.nodes[i+1 : 3]...)
	}
	if !small.View().LacksRoom {
		t.Error("it does not say why")
	}
}

func TestANodeThatIsTooSmallLeavesALaneWithoutAnOwnerToOtherReaders(t *testing.T) {
	n := newRoomyNetwork(t, largeRoom, largeRoom, largeRoom, smallRoom)
	n.runWithGroups(5*time.Second, largeRoom, nil)
	dead, small := n.nodes[0], n.nodes[3]
	claim := dead.View().Self.Claims[0]
	dead.Hold(claim.Lane, &format.Holdings{AsOf: format.Position{Epoch: claim.Epoch, Slot: 1}, Partitions: []format.HeldPartition{{}}})
	n.runWithGroups(time.Second, largeRoom, nil)
	dead.stopped, n.nodes[1].noReads, n.nodes[2].noReads = true, true, true // so that none takes over
	named := false
	n.runWithGroups(2*time.Second, largeRoom, func() {
		route := small.View().Lane(claim.Lane)
		if named = named || route.Reader != nil; route.Prepare || route.Reader == small.View().Self {
			t.Fatal("it begins a replica")
		}
	})
	if !named {
		t.Error("it names no reader")
	}
}

func TestSmallNodesYieldOnceTheGroupsOutgrowThemAndComeBackWhenThoseFit(t *testing.T) {
	for _, each := range []int{1, 2, 4} {
		n := newRoomyNetwork(t, slices.Concat(slices.Repeat([]int64{largeRoom}, each), slices.Repeat([]int64{smallRoom}, each))...)
		large, small := n.nodes[:each], n.nodes[each:]
		n.runWithGroups(5*time.Second, Overfill*smallRoom, nil)
		n.wantTakeovers(0)

		n.runWithGroups(10*time.Second, Overfill*smallRoom+1<<20, nil)
		n.wantEvenlyOwned(large...)
		n.takeovers = 0
		n.runWithGroups(10*time.Second, smallRoom+1<<20, n.wantNoRole(small...))
		n.wantTakeovers(0)

		n.runWithGroups(20*time.Second, smallRoom, nil)
		n.wantEvenlyOwned()
	}
}

func TestANodeYieldsWhileTheCatalogIsTooLargeForItAndNotForOthers(t *testing.T) {
	n := newRoomyNetwork(t, largeRoom, smallRoom)
	large, small := n.nodes[0], n.nodes[1]
	runWith := func(room int64, owners ...*testNode) {
		t.Helper()
		large.local.RoomForCatalog, small.local.RoomForCatalog = room, room
		n.run(20 * time.Second)
		n.wantEvenlyOwned(owners...)
	}
	runWith(Overfill*smallRoom, large, small)
	runWith(Overfill*smallRoom+1, large)
	n.wantNoRole(small)()
	runWith(smallRoom, large, small)
	runWith(2*Overfill*largeRoom, large, small)
	runWith(largeRoom, large)
	large.stopped = true
	runWith(largeRoom, small)
}

func TestANodeKeepsItsWorkUnlessHalfOfTheNodesCanHoldTheGroups(t *testing.T) {
	for name, rooms := range map[string][]int64{
		"all are small":         {smallRoom, smallRoom, smallRoom},
		"most are small":        {smallRoom, smallRoom, largeRoom},
		"none has enough":       {smallRoom, 2 * smallRoom, 3 * smallRoom},
		"the others do not say": {smallRoom, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n := newRoomyNetwork(t, rooms...)
			n.runWithGroups(10*time.Second, largeRoom, nil)
			n.wantEvenlyOwned()
			n.wantTakeovers(0)
		})
	}
}

func TestANodeThatIsTooSmallServesWhenNoOtherIsLeft(t *testing.T) {
	n := newRoomyNetwork(t, largeRoom, smallRoom)
	n.runWithGroups(10*time.Second, largeRoom, nil)
	n.wantEvenlyOwned(n.nodes[0])
	n.nodes[0].stopped = true
	n.runWithGroups(3*time.Second, largeRoom, nil)
	n.wantEvenlyOwned(n.nodes[1])
}

func TestSmallNodesComeBackWhenThoseThatTheyYieldedToCannotWork(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*testNode){
		"no segment lands": func(node *testNode) { node.noSegments, node.noProbes = true, true },
		"no store":         func(node *testNode) { node.local.Store.Silence, node.noProbes = time.Second, true },
		"no client comes":  func(node *testNode) { node.cut, node.shut = true, true },
	} {
		for _, each := range []int{1, 2} {
			t.Run(fmt.Sprint(name, "/", each), func(t *testing.T) {
				n := newRoomyNetwork(t, slices.Concat(slices.Repeat([]int64{largeRoom}, each), slices.Repeat([]int64{smallRoom}, each))...)
				large, small := n.nodes[:each], n.nodes[each:]
				n.busy = map[format.LaneID]bool{0: true, 1: true, 2: true, 3: true}
				small[0].asked = true
				n.runWithGroups(10*time.Second, largeRoom, nil)
				n.runWithGroups(time.Minute, largeRoom, n.wantNoRole(small...))
				for _, node := range large {
					fail(node)
				}
				n.runWithGroups(10*time.Second, largeRoom, nil)
				n.runWithGroups(time.Minute, largeRoom, func() {
					if condition := small[0].View().Self.Condition; condition != format.Ready {
						t.Fatalf("a small node is %v, and a large one %v", condition, large[0].View().Self.Condition)
					}
				})
				for _, node := range large {
					node.ailments, node.local.Store.Silence = ailments{}, 0
				}
				n.runWithGroups(time.Minute, largeRoom, nil)
				n.wantEvenlyOwned(large...)
			})
		}
	}
}

// If it came back, the middle one would count it as at work, and both would stay.
func TestASmallNodeDoesNotComeBackWhenTheGroupsOutgrowAnotherOneToo(t *testing.T) {
	n := newRoomyNetwork(t, largeRoom/Overfill-1<<20, largeRoom, smallRoom)
	n.runWithGroups(10*time.Second, largeRoom/2, nil)
	n.wantEvenlyOwned(n.nodes[:2]...)
	n.runWithGroups(10*time.Second, largeRoom, n.wantNoRole(n.nodes[2]))
	n.wantEvenlyOwned(n.nodes[1])
}

// loadingWhileCutOff cuts the small nodes from the large ones, and returns for how long they load lanes. The large ones keep those.
func loadingWhileCutOff(t *testing.T, larger, smaller int) (loading time.Duration) {
	n := newRoomyNetwork(t, slices.Concat(slices.Repeat([]int64{largeRoom}, larger), slices.Repeat([]int64{smallRoom}, smaller))...)
	large, small := n.nodes[:larger], n.nodes[larger:]
	n.runWithGroups(10*time.Second, largeRoom, nil)
	for _, a := range small {
		for _, b := range large {
			n.cut(a, b)
		}
	}
	loads := func(node *testNode) bool {
		return slices.ContainsFunc(node.View().Lanes, func(r routing.Route) bool { return r.Role.Action != routing.Ignore || r.Prepare })
	}
	n.runWithGroups(time.Minute, largeRoom, func() {
		if slices.ContainsFunc(small, loads) {
			loading += TickInterval
		}
	})
	n.wantEvenlyOwned(large...)
	return loading
}

func TestANodeThatIsTooSmallLoadsNoLaneWhenItIsCutOff(t *testing.T) {
	for _, small := range []int{1, 2} {
		if loading := loadingWhileCutOff(t, 2, small); loading > 0 {
			t.Errorf("%d small nodes load lanes for %v", small, loading)
		}
	}
}

func TestANodeThatIsTooSmallLoadsNoLaneWhenItIsCutOffFromTheOnlyOther(t *testing.T) {
	if loading := loadingWhileCutOff(t, 1, 1); loading > 0 {
		known.Shows(t, "small-and-cut-off", "it loads lanes for %v", loading)
	}
}

func TestANodeThatIsTooSmallServesWhenAllOthersFreeze(t *testing.T) {
	for name, cutOff := range map[string]bool{"in reach": false, "beyond reach": true} {
		t.Run(name, func(t *testing.T) {
			n := newRoomyNetwork(t, largeRoom, largeRoom, smallRoom)
			n.runWithGroups(10*time.Second, largeRoom, nil)
			large, small := n.nodes[:2], n.nodes[2]
			if cutOff {
				n.cut(small, large[0])
				n.cut(small, large[1])
				n.runWithGroups(10*time.Second, largeRoom, nil)
			}
			large[0].stopped, large[1].stopped = true, true
			n.runWithGroups(3*time.Second, largeRoom, nil)
			n.wantEvenlyOwned(small)
		})
	}
}

// The large ones' heartbeats land, and neither can show the other that it is stuck.
func TestSmallNodesComeBackWhenThoseBeyondTheirReachCommitNothing(t *testing.T) {
	n := newRoomyNetwork(t, largeRoom, largeRoom, smallRoom, smallRoom)
	large, small := n.nodes[:2], n.nodes[2:]
	n.busy = map[format.LaneID]bool{0: true, 1: true, 2: true, 3: true}
	n.runWithGroups(10*time.Second, largeRoom, nil)
	for _, a := range large {
		a.noSegments, a.noProbes = true, true
		for _, b := range small {
			n.cut(a, b)
		}
	}
	n.runWithGroups(10*time.Second, largeRoom, nil)
	n.runWithGroups(20*time.Second, largeRoom, func() {
		for lane := range n.epochs {
			if !slices.ContainsFunc(small, func(node *testNode) bool { return node.View().Lanes[lane].Role.Patience.At(storeLatency) > 0 }) {
				t.Fatalf("no small node would take lane %d", lane)
			}
		}
	})
	clear(n.cuts)
	large[0].ailments, large[1].ailments = ailments{}, ailments{}
	n.runWithGroups(time.Minute, largeRoom, nil)
	n.wantEvenlyOwned(large...)
	n.wantNoRole(small...)()
}

func TestSmallNodesDoNotStayOutForOneThatOwnsNoLaneWhileTheOwnersCommitNothing(t *testing.T) {
	n := newRoomyNetwork(t, largeRoom, largeRoom)
	for _, room := range []int64{largeRoom, smallRoom, smallRoom} {
		n.add().local.RoomBytes = room
	}
	large, small := n.nodes[:3], n.nodes[3:]
	n.busy = map[format.LaneID]bool{0: true, 1: true}
	n.runWithGroups(10*time.Second, largeRoom, nil)
	for _, a := range large {
		for _, b := range small {
			n.cut(a, b)
		}
	}
	n.runWithGroups(10*time.Second, largeRoom, n.wantNoRole(small...))
	for _, node := range large {
		node.noSegments, node.noProbes = true, true
	}
	n.runWithGroups(10*time.Second, largeRoom, nil)
	for lane := range n.epochs {
		if !slices.ContainsFunc(small, func(node *testNode) bool { return node.View().Lanes[lane].Role.Patience.At(storeLatency) > 0 }) {
			t.Errorf("no small node would take lane %d", lane)
		}
	}
}
