package kafka

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/workaround"
)

// A conn is one client's connection. It has at most one reader and one writer at a time, and
// neither while it is idle.
type conn struct {
	id     uint64 // tells its fetches from others'
	server *Server
	socket socket
	host   string // the client's

	ctx      context.Context // the server's, with the way back to caller
	tls      *tls.Conn       // nil without TLS
	accepted instant
	// caller is nil until the client has proved who it is.
	caller atomic.Pointer[auth.Session]

	// ending is closed once no more requests will be started.
	ending chan struct{}
	// hurry asks a long poll to answer now, since its memory is needed.
	hurry chan struct{}
	// reading and writing measure the pace of a client that keeps us waiting.
	reading, writing pace

	// The reader's own.
	inbox        inbox
	login        login
	clientID     string
	largestFrame int // that the client has delivered

	// The writer's own: what has been taken from calls and not yet sent.
	outbox [][]byte

	// pastGreeting says that the client has asked for more than ApiVersions.
	pastGreeting atomic.Bool
	// workarounds is the [workaround.Set] that its ApiVersions matched.
	workarounds atomic.Uint32
	// produced is for [conn.onlyWrites].
	produced atomic.Bool
	// owedNudge says that its next fetch gets one: see nudge.go.
	owedNudge atomic.Bool

	// acked is for [lane.Append.Reconnected].
	acked partitionSet
	// midstream is for [lane.Append.Repeated].
	midstream midstreamBatches
	// lastHeartbeat is the last that the coordinator accepted, if any.
	lastHeartbeat atomic.Pointer[acceptedHeartbeat]

	// session belongs to the fetch that is first in the queue, and otherwise to whoever holds mu
	// and sees no call in the queue.
	session *fetchSession
	portion portion

	mu sync.Mutex
	// first to last are the calls that are not yet fully written, in the order of arrival.
	first, last *call
	places      int                   // that those calls take, of maxPlaces
	shortened   sync.Cond             // the queue, or else the connection is closed
	holds       []*context.CancelFunc // see awaitOwners
	hasWriter   bool
	spacing     spacing
	lastCall    instant
	finishing   bool // the connection closes when the queue is empty
	closed      bool
}

func newConn(s *Server, accepted net.Conn) *conn {
	c := &conn{
		id:       rand.Uint64(),
		server:   s,
		host:     accepted.RemoteAddr().String(),
		accepted: s.now(),
		ending:   make(chan struct{}),
		hurry:    make(chan struct{}, 1),
		lastCall: s.now(),
	}
	if host, _, err := net.SplitHostPort(c.host); err == nil {
		c.host = host
	}
	c.tls, _ = accepted.(*tls.Conn)
	c.ctx = context.WithValue(s.ctx, connKey{}, c)
	if s.config.Guard == nil {
		c.caller.Store(auth.Unrestricted)
	}
	c.shortened.L = &c.mu
	return c
}

// gets reports whether the client is one of those that a workaround is for.
func (c *conn) gets(w workaround.Set) bool { return workaround.Set(c.workarounds.Load()).Has(w) }

// storeContext bounds a wait for the store.
func (c *conn) storeContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.ctx, storeTimeout)
}

// finish starts no more requests, and closes the connection once those in flight are answered.
func (c *conn) finish() {
	c.mu.Lock()
	c.finishLocked()
	idle := c.first == nil
	c.mu.Unlock()
	if idle {
		c.close()
	}
}

func (c *conn) finishLocked() {
	if !c.finishing {
		c.finishing = true
		close(c.ending)
		c.shortened.Broadcast()
	}
}

// close closes the connection at once. Calls in flight run on, and their replies are discarded.
func (c *conn) close() {
	c.mu.Lock()
	wasClosed, unanswered := c.closed, c.first != nil || !c.pastGreeting.Load()
	c.closed = true
	c.finishLocked()
	c.endSessionIfOverLocked()
	c.mu.Unlock()
	if wasClosed {
		return
	}
	if unanswered && c.server.isStopping() {
		c.socket.reset()
	} else {
		c.socket.close()
	}
	c.server.forget(c)
}

// drop closes the connection of a client that costs too much.
func (c *conn) drop(reason string) {
	c.server.metrics.dropped.WithLabelValues(reason).Inc()
	c.server.warn("closing a client's connection", "client", c.host, "reason", reason)
	c.close()
}

// refuse ends the connection for a request that Kafka's protocol has no way to answer.
func (c *conn) refuse(err error) {
	c.server.metrics.dropped.WithLabelValues("bad request").Inc()
	c.server.warn("closing a client's connection", "client", c.host, "reason", err)
	c.finish()
}

func (c *conn) endSessionIfOverLocked() {
	if c.closed && c.first == nil {
		c.endSession()
	}
}

// A partitionSet has a bit for each partition of a topic of 512. Beyond that, partitions share them.
type partitionSet [8]atomic.Uint64

func (s *partitionSet) place(p format.Partition) (word *atomic.Uint64, bit uint64) {
	const topicStride = 67 // keeps small topics apart
	i := uint(p.Topic)*topicStride + uint(p.Index)
	return &s[i/64%uint(len(s))], 1 << (i % 64)
}

func (s *partitionSet) has(p format.Partition) bool {
	word, bit := s.place(p)
	return word.Load()&bit != 0
}

func (s *partitionSet) add(p format.Partition) {
	if word, bit := s.place(p); word.Load()&bit == 0 {
		word.Or(bit)
	}
}
