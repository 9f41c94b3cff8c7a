package admission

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
	// Nodes state only the first of these shares, and others tell the second from it.
	groupsPercent, catalogPercent = 8, 25
)

// Shares is how --memory is shared out. Each is a ceiling, and the [Ledger] bounds their sum.
type Shares struct {
	// Heap is where Go's collector starts to work harder. The rest is the program's code, and
	// slack for the collector being late.
	Heap int64
	// The others are parts of the heap. The tail's includes segments on their way to the store, which are
	// copies of what InFlight and Forwarded hold. What they all leave is for producer tables, connections,
	// and garbage. If those need more, the tail gives way.
	Tail, InFlight, Cold, Index, Spills, Forwarded int64
	// Groups bounds their records, on all nodes together. Like producer tables, they take it from the tail.
	Groups int64
	// Seeks is for the chunks that seeks by time read. It too comes from the tail, and so does the room
	// for heavy requests, which is three quarters of InFlight.
	Seeks int64
	// Stacks is for the goroutines in which lookups wait on their lanes, and comes from the tail.
	Stacks int64
	// Connections is the most that they take. Idle ones have two thirds of it, and all of it comes from the tail.
	Connections int64
	// Routes is a lane's [lane.Limits.RouteBytes], and Catalog bounds the topics, users and ACLs. They come from the tail too.
	Routes, Catalog int64
	// Roots is for the tops of the partitions' indexes, and comes from the tail. Each pack copies those that it adds to.
	Roots int64
	// Loads is for lanes' states while they are decoded or copied.
	Loads int64
	// Lanes is for the partitions of the lanes that the node owns or stands by, and Replicas for those that it only serves to readers. They come from the tail.
	Lanes, Replicas int64
	// Pass is for the one that cleans a compacted partition, and comes from the tail while there is one.
	Pass int64
}

// SharesOf shares out a node's --memory.
func SharesOf(memoryBytes int64) Shares {
	const programBytes = 40 << 20
	heap := (memoryBytes - programBytes) * 9 / 10
	return Shares{
		Heap: heap, Tail: heap * 42 / 100, InFlight: heap * 12 / 100,
		Cold: heap * 15 / 100, Index: heap * 3 / 100, Forwarded: heap * 10 / 100,
		Groups: heap * groupsPercent / 100, Spills: heap * 3 / 100, Seeks: heap * 8 / 100, Connections: heap * 30 / 100,
		Stacks: heap * 8 / 100, Routes: heap / 100, Catalog: heap * catalogPercent / 100, Pass: min(heap*8/100, maxPassBytes),
		Roots: heap * 4 / 100, Loads: heap * 8 / 100, Lanes: heap * 30 / 100, Replicas: heap * 16 / 100,
	}
}

// RoomFor is the room for groups of a node whose share a catalog of so many bytes would just fill.
func (m Shares) RoomFor(catalogBytes int) int64 {
	return int64(float64(catalogBytes) / float64(m.Catalog) * float64(m.Groups))
}

// CatalogBeside is the catalog's share at a node that has so much room for groups.
func CatalogBeside(groupsBytes int64) int64 { return groupsBytes * catalogPercent / groupsPercent }

// tailWithin is what the tail may have while all other objects and the stacks take so much. Producer tables and
// connections cannot be dropped, but the tail is mostly a cache, so it is what gives way.
func (m Shares) tailWithin(otherBytes int64) int64 {
	return min(m.Tail, max(m.Tail/leastTailDivisor, m.Heap*fullPercent/100-otherBytes))
}

func (m Shares) tailIsLeastWithin(otherBytes int64) bool {
	return m.tailWithin(otherBytes) <= m.Tail/leastTailDivisor
}

// ProducerEntries is how many the lanes that a node owns may have in memory.
func (m Shares) ProducerEntries() int {
	return int((m.Heap - producersWorkBytes) / producersDivisor / producerBytes)
}
