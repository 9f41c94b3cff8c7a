package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
)

// A tlsSocket is a polledSocket with TLS on it. Only its handshake needs a goroutine. After that crypto/tls is never kept
// waiting: it is told when there is nothing to read, and what it writes is gathered for one system call. See journal/tls.md.
type tlsSocket struct {
	*polledSocket
	conn    *tls.Conn
	greeter *greeter
	wire    *wire

	// The reader's own. peeked is a byte that was read only to see whether there is one.
	head    [1]byte
	peeked  []byte
	readErr error
	dry     bool // TLS has no more to give until the socket has

	// sealedBytes is the writer's own: how much of what it last offered has been encrypted, and not yet reported as sent.
	sealedBytes int
}

// A wire is what TLS takes for the connection. It has the accepted one's addresses and nothing else of it.
type wire struct {
	net.Conn
	socket *polledSocket
	tab    *tab
	// shaken says that the handshake is over. sated is the reader's own, and says that it has enough to go on with.
	shaken atomic.Bool
	sated  bool

	mu        sync.Mutex
	gathering bool
	records   *buffer // nil unless some are unsent
	sent      int     // of records
	charged   int
}

// crypto/tls can go on after a read that has timed out, even in the middle of a record.
var errNothingYet = os.ErrDeadlineExceeded

var errNotTaking = errors.New("the client takes nothing of what TLS answers")

func (p *poller) adoptTLS(conn *tls.Conn) (socket, error) {
	g := conn.NetConn().(*greeter)
	adopted, err := p.adopt(g.Conn.(*net.TCPConn))
	if err != nil {
		return nil, err
	}
	w := &wire{Conn: g.Conn, socket: adopted.(*polledSocket)}
	g.Conn = w
	return &tlsSocket{polledSocket: w.socket, conn: conn, greeter: g, wire: w}, nil
}

func (s *tlsSocket) chargeTo(t *tab) int {
	s.greeter.tab, s.wire.tab = t, t
	return streamBytes
}

func (s *tlsSocket) park(c *Conn) bool {
	if !s.wire.shaken.Load() {
		s.readErr = s.conn.Handshake()
		s.wire.shaken.Store(true)
	}
	if !s.dry {
		s.peek()
	}
	return s.dry && s.polledSocket.park(c)
}

func (s *tlsSocket) peek() {
	n, _ := s.readNow(s.head[:]) // the next read gives the error again
	s.peeked = s.head[:n]
}

func (s *tlsSocket) readNow(p []byte) (n int, err error) {
	n = copy(p, s.peeked)
	s.peeked, s.dry = s.peeked[n:], false
	for n < len(p) && s.readErr == nil && !s.dry {
		s.wire.sated = n > 0
		more, err := s.conn.Read(p[n:])
		if n += more; more > 0 {
			s.greeter.delivered()
		}
		if s.dry = err == errNothingYet; !s.dry {
			s.readErr = err
		}
	}
	if n > 0 {
		return n, nil
	}
	return 0, s.readErr
}

func (s *tlsSocket) read(p []byte) (int, error) {
	for {
		if n, err := s.readNow(p); n > 0 || err != nil {
			return n, err
		}
		<-s.readable
	}
}

func (s *tlsSocket) empty() bool {
	s.peek()
	return s.dry && s.greeter.pending == 0
}

func (s *tlsSocket) failed() bool { return s.readErr != nil && len(s.peeked) == 0 }

// writeNow reports bytes as sent only once the kernel has their records. So the writer offers them again, and that sends the rest.
func (s *tlsSocket) writeNow(pieces [][]byte) (sent int, err error) {
	for rest := (cursor{pieces: pieces}).after(s.sealedBytes); ; {
		if all, err := s.wire.flush(); err != nil || !all {
			return sent, err
		}
		if sent, s.sealedBytes = sent+s.sealedBytes, 0; len(rest.pieces) == 0 {
			return sent, nil
		}
		size := rest.bytesUpTo(s.wire.tab.all.writeBytes())
		if err := s.seal(rest, size); err != nil {
			return sent, err
		}
		rest, s.sealedBytes = rest.after(size), size
	}
}

// seal has TLS encrypt so many bytes, in full records.
func (s *tlsSocket) seal(from cursor, size int) error {
	s.wire.gather(size)
	plain := from.pieces[0][from.skip:]
	if len(plain) < size {
		staged := newBuffer(min(size, recordBytes))
		defer staged.free()
		for ; size > len(staged.bytes); size -= len(staged.bytes) {
			from = from.copyTo(staged.bytes)
			if _, err := s.conn.Write(staged.bytes); err != nil {
				return err
			}
		}
		plain = staged.bytes[:size]
		from.copyTo(plain)
	}
	_, err := s.conn.Write(plain[:size])
	return err
}

func (s *tlsSocket) close() {
	if s.wire.shaken.Load() {
		_ = s.conn.CloseWrite() // TLS's farewell, if the socket has room for it
	}
	s.polledSocket.close()
}

// Read waits only during the handshake, which TLS cannot take up again.
func (w *wire) Read(p []byte) (int, error) {
	if !w.shaken.Load() {
		return w.socket.read(p)
	}
	if w.sated && w.socket.drained {
		return 0, errNothingYet
	}
	n, err := w.socket.readNow(p)
	if n == 0 && err == nil {
		return 0, errNothingYet
	}
	return n, err
}

// gather keeps what TLS writes until the next flush.
func (w *wire) gather(plainBytes int) {
	const recordOverheadBytes = 64
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.gathering = true; w.records == nil {
		w.records = newBuffer(plainBytes + (1+plainBytes/recordBytes)*recordOverheadBytes)
		w.records.bytes = w.records.bytes[:0]
	}
}

// Write also gets what TLS says of its own accord: the handshake, alerts and new keys.
func (w *wire) Write(records []byte) (int, error) {
	w.mu.Lock()
	if w.records == nil {
		w.records = new(buffer)
	} else if len(w.records.bytes) > 2*streamWriteBytes {
		w.mu.Unlock()
		return 0, errNotTaking
	}
	w.records.bytes = append(w.records.bytes, records...)
	gathering := w.gathering
	w.mu.Unlock()
	for !gathering {
		if all, err := w.flush(); err != nil {
			return 0, err
		} else if all || w.shaken.Load() {
			break
		}
		w.socket.awaitRoom(nil)
	}
	return len(records), nil
}

// flush sends what the socket takes without waiting, and charges for the rest.
func (w *wire) flush() (all bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.gathering = false; w.records == nil {
		return true, nil
	}
	n, err := w.socket.writeNow([][]byte{w.records.bytes[w.sent:]})
	held := cap(w.records.bytes)
	if w.sent += n; w.sent == len(w.records.bytes) {
		w.records.free()
		w.records, w.sent, held = nil, 0, 0
	}
	if held != w.charged {
		w.tab.borrow(held - w.charged)
		w.charged = held
	}
	return w.records == nil, err
}

// A cursor is a place in some pieces. Unless it is at their end, the first has a byte after those that it skips.
type cursor struct {
	pieces [][]byte
	skip   int
}

func (c cursor) after(bytes int) cursor {
	for c.skip += bytes; len(c.pieces) > 0 && c.skip >= len(c.pieces[0]); c.pieces = c.pieces[1:] {
		c.skip -= len(c.pieces[0])
	}
	return c
}

func (c cursor) bytesUpTo(most int) int {
	size := -c.skip
	for i := 0; i < len(c.pieces) && size < most; i++ {
		size += len(c.pieces[i])
	}
	return min(size, most)
}

// copyTo fills p, and returns the place after that.
func (c cursor) copyTo(p []byte) cursor {
	for len(p) > 0 {
		n := copy(p, c.pieces[0][c.skip:])
		p, c = p[n:], c.after(n)
	}
	return c
}
