package node

import (
	"context"
	runtimemetrics "runtime/metrics"
	"time"

	"golang.org/x/sync/semaphore"

	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/laneio"
	"driftlog/internal/serve/replica"
)

const (
	// fullPercent of the heap may be live objects and stacks. The rest is room for garbage between collections.
	fullPercent = 80
	// leastTailDivisor keeps enough of the tail for packs of a useful size.
	leastTailDivisor = 6
	// producersDivisor is the share of the heap for the producers of the lanes that a node owns. They may
	// overshoot to twice that, and those of the lanes that it follows take about as much again.
	producersDivisor = 8
	// producerBytes is what an entry takes, at most.
	producerBytes = 99
	// producersWorkBytes is for the copies that a checkpoint's part and a round of spills make, however small the heap.
	producersWorkBytes = 32 << 20
	// producersCopies is how many copies of the tables there can be at once: a checkpoint's, a round of spills', and one that grows.
	producersCopies = 3
	// maxPassBytes has a map of fifteen million keys.
	maxPassBytes = 512 << 20
	// yieldInterval is short because a collection's figure is stale as soon as the tail changes.
	yieldInterval = 100 * time.Millisecond
	// wakingTime lets the tail give way many times, even on a node that is short of processor.
	wakingTime = 3 * time.Second
)

// memory is how --memory is shared out.
type memory struct {
	// heap is where Go's collector starts to work harder. The rest is the program's code, and
	// slack for the collector being late.
	heap int64
	// The others are parts of the heap. The tail's includes segments on their way to the store, which are
	// copies of what inFlight and forwarded hold. What they all leave is for producer tables, connections,
	// and garbage. If those need more, the tail gives way.
	tail, inFlight, cold, index, spills, forwarded int64
	// groups bounds their records, on all nodes together. Like producer tables, they take it from the tail.
	groups int64
	// seeks is for the chunks that seeks by time read. It too comes from the tail, and so does the room
	// for heavy requests, which is three quarters of inFlight.
	seeks int64
	// stacks is for the goroutines in which lookups wait on their lanes, and comes from the tail.
	stacks int64
	// connections is the most that they take. Idle ones have two thirds of it, and all of it comes from the tail.
	connections int64
	// routes is a lane's [lane.Limits.RouteBytes], and catalog bounds the topics, users and ACLs. They come from the tail too.
	routes, catalog int64
	// roots is for the tops of the partitions' indexes, and comes from the tail. Each pack copies those that it adds to.
	roots int64
	// pass is for the one that cleans a compacted partition, and comes from the tail while there is one.
	pass int64
}

func (c Config) memory() memory {
	const programBytes = 40 << 20
	heap := (c.MemoryBytes - programBytes) * 9 / 10
	return memory{
		heap: heap, tail: heap * 42 / 100, inFlight: heap * 12 / 100,
		cold: heap * 15 / 100, index: min(heap*3/100, archive.IndexCacheBytes), forwarded: heap * 10 / 100,
		groups: heap * 8 / 100, spills: heap * 3 / 100, seeks: heap * 8 / 100, connections: heap * 30 / 100,
		stacks: heap * 8 / 100, routes: heap / 100, catalog: heap * 25 / 100, pass: min(heap*8/100, maxPassBytes),
		roots: heap * 4 / 100,
	}
}

// roomFor is the room for groups of a node whose share a catalog of so many bytes would just fill.
func (m memory) roomFor(catalogBytes int) int64 {
	return int64(float64(catalogBytes) / float64(m.catalog) * float64(m.groups))
}

// sharedMemory is an [archive.Memory]. Whoever needs more than all of it has it alone.
type sharedMemory struct {
	bytes int64
	free  *semaphore.Weighted
}

func newSharedMemory(bytes int64) sharedMemory {
	return sharedMemory{bytes, semaphore.NewWeighted(bytes)}
}

func (m sharedMemory) Take(ctx context.Context, bytes int64) error {
	return m.free.Acquire(ctx, min(bytes, m.bytes))
}
func (m sharedMemory) TryTake(bytes int64) bool { return m.free.TryAcquire(min(bytes, m.bytes)) }
func (m sharedMemory) Give(bytes int64)         { m.free.Release(min(bytes, m.bytes)) }

// leaps is how many replicas may leap at once. They borrow the room of forwarded appends, since a leap is brief.
func (m memory) leaps() int { return max(2, int(m.forwarded/replica.LeapBytes)) }

// HeapBytes is the limit to give Go's runtime, so that the process stays within MemoryBytes.
func (c Config) HeapBytes() int64 { return c.memory().heap }

// InflationBytes is the process's limit for batches that are being decompressed.
func (c Config) InflationBytes() int64 { return c.HeapBytes() / 8 }

// tailWithin is what the tail may have while all other objects and the stacks take so much. Producer tables and
// connections cannot be dropped, but the tail is mostly a cache, so it is what gives way.
func (m memory) tailWithin(otherBytes int64) int64 {
	return min(m.tail, max(m.tail/leastTailDivisor, m.heap*fullPercent/100-otherBytes))
}

// rootBytes shares out the room for roots among all the cluster's partitions, since any node may come to own or follow them all.
func (n *Node) rootBytes() int64 {
	var partitions int64
	for _, topic := range n.AllTopics() {
		partitions += int64(topic.Partitions())
	}
	return n.config.memory().roots / max(partitions, 1)
}

// limitProducers lets a lane have what the others leave, and no less than an equal share. It returns how many entries they all have.
func (n *Node) limitProducers(room int) (total int) {
	entries := map[*laneio.Lane]int{}
	for _, l := range *n.owned.Load() {
		l.Inspect(func(s *fold.State) { entries[l] = s.ProducerEntries() })
		total += entries[l]
	}
	for l, own := range entries {
		l.LimitProducers(own, max(room/len(entries), room-(total-own)))
	}
	return total
}

// MemoryUse is what Go's runtime says of the memory that its limit is about.
type MemoryUse struct {
	Collections uint64
	// LiveBytes is as of the last collection. TotalBytes has all that the runtime has not given back.
	LiveBytes, StackBytes, TotalBytes int64
	// producers is the entries in the tables of the lanes that the node owns. The node adds that itself.
	producers int
}

func readMemoryUse() MemoryUse {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	runtimemetrics.Read(samples)
	bytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return MemoryUse{Collections: samples[0].Value.Uint64(), LiveBytes: bytes(1), StackBytes: bytes(2), TotalBytes: bytes(3) - bytes(4)}
}

// yieldMemory shares out the room for producers, and holds the tail and new requests to what the process takes.
func (n *Node) yieldMemory(ctx context.Context) {
	for last := (collection{}); sleep(ctx, yieldInterval); {
		producers := n.limitProducers(int((n.config.memory().heap - producersWorkBytes) / producersDivisor / producerBytes))
		now := n.machine.MemoryUse()
		now.producers = producers
		n.yieldTo(now, &last)
	}
}

// A collection is the garbage collector's, with what it found live beside the tail.
type collection struct {
	number     uint64
	otherBytes int64
}

// yieldTo counts stacks, as the runtime's limit does. They grow between collections, and no collection frees them.
// It leaves room beforehand for the copies of producer tables, which come and go sooner than a collection can tell of them.
func (n *Node) yieldTo(now MemoryUse, last *collection) {
	memory, tail := n.config.memory(), n.lanes.Tail
	if now.Collections != last.number {
		*last = collection{now.Collections, now.LiveBytes - tail.TakenBytes()}
	}
	other := last.otherBytes + now.StackBytes
	copies := min(producersWorkBytes, int64(now.producers)*producerBytes*producersCopies)
	tail.Resize(memory.tailWithin(other + copies))
	n.shortOfMemory.Store(memory.tailWithin(other) <= memory.tail/leastTailDivisor)
	n.overHeap.Store(now.TotalBytes > memory.heap)
}

// isPressed says that fewer requests should be read at once: the runtime cannot keep to its limit, or the
// node has just woken. All that waited for it then comes at once, and sooner than the tail can give way.
func (n *Node) isPressed() bool {
	return n.overHeap.Load() || time.Since(n.pauses.WokeAt()) < wakingTime
}
