package admission

import (
	"cmp"
	"container/list"
	"math"
	"sync"
	"time"
)

const (
	// LeastWindowBytes and LeastAdmitted keep enough under way, of small requests and of huge ones, to find out that the way is clear again.
	LeastWindowBytes, LeastAdmitted = 1 << 20, 2
	// A client is taken to have given up after this percentage of the patience that it states. franz-go adds as much again, or more.
	givenUpPercent = 250
)

// A Window says how many bytes of bulk requests may be unanswered, and learns that from how long they take. Its methods must not wait.
type Window interface {
	// Bytes is [math.MaxInt64] while there is no limit.
	Bytes() int64
	// Target is how long a request should take at most, and Late says that most have been taking longer.
	Target() time.Duration
	Late() bool
	Done(now, took time.Duration, bytes, underWay int64)
}

// noWindow is for a server that only memory bounds.
type noWindow struct{}

func (noWindow) Bytes() int64                        { return math.MaxInt64 }
func (noWindow) Target() time.Duration               { return 0 }
func (noWindow) Late() bool                          { return false }
func (noWindow) Done(_, _ time.Duration, _, _ int64) {}

// A Gate lets in only as many bulk requests as are being answered in time. The others stay in their sockets, and
// so their clients' next events stay in the clients. See journal/overload.md.
//
// Each connection has one request in the queue at most, so clients take turns. They go in the order of arrival while half of their
// patience is left. Those that have waited for longer come last, and the newest first: or each would get its turn just as it gave up.
type Gate struct {
	now      func() time.Duration
	throttle throttle

	mu     sync.Mutex
	window Window
	// bytes is what the admitted requests have of it, and overdueBytes what has been set aside.
	bytes, admitted, overdueBytes int64
	fresh, stale                  list.List // of *Place, the oldest first
}

// NewGate takes a clock that never shows 0. With no window, it admits everything.
func NewGate(now func() time.Duration, window Window) *Gate {
	return &Gate{now: now, window: cmp.Or[Window](window, noWindow{})}
}

// A Pass is a request's part of the window. The zero pass is none.
type Pass struct {
	Bytes int64
	// Since is when the request began to be this server's work.
	Since   time.Duration
	overdue bool
}

// A Place is a request in the queue.
type Place struct {
	bytes          int64
	since, staleAt time.Duration
	queue          *list.List // nil once it is admitted
	place          *list.Element
	admitted       chan struct{}
}

// moveTo puts the waiter at the end of a queue, or with nil in none.
func (w *Place) moveTo(queue *list.List) {
	if w.queue != nil {
		w.queue.Remove(w.place)
	}
	if w.queue = queue; queue != nil {
		w.place = queue.PushBack(w)
	}
}

func (g *Gate) hasRoomLocked() bool { return g.bytes < g.window.Bytes() || g.admitted < LeastAdmitted }

// TryEnter admits a request unless that means waiting. While there is room, nobody waits.
// The request may already have spent some time unseen in its socket.
func (g *Gate) TryEnter(bytes int64, now time.Duration, unseen time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	room := g.hasRoomLocked()
	if room {
		g.bytes, g.admitted = g.bytes+bytes, g.admitted+1
	}
	if g.throttle.observe(now, !room || g.window.Late(), unseen); g.throttle.mean.Load() > 0 {
		if oldest := cmp.Or(g.stale.Front(), g.fresh.Front()); oldest != nil {
			unseen += now - oldest.Value.(*Place).since
		}
		g.throttle.queued.Store(int64(unseen))
	}
	return room
}

// Overdraw is for a request that has been read already.
func (g *Gate) Overdraw(bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.bytes, g.admitted = g.bytes+bytes, g.admitted+1
}

// Enqueue takes a request whose client has stated its patience. The caller must Leave once it is admitted, or else Withdraw it.
func (g *Gate) Enqueue(bytes int64, patience time.Duration) *Place {
	g.mu.Lock()
	defer g.mu.Unlock()
	waiter := &Place{bytes: bytes, since: g.now(), staleAt: g.now() + patience/2, admitted: make(chan struct{})}
	waiter.moveTo(&g.fresh)
	g.admitLocked()
	return waiter
}

// Admitted is closed when the request has its part of the window.
func (w *Place) Admitted() <-chan struct{} { return w.admitted }

// GivenUpAfter is when a client has surely given up. Its hanging up need not show, since that waits behind what it has yet to send.
func GivenUpAfter(patience time.Duration) time.Duration { return patience / 100 * givenUpPercent }

// Withdraw undoes Enqueue, even if the request has just been admitted.
func (g *Gate) Withdraw(waiter *Place) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if waiter.queue == nil {
		g.bytes, g.admitted = g.bytes-waiter.bytes, g.admitted-1
	}
	waiter.moveTo(nil)
	g.admitLocked()
}

// Leave teaches the window how long the request took, unless its pass has no time.
func (g *Gate) Leave(p Pass) {
	if p.Bytes == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.Since != 0 {
		now := g.now()
		g.window.Done(now, now-p.Since, p.Bytes, g.bytes+g.overdueBytes)
	}
	if p.overdue {
		g.overdueBytes -= p.Bytes
	} else {
		g.bytes, g.admitted = g.bytes-p.Bytes, g.admitted-1
	}
	g.admitLocked()
}

// SetAside gives up an overdue request's part of the window, so that one lane which is stuck does not shut out the appends to others.
// The window still learns of it when it is done: a queue can be so long that all work is overdue.
func (g *Gate) SetAside(p *Pass) {
	if p.overdue = true; p.Bytes == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.bytes, g.admitted, g.overdueBytes = g.bytes-p.Bytes, g.admitted-1, g.overdueBytes+p.Bytes
	g.admitLocked()
}

func (g *Gate) admitLocked() {
	for g.queuedLocked() > 0 && g.hasRoomLocked() {
		waiter := cmp.Or(g.fresh.Front(), g.stale.Back()).Value.(*Place)
		if waiter.queue == &g.fresh && g.now() > waiter.staleAt {
			waiter.moveTo(&g.stale)
			continue
		}
		waiter.moveTo(nil)
		g.bytes, g.admitted = g.bytes+waiter.bytes, g.admitted+1
		close(waiter.admitted)
	}
}

func (g *Gate) queuedLocked() int { return g.fresh.Len() + g.stale.Len() }

// UnderWay counts the admitted requests and their bytes. Those that were set aside count only in overdueBytes.
func (g *Gate) UnderWay() (requests, bytes, overdueBytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.admitted, g.bytes, g.overdueBytes
}

// Waiting counts the requests in the queue.
func (g *Gate) Waiting() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.queuedLocked()
}

// Target is the window's.
func (g *Gate) Target() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.window.Target()
}

// Size is 0 while the window is wide open, or idle: only work that is done can open it.
func (g *Gate) Size() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	if bytes := g.window.Bytes(); bytes < math.MaxInt64 && g.now()-g.throttle.observedAt < MaxThrottle {
		return int(bytes)
	}
	return 0
}
