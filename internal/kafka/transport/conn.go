package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A Conn is one client's connection. It has at most one reader and one writer at a time, and
// neither while it is idle.
type Conn struct {
	server   *Server
	protocol Protocol
	socket   socket
	host     string    // the client's
	tls      *tls.Conn // nil without TLS
	relayed  *Relayed

	ending, hurry chan struct{}
	// reading and writing measure the pace of a client that keeps us waiting.
	reading, writing pace
	tab              tab
	// These are the check's own.
	delivery   delivery
	stateBytes int
	// admitting says that a request waits for the server, or is being read into its memory.
	admitting atomic.Bool
	bulkBegun atomic.Uint32
	// gone is closed, for those who may not take mu.
	gone atomic.Bool
	// pastGreeting says that a request has been started that is no [Plan.Greeting].
	pastGreeting atomic.Bool
	// hasAppended says that a [Plan.Bulk] request has begun to arrive.
	hasAppended atomic.Bool

	// The reader's own.
	inbox         inbox
	largestFrame  int       // that the client has delivered
	uploadRate    float64   // of the last frame that was large enough to tell, or 0
	age           Age       // of its next request
	entrance      *entrance // of the bulk frame that is arriving
	arrivals      arrivals
	readerCharged bool
	appends       bool // its last request was bulk
	polled        bool // its socket can be read, parked and looked into without waiting
	// began is when the first of its next request was read, or 0. enteredBytes is what that has of the gate's window.
	began        Instant
	enteredBytes int64
	// sequels is how many more requests its turn at the gate is for.
	sequels int

	// The writer's own: what has been taken from calls and not yet sent.
	outbox [][]byte
	// nextToWrite is guarded by the lock of the server's writers.
	nextToWrite *Conn

	// These belong to the call that is first in the queue, and otherwise to whoever holds mu
	// and sees no call in the queue.
	keptBytes int
	portion   portion

	mu sync.Mutex
	// first to last are the calls that are not yet fully written, in the order of arrival.
	first, last *Call
	heavy       *Call                 // the one among them that has had BeginHeavy, if any
	places      int                   // that those calls take, of MaxPlaces
	shortened   sync.Cond             // the queue, or else the connection is closed
	holds       []*context.CancelFunc // see Hold
	clearing    bool                  // the next request is [Plan.Alone], and waits for the queue to empty
	hasWriter   bool
	lastCall    Instant // when one last came, or the queue emptied
	lull        time.Duration
	finishing   bool // the connection closes when the queue is empty
	parting     bool // and by way of part
	// grace is how long it goes on reading once its next replies leave: see [Conn.PartAfter].
	grace time.Duration
	// endGap is how long its end is kept from its last replies: see [Conn.EndApart].
	endGap time.Duration
	closed bool
}

func newConn(s *Server, accepted net.Conn) *Conn {
	c := &Conn{
		server:   s,
		host:     accepted.RemoteAddr().String(),
		tab:      tab{all: s.tabs},
		ending:   make(chan struct{}),
		hurry:    make(chan struct{}, 1),
		lastCall: s.Now(),
	}
	if host, _, err := net.SplitHostPort(c.host); err == nil {
		c.host = host
	}
	c.tls, _ = accepted.(*tls.Conn)
	c.shortened.L = &c.mu
	return c
}

// Host is the client's.
func (c *Conn) Host() string { return c.host }

// NotBefore is the earliest that the connection can have been made. It may be called only while the server opens it.
func (c *Conn) NotBefore() time.Time { return c.age.NotBefore }

// TLS is nil without TLS.
func (c *Conn) TLS() *tls.ConnectionState {
	if c.tls == nil {
		return nil
	}
	return new(c.tls.ConnectionState())
}

// Ending is closed once no more requests will be started.
func (c *Conn) Ending() <-chan struct{} { return c.ending }

// Gone reports whether the connection is closed, or its client has closed it behind requests that have yet to be read.
// It does not wait, and may be called under any lock.
func (c *Conn) Gone() bool { return c.gone.Load() || c.socket.hasHungUp() }

// Hurry asks a long poll to answer now, since its memory is needed.
func (c *Conn) Hurry() <-chan struct{} { return c.hurry }

// TryKeep charges for memory that lasts until Forget, or else as long as the connection. Only a
// call whose turn has come may call either.
func (c *Conn) TryKeep(bytes int) bool {
	if !c.server.kept.TryTake(bytes) {
		return false
	}
	c.keptBytes += bytes
	return true
}

// Forget gives back some of what TryKeep has charged.
func (c *Conn) Forget(bytes int) {
	c.keptBytes -= bytes
	c.server.kept.Give(bytes)
}

// Finish starts no more requests, and closes the connection once those in flight are answered.
func (c *Conn) Finish() {
	c.mu.Lock()
	c.finishLocked()
	idle := c.first == nil
	c.mu.Unlock()
	if idle {
		c.Close()
	}
}

// Followed is for [Request.Start]. It reports whether the beginning of another request has been read from the socket already.
func (c *Conn) Followed() bool { return len(c.inbox.unread) > 0 }

// Lull is for [Request.Start] too. It is how long the connection had been without a request when this one came.
func (c *Conn) Lull() time.Duration { return c.lull }

// Unread is for [Request.Start] too. It asks the socket whether more has come.
func (c *Conn) Unread() bool { return !c.socket.empty() }

// BulkBegun changes whenever a [Plan.Bulk] request has come that may have to wait before it is started.
func (c *Conn) BulkBegun() uint32 { return c.bulkBegun.Load() }

// HungUp reports whether the client is known to have closed its end, even if what it sent before is unread.
func (c *Conn) HungUp() bool { return c.socket.hasHungUp() }

func (c *Conn) finishLocked() {
	if !c.finishing {
		c.finishing = true
		close(c.ending)
		c.shortened.Broadcast()
	}
}

// part ends a connection whose client is to send again all that has no answer, and nothing else. The last replies
// have left together, so it cannot send a refused batch elsewhere while a later one is still undecided here.
// To close a socket with unread requests would reset it, and the client could lose acks that it had yet to read.
func (c *Conn) part() {
	c.socket.closeWrite()
	if linger := c.server.config.Linger; linger != nil {
		linger(c.Close)
	} else {
		time.AfterFunc(lingerTime, c.Close)
	}
}

// PartAfter is for [Work.EncodeReply], in place of a last reply. The connection still answers the requests that come
// within grace of when that reply leaves. Their work must end at once, since it holds back the replies before it.
func (c *Conn) PartAfter(grace time.Duration) { c.parting, c.grace = true, grace }

// EndApart is for [Work.EncodeReply] too. If the connection is to end behind a reply, it ends only gap after that has left.
// It reads nothing meanwhile. That is for a client which drops whatever it reads together with the end of the stream.
func (c *Conn) EndApart(gap time.Duration) { c.endGap = gap }

// endGrace is [Conn.Finish] for a connection that parts.
func (c *Conn) endGrace() {
	c.mu.Lock()
	idle := !c.finishing && c.first == nil
	c.finishLocked()
	c.mu.Unlock()
	if idle {
		c.part()
	}
}

// awaitsPromisesLocked is true of a parting connection whose last replies are not all there yet.
func (c *Conn) awaitsPromisesLocked() bool {
	for call := c.first; c.parting && call != nil; call = call.next {
		if call.promised && !call.answered {
			return true
		}
	}
	return false
}

// Close closes the connection at once. Calls in flight run on, and their replies are discarded.
func (c *Conn) Close() { c.close(false) }

func (c *Conn) close(reset bool) {
	c.mu.Lock()
	wasClosed, unanswered := c.closed, c.first != nil || !c.pastGreeting.Load()
	c.closed = true
	c.gone.Store(true)
	c.finishLocked()
	c.forgetIfOverLocked()
	c.mu.Unlock()
	if wasClosed {
		return
	}
	if reset || unanswered && c.server.isStopping() {
		c.socket.reset()
	} else {
		c.socket.close()
	}
	c.tab.settle()
	c.protocol.Closed()
	c.server.forget(c)
}

// Drop closes the connection of a client that costs too much.
func (c *Conn) Drop(reason string) { c.drop(reason, false) }

// Reset is Drop for a client that should try again: see [resetOnClose].
func (c *Conn) Reset(reason string) { c.drop(reason, true) }

func (c *Conn) drop(reason string, reset bool) {
	c.server.CountDropped(reason)
	c.server.Warn("closing a client's connection", "client", c.host, "reason", reason)
	c.close(reset)
}

// refuse ends the connection for a request that the protocol has no way to answer.
func (c *Conn) refuse(err error) {
	c.server.CountDropped("bad request")
	c.server.Warn("closing a client's connection", "client", c.host, "reason", err)
	c.Finish()
}

func (c *Conn) forgetIfOverLocked() {
	if c.closed && c.first == nil && c.keptBytes > 0 {
		c.Forget(c.keptBytes)
	}
}
