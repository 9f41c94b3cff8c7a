package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
)

// newRow has one row of equal lanes, and has had time to find a reserve.
func newRow(t *testing.T, nodes int) *crewed {
	t.Parallel()
	n := newCrewed(t, nodes, slices.Repeat([]int64{40 << 20}, lanesPerReserve)...)
	n.pass(unseatAfter)
	return n
}

func (n *crewed) standbyOf(lane format.LaneID) *testNode {
	owner := n.nodes[lane]
	return n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.id == owner.View().Lanes[lane].Role.Standby })]
}

func (n *crewed) wantReserve() *testNode {
	n.Helper()
	reserve := n.standbyOf(0)
	for lane := range format.LaneID(lanesPerReserve) {
		if n.standbyOf(lane) != reserve || reserve.self.Seat.Taken {
			n.Fatalf("lane %d's standby is not the row's reserve", lane)
		}
	}
	return reserve
}

func (n *crewed) wantMembersToStandBy() {
	n.Helper()
	for lane := range format.LaneID(lanesPerReserve) {
		if seat := n.standbyOf(lane).self.Seat; !seat.Taken || seat.Lane != lane {
			n.Fatalf("lane %d's standby is not one of its members", lane)
		}
	}
}

func (n *crewed) seats() (seats []format.Seat) {
	for _, node := range n.nodes {
		seats = append(seats, node.self.Seat)
	}
	return seats
}

func TestAReserveTakesALaneOverAndNoSeatChanges(t *testing.T) {
	n := newRow(t, 21)
	n.wantMembers(4, 4, 4, 4)
	reserve, before, owner := n.wantReserve(), n.seats(), n.nodes[0]
	holdings := *owner.View().Lanes[0].Holdings
	holdings.AsOf.Epoch++
	owner.stopped, n.nodes[0], n.nodes[slices.Index(n.nodes, reserve)] = true, reserve, owner
	n.pass(time.Second)
	reserve.Own(0, &holdings)
	n.pass(unseatAfter - time.Second)
	if n.wantMembersToStandBy(); !slices.Equal(n.seats(), before) {
		t.Fatalf("the seats were %v, and are %v", before, n.seats())
	}

	newcomer := n.add()
	n.pass(2 * time.Second)
	if n.wantMembers(4, 4, 4, 4); n.wantReserve() != newcomer {
		t.Error("the next node to come is not the next reserve")
	}
}

func TestAMemberBecomesTheReserveIfNoNodeComes(t *testing.T) {
	n := newRow(t, 21)
	n.wantReserve().stopped = true
	n.pass(unseatAfter - time.Second)
	n.wantMembersToStandBy()
	n.pass(3 * time.Second)
	n.wantReserve()
	n.wantMembers(3, 4, 4, 4)
}

func TestTheLastRowsReserveStandsByForTheOddLanesToo(t *testing.T) {
	t.Parallel()
	n := newCrewed(t, 24, slices.Repeat([]int64{40 << 20}, lanesPerReserve+1)...)
	if n.pass(unseatAfter); n.wantReserve() != n.standbyOf(lanesPerReserve) {
		t.Error("a member stands by for the fifth lane")
	}
}

func TestNoReserveIsKeptWhileOwnersWouldHaveToServeClients(t *testing.T) {
	n := newRow(t, 16)
	n.wantMembers(3, 3, 3, 3)
	n.wantMembersToStandBy()
}

func TestAReserveWhoseLinkIsSlowTakesASeat(t *testing.T) {
	n := newRow(t, 21)
	reserve := n.wantReserve()
	n.roundTrip = func(a, b *testNode) time.Duration {
		if a == reserve || b == reserve {
			return 200 * time.Millisecond
		}
		return time.Millisecond
	}
	n.pass(4 * time.Second)
	n.wantMembersToStandBy()
}

func TestAReserveThatIsShortOfMemoryTakesASeat(t *testing.T) {
	n := newRow(t, 21)
	n.wantReserve().local.ShortOfMemory = true
	n.pass(time.Second)
	n.wantMembersToStandBy()
}

func TestALaneWhoseCrewIsInOneZoneHasAStandbyOutsideIt(t *testing.T) {
	t.Parallel()
	const lanes = 6
	n := newCrewed(t, 0)
	for i := range 2 * lanes {
		n.add().self.Zone = fmt.Sprint(oneIf(i%3 == 1)) // too few are in the second for each crew to have one
	}
	n.open(slices.Repeat([]int64{40 << 20}, lanes))
	inOneZone := 0
	for lane := range format.LaneID(lanes) {
		owner := n.nodes[lane]
		if inOneZone += oneIf(owner.View().Lanes[lane].Crew[0].Zone == owner.self.Zone); n.standbyOf(lane).self.Zone == owner.self.Zone {
			t.Errorf("lane %d's standby is in its owner's zone", lane)
		}
	}
	if inOneZone == 0 {
		t.Error("no crew is in one zone, so nothing is tested")
	}
}

func TestAStandbyIsInAnotherZoneThanItsOwnerAndStaysPut(t *testing.T) {
	t.Parallel()
	n := newCrewed(t, 0)
	for i := range 42 {
		n.add().self.Zone = fmt.Sprint(i % 3)
	}
	n.open(slices.Repeat([]int64{40 << 20}, 2*lanesPerReserve))
	n.pass(unseatAfter)
	var standbys []*testNode
	for lane := range format.LaneID(2 * lanesPerReserve) {
		standbys = append(standbys, n.standbyOf(lane))
	}
	for range 40 {
		n.pass(TickInterval)
		for lane, standby := range standbys {
			if standby.self.Zone == n.nodes[lane].self.Zone || n.standbyOf(format.LaneID(lane)) != standby {
				t.Fatalf("lane %d's standby is in its owner's zone, or has changed", lane)
			}
		}
	}
}
