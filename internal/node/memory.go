package node

import (
	"context"
	runtimemetrics "runtime/metrics"
	"time"

	"driftlog/internal/archive"
	"driftlog/internal/lane"
)

const (
	// fullPercent of the heap may be live. The rest is room for garbage between collections.
	fullPercent = 80
	// leastTailDivisor keeps enough of the tail for packs of a useful size.
	leastTailDivisor = 6
	// A partition's producers are copied whole for a checkpoint, so they may have only this share of the heap.
	partitionDivisor = 10
	// producerBytes is what an entry takes, at most.
	producerBytes = 91
	// yieldInterval is short because a collection's figure is stale as soon as the tail changes.
	yieldInterval = 100 * time.Millisecond
)

// memory is how --memory is shared out.
type memory struct {
	// heap is where Go's collector starts to work harder. The rest is the program's code, and
	// slack for the collector being late.
	heap int64
	// The others are parts of the heap. What they leave is for segments on their way to the
	// store, producer tables, connections, and garbage. If those need more, the tail gives way.
	tail, inFlight, cold, index, relayed int64
	// groups bounds their records. Like producer tables, they take it from the tail.
	groups int64
}

func (c Config) memory() memory {
	const programBytes = 40 << 20
	heap := (c.MemoryBytes - programBytes) * 9 / 10
	return memory{
		heap: heap, tail: heap * 42 / 100, inFlight: heap * 12 / 100,
		cold: heap * 15 / 100, index: min(heap*3/100, archive.IndexCacheBytes), relayed: heap * 10 / 100,
		groups: heap * 8 / 100,
	}
}

// leaps is how many mirrors may leap at once. Relays and mirrors are seldom busy together: a relay needs an owner.
func (m memory) leaps() int { return max(2, int(m.relayed/lane.LeapBytes)) }

// HeapBytes is the limit to give Go's runtime, so that the process stays within MemoryBytes.
func (c Config) HeapBytes() int64 { return c.memory().heap }

// InflationBytes is the process's limit for batches that are being decompressed.
func (c Config) InflationBytes() int64 { return c.HeapBytes() / 8 }

// tailWithin is what the tail may have while all else on the heap takes so much. Producer tables and
// connections cannot be dropped, but the tail is mostly a cache, so it is what gives way.
func (m memory) tailWithin(otherBytes int64) int64 {
	return min(m.tail, max(m.tail/leastTailDivisor, m.heap*fullPercent/100-otherBytes))
}

// producerRoom is how many producers a partition may know. It is none more once the tail has
// given all it can and producers are much of the reason.
func (m memory) producerRoom(otherBytes int64, producers int) int {
	if m.tailWithin(otherBytes) == m.tail/leastTailDivisor && int64(producers)*producerBytes > m.heap/4 {
		return 0
	}
	return int(m.heap / partitionDivisor / producerBytes)
}

// yieldMemory sizes the tail, and the room for producers, after each garbage collection.
func (n *Node) yieldMemory(ctx context.Context) {
	memory, tail := n.config.memory(), n.lanes.Tail
	samples := []runtimemetrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}}
	for seen := uint64(0); sleep(ctx, yieldInterval); {
		runtimemetrics.Read(samples)
		if cycles, live := samples[0].Value.Uint64(), int64(samples[1].Value.Uint64()); cycles != seen {
			seen = cycles
			otherBytes := live - tail.Bytes()
			tail.Resize(memory.tailWithin(otherBytes))
			room := int64(memory.producerRoom(otherBytes, n.producerEntries()))
			if n.producerRoom.Swap(room) > 0 && room == 0 {
				n.logger.Warn("turning new producers away", "err", lane.ErrTooManyProducers)
			}
		}
	}
}
