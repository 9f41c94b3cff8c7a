package admission

import "testing"

func TestTheTailGivesWayToStacksWithoutACollection(t *testing.T) {
	shares := SharesOf(128 << 20)
	heap, now := NewLedger(128<<20), HeapUse{Collections: 1, LiveBytes: shares.Heap * 30 / 100}
	if tail := heap.Observe(now, 0, 0); tail != shares.Tail {
		t.Fatalf("with no stacks the tail may have %d bytes of %d", tail, shares.Tail)
	}
	now.StackBytes = shares.Heap * 30 / 100
	if tail := heap.Observe(now, 0, 0); now.LiveBytes+now.StackBytes+tail > shares.Heap*fullPercent/100 {
		t.Errorf("the tail may have %d bytes, beside %+v in a heap of %d", tail, now, shares.Heap)
	}
}

func TestTheTailAndTheAccountsGiveWayToClientsWithoutACollection(t *testing.T) {
	l, clients := NewLedger(128<<20), int64(0)
	l.Track("clients", func() int64 { return clients })
	use := HeapUse{Collections: 1, LiveBytes: l.Shares.Heap * 30 / 100}
	l.Observe(use, 0, 0)
	clients = l.Shares.Heap * 30 / 100
	tail := l.Observe(use, 0, 0)
	if use.LiveBytes+clients+tail > l.Shares.Heap*fullPercent/100 {
		t.Errorf("the tail may have %d bytes of a heap of %d", tail, l.Shares.Heap)
	}
	use = HeapUse{Collections: 2, LiveBytes: use.LiveBytes + clients}
	if after := l.Observe(use, 0, 0); after != tail {
		t.Errorf("a collection that finds the same bytes takes the tail from %d to %d", tail, after)
	}
	clients *= 2
	l.Observe(use, 0, 0)
	if fill(l.Seeks); l.Seeks.InUse() > l.Shares.Seeks/assuredDivisor {
		t.Errorf("an account has %d bytes of a heap that clients have filled", l.Seeks.InUse())
	}
}

// The figures are those of a node of 128 MiB under a flood of new producers, between two checkpoints.
func TestTheTailLeavesRoomForCopiesOfProducerTablesBeforeTheyAreMade(t *testing.T) {
	const producers, others, checkpointAndSpills = 100_000, 24 << 20, 25 << 20
	shares := SharesOf(128 << 20)
	heap := NewLedger(128 << 20)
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
