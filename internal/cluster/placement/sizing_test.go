package placement

import "testing"

func withCores(cores float64) *Snapshot {
	return &Snapshot{Settings: Settings{LaneLoad: DefaultLaneLoad}, Cores: cores, Carries: Carries(cores)}
}

func TestTheSizesThatTheDocumentsGive(t *testing.T) {
	const event = 2120 // 1 KB in a batch of its own, as a Meter counts it
	for _, c := range []struct {
		events               int64
		nodes                int
		cores                float64
		lanes, shares, first int
	}{
		{3_000, 3, 2, 1, 1, 3},
		{30_000, 4, 2, 2, 4, 2},
		{150_000, 8, 2, 7, 7, 8},
		{150_000, 12, 4, 4, 4, 12},
		{150_000, 16, 4, 4, 4, 4},
		{150_000, 24, 4, 4, 4, 5},
		{600_000, 48, 4, 13, 13, 10},
		{600_000, 64, 4, 13, 13, 13},
		{615_000, 64, 4, 13, 13, 13}, // so a fourteenth is merged again
		{600_000, 96, 4, 13, 13, 19},
		{600_000, 32, 8, 9, 9, 9},
		{6_000_000, 640, 4, 127, 127, 128},
		{6_000_000, 320, 8, 85, 85, 85},
	} {
		s := withCores(c.cores)
		s.Alive, s.Known = c.nodes, c.nodes
		if lanes, shares := s.size(demand{c.events * event, c.events * event}, c.nodes, s.ceiling()); lanes != c.lanes || shares != c.shares || s.firstLanes() != c.first {
			t.Errorf("%+v: %d lanes spend %d shares, and a new cluster has %d", c, lanes, shares, s.firstLanes())
		}
	}
}

func TestStrainOpensLanesOnlyInASmallClusterOrWhileCrewsStayFull(t *testing.T) {
	s, load := withCores(4), int64(300<<20)
	s.Carries = DefaultLaneLoad
	for nodes, want := range map[int]int{6: 6, 12: 12, 24: 4, 48: 8, 96: 16} {
		if lanes, _ := s.size(demand{load, load}, nodes, Ceiling(nodes)); lanes != want {
			t.Errorf("%d nodes open %d lanes, want %d", nodes, lanes, want)
		}
	}
}

func TestMoreLoadOrMoreNodesNeverMeanFewerLanesAndSpareNodesCostNothing(t *testing.T) {
	for _, cores := range []float64{2, 2.5, 4, 32} {
		s := withCores(cores)
		for load := int64(1 << 20); load < 100<<30; load += load / 8 {
			for nodes := 1; nodes < 1000; nodes++ {
				lanes, shares := s.size(demand{load, load}, nodes, Ceiling(nodes))
				busier, dearer := s.size(demand{load + load/8, load + load/8}, nodes, Ceiling(nodes))
				larger, more := s.size(demand{load, load}, nodes+1, Ceiling(nodes+1))
				enough := max(shares, min(divideUp(load, DefaultLaneLoad), sharesPerLane*speedShares)) < nodes
				spare := shares < nodes && more != shares || enough && larger != lanes
				if lanes > shares || shares > nodes || busier < lanes || dearer < shares || larger < lanes || more < shares || spare {
					t.Fatalf("%d B/s on %d nodes of %v cores: %d lanes and %d shares; with more load %d and %d; with another node %d and %d",
						load, nodes, cores, lanes, shares, busier, dearer, larger, more)
				}
			}
		}
	}
}

// Those are very small nodes, and any beside an earlier release, which plans in this way too.
func TestNodesThatStateNoLoadHaveALaneForEachWorthUpToTheCeiling(t *testing.T) {
	for _, cores := range []float64{0, 0.25, 1} {
		s := withCores(cores)
		for load := int64(1 << 20); load < 100<<30; load += load / 8 {
			for nodes := 1; nodes < 1000; nodes++ {
				want := max(min(divideUp(load, DefaultLaneLoad), Ceiling(nodes)), min(divideUp(load, s.rated()), nodes))
				if lanes, shares := s.size(demand{load, load}, nodes, Ceiling(nodes)); lanes != want || shares != want {
					t.Fatalf("%d B/s on %d nodes of %v cores: %d lanes and %d shares, want %d", load, nodes, cores, lanes, shares, want)
				}
			}
		}
	}
}
