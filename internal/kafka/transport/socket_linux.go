package transport

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A polledSocket is a non-blocking descriptor that a poller watches. Its events are edges: each
// says that something has changed since the last, and is not repeated.
type polledSocket struct {
	poller             *poller
	serial             int32         // tells its events from those of its descriptor's earlier users
	readable, writable chan struct{} // each holds a token for an edge that was not yet acted on
	// wantsRoom is set once a write has had to wait. Until then, events need not touch writable.
	wantsRoom atomic.Bool
	drained   bool // the last read emptied the socket; the reader's own

	// fdMu is held, shared, across calls that never wait, so that the descriptor's number
	// cannot pass to another file in the middle of one.
	fdMu sync.RWMutex
	fd   int // -1 once closed

	mu     sync.Mutex
	parked *Conn
	rung   bool // readable may hold a token; to ask the channel would cost each request a cache miss
	hungUp bool // the end of the stream is there to read, and will bring no edge of its own
}

func (s *polledSocket) chargeTo(*tab) int { return polledBytes }

func (s *polledSocket) notify(events uint32, unseen time.Duration) {
	const broken = unix.EPOLLERR | unix.EPOLLHUP
	if events&(unix.EPOLLOUT|broken) != 0 && s.wantsRoom.Load() {
		signal(s.writable)
	}
	if events&(unix.EPOLLIN|unix.EPOLLRDHUP|broken) == 0 {
		return
	}
	s.mu.Lock()
	parked := s.parked
	s.parked, s.hungUp = nil, s.hungUp || events&(unix.EPOLLRDHUP|broken) != 0
	if parked == nil {
		s.ringLocked()
	}
	s.mu.Unlock()
	if parked != nil {
		parked.serveReady(unseen)
	}
}

func (s *polledSocket) ringLocked() {
	s.rung = true
	signal(s.readable)
}

func (s *polledSocket) park(c *Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.takeNewsLocked() {
		return false
	}
	s.parked = c
	return true
}

func (s *polledSocket) takeNews() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.takeNewsLocked()
}

func (s *polledSocket) takeNewsLocked() bool {
	if s.rung {
		s.rung = false
		select {
		case <-s.readable:
			s.drained = false // TLS may have enough to give without a read of the socket
		default:
		}
	}
	return !s.drained || s.hungUp
}

func (s *polledSocket) readNow(p []byte) (int, error) {
	s.fdMu.RLock()
	defer s.fdMu.RUnlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	n, err := readNow(s.fd, p)
	s.drained = n < len(p)
	switch {
	case err == unix.EAGAIN:
		return 0, nil
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *polledSocket) read(p []byte) (int, error) {
	for {
		if n, err := s.readNow(p); n > 0 || err != nil {
			return n, err
		}
		<-s.readable
	}
}

func (s *polledSocket) empty() bool {
	s.fdMu.RLock()
	defer s.fdMu.RUnlock()
	return s.fd >= 0 && !readableFD(s.fd)
}

func (s *polledSocket) failed() bool { return false }

func (s *polledSocket) hasHungUp() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hungUp
}

func (s *polledSocket) traffic() (traffic, bool) {
	s.fdMu.RLock()
	defer s.fdMu.RUnlock()
	return trafficOfFD(s.fd)
}

func (s *polledSocket) keepAlive(config net.KeepAliveConfig) {
	s.fdMu.RLock()
	defer s.fdMu.RUnlock()
	// These fail only if it is closed already. The last sends a keep-alive at once, if one is then overdue.
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, config.Count)
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, int(config.Interval/time.Second))
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(config.Idle/time.Second))
}

func (s *polledSocket) writeNow(pieces [][]byte) (sent int, err error) {
	s.fdMu.RLock()
	defer s.fdMu.RUnlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	for len(pieces) > 0 {
		some := pieces[:min(len(pieces), maxWritePieces)]
		n, err := writeNow(s.fd, some)
		if err == unix.EAGAIN {
			break
		} else if err != nil {
			return sent, err
		}
		if sent += n; n < totalBytes(some) {
			break
		}
		pieces = pieces[len(some):]
	}
	return sent, nil
}

func (s *polledSocket) awaitRoom(stop <-chan struct{}) bool {
	mayHaveMissedEdge := !s.wantsRoom.Swap(true)
	return mayHaveMissedEdge || await(s.writable, stop)
}

func (s *polledSocket) closeWrite() {
	s.fdMu.RLock()
	defer s.fdMu.RUnlock()
	_ = unix.Shutdown(s.fd, unix.SHUT_WR) // fails only if it is closed already
}

func (s *polledSocket) close() { s.end(unix.Linger{}) }
func (s *polledSocket) reset() { s.end(unix.Linger{Onoff: 1}) }

func (s *polledSocket) end(linger unix.Linger) {
	s.fdMu.Lock()
	_ = unix.SetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger) // it ends either way
	s.poller.forget(s.fd)
	unix.Close(s.fd)
	s.fd = -1
	s.fdMu.Unlock()
	s.mu.Lock()
	s.ringLocked()
	s.mu.Unlock()
	signal(s.writable)
}

func kernelSawHangUp(conn net.Conn) (hungUp bool) {
	if w, polled := conn.(*wire); polled {
		return w.socket.hasHungUp()
	}
	tcp, isTCP := bare(conn).(*net.TCPConn)
	if !isTCP {
		return false
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails only if it is closed already
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			hungUp = ready > 0
		})
	}
	return hungUp
}

func kernelTraffic(conn net.Conn) (seen traffic, known bool) {
	if tcp, isTCP := bare(conn).(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { seen, known = trafficOfFD(int(fd)) }) // fails only if it is closed already
		}
	}
	return seen, known
}

func trafficOfFD(fd int) (seen traffic, known bool) {
	info, infoErr := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	unread, inErr := unix.IoctlGetUint32(fd, unix.SIOCINQ)
	undelivered, outErr := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
	room, roomErr := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	if infoErr != nil || inErr != nil || outErr != nil || roomErr != nil {
		return seen, false
	}
	seen = trafficIn(int(unread), room, info.Bytes_acked, uint64(undelivered))
	seen.contact = Contact{
		Quiet:     time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond,
		RoundTrip: time.Duration(info.Rtt) * time.Microsecond,
		Owed:      info.Unacked > 0 || info.Probes > 0,
	}
	return seen, true
}
