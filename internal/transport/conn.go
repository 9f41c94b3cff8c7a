package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
)

// A Conn is one client's connection. It has at most one reader and one writer at a time, and
// neither while it is idle.
type Conn struct {
	server   *Server
	protocol Protocol
	socket   socket
	host     string    // the client's
	tls      *tls.Conn // nil without TLS

	ending, hurry chan struct{}
	// reading and writing measure the pace of a client that keeps us waiting.
	reading, writing pace
	// pastGreeting says that a request has been started that is no [Plan.Greeting].
	pastGreeting atomic.Bool

	// The reader's own.
	inbox        inbox
	largestFrame int // that the client has delivered

	// The writer's own: what has been taken from calls and not yet sent.
	outbox [][]byte

	// These belong to the call that is first in the queue, and otherwise to whoever holds mu
	// and sees no call in the queue.
	keptBytes int
	portion   portion

	mu sync.Mutex
	// first to last are the calls that are not yet fully written, in the order of arrival.
	first, last *Call
	places      int                   // that those calls take, of MaxPlaces
	shortened   sync.Cond             // the queue, or else the connection is closed
	holds       []*context.CancelFunc // see Hold
	hasWriter   bool
	lastCall    Instant
	finishing   bool // the connection closes when the queue is empty
	closed      bool
}

func newConn(s *Server, accepted net.Conn) *Conn {
	c := &Conn{
		server:   s,
		host:     accepted.RemoteAddr().String(),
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

// TLS is nil without TLS.
func (c *Conn) TLS() *tls.ConnectionState {
	if c.tls == nil {
		return nil
	}
	return new(c.tls.ConnectionState())
}

// Ending is closed once no more requests will be started.
func (c *Conn) Ending() <-chan struct{} { return c.ending }

// Hurry asks a long poll to answer now, since its memory is needed.
func (c *Conn) Hurry() <-chan struct{} { return c.hurry }

// TryKeep charges for memory that lasts until Forget, or else as long as the connection. Only a
// call whose turn has come may call either.
func (c *Conn) TryKeep(bytes int) bool {
	if !c.server.kept.tryTake(bytes) {
		return false
	}
	c.keptBytes += bytes
	return true
}

// Forget gives back some of what TryKeep has charged.
func (c *Conn) Forget(bytes int) {
	c.keptBytes -= bytes
	c.server.kept.give(bytes)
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

func (c *Conn) finishLocked() {
	if !c.finishing {
		c.finishing = true
		close(c.ending)
		c.shortened.Broadcast()
	}
}

// Close closes the connection at once. Calls in flight run on, and their replies are discarded.
func (c *Conn) Close() { c.close(false) }

func (c *Conn) close(reset bool) {
	c.mu.Lock()
	wasClosed, unanswered := c.closed, c.first != nil || !c.pastGreeting.Load()
	c.closed = true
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
	c.protocol.Closed()
	c.server.forget(c)
}

// Drop closes the connection of a client that costs too much.
func (c *Conn) Drop(reason string) {
	c.server.CountDropped(reason)
	c.server.Warn("closing a client's connection", "client", c.host, "reason", reason)
	c.Close()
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
