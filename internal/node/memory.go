package node

import (
	"context"
	"time"

	"driftlog/internal/admission"
	"driftlog/internal/serve/replica"
	"driftlog/internal/sleep"
)

const (
	// yieldInterval is short because a collection's figure is stale as soon as the tail changes.
	yieldInterval = 100 * time.Millisecond
	// wakingTime lets the tail give way many times, even on a node that is short of processor.
	wakingTime = 3 * time.Second
)

func (c Config) memory() admission.Shares { return admission.SharesOf(c.MemoryBytes) }

// HeapBytes is the limit to give Go's runtime, so that the process stays within MemoryBytes.
func (c Config) HeapBytes() int64 { return c.memory().Heap }

// InflationBytes is the process's limit for batches that are being decompressed.
func (c Config) InflationBytes() int64 { return c.HeapBytes() / 8 }

// rootBytes shares out the room for roots among all the cluster's partitions, since any node may come to own or follow them all.
func (n *Node) rootBytes() int64 {
	var partitions int64
	for _, topic := range n.topics.AllTopics() {
		partitions += int64(topic.Partitions())
	}
	return n.config.memory().Roots / max(partitions, 1)
}

// maxLeaps is how many replicas may leap at once. They borrow the room of forwarded appends, since a leap is brief.
func (c Config) maxLeaps() int { return max(2, int(c.memory().Forwarded/replica.LeapBytes)) }

// yieldMemory shares out the room for producers, and holds the tail and new requests to what the process takes.
func (n *Node) yieldMemory(ctx context.Context) {
	for sleep.For(ctx, yieldInterval) {
		entries := n.owned.LimitProducers(n.heap.Shares.ProducerEntries())
		n.lanes.Tail.Resize(n.heap.Observe(n.machine.MemoryUse(), n.lanes.Tail.TakenBytes(), entries))
	}
}

// isPressed says that fewer requests should be read at once: the runtime cannot keep to its limit, or the
// node has just woken. All that waited for it then comes at once, and sooner than the tail can give way.
func (n *Node) isPressed() bool {
	return n.heap.Over() || time.Since(n.pauses.WokeAt()) < wakingTime
}
