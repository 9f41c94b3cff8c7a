package cluster

import (
	"math"
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/placement"
)

// wantBill checks the shares that the owners of busy lanes may spend, all told.
func (n *loaded) wantBill(shares float64) {
	n.Helper()
	var all float64
	for _, l := range n.busy() {
		all += l.owner.View().Shares
	}
	if math.Abs(all-shares) > 0.01 {
		n.Fatalf("at %v the owners may spend %.2f shares, want %v", n.now, all, shares)
	}
}

func TestHalfAsManyLanesSpendTheSameBillUntilTheirOwnersAreFull(t *testing.T) {
	n := newWithCores(t, 8, 2, zipf(512))
	for _, step := range []struct {
		total, shares float64
		lanes         int
	}{{0.5, 1, 1}, {1.5, 2, 1}, {2.5, 3, 2}, {12, 4, 4}, {26, 6, 6}, {90, 8, 8}, {9, 4, 4}, {3.5, 4, 2}, {0.5, 1, 1}} {
		n.total, n.full = step.total, max(step.total, 24)/4/0.7 // from 24 up, four owners would be taxed
		n.pass(retireAfter + time.Minute)
		n.wantBusy(step.lanes, step.lanes)
		n.wantBill(step.shares)
	}
}

func TestOwnersThatAreOverrunGetALaneEach(t *testing.T) {
	n := newWithCores(t, 8, 2, zipf(512))
	n.total = 12
	n.pass(time.Minute)
	n.total, n.carries = 16, 2 // which is far less than they were taken to carry
	n.pass(10 * time.Second)
	n.wantBusy(8, 8)
	n.pass(time.Minute)
	n.wantStill(func() { n.pass(2 * retireAfter) })
}

func TestFailuresMergeNoLanesThatHaveTwoShares(t *testing.T) {
	n := newWithCores(t, 6, 2, zipf(512))
	n.total = 8
	n.pass(retireAfter + time.Minute)
	n.wantBusy(3, 3)
	releases := n.releases
	for i := 0; i < 12; i += 2 {
		n.nodes[i].stopped, n.nodes[i+1].stopped = true, true
		n.pass(10 * time.Second)
		n.join()
		n.join()
		n.pass(10 * time.Second)
	}
	if n.wantBusy(3, 3); n.releases > releases {
		t.Errorf("the failures caused %d moves", n.releases-releases)
	}
}

func TestOverrunOwnersShowThatALargeClusterNeedsMoreLanes(t *testing.T) {
	n := newWithCores(t, 20, 4, zipf(512))
	n.total, n.carries = 120, 11.5 // Kestrel, on owners that are full at 57,000 batches a second
	n.pass(time.Minute)
	n.wantBusy(13, 15)
	n.wantNoneAbove(n.carries)
	n.wantBill(float64(len(n.busy())))
}

// Two of twelve even lanes split, which by itself leaves ten owners near to being full.
func TestLanesThatOpenRelieveEveryOwnerThatIsOverItsRating(t *testing.T) {
	n := newWithCores(t, 20, 4, zipf(512))
	n.total, n.full = 113, 12.3
	n.pass(5 * time.Minute)
	n.wantBusy(12, 12)
	n.total = 130
	n.pass(90 * time.Second)
	n.wantBusy(14, 15)
	n.wantNoneAbove(1.12 * n.total / 14)
	n.wantStill(func() { n.pass(2 * retireAfter) })
}

func TestAStrainedOwnerOpensNoLaneInAQuarterOfKestrel(t *testing.T) {
	n := newWithCores(t, 24, 4, zipf(512))
	n.total = 30
	n.pass(time.Minute)
	n.carries = 5
	n.pass(10 * time.Second)
	n.carries = 0
	n.pass(30 * time.Second)
	n.wantBusy(4, 4)
	n.wantBill(4)
}

// newNearlyFull has room under its ceiling for a fifth lane, and a load that four are only just rated for. Its owners are taxed.
func newNearlyFull(t *testing.T) *loaded {
	n := newWithCores(t, 28, 2, slices.Repeat([]float64{1.0 / 64}, 64))
	n.total, n.full = 18.1, 6.4
	n.pass(30 * time.Second)
	n.wantBusy(4, 4)
	n.retries, n.carries = true, n.full
	return n
}

func TestAStarvedOwnerAndItsBacklogMoveNoPartitionButDemandDoes(t *testing.T) {
	n := newNearlyFull(t)
	releases := n.releases
	n.starved = map[*testNode]float64{n.lanes[0].owner: 2}
	n.pass(20 * time.Second)
	n.starved = nil
	if n.pass(50 * time.Second); n.releases > releases || n.lanes[0].backlog > 0.01 {
		t.Fatalf("%d releases, and a backlog of %.1f", n.releases-releases, n.lanes[0].backlog)
	}
	n.total = 22.4
	n.pass(8 * time.Second)
	n.wantBusy(5, 5)
}

func TestTheBacklogOfAnOutageOrATakeoverMovesNoPartition(t *testing.T) {
	n := newNearlyFull(t)
	releases := n.releases
	n.carries = 0.01
	for _, node := range n.nodes {
		node.local.Store.Throttling = true
	}
	n.pass(10 * time.Second)
	for _, node := range n.nodes {
		node.local.Store.Throttling = false
	}
	n.carries = n.full
	n.pass(40 * time.Second)
	n.lanes[0].owner.stopped, n.lanes[0].backlog = true, n.load(n.lanes[0])*float64(2*time.Second/meterStep)
	if n.pass(20 * time.Second); n.releases > releases {
		t.Errorf("%d releases", n.releases-releases)
	}
}

func TestAnOwnerWithProcessorToSpareKeepsUpToTwiceItsRating(t *testing.T) {
	n := newWithCores(t, 4, 2, zipf(512))
	n.total, n.full = 6, 14
	n.pass(20 * time.Second)
	n.wantBusy(2, 2)
	n.total = 12
	n.pass(time.Minute)
	n.wantBusy(2, 2)
	n.full = 9
	n.pass(8 * time.Second)
	n.wantBusy(3, 3)
	n.total, n.full = 30, 100
	n.pass(8 * time.Second)
	n.wantBusy(4, 4)
}

func TestOneSpareLaneInFiveIsKeptForTwentyMinutes(t *testing.T) {
	n := newWithCores(t, 6, 2, slices.Repeat([]float64{1.0 / 20}, 20))
	n.total, n.full = 21, 7.5
	n.pass(time.Minute)
	n.wantBusy(5, 5)
	n.total = 16
	n.wantStill(func() { n.pass(10 * retireAfter) })
	n.pass(2 * retireAfter)
	n.wantBusy(4, 4)
}

func TestNodesThatStopRaiseNoCeiling(t *testing.T) {
	n := newWithCores(t, 20, 1, zipf(64))
	n.total = 7
	n.pass(20 * time.Second)
	n.wantBusy(4, 4)
	releases := n.releases
	for _, node := range slices.DeleteFunc(n.running(), func(node *testNode) bool { return len(node.claims) > 0 })[:2] {
		node.Leave()
		n.pass(time.Second)
		node.stopped = true
	}
	if n.pass(20 * time.Second); n.releases > releases {
		t.Errorf("%d releases", n.releases-releases)
	}
}

func TestBesideAnEarlierReleaseNoLaneIsMergedThatItWouldOpenAgain(t *testing.T) {
	n := newLoaded(t, 10, zipf(512))
	n.total = 100
	n.pass(time.Minute)
	n.total = 12
	n.pass(retireAfter + time.Minute)
	n.wantBusy(10, 10)
}

// One of an earlier release plans for a lane a share, and would split what the others merge.
func TestWithANodeThatStatesNoLoadEachShareHasALane(t *testing.T) {
	n := newWithCores(t, 3, 2, zipf(512))
	n.total, n.cores = 3.5, 0
	n.join()
	n.pass(time.Minute)
	n.wantBusy(4, 4)
	n.wantStill(func() { n.pass(retireAfter + time.Minute) })
}

func TestOnlyAFewNewNodesBeginWithHalfTheirLanes(t *testing.T) {
	for nodes, lanes := range map[int]int{1: 1, 2: 1, 3: 3, 4: 2, 5: 5, 12: 12, 24: 5} {
		s := placement.Snapshot{Settings: placement.Settings{LaneLoad: placement.DefaultLaneLoad}, Alive: nodes, Known: nodes, Cores: 2, Carries: placement.Carries(2)}
		if _, takers := s.Layout(placement.Orders{}); len(takers) != lanes {
			t.Errorf("the first topic of %d nodes would go to %v", nodes, takers)
		}
	}
}
