package placement

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
)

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
	for _, c := range []struct{ alive, known, lanes int }{{96, 96, 16}, {90, 106, 16}, {96, 106, 16}, {12, 24, 8}} {
		s := sharing(c.alive, slices.Repeat([]int64{85 << 20}, c.lanes)...)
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

func TestALargeClusterOpensNoLaneForABacklogAndDoesForALastingRise(t *testing.T) {
	for percent, patience := range map[int64]time.Duration{110: backlogsEnd, 130: splitAfter} {
		p, s := new(Planner), sharing(48, slices.Repeat([]int64{percent * rated(usualCores, DefaultLaneLoad) / 100}, 14)...)
		early, _ := s.Layout(planFor(p, s, patience))
		if late, _ := s.Layout(planFor(p, s, time.Second)); early != 14 || late <= 14 {
			t.Errorf("at %d%% of their rating, 14 lanes became %d within %v, and then %d", percent, early, patience, late)
		}
	}
}

func TestAnOwnerThatIsShortOfMemoryMovesNothingToEvenTheLoad(t *testing.T) {
	for _, short := range []bool{false, true} {
		s := sharing(2, 40<<20, 5<<20)
		s.ShortOfMemory = short
		if o := planFor(new(Planner), s, time.Minute); o.Shed.None() != short {
			t.Errorf("short of memory: %v, it sheds %+v", short, o.Shed)
		}
	}
}
