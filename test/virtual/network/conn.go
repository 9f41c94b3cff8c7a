package network

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"
)

const packetBytes = 64 << 10

// A Conn is one end of a connection.
type Conn struct {
	socket
	peer                        *Conn
	readDeadline, writeDeadline time.Time
	resetsOnClose               bool
	// released says that the kernel knows of the close, and answers data with a reset.
	released bool

	unread         bytes.Buffer
	gotEnd, broken bool
	// heardAt is when the peer's host last sent or acknowledged anything. It is sent a keep-alive after idleTime, unless that is 0.
	heardAt  time.Time
	idleTime time.Duration
	// probed says that one has been lost, and probeAt when the next is due at the earliest.
	probed  bool
	probeAt time.Time

	writing     bool // one Write's bytes stay together
	sentEnd     bool
	outbox      []packet // what has yet to reach the peer
	undelivered int
	delivered   uint64
	timer       *time.Timer   // for the first packet of the outbox
	resendAfter time.Duration // 0 unless that packet has been lost
}

type packet struct {
	data       []byte
	end, reset bool
	due        time.Time
}

func newConn(h *Host, address netip.AddrPort) *Conn {
	c := &Conn{socket: newSocket(h, address), heardAt: time.Now()}
	h.conns[c] = true
	return c
}

// Read gives all that has arrived before it reports an end or a reset, as Linux does.
func (c *Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.await(&c.readDeadline, func() bool { return c.unread.Len() > 0 || c.gotEnd || c.broken })
	switch {
	case err != nil:
	case c.unread.Len() > 0:
		defer c.peer.deliver()
		return c.unread.Read(p)
	case c.gotEnd:
		return 0, io.EOF
	default:
		err = syscall.ECONNRESET
	}
	return 0, opError("read", c.peer.address, err)
}

// Write waits only for room in the send buffer.
func (c *Conn) Write(p []byte) (n int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err = c.await(&c.writeDeadline, func() bool { return !c.writing }); err != nil {
		return 0, opError("write", c.peer.address, err)
	}
	c.writing = true
	defer func() {
		c.writing = false
		c.changed.Broadcast()
	}()
	for n < len(p) {
		err = c.await(&c.writeDeadline, func() bool { return c.undelivered < BufferBytes || c.sentEnd || c.broken })
		if err == nil && (c.sentEnd || c.broken) {
			err = syscall.EPIPE
		}
		if err != nil {
			return n, opError("write", c.peer.address, err)
		}
		size := min(len(p)-n, BufferBytes-c.undelivered, packetBytes)
		c.send(packet{data: bytes.Clone(p[n : n+size])})
		n += size
	}
	return n, nil
}

func (c *Conn) send(p packet) {
	p.due = c.peer.host.pass(len(p.data), c.host.pass(len(p.data), time.Now())).Add(Latency)
	c.outbox, c.undelivered = append(c.outbox, p), c.undelivered+len(p.data)
	c.deliver()
}

// deliver moves to the peer what is due and fits. The peer's next Read calls it again.
func (c *Conn) deliver() {
	for len(c.outbox) > 0 {
		p := c.outbox[0]
		if wait := time.Until(p.due); wait > 0 {
			c.deliverAfter(wait)
			return
		}
		switch lost := c.isCut(); {
		case lost && c.isResetting():
			c.dropOutbox() // nobody is left to send it again
		case lost:
			c.resendAfter = min(max(firstResend, 2*c.resendAfter), longestResend)
			c.outbox[0].due = time.Now().Add(c.resendAfter)
		case c.peer.unread.Len()+len(p.data) > BufferBytes:
			return
		default:
			c.hear()
			c.peer.hear()
			c.outbox[0] = packet{}
			c.outbox, c.resendAfter = c.outbox[1:], 0
			c.undelivered, c.delivered = c.undelivered-len(p.data), c.delivered+uint64(len(p.data))
			if c.peer.receive(p); c.writing {
				c.changed.Broadcast()
			}
		}
	}
}

func (c *Conn) deliverAfter(wait time.Duration) {
	if c.timer != nil {
		c.timer.Reset(wait)
		return
	}
	c.timer = time.AfterFunc(wait, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.deliver()
	})
}

func (c *Conn) receive(p packet) {
	switch {
	case p.reset:
		c.takeReset()
	case p.end:
		c.gotEnd = true
	case c.released || c.broken:
		c.sendReset()
	default:
		c.unread.Write(p.data)
	}
	c.changed.Broadcast()
}

func (c *Conn) dropOutbox() { c.outbox, c.undelivered, c.resendAfter = nil, 0, 0 }

func (c *Conn) isResetting() bool { return len(c.outbox) > 0 && c.outbox[len(c.outbox)-1].reset }

// sendReset goes behind the packets that are on the wire. If any would have to wait, all are dropped.
func (c *Conn) sendReset() {
	if c.resendAfter > 0 || c.peer.unread.Len()+c.undelivered > BufferBytes {
		c.dropOutbox()
	}
	if !c.isResetting() {
		c.send(packet{reset: true})
	}
}

func (c *Conn) takeReset() {
	c.broken = true
	c.dropOutbox()
	c.changed.Broadcast()
}

func (c *Conn) sendEnd() {
	if !c.sentEnd && !c.broken {
		c.sentEnd = true
		c.send(packet{end: true})
	}
}

// Close resets the connection if anything is unread, or after SetLinger(0). Otherwise all that was written still goes out.
func (c *Conn) Close() error { return c.change(c.close) }

func (c *Conn) close() {
	if c.closed {
		return
	}
	c.closed = true
	c.changed.Broadcast()
	c.host.whenRunning(func() {
		if c.released = true; c.resetsOnClose || c.unread.Len() > 0 {
			c.sendReset()
		} else {
			c.sendEnd()
		}
		c.sentEnd, c.unread = true, bytes.Buffer{}
		delete(c.host.conns, c)
		c.peer.deliver()
	})
}

// CloseWrite ends the stream to the peer, which may go on sending.
func (c *Conn) CloseWrite() error { return c.change(func() { c.host.whenRunning(c.sendEnd) }) }

// SetLinger with 0 makes Close a reset. With anything else, Close is orderly again.
func (c *Conn) SetLinger(seconds int) error {
	return c.change(func() {
		if !c.closed {
			c.resetsOnClose = seconds == 0
		}
	})
}

// HasHungUp implements transport.MemoryConn.
func (c *Conn) HasHungUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gotEnd || c.broken
}

// Queues implements transport.MemoryConn.
func (c *Conn) Queues() (unread, room int, delivered, undelivered uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unread.Len(), BufferBytes, c.delivered, uint64(c.undelivered)
}

// SetKeepAliveConfig goes by Idle alone, and no silence ends the connection.
func (c *Conn) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	return c.change(func() { c.idleTime = config.Idle })
}

func (c *Conn) isCut() bool {
	return c.host.unplugged || c.peer.host.unplugged || c.host.net.isCut(c.host.IP, c.peer.host.IP)
}

func (c *Conn) hear() { c.heardAt, c.probed = time.Now(), false }

// Contact implements transport.MemoryConn. Nothing else shows a keep-alive, so one that is due is sent only now.
func (c *Conn) Contact() (quiet time.Duration, owed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idleTime > 0 && time.Since(c.heardAt) >= c.idleTime && time.Until(c.probeAt) <= 0 && len(c.outbox) == 0 {
		if c.probed, c.probeAt = true, time.Now().Add(c.idleTime); !c.isCut() {
			c.hear()
		}
	}
	return time.Since(c.heardAt), c.probed || c.resendAfter > 0
}

func (c *Conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.address) }
func (c *Conn) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

func (c *Conn) SetReadDeadline(t time.Time) error  { return c.change(func() { c.readDeadline = t }) }
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.change(func() { c.writeDeadline = t }) }
func (c *Conn) SetDeadline(t time.Time) error {
	return c.change(func() { c.readDeadline, c.writeDeadline = t, t })
}
