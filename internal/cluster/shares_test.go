package cluster

import (
	"math"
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
	}{{0.5, 1, 1}, {1.5, 2, 1}, {2.5, 3, 2}, {12, 4, 4}, {24, 6, 6}, {90, 8, 8}, {12, 4, 4}, {3.5, 4, 2}, {0.5, 1, 1}} {
		n.total = step.total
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
	n.pass(2 * time.Minute)
	n.wantBusy(14, 14)
	n.wantBill(14)
}

// Two of twelve even lanes split, which by itself leaves ten owners near to being full.
func TestLanesThatOpenRelieveEveryOwnerThatIsOverItsRating(t *testing.T) {
	n := newWithCores(t, 20, 4, zipf(512))
	n.total = 106
	n.pass(5 * time.Minute)
	n.wantBusy(12, 12)
	n.total = 122 // Kestrel
	n.pass(90 * time.Second)
	n.wantBusy(14, 14)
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
	for nodes, lanes := range map[int]int{1: 1, 2: 1, 3: 2, 4: 2, 5: 5, 12: 12, 24: 6} {
		s := placement.Snapshot{Settings: placement.Settings{LaneLoad: placement.DefaultLaneLoad}, Alive: nodes, Known: nodes, Cores: 2, Carries: placement.Carries(2)}
		if _, takers := s.Layout(placement.Orders{}); len(takers) != lanes {
			t.Errorf("the first topic of %d nodes would go to %v", nodes, takers)
		}
	}
}
