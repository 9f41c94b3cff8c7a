// Package relay carries bytes between pairs of TCP connections, a client's and a node's, without reading them.
//
// A FIN passes as a FIN, after all that came before it, and the other direction stays open. Every failure passes as a
// reset, the death of this process included. A side that does not read holds the other back. On Linux a few epoll loops
// serve all pairs, and elsewhere each has two goroutines (journal/door-relay.md).
package relay

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// The two sides of a pair.
const (
	client = iota
	node
)

// A Conn is as a [net.TCPConn].
type Conn interface {
	net.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	SetKeepAliveConfig(net.KeepAliveConfig) error
}

// A Pair is two connections that have been joined. Any goroutine may call its methods, also after it has ended.
type Pair interface {
	// Reset ends both connections as failed. On Linux the client first gets the node's last words, if they have come.
	Reset()
	// Close ends both on purpose, after what they have been sent.
	Close()
	// Hold passes on no more of the client's bytes.
	Hold()
	Activity() Activity
}

// Activity says when each side's bytes last passed, by [Now], or 0.
type Activity struct {
	Joined, FromClient, FromNode time.Duration
	// Waiting says that some bytes have been read and not yet written.
	Waiting bool
}

// Answered says that the node spoke last, or neither has. An earlier request may be what it answered.
func (a Activity) Answered() bool { return a.FromNode >= a.FromClient && !a.Waiting }

// Last is when anything last happened.
func (a Activity) Last() time.Duration { return max(a.Joined, a.FromClient, a.FromNode) }

// Hooks tell the owner of a pair what happens to it.
type Hooks struct {
	// Flowed is set when fresh bytes come from the node, as opposed to a backlog that waited for a slow client.
	Flowed *atomic.Bool
	// Greeted is set when the node first speaks.
	Greeted *atomic.Bool
	// Ended is called once, with none of this package's locks held, and perhaps before Join returns.
	Ended func()
	// Stale is asked between reading a client's bytes and passing them on. If it is true, the pair is reset instead. It must not wait.
	Stale func() bool
	// Broken is called if the node's connection fails, before the client can know. It must not wait.
	Broken func()
	// NeverReset gives the client a FIN even for a failure, unless this process dies.
	NeverReset bool
}

// Totals are the bytes that have been relayed.
type Totals struct{ FromClients, FromNodes uint64 }

// began is set at the first use, since a test's clock may begin after the process.
var began = sync.OnceValue(time.Now)

// Now is a clock that is never 0.
func Now() time.Duration { return time.Since(began()) + 1 }

// keepAlive finds in about half a minute that the other machine has gone, and keeps an idle connection alive in a NAT.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 5 * time.Second, Count: 3}

// Prepare makes a connection end with a reset, however it comes to be closed, unless a pair ends it on purpose.
// Go has set TCP_NODELAY already. An error means that the connection has failed, which its first use will show.
func Prepare(conn Conn) {
	conn.SetLinger(0)
	conn.SetKeepAliveConfig(keepAlive)
}
