package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/links"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

func (n *network) failCheckpoints(node *testNode) {
	failing := lane.Checkpoints{}.Written().Trying(n.now)
	node.checkpoints = &failing
}

// wantKeepers counts the nodes that keep up with lane 0.
func (n *network) wantKeepers(want int) {
	n.Helper()
	keepers := slices.DeleteFunc(n.running(), func(node *testNode) bool { return !slices.Contains(node.View().Stale, 0) })
	if len(keepers) != want {
		n.Fatalf("%d nodes keep up with the lane, want %d", len(keepers), want)
	}
}

func TestNodesKeepUpWithALaneForAsLongAsItsCheckpointsFail(t *testing.T) {
	n := newNetwork(t, 4)
	owner, _, _ := n.withPayments()
	n.failCheckpoints(owner)
	n.run(staleMisses*KeepUpInterval - time.Second)
	n.wantKeepers(0)
	n.run(2 * time.Second)
	n.wantKeepers(4)
	owner.checkpoints = nil
	n.run(replanInterval)
	n.wantKeepers(0)
}

func TestANewNodeKeepsUpAtOnceAndGoesOnWithoutTheOwner(t *testing.T) {
	n := newNetwork(t, 3)
	owner, _, _ := n.withPayments()
	n.failCheckpoints(owner)
	n.run(staleMisses*KeepUpInterval + time.Second)
	n.add()
	n.run(2 * links.PingInterval)
	n.wantKeepers(4)
	owner.stopped = true
	n.runWithoutTakeovers(2 * changeOfHands)
	n.wantKeepers(3)
}

func TestOwnersThatComeAndGoWithoutACheckpointMakeALaneStale(t *testing.T) {
	n := newNetwork(t, staleMisses+2)
	n.withPayments()
	for _, node := range n.nodes {
		node.checkpoints = &lane.Checkpoints{}
	}
	for range staleMisses {
		n.wantKeepers(0)
		n.owner(0).stopped = true
		n.run(changeOfHands)
		n.owner(0).Hold(0, &format.Holdings{AsOf: format.Position{Epoch: n.epochs[0], Slot: 1}, Partitions: []format.HeldPartition{{Partition: payments}}})
		n.run(replanInterval)
	}
	n.wantKeepers(2)
}

func TestInALargeClusterAFewKeepUpAndTheReaderIsOne(t *testing.T) {
	n := newNetwork(t, 3*routing.FewReaders)
	owner, _, third := n.withPayments()
	n.failCheckpoints(owner)
	n.run(staleMisses*KeepUpInterval + time.Second)
	n.wantKeepers(routing.FewReaders)
	reader := third.reader(third.View(), third.lane(0), 0)
	if node := n.nodes[reader.Broker]; !slices.Contains(node.View().Stale, 0) {
		t.Fatal("the node that would be named does not keep up")
	}
	if lenders := owner.View().Lenders(0); !slices.Contains(n.nodes[lenders[0].Broker].View().Stale, 0) {
		t.Fatal("the first lender does not keep up")
	}
}
