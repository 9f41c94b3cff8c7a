package admission

import "sync/atomic"

// HeapUse is what Go's runtime says of the memory that its limit is about.
type HeapUse struct {
	Collections uint64
	// LiveBytes is as of the last collection. TotalBytes has all that the runtime has not given back.
	LiveBytes, StackBytes, TotalBytes int64
}

// A Heap holds the tail and new requests to what the process takes. One goroutine calls Observe, and any may ask the rest.
type Heap struct {
	Shares Shares

	last        collection
	short, over atomic.Bool
}

// A collection is the garbage collector's, with what it found live beside the tail.
type collection struct {
	number     uint64
	otherBytes int64
}

// Observe returns how much the tail may have, given what it has and the producer entries in the lanes that the node owns.
//
// It counts stacks, as the runtime's limit does. They grow between collections, and no collection frees them.
// It leaves room beforehand for the copies of producer tables, which come and go sooner than a collection can tell of them.
func (h *Heap) Observe(now HeapUse, tailBytes int64, producerEntries int) (maxTailBytes int64) {
	if now.Collections != h.last.number {
		h.last = collection{now.Collections, now.LiveBytes - tailBytes}
	}
	other := h.last.otherBytes + now.StackBytes
	copies := min(producersWorkBytes, int64(producerEntries)*producerBytes*producersCopies)
	h.short.Store(h.Shares.tailWithin(other) <= h.Shares.Tail/leastTailDivisor)
	h.over.Store(now.TotalBytes > h.Shares.Heap)
	return h.Shares.tailWithin(other + copies)
}

// Short reports whether the tail has given way as far as it can.
func (h *Heap) Short() bool { return h.short.Load() }

// Over reports whether the runtime takes more than its limit.
func (h *Heap) Over() bool { return h.over.Load() }
