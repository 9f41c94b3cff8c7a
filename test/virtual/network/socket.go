package network

import (
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// A socket is what a listener and a connection have in common.
type socket struct {
	host    *Host
	address netip.AddrPort
	mu      *sync.Mutex // the network's
	changed *sync.Cond
	closed  bool
}

func newSocket(h *Host, address netip.AddrPort) socket {
	return socket{host: h, address: address, mu: &h.net.mu, changed: sync.NewCond(&h.net.mu)}
}

// await is called with the lock held. The deadline may change meanwhile.
func (s *socket) await(deadline *time.Time, ready func() bool) error {
	for {
		switch {
		case s.closed:
			return net.ErrClosed
		case s.host.frozen:
			s.host.whenRunning(s.changed.Broadcast)
			s.changed.Wait()
		case !deadline.IsZero() && time.Until(*deadline) <= 0:
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		case deadline.IsZero():
			s.changed.Wait()
		default:
			timer := time.AfterFunc(time.Until(*deadline), func() { s.change(func() {}) })
			s.changed.Wait()
			timer.Stop()
		}
	}
}

// change calls f with the lock held, and then has all who wait look again. It always returns nil, for the methods of [net.Conn] to return.
func (s *socket) change(f func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	s.changed.Broadcast()
	return nil
}

// opError wraps an error as package net does, since clients decide by that whether to try again.
func opError(op string, address netip.AddrPort, err error) error {
	if errno, fromKernel := err.(syscall.Errno); fromKernel {
		err = os.NewSyscallError(op, errno)
	}
	return &net.OpError{Op: op, Net: "tcp", Addr: net.TCPAddrFromAddrPort(address), Err: err}
}

// A Listener has a backlog without limit.
type Listener struct {
	socket
	deadline time.Time
	backlog  []*Conn
	// filledAt is when the backlog last ceased to be empty. emptyAt is what that was at the last Accept.
	filledAt, emptyAt time.Time
}

// Listen takes the host's own IP address and a port, which may be 0 for any.
func (h *Host) Listen(address string) (*Listener, error) {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	at, err := netip.ParseAddrPort(address)
	switch {
	case err != nil:
	case h.dead:
		err = net.ErrClosed
	case at.Addr() != h.IP:
		err = syscall.EADDRNOTAVAIL
	case at.Port() == 0:
		at = h.freePort()
	case h.net.listeners[at] != nil:
		err = syscall.EADDRINUSE
	}
	if err != nil {
		return nil, opError("listen", at, err)
	}
	h.net.listeners[at] = &Listener{socket: newSocket(h, at)}
	return h.net.listeners[at], nil
}

func (l *Listener) queue(c *Conn) {
	if len(l.backlog) == 0 {
		l.filledAt = time.Now()
	}
	l.backlog = append(l.backlog, c)
	l.changed.Broadcast()
}

func (l *Listener) Accept() (net.Conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.await(&l.deadline, func() bool { return len(l.backlog) > 0 }); err != nil {
		return nil, opError("accept", l.address, err)
	}
	c := l.backlog[0]
	l.backlog, l.emptyAt = l.backlog[1:], l.filledAt
	return c, nil
}

// EmptyAt implements transport.MemoryListener.
func (l *Listener) EmptyAt() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.emptyAt
}

// IsEmpty implements door.Listener.
func (l *Listener) IsEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.backlog) == 0
}

func (l *Listener) Addr() net.Addr                { return net.TCPAddrFromAddrPort(l.address) }
func (l *Listener) SetDeadline(t time.Time) error { return l.change(func() { l.deadline = t }) }
func (l *Listener) Close() error                  { return l.change(l.close) }

func (l *Listener) close() {
	if l.closed {
		return
	}
	l.closed = true
	l.changed.Broadcast()
	l.host.whenRunning(func() {
		delete(l.host.net.listeners, l.address)
		for _, c := range l.backlog {
			c.resetsOnClose = true
			c.close()
		}
	})
}
