package node

import (
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/pause"
	"driftlog/internal/store/driver"
)

func TestTheTailGivesWayToStacksWithoutACollection(t *testing.T) {
	n, last := assembleDeafNode(t, driver.NewMemory()), collection{}
	memory := n.config.memory()
	now := MemoryUse{Collections: 1, LiveBytes: memory.heap * 30 / 100}
	if n.yieldTo(now, &last); n.lanes.Tail.MaxBytes() != memory.tail {
		t.Fatalf("with no stacks the tail may have %d bytes of %d", n.lanes.Tail.MaxBytes(), memory.tail)
	}
	now.StackBytes = memory.heap * 30 / 100
	if n.yieldTo(now, &last); now.LiveBytes+now.StackBytes+n.lanes.Tail.MaxBytes() > memory.heap*fullPercent/100 {
		t.Errorf("the tail may have %d bytes, beside %+v in a heap of %d", n.lanes.Tail.MaxBytes(), now, memory.heap)
	}
}

// The figures are those of a node of 128 MiB under a flood of new producers, between two checkpoints.
func TestTheTailLeavesRoomForCopiesOfProducerTablesBeforeTheyAreMade(t *testing.T) {
	const producers, others, checkpointAndSpills = 100_000, 24 << 20, 25 << 20
	n, last := assembleDeafNode(t, driver.NewMemory()), collection{}
	n.config.MemoryBytes = 128 << 20
	memory := n.config.memory()
	n.yieldTo(MemoryUse{Collections: 1, LiveBytes: others, producers: producers}, &last)
	if tail := n.lanes.Tail.MaxBytes(); others+checkpointAndSpills+tail > memory.heap*fullPercent/100 {
		t.Errorf("the tail may have %d bytes of a heap of %d", tail, memory.heap)
	}
	if n.yieldTo(MemoryUse{Collections: 2, LiveBytes: others + 10<<20, producers: producers}, &last); n.shortOfMemory.Load() {
		t.Error("room that is only kept free makes it short of memory")
	}
	if n.yieldTo(MemoryUse{Collections: 3, LiveBytes: others}, &last); n.lanes.Tail.MaxBytes() != memory.tail {
		t.Errorf("with no producers the tail may have %d bytes of %d", n.lanes.Tail.MaxBytes(), memory.tail)
	}
}

// So a node can tell by another's stated room whether that has a share for the catalog.
func TestACatalogThatFillsANodesShareAsksForThatNodesRoom(t *testing.T) {
	small, large := Config{MemoryBytes: 128 << 20}.memory(), Config{MemoryBytes: 64 << 30}.memory()
	if room := small.roomFor(int(large.catalog)); room < large.groups*99/100 || room > large.groups*101/100 {
		t.Errorf("it asks for %d bytes, and that node has %d", room, large.groups)
	}
}

func TestANodeIsPressedWhileItsRuntimeIsOverItsLimit(t *testing.T) {
	n, last := assembleDeafNode(t, driver.NewMemory()), collection{}
	n.pauses = nil // a starved test is no pause
	for _, over := range []int64{0, 1, 0} {
		if n.yieldTo(MemoryUse{TotalBytes: n.config.HeapBytes() + over}, &last); n.isPressed() != (over > 0) {
			t.Errorf("%d bytes over, it is pressed: %v", over, n.isPressed())
		}
	}
}

func TestANodeIsPressedFromTheMomentThatItWakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{pauses: pause.NewWatch(time.Now)}
		if n.isPressed() {
			t.Error("it is pressed before any pause")
		}
		time.Sleep(time.Minute)
		for woke := time.Now(); time.Since(woke) < 2*wakingTime; time.Sleep(yieldInterval) {
			if n.isPressed() != (time.Since(woke) < wakingTime) {
				t.Fatalf("%v after it woke, it is pressed: %v", time.Since(woke), n.isPressed())
			}
		}
	})
}
