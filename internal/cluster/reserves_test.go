package cluster

import (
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
