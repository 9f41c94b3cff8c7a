package transport

import (
	"crypto/tls"
	"net"
	"sync"
	"time"
)

// A socket carries a connection's bytes. It has one reader and one writer at a time, and anyone
// may close it, which ends their waits.
type socket interface {
	// park is called when nothing is half read. If it reports true, the caller is no longer the
	// reader, and c.serveReady will be called when there are bytes. Otherwise there may be some now.
	park(c *Conn) bool
	// read waits for at least one byte; readNow may return none.
	read(p []byte) (int, error)
	readNow(p []byte) (int, error)

	// writeNow sends as much as it can without waiting.
	writeNow(pieces [][]byte) (int, error)
	// awaitRoom waits until writeNow may get further, or fail. It reports false if stop is
	// closed first.
	awaitRoom(stop <-chan struct{}) bool

	// close ends the connection in good order, and reset as the process's death would.
	close()
	reset()
}

// resetOnClose chooses what the kernel does to a connection whose descriptor is closed, as
// all are when the process dies. franz-go retries after a reset. It takes an orderly end during a
// connection's first request for a missing password, and fails its appends.
func resetOnClose(conn net.Conn, reset bool) {
	if tcp, isTCP := bare(conn).(*net.TCPConn); isTCP && reset {
		_ = tcp.SetLinger(0) // fails only if it is closed already
	} else if isTCP {
		_ = tcp.SetLinger(-1)
	}
}

func bare(conn net.Conn) net.Conn {
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		return secured.NetConn()
	}
	return conn
}

// A socketMaker takes a connection over. If it fails, the connection is closed.
type socketMaker func(net.Conn) (socket, error)

// A streamSocket works on any net.Conn and any system, at the price of a goroutine for each
// connection and a copy of each reply. TLS needs both anyway.
type streamSocket struct {
	conn net.Conn

	// What the wait for the next request gave.
	head    [preambleBytes]byte
	unread  []byte
	readErr error

	// A goroutine does each write, since a net.Conn cannot be asked not to wait.
	written  chan struct{}
	mu       sync.Mutex
	writing  bool
	writeErr error
}

const (
	streamWriteBytes = 64 << 10
	// lingerTime is how long a closed streamSocket's last write may take.
	lingerTime = time.Second
)

func newStreamSocket(conn net.Conn) (socket, error) {
	return &streamSocket{conn: conn, written: make(chan struct{}, 1)}, nil
}

func (s *streamSocket) park(*Conn) bool {
	if s.readErr == nil {
		var n int
		n, s.readErr = s.conn.Read(s.head[:])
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
	if s.readErr == nil {
		if n, s.readErr = s.conn.Read(p); n > 0 {
			return n, nil
		}
	}
	return 0, s.readErr
}

func (s *streamSocket) writeNow(pieces [][]byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writing || s.writeErr != nil || len(pieces) == 0 {
		return 0, s.writeErr
	}
	size := 0
	for i := 0; i < len(pieces) && size < streamWriteBytes; i++ {
		size += len(pieces[i])
	}
	staged := newBuffer(min(size, streamWriteBytes))
	for i, rest := 0, staged.bytes; len(rest) > 0; i++ {
		rest = rest[copy(rest, pieces[i]):]
	}
	size, s.writing = len(staged.bytes), true
	go s.write(staged)
	return size, nil
}

func (s *streamSocket) write(staged *buffer) {
	_, err := s.conn.Write(staged.bytes)
	staged.free()
	s.mu.Lock()
	closed := s.writeErr != nil
	if s.writing = false; !closed {
		s.writeErr = err
	}
	s.mu.Unlock()
	signal(s.written)
	if closed {
		s.conn.Close()
	}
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
