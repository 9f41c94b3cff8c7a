package lane

import (
	"slices"
	"sync"
	"sync/atomic"

	"driftlog/internal/format"
)

// waiterLists is how many lists the partitions share. A reader whose partition shares one with a busy partition only reads once too often.
const waiterLists = 4096

// Waiters are the readers that have reached their partitions' ends. A commit wakes only those of the partitions
// that it adds to, so a quiet group costs nothing while others are busy. The zero value is ready to use.
type Waiters struct {
	// wakings counts the calls that wake any. It is raised with the lock held.
	wakings atomic.Uint64

	mu sync.Mutex
	// unowned are those of all that have a partition which its owner did not serve.
	all, unowned waiterList
	byPartition  *[waiterLists]waiterList // nil until something happens
}

type waiterList struct {
	// wokenBy is the number of the last waking that was for this list.
	wokenBy uint64
	// waiters has some that are over, too. They are left until the array is full, so that to stop waiting costs nothing.
	waiters []*waiter
}

type waiter struct {
	woken chan struct{}
	over  atomic.Bool
}

// A Watch is taken before a read, so that its reader misses nothing that happens during it.
type Watch struct {
	// Changed is closed by any change that could matter. It is what to wait for unless there are waiters.
	Changed <-chan struct{}

	waiters *Waiters
	since   uint64
}

// Watch takes a channel that is closed whenever any of the waiters is woken, and perhaps more often.
func (ws *Waiters) Watch(changed <-chan struct{}) Watch {
	return Watch{changed, ws, ws.wakings.Load()}
}

// Begin returns a channel that is closed when reading again might give more than these reads did. End is to be called after the wait.
func (w Watch) Begin(reads []Read) (changed <-chan struct{}, end func()) {
	// What has gone wrong, or has to be loaded, can be put right by more than a commit to its partition.
	// An end that is not known yet waits only for its replica.
	if w.waiters == nil || slices.ContainsFunc(reads, func(r Read) bool { return r.Loading && r.End >= 0 || r.Err != nil }) {
		return w.Changed, func() {}
	}
	ws, reader := w.waiters, &waiter{woken: make(chan struct{})}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	inTime := ws.all.add(reader, w.since)
	if slices.ContainsFunc(reads, func(r Read) bool { return !r.ByOwner }) {
		inTime = inTime && ws.unowned.add(reader, w.since)
	}
	for i := 0; inTime && i < len(reads); i++ {
		inTime = ws.listOf(reads[i].Partition).add(reader, w.since)
	}
	if !inTime {
		reader.wake()
	}
	return reader.woken, func() { reader.over.Store(true) }
}

// Wake is for runs that have become readable.
func (ws *Waiters) Wake(runs []format.Run) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	waking := ws.wakings.Add(1)
	for i := range runs {
		ws.listOf(runs[i].Partition).wake(waking)
	}
}

// WakeAll is for any other change, such as in who has a partition.
func (ws *Waiters) WakeAll() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.all.wake(ws.wakings.Add(1))
}

// WakeUnowned is for a change in a replica. Those come many times a second while a lane has no owner.
func (ws *Waiters) WakeUnowned() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.unowned.wake(ws.wakings.Add(1))
}

// listOf keeps a topic's partitions side by side, and the topics far apart.
func (ws *Waiters) listOf(p format.Partition) *waiterList {
	const topicStride = 2531 // odd, and near waiterLists over the golden ratio
	if ws.byPartition == nil {
		ws.byPartition = new([waiterLists]waiterList)
	}
	return &ws.byPartition[(uint32(p.Topic)*topicStride+uint32(p.Index))%waiterLists]
}

// add reports false if the list has been woken since the reader's watch was taken.
func (l *waiterList) add(reader *waiter, since uint64) (inTime bool) {
	switch n := len(l.waiters); {
	case l.wokenBy > since:
		return false
	case n > 0 && l.waiters[n-1] == reader:
		return true
	case n == cap(l.waiters):
		l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool { return w.over.Load() })
		l.waiters = slices.Grow(l.waiters, len(l.waiters)) // so the next sweep is as far off as this one was long
	}
	l.waiters = append(l.waiters, reader)
	return true
}

func (l *waiterList) wake(waking uint64) {
	for _, w := range l.waiters {
		w.wake()
	}
	clear(l.waiters)
	l.wokenBy, l.waiters = waking, l.waiters[:0]
}

func (w *waiter) wake() {
	if !w.over.Load() && !w.over.Swap(true) {
		close(w.woken)
	}
}
