// Package network is TCP in memory, for tests under testing/synctest. Every wait in it lets virtual time pass.
//
// Unlike net.Pipe it has latency, buffers that fill, half-close, resets and a listen backlog. Packets can be lost in silence,
// and are then sent again as late as Linux would send them. A host can be killed, frozen or given a narrow link.
package network

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	// Latency is one way. Without any, two parties that answer each other at once would keep the clock from moving.
	Latency = 250 * time.Microsecond
	// BufferBytes is the size of each send buffer, and of each receive buffer.
	BufferBytes = 1 << 20

	// A lost packet is sent again after these times, which then double.
	firstResend, firstRedial = 200 * time.Millisecond, time.Second
	longestResend            = 2 * time.Minute

	firstFreePort = 32768
)

// A Network joins hosts.
type Network struct {
	mu        sync.Mutex // guards all of its hosts, listeners and connections too
	listeners map[netip.AddrPort]*Listener
	cuts      map[*Between]bool
}

// Between picks pairs of hosts. It is asked about each pair in both orders.
type Between func(a, b netip.Addr) bool

// New returns a network with no hosts.
func New() *Network {
	return &Network{listeners: map[netip.AddrPort]*Listener{}, cuts: map[*Between]bool{}}
}

// Cut loses all packets between some hosts, both ways, and tells neither.
func (n *Network) Cut(between Between) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[&between] = true
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.cuts, &between)
	}
}

func (n *Network) isCut(a, b netip.Addr) bool {
	for between := range n.cuts {
		if a != b && ((*between)(a, b) || (*between)(b, a)) {
			return true
		}
	}
	return false
}

// A Host is one process, at an address that no other living one has, unless they stand for machines behind a NAT and only dial.
type Host struct {
	IP netip.Addr

	net       *Network
	conns     map[*Conn]bool
	ports     uint16 // how many free ones it has taken
	dead      bool
	frozen    bool
	unplugged bool
	onThaw    []func()
	rate      int // in bytes a second, or 0 for no limit
	busyUntil time.Time
}

// Host adds one. It may have the address of one that was killed.
func (n *Network) Host(ip netip.Addr) *Host {
	return &Host{IP: ip, net: n, conns: map[*Conn]bool{}}
}

func (h *Host) freePort() netip.AddrPort {
	h.ports++
	return netip.AddrPortFrom(h.IP, firstFreePort|h.ports)
}

// Dial is like [net.Dialer.DialContext]. It takes only an IP address and a port.
func (h *Host) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	for wait, next := 2*Latency, firstRedial; err == nil; wait, next = next, 2*next {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(wait):
			var conn *Conn
			if conn, err = h.connect(to); conn != nil {
				return conn, nil
			} else if err == nil && next > longestResend {
				err = syscall.ETIMEDOUT
			}
		}
	}
	return nil, opError("dial", to, err)
}

// connect returns neither a connection nor an error if the attempt is lost.
func (h *Host) connect(to netip.AddrPort) (*Conn, error) {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	l := h.net.listeners[to]
	switch {
	case h.dead:
		return nil, net.ErrClosed
	case h.frozen || h.unplugged || h.net.isCut(h.IP, to.Addr()):
		return nil, nil
	case l == nil:
		return nil, syscall.ECONNREFUSED
	}
	near, far := newConn(h, h.freePort()), newConn(l.host, to)
	near.peer, far.peer = far, near
	l.queue(far)
	return near, nil
}

// Kill closes the host's sockets as the kernel does for a process that ends. It can open no more.
func (h *Host) Kill() {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	h.dead = true
	h.thaw()
	for _, l := range h.net.listeners {
		if l.host == h {
			l.close()
		}
	}
	for c := range h.conns {
		c.close()
	}
}

// Freeze stops the process, and not its kernel, which goes on taking connections and bytes for as long as it has room.
// Until the thaw, the process's calls wait whatever their deadlines, and nobody learns of what it closes.
func (h *Host) Freeze() (thaw func()) {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	h.frozen = !h.dead
	return func() {
		h.net.mu.Lock()
		defer h.net.mu.Unlock()
		h.thaw()
	}
}

func (h *Host) thaw() {
	h.frozen = false
	for _, f := range h.onThaw {
		f()
	}
	h.onThaw = nil
}

func (h *Host) whenRunning(f func()) {
	if h.frozen {
		h.onThaw = append(h.onThaw, f)
	} else {
		f()
	}
}

// ResetConnections breaks all of the host's connections at both ends, as a firewall that has lost its state does.
func (h *Host) ResetConnections() {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	for c := range h.conns {
		c.takeReset()
		c.peer.takeReset()
	}
}

// Narrow limits the sum of what the host sends and receives.
func (h *Host) Narrow(bytesPerSecond int) (heal func()) {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	h.rate = bytesPerSecond
	return func() { h.Narrow(0) }
}

// pass returns when so many bytes, which reach the host's link at some moment, are through it.
func (h *Host) pass(bytes int, at time.Time) time.Time {
	if h.rate == 0 {
		return at
	}
	h.busyUntil = at.Add(max(0, h.busyUntil.Sub(at)) + time.Duration(bytes)*time.Second/time.Duration(h.rate))
	return h.busyUntil
}

// Unplug loses all packets of the connections that the host dials, and of no other host's at its address.
func (h *Host) Unplug() (heal func()) {
	set := func(unplugged bool) {
		h.net.mu.Lock()
		defer h.net.mu.Unlock()
		h.unplugged = unplugged
	}
	set(true)
	return func() { set(false) }
}
