package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// A socket carries a connection's bytes. It has one reader and one writer at a time, and anyone
// may close it, which ends their waits.
type socket interface {
	// chargeTo comes first. It returns what an idle connection takes, and the socket adds anything more to the tab.
	chargeTo(*tab) (idleBytes int)
	// park is called when nothing is half read. If it reports true, the caller is no longer the
	// reader, and c.serveReady will be called when there are bytes. Otherwise there may be some now.
	park(c *Conn) bool
	// read waits for at least one byte; readNow may return none.
	read(p []byte) (int, error)
	readNow(p []byte) (int, error)
	// takeNews reports whether more may have come since the last read. If so, the caller must read.
	takeNews() bool
	// empty reports whether all that had come when it was called has been read. It does not wait.
	empty() bool
	// failed reports whether the next read is known to give an error, and nothing else.
	failed() bool
	// hasHungUp reports whether the client is known to have closed its end.
	hasHungUp() bool
	// traffic does not wait, and anyone may call it.
	traffic() (seen traffic, known bool)
	// keepAlive is likewise.
	keepAlive(net.KeepAliveConfig)

	// writeNow sends as much as it can without waiting.
	writeNow(pieces [][]byte) (int, error)
	// awaitRoom waits until writeNow may get further, or fail. It reports false if stop is
	// closed first.
	awaitRoom(stop <-chan struct{}) bool

	// closeWrite ends the stream to the client, behind all that writeNow has taken.
	closeWrite()
	// close ends the connection in good order, and reset as the process's death would.
	close()
	reset()
}

// traffic is what the kernel knows of a connection.
type traffic struct {
	// deliveredBytes is all that the client's machine has acknowledged.
	deliveredBytes uint64
	// unread says that bytes wait for the node, and undelivered that some wait for the client.
	unread, undelivered bool
	// unreadBytes is how many wait for the node, and crammed says that the client may be unable to send more.
	unreadBytes int
	crammed     bool
	contact     Contact
}

// resetOnClose chooses what the kernel does to a connection whose descriptor is closed, as
// all are when the process dies. franz-go retries after a reset. It takes an orderly end during a
// connection's first request for a missing password, and fails its appends.
func resetOnClose(conn net.Conn, reset bool) {
	if tcp, isTCP := bare(conn).(tcpConn); isTCP && reset {
		_ = tcp.SetLinger(0) // fails only if it is closed already
	} else if isTCP {
		_ = tcp.SetLinger(-1)
	}
}

// Reset ends a connection as the death of the process would.
func Reset(conn net.Conn) {
	resetOnClose(conn, true)
	conn.Close()
}

// A tcpConn can end in the ways that a [net.TCPConn] can.
type tcpConn interface {
	SetLinger(seconds int) error
	CloseWrite() error
}

// A MemoryConn is a connection that is not the kernel's, as in tests in virtual time. It answers what the kernel would be asked.
type MemoryConn interface {
	// HasHungUp reports whether the other end has closed, even if what it sent before is unread.
	HasHungUp() bool
	// Queues returns the bytes that wait to be read and the room for them, and the bytes written that have and have not reached the other end.
	Queues() (unread, room int, delivered, undelivered uint64)
	// Contact returns the Quiet and Owed of a [Contact].
	Contact() (quiet time.Duration, owed bool)
}

// A MemoryListener is a listener that is not the kernel's.
type MemoryListener interface {
	// EmptyAt is the last moment at which no connection waited, as of the last one to be accepted.
	EmptyAt() time.Time
}

// hasHungUp reports whether the client has closed its end, even if what it sent before is unread.
func hasHungUp(conn net.Conn) bool {
	if memory, inMemory := bare(conn).(MemoryConn); inMemory {
		return memory.HasHungUp()
	}
	return kernelSawHangUp(conn)
}

func trafficOf(conn net.Conn) (seen traffic, known bool) {
	if memory, inMemory := bare(conn).(MemoryConn); inMemory {
		seen = trafficIn(memory.Queues())
		seen.contact.Quiet, seen.contact.Owed = memory.Contact()
		return seen, true
	}
	return kernelTraffic(conn)
}

func trafficIn(unread, room int, delivered, undelivered uint64) traffic {
	// The kernel's own overhead can take most of the room.
	return traffic{deliveredBytes: delivered, unread: unread > 0, undelivered: undelivered > 0, unreadBytes: unread, crammed: unread > room/4}
}

func bare(conn net.Conn) net.Conn {
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	if g, rationed := conn.(*greeter); rationed {
		return g.Conn
	}
	return conn
}

// A socketMaker takes a connection over. If it fails, the connection is closed.
type socketMaker func(net.Conn) (socket, error)

// A streamSocket works on any net.Conn and any system, at the price of a goroutine for each
// connection and a copy of each reply.
type streamSocket struct {
	conn    net.Conn
	tab     *tab
	greeter *greeter // nil without TLS

	// What the wait for the next request gave.
	head    [preambleBytes]byte
	unread  []byte
	readErr error

	// A goroutine does each write, since a net.Conn cannot be asked not to wait.
	written  chan struct{}
	mu       sync.Mutex
	writing  bool
	writeErr error
	// endsAfter says that the write under way is the last.
	endsAfter bool
}

const (
	// With what TLS adds, streamWriteBytes still fit the 64 KiB that the kernel handles as one packet. shortWriteBytes is for while the tabs are short.
	streamWriteBytes, shortWriteBytes = 62 << 10, 4 << 10
	// recordBytes is the most that TLS encrypts at a time, into a buffer of its own.
	recordBytes = 16 << 10
	// lingerTime is how long the last bytes of a connection have to reach its client.
	lingerTime = time.Second
)

// writeBytes is how much of a reply a socket may copy at a time.
func (ts *tabs) writeBytes() int {
	if ts.haveReader(0) {
		return streamWriteBytes
	}
	return shortWriteBytes
}

func newStreamSocket(conn net.Conn) (socket, error) {
	return &streamSocket{conn: conn, written: make(chan struct{}, 1)}, nil
}

func (s *streamSocket) chargeTo(t *tab) int {
	if secured, isTLS := s.conn.(*tls.Conn); isTLS {
		s.greeter, _ = secured.NetConn().(*greeter)
	}
	if s.tab = t; s.greeter != nil {
		s.greeter.tab = t
	}
	return streamBytes
}

func (s *streamSocket) receive(p []byte) (n int, err error) {
	if n, err = s.conn.Read(p); n > 0 && s.greeter != nil {
		s.greeter.delivered()
	}
	return n, err
}

func (s *streamSocket) park(*Conn) bool {
	if s.readErr == nil && len(s.unread) == 0 {
		var n int
		n, s.readErr = s.receive(s.head[:])
		s.unread = s.head[:n]
	}
	return false
}

func (s *streamSocket) readNow(p []byte) (int, error) {
	if len(s.unread) == 0 {
		return 0, s.readErr
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (s *streamSocket) read(p []byte) (n int, err error) {
	if len(s.unread) > 0 {
		return s.readNow(p)
	}
	if s.readErr == nil {
		if n, s.readErr = s.receive(p); n > 0 {
			return n, nil
		}
	}
	return 0, s.readErr
}

// empty also looks into TLS's buffer, by a read that is too late to go any further. It keeps what it finds for the next request.
func (s *streamSocket) empty() bool {
	if len(s.unread) > 0 || s.readErr != nil {
		return false
	}
	raw, ok := bare(s.conn).(syscall.Conn)
	deadline, inKernel := time.Unix(1, 0), ok && readable(raw)
	if inKernel {
		deadline = time.Now().Add(time.Millisecond) // it may be only part of a record
	}
	s.conn.SetReadDeadline(deadline)
	n, err := s.receive(s.head[:])
	if s.unread = s.head[:n]; !errors.Is(err, os.ErrDeadlineExceeded) {
		s.readErr = err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writeErr != net.ErrClosed { // or else the deadline is close's
		s.conn.SetReadDeadline(time.Time{})
	}
	return n == 0 && !inKernel
}

func (s *streamSocket) takeNews() bool { return true }

func (s *streamSocket) failed() bool { return s.readErr != nil && len(s.unread) == 0 }

func (s *streamSocket) hasHungUp() bool { return hasHungUp(s.conn) }

func (s *streamSocket) traffic() (traffic, bool) { return trafficOf(s.conn) }

func (s *streamSocket) writeNow(pieces [][]byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writing || s.writeErr != nil || len(pieces) == 0 {
		return 0, s.writeErr
	}
	size, most := 0, s.tab.all.writeBytes()
	for i := 0; i < len(pieces) && size < most; i++ {
		size += len(pieces[i])
	}
	staged := newBuffer(min(size, most))
	for i, rest := 0, staged.bytes; len(rest) > 0; i++ {
		rest = rest[copy(rest, pieces[i]):]
	}
	size, s.writing = len(staged.bytes), true
	s.tab.borrow(stagedCost(staged))
	go s.write(staged)
	return size, nil
}

func stagedCost(staged *buffer) int {
	return stackBytes + cap(staged.bytes) + min(len(staged.bytes), recordBytes)
}

func (s *streamSocket) write(staged *buffer) {
	_, err := s.conn.Write(staged.bytes)
	s.tab.borrow(-stagedCost(staged))
	staged.free()
	s.mu.Lock()
	closed, ends := s.writeErr != nil, s.endsAfter
	if s.writing = false; !closed {
		s.writeErr = err
	}
	s.mu.Unlock()
	signal(s.written)
	if closed {
		s.conn.Close()
	} else if ends {
		s.closeWrite()
	}
}

func (s *streamSocket) closeWrite() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if tcp, isTCP := bare(s.conn).(tcpConn); isTCP && !s.writing {
		_ = tcp.CloseWrite() // fails only if it is closed already
	}
	s.endsAfter = true
}

func (s *streamSocket) awaitRoom(stop <-chan struct{}) bool { return await(s.written, stop) }

// close lets a write that writeNow has reported as sent go out first.
func (s *streamSocket) close() {
	resetOnClose(s.conn, false)
	s.mu.Lock()
	writing := s.writing
	s.writeErr = net.ErrClosed
	s.mu.Unlock()
	signal(s.written)
	if writing {
		s.conn.SetReadDeadline(time.Now())
		s.conn.SetWriteDeadline(time.Now().Add(lingerTime))
	} else {
		go s.conn.Close() // TLS writes as it closes, and the caller may not wait
	}
}

func (s *streamSocket) reset() {
	bare(s.conn).Close()
	s.close()
}

// await takes a token, unless stop is closed first.
func await(tokens, stop <-chan struct{}) bool {
	select {
	case <-tokens:
		return true
	case <-stop:
		return false
	}
}
