package placement

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
)

func TestTheCeilingGoesByTheNodesAlone(t *testing.T) {
	for nodes, want := range map[int]int{0: 1, 1: 1, 8: 8, 12: 12, 16: 8, 20: 4, 24: 4, 93: 16, 96: 16, 98: 16, 960: 160} {
		if got := Ceiling(nodes); got != want {
			t.Errorf("%d nodes open %d lanes, want %d", nodes, got, want)
		}
	}
}

// sharing is a cluster whose first nodes each own a lane with some load, as the first sees it.
func sharing(nodes int, loads ...int64) *Snapshot {
	s := &Snapshot{Settings: Settings{LaneLoad: DefaultLaneLoad}, Self: 1, Ready: true, Alive: nodes, Known: nodes}
	for i := range nodes {
		s.Nodes = append(s.Nodes, Node{ID: format.NodeID(i + 1), Settled: true})
	}
	for i, load := range loads {
		claim := format.Claim{Lane: format.LaneID(i), Load: load, Steady: true, Holdings: &format.Holdings{Partitions: make([]format.HeldPartition, 32)}}
		s.Lanes = append(s.Lanes, Lane{Claim: claim, Owner: s.Nodes[i].ID, Held: true, Mine: i == 0})
	}
	return s
}

// planFor returns the last orders.
func planFor(p *Planner, s *Snapshot, d time.Duration) (o Orders) {
	for end := s.Now + d; s.Now < end; s.Now += 100 * time.Millisecond {
		o = p.Plan(s)
	}
	return o
}

func TestALargeClusterOpensNoLaneBecauseNodesHaveFailed(t *testing.T) {
	for _, c := range []struct{ alive, known, lanes int }{{96, 96, 16}, {90, 106, 16}, {96, 106, 16}, {12, 24, 4}} {
		s := sharing(c.alive, slices.Repeat([]int64{80 << 20}, c.lanes)...)
		s.Known = c.known
		o := planFor(new(Planner), s, 3*time.Minute)
		if lanes, takers := s.Layout(o); lanes != c.lanes || len(takers) != c.lanes || !o.Shed.None() {
			t.Errorf("%+v: it wants %d lanes, of which %d busy, and sheds %+v", c, lanes, len(takers), o.Shed)
		}
	}
}

func TestAFirstTopicKeepsItsLanesForAsLongAsAPeakWould(t *testing.T) {
	p, s := new(Planner), sharing(3)
	planFor(p, s, time.Hour)
	s.Lanes, s.Self = sharing(3, 0, 0, 0).Lanes, 3
	s.Lanes[0].Mine, s.Lanes[2].Mine = false, true
	if o := planFor(p, s, retireAfter-time.Second); !o.Shed.None() {
		t.Errorf("too soon, it sheds %+v", o.Shed)
	}
	if o := planFor(p, s, 2*time.Second); !o.Shed.Merges() {
		t.Errorf("after being quiet, it sheds %+v", o.Shed)
	}
}

func TestALaneThatHasGivenItsPartitionsAwayGetsNoNewOnes(t *testing.T) {
	s := sharing(3, 0, 0, 0)
	s.Lanes[0].Holdings, s.Lanes[1].Holdings = &format.Holdings{Shards: 1}, &format.Holdings{Shards: 2}
	s.Lanes[2].Holdings.Moves.Adopted = []format.LaneSlot{{Lane: 0}}
	if _, takers := s.Layout(Orders{}); !slices.Equal(takers, []format.LaneID{1, 2}) {
		t.Errorf("new partitions go to %v", takers)
	}
}
