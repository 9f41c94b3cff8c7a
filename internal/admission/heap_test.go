package admission

import "testing"

func TestTheTailGivesWayToStacksWithoutACollection(t *testing.T) {
	shares := SharesOf(128 << 20)
	heap, now := Heap{Shares: shares}, HeapUse{Collections: 1, LiveBytes: shares.Heap * 30 / 100}
	if tail := heap.Observe(now, 0, 0); tail != shares.Tail {
		t.Fatalf("with no stacks the tail may have %d bytes of %d", tail, shares.Tail)
	}
	now.StackBytes = shares.Heap * 30 / 100
	if tail := heap.Observe(now, 0, 0); now.LiveBytes+now.StackBytes+tail > shares.Heap*fullPercent/100 {
		t.Errorf("the tail may have %d bytes, beside %+v in a heap of %d", tail, now, shares.Heap)
	}
}

// The figures are those of a node of 128 MiB under a flood of new producers, between two checkpoints.
func TestTheTailLeavesRoomForCopiesOfProducerTablesBeforeTheyAreMade(t *testing.T) {
	const producers, others, checkpointAndSpills = 100_000, 24 << 20, 25 << 20
	shares := SharesOf(128 << 20)
	heap := Heap{Shares: shares}
	if tail := heap.Observe(HeapUse{Collections: 1, LiveBytes: others}, 0, producers); others+checkpointAndSpills+tail > shares.Heap*fullPercent/100 {
		t.Errorf("the tail may have %d bytes of a heap of %d", tail, shares.Heap)
	}
	if heap.Observe(HeapUse{Collections: 2, LiveBytes: others + 10<<20}, 0, producers); heap.Short() {
		t.Error("room that is only kept free makes it short of memory")
	}
	if tail := heap.Observe(HeapUse{Collections: 3, LiveBytes: others}, 0, 0); tail != shares.Tail {
		t.Errorf("with no producers the tail may have %d bytes of %d", tail, shares.Tail)
	}
}

// So a node can tell by another's stated room whether that has a share for the catalog.
func TestACatalogThatFillsANodesShareAsksForThatNodesRoom(t *testing.T) {
	small, large := SharesOf(128<<20), SharesOf(64<<30)
	if room := small.RoomFor(int(large.Catalog)); room < large.Groups*99/100 || room > large.Groups*101/100 {
		t.Errorf("it asks for %d bytes, and that node has %d", room, large.Groups)
	}
}
