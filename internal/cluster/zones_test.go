package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
)

// newZoned deals the nodes into three zones, in no order but for the owners.
func newZoned(t *testing.T, nodes, lanes int) *crewed {
	zones := make([]int, nodes)
	for i := range zones {
		zones[i] = i % 3
	}
	free := zones[lanes:]
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
	n := newCrewed(t, 0)
	for _, zone := range zones {
		n.add().self.Zone = fmt.Sprint(zone)
	}
	n.open(slices.Repeat([]int64{40 << 20}, lanes))
	return n
}

// wantShape takes how many members each crew has in its owner's zone, and then in the others.
func (n *crewed) wantShape(want ...int) {
	n.Helper()
	for lane, route := range n.nodes[0].View().Lanes {
		got := make([]int, 3)
		for _, m := range route.Crew {
			got[(3+m.Zone[0]-route.Owner.Zone[0])%3]++
		}
		if !slices.Equal(got, want) {
			n.Errorf("lane %d has %v members in its owner's zone and the others, want %v", lane, got, want)
		}
	}
}

func TestACrewIsSpreadOverTheZonesWithAnOddMemberInItsOwners(t *testing.T) {
	t.Parallel()
	newZoned(t, 9, 3).wantShape(0, 1, 1)
	newZoned(t, 12, 3).wantShape(1, 1, 1)
	newZoned(t, 15, 3).wantShape(2, 1, 1)
	newZoned(t, 9, 1).wantShape(2, 3, 3) // there are no others to be had
}

func TestAGrowingCrewTakesTheZonesInTurn(t *testing.T) {
	k, got := &crew{zone: "a"}, ""
	for range maxMembers {
		best := slices.MaxFunc([]string{"a", "b", "c"}, func(a, b string) int { return k.want(a, k.members) - k.want(b, k.members) })
		k.members, got = append(k.members, member{zone: best}), got+best
	}
	if got != "bcaabcabc" {
		t.Errorf("it takes members in zones %s", got)
	}
}

func TestNodesThatComeBackTakeTheSeatsThatTheirZonesHad(t *testing.T) {
	t.Parallel()
	n := newZoned(t, 15, 3)
	var zones []string
	for lane, route := range n.nodes[0].View().Lanes {
		lost := route.Crew[slices.IndexFunc(route.Crew, func(m *format.Statement) bool { return m.Zone == fmt.Sprint((lane+1)%3) })]
		n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.self.ID == lost.ID })].stopped = true
		zones = append(zones, lost.Zone)
	}
	n.pass(2 * time.Second)
	for _, zone := range slices.Backward(zones) {
		n.add().self.Zone = zone
		n.pass(2 * time.Second)
	}
	n.wantShape(2, 1, 1)
}

func TestTheMemberThatChangesCrewsIsOneThatNoZoneMisses(t *testing.T) {
	t.Parallel()
	n := newZoned(t, 18, 3)
	n.nodes[0].Measured(0, 20<<20, true)
	n.pass(2 * reseatAfter)
	crew := n.nodes[0].View().Lanes[0].Crew
	if len(crew) != 3 || crew[0].Zone == crew[1].Zone || crew[1].Zone == crew[2].Zone || crew[0].Zone == crew[2].Zone {
		t.Errorf("the crew that has shrunk is %+v", crew)
	}
}
