package cluster

import (
	"testing"
	"time"

	"driftlog/internal/format"
)

// cutWhileAppending is a silence in which segments wait. It ends with an answer to some small write, and large ones go on failing.
func (n *network) cutWhileAppending(d time.Duration, nodes ...*testNode) {
	for _, node := range nodes {
		node.noSegments = true
	}
	n.silence(d, nodes...)
	for _, node := range nodes {
		node.local.Store.Silence = 0
	}
}

func (n *network) wantCondition(node *testNode, want format.Condition) {
	n.Helper()
	if is := node.View().Self.Condition; is != want {
		n.Fatalf("at %v it is %v, and not %v", n.now, is, want)
	}
}

func TestANodeThatLostItsLaneInASilenceHasNoneUntilItsProbePasses(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	sick := n.owner(0)
	n.cutWhileAppending(2*time.Second, sick)
	n.wantIdleFor(sick, time.Minute)
	n.wantCondition(sick, format.Stuck)
	sick.ailments = ailments{}
	n.run(5 * time.Second)
	n.wantEvenlyOwned()
}

// No node's link may be able to put so much in a probe's time.
func TestANodeOwesNoLargerProbeForALargeSegment(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	sick := n.owner(0)
	sick.waitingBytes = 8 << 20
	n.cutWhileAppending(2*time.Second, sick)
	for range time.Second / TickInterval {
		n.run(TickInterval)
		if probe := sick.fitness.Verdict().Probe; probe.Bytes > 0 {
			if n.wantCondition(sick, format.Stuck); probe.Bytes > 64<<10 {
				t.Errorf("it owes a probe of %d bytes", probe.Bytes)
			}
			return
		}
	}
	t.Error("it owes no probe")
}

func TestRepeatedCutsFromTheStoreCostANodeOneProbeEachAndNoWait(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	node := n.owner(0)
	for range 5 {
		n.cutWhileAppending(4*time.Second, node)
		node.ailments = ailments{}
		n.run(6 * TickInterval)
		if n.wantCondition(node, format.Ready); node.fitness.InDoubt() {
			t.Fatal("a cut is held against it")
		}
		n.run(10 * time.Second)
		n.wantEvenlyOwned()
	}
}

func TestANodeOwesNoProbeAfterACutThatStoppedItsReadsToo(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	node := n.owner(0)
	node.noSegments = true
	n.silence(2*time.Second, node)
	node.local.Store.Silence, node.local.Store.ReadSilence = 4*time.Second, 4*time.Second
	n.run(TickInterval)
	node.local.Store.Silence, node.local.Store.ReadSilence = 0, 0
	n.run(time.Second)
	n.wantCondition(node, format.Ready)
}

func TestNoNodeOwesAProbeAfterAnOutageForAll(t *testing.T) {
	n := busyNetwork(t, 3, 0, 1, 2)
	n.cutWhileAppending(20*time.Second, n.nodes...)
	n.run(2 * TickInterval)
	for _, node := range n.nodes {
		if n.wantCondition(node, format.Ready); node.View().Fitness.Stuck {
			t.Fatal("it is stuck")
		}
	}
}

func TestANodeThatOwesAProbeServesWhenItIsTheLastStanding(t *testing.T) {
	n := busyNetwork(t, 2, 0, 1)
	sick, other := n.owner(0), n.owner(1)
	n.cutWhileAppending(2*time.Second, sick)
	n.run(time.Second)
	n.wantCondition(sick, format.Stuck)
	other.stopped = true
	n.run(10 * time.Second)
	n.wantEvenlyOwned(sick)
}

func TestANodeThatOwesAProbeIsStillSlowAtOnceIfItsAnswersAreLate(t *testing.T) {
	n := busyNetwork(t, 5, 0, 1, 2, 3, 4)
	n.cutWhileAppending(2*time.Second, n.nodes[0])
	n.answerAfter(1100*time.Millisecond, 250*time.Millisecond, n.nodes[0])
	n.wantCondition(n.nodes[0], format.Slow)
}
