package mesh

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
	"driftlog/internal/timing"
	"driftlog/internal/tlsio"
)

// A caller soon gives up on a peer that says nothing, since that may be dead. But the peer may only be far away or short of processor,
// and then every new handshake would be as slow. So the caller's patience does not end the handshake: it goes on, and is the next caller's.
// That one begins another beside it, so a handshake whose packets were lost delays nobody.

const (
	// handshakeLimit ends any handshake. It has three round trips, and no link lasts whose round trip is over [links.WireSilence].
	handshakeLimit = 10 * links.WireSilence
	// unclaimedFor is how long a finished handshake waits for the next caller. Those that want a lasting connection dial again sooner.
	unclaimedFor = 2 * timing.KeepAlive
)

var errNotThere = errors.New("the peer is not at its address")

// A handshake is one attempt at a connection. It belongs to one caller at a time, or to the [lateHandshakes].
type handshake struct {
	// moved is rung whenever the peer has been heard.
	moved Bell
	// abandon closes the connection, unless that has been claimed.
	abandon context.CancelFunc

	// The rest is set before done is closed.
	done chan struct{}
	err  error
	conn *tlsio.Conn
	keep func() bool
}

// A callee is what two calls must share for one to take the other's handshake.
type callee struct {
	peer    format.NodeID
	service Service
}

// connect returns once the peer has said nothing for [timing.PeerAnswer], or the context ends.
func (m *Mesh) connect(ctx context.Context, peer *format.Statement, names []Service) (*tlsio.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	to := callee{peer.ID, names[len(names)-1]}
	earlier := m.late.take(to)
	if earlier.isDone() {
		if conn, err := earlier.claim(); err == nil {
			return conn, nil
		}
		earlier = nil
	}
	own := m.beginHandshake(peer, to, names)
	defer func() { m.late.leave(to, earlier, own) }()
	for patience := time.NewTimer(timing.PeerAnswer); ; {
		select {
		case <-own.moved:
			patience.Reset(timing.PeerAnswer)
		case <-own.done:
			conn, err := own.claim()
			if own = nil; err == nil && earlier != nil {
				earlier.abandon()
				earlier = nil
			}
			return conn, err
		case <-earlier.whenDone():
			conn, err := earlier.claim()
			if earlier = nil; err == nil {
				own.abandon()
				own = nil
				return conn, nil
			}
		case <-patience.C:
			return nil, errors.Join(errNotThere, os.ErrDeadlineExceeded)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (m *Mesh) beginHandshake(peer *format.Statement, to callee, names []Service) *handshake {
	ctx, abandon := context.WithTimeout(m.life, handshakeLimit)
	h := &handshake{moved: NewBell(), abandon: abandon, done: make(chan struct{})}
	go func() {
		h.err = m.shake(ctx, h, peer, names)
		close(h.done)
		select {
		case <-ctx.Done(): // it has been claimed or abandoned
		case <-time.After(unclaimedFor):
		}
		m.late.drop(to, h)
	}()
	return h
}

func (m *Mesh) shake(ctx context.Context, h *handshake, peer *format.Statement, names []Service) error {
	conn, err := m.config.Dial(ctx, "tcp", peer.PeerAddress)
	if err != nil {
		return err
	}
	h.moved.Ring()
	h.keep = context.AfterFunc(ctx, func() { conn.Close() }) // a frozen peer accepts, and then says nothing
	counted := &countedConn{Conn: tlsio.Direct(conn), mesh: m, heard: h.moved}
	h.conn = tlsio.Client(counted, m.offering(names...))
	// Another process may have the address by now, even this one.
	if answered, err := m.greet(h.conn); err != nil || answered != peer.ID {
		conn.Close()
		return errors.Join(errNotThere, err)
	}
	counted.name(peer.ID, h.conn)
	return nil
}

// greet completes the handshake and swaps node ids.
func (m *Mesh) greet(conn net.Conn) (format.NodeID, error) {
	conn.SetDeadline(time.Now().Add(handshakeLimit))
	id := binary.BigEndian.AppendUint64(nil, uint64(m.config.Self))
	if _, err := conn.Write(id); err != nil {
		return 0, err
	}
	if _, err := io.ReadFull(conn, id); err != nil {
		return 0, err
	}
	peer := format.NodeID(binary.BigEndian.Uint64(id))
	if peer == m.config.Self || peer == links.Everyone {
		return 0, errors.New("not another node")
	}
	return peer, conn.SetDeadline(time.Time{})
}

// whenDone never delivers for a nil handshake.
func (h *handshake) whenDone() <-chan struct{} {
	if h == nil {
		return nil
	}
	return h.done
}

func (h *handshake) isDone() bool {
	select {
	case <-h.whenDone():
		return true
	default:
		return false
	}
}

// claim takes the outcome of a handshake that is done.
func (h *handshake) claim() (*tlsio.Conn, error) {
	defer h.abandon()
	if h.err != nil {
		return nil, h.err
	} else if !h.keep() {
		return nil, net.ErrClosed
	}
	return h.conn, nil
}

// lateHandshakes are those that have outlived their callers, one at most for each callee.
type lateHandshakes struct {
	mu       sync.Mutex
	byCallee map[callee]*handshake
}

func (l *lateHandshakes) take(to callee) *handshake {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.byCallee[to]
	delete(l.byCallee, to)
	return h
}

// leave keeps the first of some handshakes that is still under way, if there is room, and abandons the rest. Any may be nil.
func (l *lateHandshakes) leave(to callee, oldestFirst ...*handshake) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range oldestFirst {
		switch {
		case h == nil:
		case h.isDone() || l.byCallee[to] != nil:
			h.abandon()
		case l.byCallee == nil:
			l.byCallee = map[callee]*handshake{to: h}
		default:
			l.byCallee[to] = h
		}
	}
}

// drop abandons a handshake, unless a caller has it.
func (l *lateHandshakes) drop(to callee, h *handshake) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byCallee[to] == h {
		delete(l.byCallee, to)
		h.abandon()
	}
}
