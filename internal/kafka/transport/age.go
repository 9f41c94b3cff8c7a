package transport

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// When a request was read says nothing of when it came. It may have waited out a pause of this process in the listen backlog,
// in a socket, half read or behind another request. What is certain is that it came after its connection was last seen with nothing
// to read. That matters only against the last pause, so a connection looks only until it has once been empty since then.
//
// An idle connection does not look. If the whole machine was paused, what its client sent then comes with TCP's next
// retransmission, up to two minutes later, and cannot be told from a new request.

// An Age is what is known of when a request reached this machine.
type Age struct {
	// NotBefore is the earliest that it can have.
	NotBefore time.Time
	// Resumed is when its connection's first request after the last pause was read or postponed, if NotBefore is before that pause.
	Resumed time.Time
}

// Age may be called until the call is answered.
func (c *Call) Age() Age { return c.age }

// date is called between reading a request and starting it, so that nothing can yet have been sent in answer to its reply.
func (c *Conn) date(next *Call) {
	behind := c.resumeAt(next.arrived)
	next.age = c.age
	if behind && len(c.inbox.unread) == 0 {
		if now := time.Now(); c.socket.empty() {
			c.age.NotBefore = now
		}
	}
}

// resumeAt notes that the connection has something to read, and reports whether that may be from before the last pause.
func (c *Conn) resumeAt(now Instant) (behind bool) {
	wokeAt := c.server.config.WokeAt()
	behind = c.age.NotBefore.Before(wokeAt)
	if behind && c.age.Resumed.Before(wokeAt) {
		c.age.Resumed = c.server.started.Add(now)
	}
	return behind
}

// A backlog is a listener's queue in the kernel.
type backlog struct {
	listener net.Listener
	tcp      *net.TCPListener // nil for a listener that has no such queue
	memory   MemoryListener   // nil unless the listener keeps a queue of its own
	emptyAt  time.Time
}

func backlogOf(listener net.Listener) *backlog {
	b := &backlog{listener: listener}
	if secured, ok := listener.(*tlsListener); ok {
		listener = secured.Listener
	}
	b.tcp, _ = listener.(*net.TCPListener)
	b.memory, _ = listener.(MemoryListener)
	return b
}

// accept also returns the earliest that the connection can have been made.
func (b *backlog) accept() (conn net.Conn, notBefore time.Time, err error) {
	if b.tcp == nil {
		if conn, err = b.listener.Accept(); b.memory != nil {
			return conn, b.memory.EmptyAt(), err
		}
		return conn, time.Now(), err
	}
	for {
		now := time.Now()
		if !readable(b.tcp) {
			b.emptyAt = now
		}
		_ = b.tcp.SetDeadline(now.Add(lookInterval)) // fails only if it is closed, and then so does Accept
		if conn, err = b.listener.Accept(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, b.emptyAt, err
		}
	}
}

// readable does not wait. In doubt, it reports true.
func readable(conn syscall.Conn) bool {
	some := true
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { some = readableFD(int(fd)) })
	}
	return some
}

func readableFD(fd int) bool {
	ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return ready > 0 || err != nil
}
