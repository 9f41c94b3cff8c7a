package transport

import (
	"cmp"
	"container/list"
	"math"
	"sync"
	"time"
)

const (
	// LeastWindowBytes and leastAdmitted keep enough under way, of small requests and of huge ones, to find out that the way is clear again.
	LeastWindowBytes, leastAdmitted = 1 << 20, 2
	// A frame that is still arriving keeps its part of the window only while it brings briskBytes in each briskTime.
	// Otherwise it counts again once it is whole, so a client that stalls holds nobody up.
	briskBytes, briskTime = 256 << 10, 50 * time.Millisecond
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

// A gate lets in only as many bulk requests as are being answered in time. The others stay in their sockets, and
// so their clients' next events stay in the clients. See journal/overload.md.
//
// Each connection has one request in the queue at most, so clients take turns. They go in the order of arrival while half of their
// patience is left. Those that have waited for longer come last, and the newest first: or each would get its turn just as it gave up.
type gate struct {
	now     func() Instant
	respite respite

	mu     sync.Mutex
	window Window
	// bytes is what the admitted requests have of it, and overdueBytes what has been set aside.
	bytes, admitted, overdueBytes int64
	fresh, stale                  list.List // of *gateWaiter, the oldest first
}

// A pass is a request's part of the window. The zero pass is none.
type pass struct {
	bytes int64
	// since is when the request began to be this server's work.
	since   Instant
	overdue bool
}

type gateWaiter struct {
	bytes          int64
	since, staleAt Instant
	queue          *list.List // nil once it is admitted
	place          *list.Element
	admitted       chan struct{}
}

// moveTo puts the waiter at the end of a queue, or with nil in none.
func (w *gateWaiter) moveTo(queue *list.List) {
	if w.queue != nil {
		w.queue.Remove(w.place)
	}
	if w.queue = queue; queue != nil {
		w.place = queue.PushBack(w)
	}
}

func (g *gate) hasRoomLocked() bool { return g.bytes < g.window.Bytes() || g.admitted < leastAdmitted }

// tryEnter admits a request unless that means waiting. While there is room, nobody waits.
// The request may already have spent some time unseen in its socket.
func (g *gate) tryEnter(bytes int64, now Instant, unseen time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	room := g.hasRoomLocked()
	if room {
		g.bytes, g.admitted = g.bytes+bytes, g.admitted+1
	}
	if g.respite.observe(now, !room || g.window.Late(), unseen); g.respite.mean.Load() > 0 {
		if oldest := cmp.Or(g.stale.Front(), g.fresh.Front()); oldest != nil {
			unseen += now - oldest.Value.(*gateWaiter).since
		}
		g.respite.queued.Store(int64(unseen))
	}
	return room
}

// overdraw is for a request that has been read already.
func (g *gate) overdraw(bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.bytes, g.admitted = g.bytes+bytes, g.admitted+1
}

// enter reports false if giveUp is closed first, or the client has surely given up. Its hanging up
// need not show, since that waits behind what it has yet to send.
func (g *gate) enter(bytes int64, patience time.Duration, giveUp <-chan struct{}) bool {
	g.mu.Lock()
	waiter := &gateWaiter{bytes: bytes, since: g.now(), staleAt: g.now() + patience/2, admitted: make(chan struct{})}
	waiter.moveTo(&g.fresh)
	g.admitLocked()
	g.mu.Unlock()

	givenUp := time.NewTimer(patience / 100 * givenUpPercent)
	defer givenUp.Stop()
	select {
	case <-waiter.admitted:
		return true
	case <-giveUp:
	case <-givenUp.C:
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if waiter.queue == nil {
		g.bytes, g.admitted = g.bytes-bytes, g.admitted-1
	}
	waiter.moveTo(nil)
	g.admitLocked()
	return false
}

// leave teaches the window how long the request took, unless its pass has no time.
func (g *gate) leave(p pass) {
	if p.bytes == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.since != 0 {
		now := g.now()
		g.window.Done(now, now-p.since, p.bytes, g.bytes+g.overdueBytes)
	}
	if p.overdue {
		g.overdueBytes -= p.bytes
	} else {
		g.bytes, g.admitted = g.bytes-p.bytes, g.admitted-1
	}
	g.admitLocked()
}

// setAside gives up an overdue request's part of the window, so that one lane which is stuck does not shut out the appends to others.
// The window still learns of it when it is done: a queue can be so long that all work is overdue.
func (g *gate) setAside(p *pass) {
	if p.overdue = true; p.bytes == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.bytes, g.admitted, g.overdueBytes = g.bytes-p.bytes, g.admitted-1, g.overdueBytes+p.bytes
	g.admitLocked()
}

func (g *gate) admitLocked() {
	for g.queuedLocked() > 0 && g.hasRoomLocked() {
		waiter := cmp.Or(g.fresh.Front(), g.stale.Back()).Value.(*gateWaiter)
		if waiter.queue == &g.fresh && g.now() > waiter.staleAt {
			waiter.moveTo(&g.stale)
			continue
		}
		waiter.moveTo(nil)
		g.bytes, g.admitted = g.bytes+waiter.bytes, g.admitted+1
		close(waiter.admitted)
	}
}

func (g *gate) queuedLocked() int { return g.fresh.Len() + g.stale.Len() }

func (g *gate) waiting() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.queuedLocked()
}

func (g *gate) target() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.window.Target()
}

// size is 0 while the window is wide open, or idle: only work that is done can open it.
func (g *gate) size() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	if bytes := g.window.Bytes(); bytes < math.MaxInt64 && g.now()-g.respite.observedAt < maxRespite {
		return int(bytes)
	}
	return 0
}

// Pressed reports whether the server's window has shrunk, and is in use.
func (s *Server) Pressed() bool { return s.gate.size() > 0 }

// An entrance is the part of the window that a frame has while it arrives. A nil one has none.
type entrance struct {
	gate   *gate
	bytes  int64
	lapse  *time.Timer
	lapsed bool
	moved  int
}

// entering is for a frame that has been admitted, and is not all here yet.
func (g *gate) entering(bytes int64) *entrance {
	return &entrance{gate: g, bytes: bytes, lapse: time.AfterFunc(briskTime, func() { g.leave(pass{bytes: bytes}) })}
}

func (e *entrance) advance(bytes int) {
	if e == nil || e.lapsed {
		return
	}
	if e.moved += bytes; e.moved >= briskBytes {
		if e.moved, e.lapsed = 0, !e.lapse.Stop(); !e.lapsed {
			e.lapse.Reset(briskTime)
		}
	}
}

// end leaves the frame with its part of the window, whether or not that had lapsed.
func (e *entrance) end() {
	if e != nil && (e.lapsed || !e.lapse.Stop()) {
		e.gate.overdraw(e.bytes)
	}
}
