package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

// settledNetwork has had the time to learn how punctual its nodes are.
func settledNetwork(t *testing.T, nodes int) (n *network, owner, standby *testNode) {
	n = newNetwork(t, nodes)
	n.run(5 * time.Second)
	owner = n.owner(0)
	for _, node := range n.nodes {
		if node.id == owner.claims[0].Standby {
			standby = node
		}
	}
	return n, owner, standby
}

func (n *network) stall(d time.Duration, nodes ...*testNode) {
	for _, stopped := range []bool{true, false} {
		for _, node := range nodes {
			node.stopped = stopped
		}
		if stopped {
			n.run(d)
		}
	}
}

// untilTaken freezes an owner.
func (n *network) untilTaken(owner *testNode) time.Duration {
	began := n.now
	for owner.stopped = true; n.owner(0) == nil; n.run(TickInterval) {
		if n.now-began > 3*time.Second {
			n.Fatal("the lane was not taken")
		}
	}
	return n.now - began
}

func TestAPunctualOwnerThatFallsSilentLosesItsLaneWithinThreePings(t *testing.T) {
	for _, nodes := range []int{3, 6, 22} {
		n, owner, standby := settledNetwork(t, nodes)
		if took := n.untilTaken(owner); took > 3*links.PingInterval || n.owner(0) != standby {
			t.Errorf("among %d it took %v", nodes, took)
		}
	}
}

func TestAnOwnerGetsLongerForAWhileAfterItOrItsStandbyHasStalled(t *testing.T) {
	const hiccup, stall = 100 * time.Millisecond, 250 * time.Millisecond
	for name, pick := range map[string]func(owner, standby *testNode) *testNode{
		"owner":   func(owner, _ *testNode) *testNode { return owner },
		"standby": func(_, standby *testNode) *testNode { return standby },
	} {
		t.Run(name, func(t *testing.T) {
			n, owner, standby := settledNetwork(t, 4)
			for range 4 { // at each point between two pings
				n.stall(hiccup, pick(owner, standby))
				n.run(time.Second + TickInterval)
			}
			n.run(10 * time.Second)
			n.stall(stall, owner)
			n.run(5 * time.Minute)
			n.wantTakeovers(0)
			if took := n.untilTaken(owner); took > 3*links.PingInterval {
				t.Errorf("long afterwards it took %v", took)
			}
		})
	}
}

func TestNodesThatStallTogetherSuspectNobody(t *testing.T) {
	for stall := TickInterval; stall < 2*time.Second; stall += 3 * TickInterval {
		n, owner, _ := settledNetwork(t, 4)
		n.stall(stall, n.nodes...)
		n.stall(links.PingInterval, owner) // it is the last to get a processor again
		n.run(2 * time.Second)
		n.wantTakeovers(0)
	}
}

func TestAnOwnerThatAnyNeighbourHearsIsNotSuspected(t *testing.T) {
	n, owner, standby := settledNetwork(t, 5)
	others := n.but(owner)
	for _, node := range others {
		if node == standby || len(n.cuts) < 2*2 {
			n.cut(owner, node)
		}
	}
	n.run(10 * time.Second)
	n.wantTakeovers(0)
}

func TestOneStalledNeighbourOfManyDoesNotHoldUpATakeover(t *testing.T) {
	n, owner, standby := settledNetwork(t, 22)
	stalled := n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool {
		return node.links.Has(owner.id) && node != standby && !node.links.Has(standby.id)
	})]
	// It goes on pinging the others, and seems to hear the owner.
	began := n.now
	for owner.stopped = true; n.owner(0) == nil && n.now-began < time.Second; n.run(TickInterval) {
		stalled.Received(owner.id, links.Message{Echo: n.now, Arrived: n.now})
	}
	if took := n.now - began; took > links.Silence || n.owner(0) != standby {
		t.Errorf("it took %v", took)
	}
}

func TestAnOwnerOfManyThatOneNeighbourTrulyHearsKeepsItsLane(t *testing.T) {
	n, owner, standby := settledNetwork(t, 22)
	last := n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.links.Has(owner.id) && node != standby })]
	for _, node := range n.but(owner) {
		if node != last {
			n.cut(owner, node)
		}
	}
	n.run(10 * time.Second)
	n.wantTakeovers(0)
}

func TestAStandbyHearsThatItsOwnerIsMissedBeforeItTakesTheLane(t *testing.T) {
	n, owner, standby := settledNetwork(t, 4)
	missed := standby.View().Lane(0).Role.Missed
	if missed {
		t.Fatal("a punctual owner is missed")
	}
	for owner.stopped = true; n.owner(0) == nil; n.run(TickInterval) {
		missed = missed || standby.View().Lane(0).Role.Missed
	}
	if !missed {
		t.Error("it never heard so")
	}
}

func TestAnOwnerWhoseSegmentsStillComeIsNotSuspected(t *testing.T) {
	n, owner, standby := settledNetwork(t, 4)
	owner.stopped = true // as if only its pings were stuck
	for range time.Second / TickInterval {
		standby.Offered(owner.id)
		n.run(TickInterval)
	}
	n.wantTakeovers(0)
}

func TestTheLaneOfAnOwnerThatIsHeardButHearsNobodyIsWatched(t *testing.T) {
	n, owner, standby := settledNetwork(t, 4)
	for _, node := range n.but(owner) {
		n.cuts[[2]format.NodeID{node.id, owner.id}] = true
	}
	n.run(links.Silence + 2*TickInterval)
	if role := standby.View().Lane(0).Role; role.Action != routing.Watch || role.Patience != ShortPatience {
		t.Errorf("its standby's role is %+v", role)
	}
}

func TestAFormerStandbyStandsInUntilTheNewOneIsWarm(t *testing.T) {
	for _, warms := range []bool{false, true} {
		n, owner, former := settledNetwork(t, 4)
		next := n.but(owner)[slices.IndexFunc(n.but(owner), func(node *testNode) bool { return node != former })]
		next.noReads, owner.claims[0].Standby, owner.dirty = true, next.id, true
		n.run(time.Second)
		if role := owner.View().Lane(0).Role; role.Standby != next.id || role.Second != former.id || !former.View().Lane(0).Role.StandsBy() {
			t.Fatalf("the owner's role is %+v", role)
		}
		heir := former
		if warms {
			next.noReads, heir = false, next
			if n.run(time.Second); owner.View().Lane(0).Role.Second != 0 || former.View().Lane(0).Role.Action != routing.Ignore {
				t.Error("it still stands in")
			}
		}
		if took := n.untilTaken(owner); took > 3*links.PingInterval || n.owner(0) != heir {
			t.Errorf("if the new one warms (%v), the lane goes to %v after %v", warms, n.owner(0).id, took)
		}
	}
}

func TestOfTwoNodesNeitherSuspectsTheOther(t *testing.T) {
	n, owner, standby := settledNetwork(t, 2)
	n.cut(owner, standby)
	n.run(10 * time.Second)
	n.wantTakeovers(0)
}
