package node

import (
	"context"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// fullPercent of the heap may be live. The rest is room for garbage between collections.
	fullPercent = 80
	// leastTailDivisor keeps enough of the tail for packs of a useful size.
	leastTailDivisor = 6
	// yieldInterval is short because a collection's figure is stale as soon as the tail changes.
	yieldInterval = 100 * time.Millisecond
)

// tailWithin is what the tail may have while all else on the heap takes so much. Producer tables and
// connections cannot be dropped, but the tail is mostly a cache, so it is what gives way.
func (m memory) tailWithin(otherBytes int64) int64 {
	return min(m.tail, max(m.tail/leastTailDivisor, m.heap*fullPercent/100-otherBytes))
}

// yieldMemory sizes the tail after each garbage collection.
func (n *Node) yieldMemory(ctx context.Context) {
	memory, tail := n.config.memory(), n.lanes.Tail
	samples := []runtimemetrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}}
	for seen := uint64(0); sleep(ctx, yieldInterval); {
		runtimemetrics.Read(samples)
		if cycles, live := samples[0].Value.Uint64(), int64(samples[1].Value.Uint64()); cycles != seen {
			seen = cycles
			tail.Resize(memory.tailWithin(live - tail.Bytes()))
		}
	}
}
