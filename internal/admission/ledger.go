package admission

import (
	"slices"
	"sync"
	"sync/atomic"
)

// HeapUse is what Go's runtime says of the memory that its limit is about.
type HeapUse struct {
	Collections uint64
	// LiveBytes is as of the last collection. TotalBytes has all that the runtime has not given back.
	LiveBytes, StackBytes, TotalBytes int64
}

// A Ledger is a node's one book of memory. The [Shares] are ceilings, which add up to more than there is, since no load needs them all.
// The ledger keeps the sum within the heap. It starts from what the last collection found live, and adds what has been charged since.
// When that grows, first the tail gives way. Once the tail is at its least, each [Account] is held to a quarter of its ceiling.
//
// One goroutine calls Observe, and any may use the rest.
type Ledger struct {
	Shares Shares
	// Loads is for lanes' states while they are decoded or copied. The others are as in [Shares].
	Loads, Forwarded, Seeks, Stacks *Account

	short, over atomic.Bool

	mu       sync.Mutex
	accounts []*Account
	entries  []Entry
	// tracked are the entries that are charged at each look, for trackedBytes at the last.
	tracked      []Entry
	trackedBytes int64
	// charged is what all accounts have.
	charged    int64
	last       collection
	stackBytes int64
}

// A collection is the garbage collector's, with what it found live beside the tail, and how much was charged then.
type collection struct {
	number                       uint64
	otherBytes, charged, tracked int64
}

// An Entry is one use of memory.
type Entry struct {
	Name  string
	Bytes func() int64
}

// NewLedger shares out a node's --memory.
func NewLedger(memoryBytes int64) *Ledger {
	l := &Ledger{Shares: SharesOf(memoryBytes)}
	l.Loads, l.Forwarded = l.Open("loads", l.Shares.Loads), l.Open("forwarded", l.Shares.Forwarded)
	l.Seeks, l.Stacks = l.Open("seeks", l.Shares.Seeks), l.Open("lookups", l.Shares.Stacks)
	return l
}

// Open adds an account.
func (l *Ledger) Open(name string, ceilingBytes int64) *Account {
	a := &Account{ledger: l, ceiling: ceilingBytes}
	l.Note(name, a.InUse)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accounts = append(l.accounts, a)
	return a
}

// Note lists a part that keeps to its ceiling by rules of its own. The ledger learns of its memory from collections.
func (l *Ledger) Note(name string, bytes func() int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, Entry{name, bytes})
}

// Track is Note for a part that can grow by much between two collections, such as clients' requests. It is charged at each Observe.
func (l *Ledger) Track(name string, bytes func() int64) {
	l.Note(name, bytes)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tracked = append(l.tracked, Entry{name, bytes})
}

// askTracked holds no lock while it asks, since the parts have their own.
func (l *Ledger) askTracked() (bytes int64) {
	l.mu.Lock()
	tracked := l.tracked
	l.mu.Unlock()
	for _, entry := range tracked {
		bytes += entry.Bytes()
	}
	return bytes
}

// Entries are the accounts and all that has been noted.
func (l *Ledger) Entries() []Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries)
}

// Observe returns how much the tail may have, given what it has and the producer entries in the lanes that the node owns.
//
// It counts stacks, as the runtime's limit does. They grow between collections, and no collection frees them.
// It leaves room beforehand for the copies of producer tables, which come and go sooner than a collection can tell of them.
func (l *Ledger) Observe(now HeapUse, tailBytes int64, producerEntries int) (maxTailBytes int64) {
	tracked := l.askTracked()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stackBytes, l.trackedBytes = now.StackBytes, tracked; now.Collections != l.last.number {
		l.last = collection{now.Collections, now.LiveBytes - tailBytes, l.charged, tracked}
	}
	for _, a := range l.accounts {
		a.grantLocked()
	}
	other := l.otherBytesLocked(0)
	copies := min(producersWorkBytes, int64(producerEntries)*producerBytes*producersCopies)
	l.short.Store(l.Shares.tailIsLeastWithin(other))
	l.over.Store(now.TotalBytes > l.Shares.Heap)
	return l.Shares.tailWithin(other + copies)
}

// otherBytesLocked is all but the tail, with some more bytes charged. What has been given back since the collection counts only after the next.
func (l *Ledger) otherBytesLocked(more int64) int64 {
	return l.last.otherBytes + l.stackBytes + max(l.charged+more-l.last.charged, 0) + max(l.trackedBytes-l.last.tracked, 0)
}

// Short reports whether the tail has given way as far as it can.
func (l *Ledger) Short() bool { return l.short.Load() }

// Over reports whether the runtime takes more than its limit.
func (l *Ledger) Over() bool { return l.over.Load() }
