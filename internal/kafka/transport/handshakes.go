package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"driftlog/internal/admission"
)

// A TLS handshake costs as much as hundreds of appends. Thousands at once would stand in Go's run queue ahead of the node's
// puts and its peers' pings, and the node would be taken for dead. So handshakes take turns at their costly part, from the
// client's hello to the answer, and get half of the node's processors at most.
//
// They must get no less either. A busy node has work for every moment that they leave, and the clients of a node that has failed would wait for many seconds.

var errHungUp = errors.New("the client has hung up")

// A tlsListener is like [tls.NewListener]'s, which does not give away what is below it.
type tlsListener struct {
	net.Listener
	config *tls.Config
	turns  *turns
}

// turns has one for each two processors.
type turns struct {
	*admission.Allowance
	// halved says that there is only one processor. Then the holder gives way to all other work, unless it is before runUntil.
	halved   bool
	runUntil time.Time
}

func newTurns(processors int) *turns {
	return &turns{Allowance: admission.NewAllowance(max(1, processors/2)), halved: processors == 1}
}

// share lets handshakes go on for as long as they have last waited.
func (t *turns) share(giveWay func()) {
	const longestRun = 25 * time.Millisecond
	if began := time.Now(); t.halved && !began.Before(t.runUntil) {
		giveWay()
		t.runUntil = time.Now().Add(min(time.Since(began), longestRun))
	}
}

// WithTLS returns a listener for [Server.Serve].
func WithTLS(tcp net.Listener, config *tls.Config) net.Listener {
	l := &tlsListener{tcp, config.Clone(), newTurns(runtime.GOMAXPROCS(0))}
	l.config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := hello.Conn.(*greeter).awaitTurn(hello.Context()); err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return l
}

// WithSameTLS secures another listener as one from WithTLS is. Their handshakes take turns together.
func WithSameTLS(tcp, secured net.Listener) net.Listener {
	like := secured.(*tlsListener)
	return &tlsListener{tcp, like.config, like.turns}
}

func (l *tlsListener) Accept() (net.Conn, error) {
	tcp, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tls.Server(&greeter{Conn: tcp, turns: l.turns}, l.config), nil
}

// A greeter is the connection below TLS.
type greeter struct {
	net.Conn
	turns   *turns
	hasTurn atomic.Bool

	// The rest is the reader's own. tab is nil unless a [Server] has the connection.
	tab *tab
	// pending is what has been read since TLS last gave any of a request. bufferBytes is on the tab for that.
	pending, bufferBytes int
	begun, greeted       bool
}

// Read charges for TLS's buffers. They grow to hold a record, or a handshake's message of up to 256 KB, and never shrink.
func (g *greeter) Read(b []byte) (int, error) {
	const idleBufferBytes = 8 << 10 // which streamBytes has
	const mostPending = recordBytes * 3 / 2
	more := max(len(b)+2*g.pending-idleBufferBytes-g.bufferBytes, 0)
	if g.bufferBytes += more; g.pending > 0 && !g.begun && !g.greeted {
		g.begun, more = true, more+handshakeBytes
	}
	if t := g.tab; t != nil {
		if more > 0 && g.greeted {
			t.keep(more)
		} else if more > 0 {
			t.borrow(more)
		}
		// A newcomer is not yet admitted, and no request needs more than a record at a time.
		if !g.greeted && more > 0 && !t.all.haveReader(2*t.all.capacity/leewayDivisor) || g.pending > mostPending && t.all.areOver() {
			return 0, errNoMemory
		}
		if g.pending > 0 && t.partRecord.Load() == 0 {
			t.partRecord.Store(int64(t.all.now()))
		}
	}
	n, err := g.Conn.Read(b)
	g.pending += n
	return n, err
}

// delivered says that TLS has given some of a request.
func (g *greeter) delivered() {
	if !g.greeted {
		g.tab.add(0, -g.bufferBytes) // which is now kept
		if g.begun {
			g.tab.borrow(-handshakeBytes)
		}
	}
	g.endStall()
	g.pending, g.greeted = 0, true
}

func (g *greeter) endStall() {
	if g.tab != nil {
		g.tab.partRecord.Store(0)
	}
}

// awaitTurn takes a context that ends with the handshake.
func (g *greeter) awaitTurn(handshake context.Context) error {
	g.endStall()
	g.turns.Take(1, nil)           // no turn waits for a client
	g.turns.share(runtime.Gosched) // a woken goroutine goes to the front of the queue
	g.hasTurn.Store(true)
	context.AfterFunc(handshake, g.endTurn)
	if hasHungUp(g.Conn) {
		return errHungUp
	}
	return nil
}

func (g *greeter) endTurn() {
	if g.hasTurn.Load() && g.hasTurn.Swap(false) {
		g.turns.Give(1)
	}
}

// Write ends the turn, since the server's first flight is written all at once, before anything more is read.
func (g *greeter) Write(b []byte) (int, error) {
	g.endTurn()
	return g.Conn.Write(b)
}
