package transport

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// A connection takes memory beside its requests and replies: little while it is idle, and ten times that while it waits or
// holds part of a request. A limit on connections that allowed for the worst would leave a small node few. So each has a tab,
// and all tabs share [Config.ConnectionBytes]. While that is short, requests stay unread in their sockets.
// See journal/paying-for-connections.md.

// These are estimates of live memory, which journal/paying-for-connections.md tries on a small node.
const (
	// polledBytes and streamBytes are for an idle connection. The second has the state of TLS, and a goroutine at least for its handshake.
	polledBytes, streamBytes = 2 << 10, 20 << 10
	// stackBytes is a goroutine that waits, and readerBytes is one with an inbox.
	stackBytes, readerBytes = 8 << 10, stackBytes + InboxBytes
	// handshakeBytes is what TLS takes until the first request.
	handshakeBytes = 16 << 10
	// idleDivisor leaves part of the memory for connections to those that are not idle.
	idleDivisor = 3
)

// These are parts of [Config.ConnectionBytes]. What TLS keeps cannot be taken back, so the tabs may be over it for good.
const (
	// borrowedDivisor is what may always be borrowed, so that requests are read whatever connections keep, and however pressed the process is.
	borrowedDivisor = 4
	// leewayDivisor is how much further some may go, so that they do not wait behind a crowd: see [tabs.rankOf].
	leewayDivisor = 8
	// keptRatio times it is more than all connections keep, unless they are out of the ordinary. Then no more are admitted.
	keptRatio = 2
)

// strangersPerSecond may pass the queue, since nobody can know what they want before it is read.
const strangersPerSecond = 20

// tabs is what all connections take.
type tabs struct {
	capacity int64
	now      func() Instant
	pressed  func() bool
	// borrowed is the part of used that comes back when requests end.
	used, borrowed atomic.Int64

	strangers *rate.Limiter
	waiting   atomic.Int64
	mu        sync.Mutex
	// unread are connections that have something to read, and no reader. They keep their rank, or newcomers of that rank could pass them for ever.
	unread [producersRank + 1]unreadQueue
}

// An unreadQueue has its ends served in turn, as an [admission.Allowance]'s are.
type unreadQueue struct {
	list.List
	backsTurn bool
}

// A connection has one part of leeway for each step of its rank.
const crowdsRank, lightRank, producersRank = 0, 1, 2

func newTabs(capacity int, now func() Instant, pressed func() bool) *tabs {
	return &tabs{capacity: int64(capacity), now: now, pressed: pressed, strangers: rate.NewLimiter(strangersPerSecond, strangersPerSecond)}
}

func (ts *tabs) inUse() int    { return int(ts.used.Load()) }
func (ts *tabs) areOver() bool { return ts.used.Load() > ts.capacity }
func (ts *tabs) areFull() bool { return ts.used.Load()-ts.borrowed.Load() > keptRatio*ts.capacity }

func (ts *tabs) haveReader(leeway int64) bool {
	return ts.borrowed.Load() < ts.capacity/borrowedDivisor+leeway || ts.used.Load()+readerBytes <= ts.capacity+leeway && !ts.pressed()
}

func (ts *tabs) leeway(rank int) int64 { return int64(rank) * ts.capacity / leewayDivisor }

// rankOf puts producers first, and then those whose requests are soon over.
func (ts *tabs) rankOf(c *Conn) int {
	c.mu.Lock()
	light := c.heavy == nil
	c.mu.Unlock()
	switch {
	case c.appends && c.server.gate.Waiting() > 0:
		return crowdsRank // it would only join that queue, with memory that others could use
	case c.appends:
		return producersRank
	case light && (c.pastGreeting.Load() || ts.strangers.Allow()):
		return lightRank
	}
	return crowdsRank
}

// postpones is for a connection that is about to read. If it reports true, the caller is no longer the reader.
// One whose handshake has failed goes on to its end, or it would wait for the memory that it has itself borrowed.
func (ts *tabs) postpones(c *Conn) bool {
	if ts.haveReader(0) || c.socket.failed() {
		return false
	}
	rank := ts.rankOf(c)
	if ts.haveReader(ts.leeway(rank)) {
		return false
	}
	c.admitting.Store(true)
	c.resumeAt(ts.now())
	ts.mu.Lock()
	ts.unread[rank].PushBack(c)
	ts.waiting.Add(1)
	ts.mu.Unlock()
	ts.resume()
	return true
}

// resume starts as many readers as there is memory for.
func (ts *tabs) resume() {
	if ts.waiting.Load() == 0 {
		return
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for rank := producersRank; rank >= crowdsRank; rank-- {
		for q := &ts.unread[rank]; q.Len() > 0 && ts.haveReader(ts.leeway(rank)); {
			next := q.Front()
			if q.backsTurn = !q.backsTurn; q.backsTurn {
				next = q.Back()
			}
			c := q.Remove(next).(*Conn)
			ts.waiting.Add(-1)
			c.chargeReader()
			go c.readAndServe()
		}
	}
}

// A tab is what one connection takes.
type tab struct {
	all *tabs
	// partRequest and partRecord are instants, or 0: since when it has waited for the rest of a request's opening, or for what TLS needs.
	partRequest, partRecord atomic.Int64

	mu             sync.Mutex
	used, borrowed int
	settled        bool
}

// keep and borrow take a negative number too.
func (t *tab) keep(bytes int)   { t.add(bytes, 0) }
func (t *tab) borrow(bytes int) { t.add(bytes, bytes) }

func (t *tab) add(used, borrowed int) {
	t.mu.Lock()
	if !t.settled {
		t.addLocked(used, borrowed)
	}
	t.mu.Unlock()
	if used < 0 || borrowed < 0 {
		t.all.resume()
	}
}

func (t *tab) addLocked(used, borrowed int) {
	t.used, t.borrowed = t.used+used, t.borrowed+borrowed
	t.all.used.Add(int64(used))
	t.all.borrowed.Add(int64(borrowed))
}

// settle is for a closed connection, whose goroutines are about to end.
func (t *tab) settle() {
	t.mu.Lock()
	t.addLocked(-t.used, -t.borrowed)
	t.settled = true
	t.mu.Unlock()
	t.all.resume()
}

// stalledSince is 0 unless the connection holds memory for something that its client has not finished sending.
func (t *tab) stalledSince() Instant {
	return Instant(cmp.Or(t.partRequest.Load(), t.partRecord.Load()))
}

// SetStateBytes says how much the protocol remembers of the connection just now. It is for [Protocol.CheckDeadlines].
func (c *Conn) SetStateBytes(bytes int) {
	if bytes != c.stateBytes {
		c.tab.keep(bytes - c.stateBytes)
		c.stateBytes = bytes
	}
}

// chargeReader lasts until the connection is parked.
func (c *Conn) chargeReader() {
	if !c.readerCharged {
		c.readerCharged = true
		c.tab.borrow(readerBytes)
	}
}

const reasonNoMemory = "no memory for connections"

func (ts *tabs) areWanted() bool { return ts.areOver() || ts.waiting.Load() > 0 }

// trim resets clients that have stopped in mid-request, longest first, until the rest fit. Nobody else is reset for memory.
func (ts *tabs) trim(conns []*Conn, now Instant) {
	if !ts.areWanted() {
		return
	}
	var stalled []quietConn
	for _, c := range conns {
		if since := c.tab.stalledSince(); since != 0 && now-since >= MaxPinTime {
			stalled = append(stalled, quietConn{c, since})
		}
	}
	slices.SortFunc(stalled, func(a, b quietConn) int { return cmp.Compare(a.since, b.since) })
	for i := 0; i < len(stalled) && ts.areWanted(); i++ {
		stalled[i].resetIfStalled(now)
	}
}

// resetIfStalled spares for longer a client that has yet to get a reply, since it would send that request again.
func (q quietConn) resetIfStalled(now Instant) {
	seen, _ := q.socket.traffic()
	q.mu.Lock()
	owed := !q.isQuietLocked() || seen.undelivered || now-q.lastCall < MaxPinTime
	stalled := !seen.unread && q.tab.stalledSince() == q.since && (!owed || now-q.since >= disuse)
	if stalled {
		q.finishLocked()
	}
	q.mu.Unlock()
	if stalled {
		q.Reset(reasonNoMemory)
	}
}
