package cluster

import (
	"testing"
	"time"

	"driftlog/internal/format"
)

// silence has the store answer none of some nodes for a while, each from a moment of its own.
func (n *network) silence(d time.Duration, nodes ...*testNode) {
	for lasted := time.Duration(0); lasted < d; lasted += TickInterval {
		for i, node := range nodes {
			node.local.Store.Silence, node.noProbes = max(0, lasted-time.Duration(i)*200*time.Millisecond), true
		}
		n.run(TickInterval)
	}
}

func TestAStoreThatKeepsAllNodesWaitingMovesNothingAndAppendsAreRefused(t *testing.T) {
	n := busyNetwork(t, 5, 0, 1, 2, 3, 4)
	for range 3 {
		n.silence(6*time.Second, n.nodes...)
		for id := range format.LaneID(5) {
			if v := n.owner(id).View(); !v.Fitness.Refusing || v.Lane(id).Owner == nil {
				t.Fatalf("lane %d has the owner %v, which is %+v", id, v.Lane(id).Owner, v.Fitness)
			}
		}
		for _, node := range n.nodes {
			node.local.Store.Silence, node.noProbes = 0, false
		}
		n.run(time.Second)
	}
	n.wantTakeovers(0)
}

func TestANodeThatAloneIsKeptWaitingLosesItsLaneWithinASecond(t *testing.T) {
	n := busyNetwork(t, 5, 0, 1, 2, 3, 4)
	n.silence(time.Second, n.nodes[0])
	n.wantEvenlyOwned(n.nodes[1:]...)
}

func TestTheOneNodeThatHasTheStoreTakesEverythingInTheEnd(t *testing.T) {
	n := busyNetwork(t, 5, 0, 1, 2, 3, 4)
	n.silence(15*time.Second, n.nodes[1:]...)
	n.wantEvenlyOwned(n.nodes[0])
}

// answerAfter has one node's puts answered at every tick for a while, each so long after it was sent.
func (n *network) answerAfter(latency, lasting time.Duration, node *testNode) {
	for lasted := time.Duration(0); lasted < lasting; lasted += TickInterval {
		node.local.Store.Silence, node.local.Store.LastClaim = 0, latency
		node.local.Store.Claims++
		n.run(TickInterval)
	}
}

func TestANodeWhoseSilenceEndsInLateAnswersIsSlowAtOnce(t *testing.T) {
	n := busyNetwork(t, 5, 0, 1, 2, 3, 4)
	n.silence(time.Second, n.nodes[0])
	n.answerAfter(1100*time.Millisecond, 250*time.Millisecond, n.nodes[0])
	if is := n.nodes[0].View().Self.Condition; is != format.Slow {
		t.Errorf("it is %v", is)
	}
}

func TestANodeWhoseSilenceEndsInTimelyAnswersIsReadyAtOnce(t *testing.T) {
	n := busyNetwork(t, 5, 0, 1, 2, 3, 4)
	n.silence(time.Second, n.nodes[0])
	n.answerAfter(1100*time.Millisecond, TickInterval, n.nodes[0])
	n.answerAfter(100*time.Millisecond, 2*TickInterval, n.nodes[0])
	if is := n.nodes[0].View().Self.Condition; is != format.Ready {
		t.Errorf("it is %v", is)
	}
}
