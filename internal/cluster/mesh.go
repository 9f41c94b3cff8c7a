package cluster

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/format"
)

const (
	handshakeTimeout = time.Second
	redialInterval   = 200 * time.Millisecond
	// wireSilence is how long a connection may be quiet before it is closed and dialled anew.
	wireSilence = 1500 * time.Millisecond
	// wireLinger is how long a connection is kept after its dialler stops wanting it.
	wireLinger = 10 * time.Second
	// maxQueuedFrames bounds what waits for a slow peer. Every message may be lost.
	maxQueuedFrames = 256
	// maxHandshakes bounds what callers who have not proved themselves can cost.
	maxHandshakes = 64
)

// A mesh is a node's connections to its peers. Each is TLS, and carries messages both ways.
type mesh struct {
	self         format.NodeID
	tls          *tls.Config
	writeVersion func() format.Version
	now          func() time.Duration // by the core's clock
	// These are called with no lock held.
	connected, disconnected func(peer format.NodeID)
	received                func(from format.NodeID, m Message)
	sentBytes               prometheus.Counter
	services                map[Service]Handler

	mu sync.Mutex
	// wires has two for a peer if both ends dialled at once. Both ends send on the same one,
	// and the other closes for its silence.
	wires    map[format.NodeID][]*wire
	dialling map[format.NodeID]bool
}

type wire struct {
	conn     *tls.Conn
	spoken   format.Version
	dialler  format.NodeID
	wantedAt time.Time
	queue    chan []byte
}

func (m *mesh) accept(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(redialInterval) // out of file descriptors, most likely
			continue
		}
		handshakes <- struct{}{}
		go func() {
			secured := tls.Server(conn, m.offeringAll())
			peer, err := m.greet(secured)
			<-handshakes
			if err == nil {
				m.answer(ctx, secured, peer)
			}
			conn.Close()
		}()
	}
}

// keep dials the wanted peers that have no connection, and hangs up on those long unwanted or too old.
func (m *mesh) keep(ctx context.Context, wanted []*format.Member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, oldest := time.Now(), m.writeVersion()
	for _, peer := range wanted {
		for _, w := range m.wires[peer.ID] {
			w.wantedAt = now
		}
		if len(m.wires[peer.ID]) == 0 && !m.dialling[peer.ID] {
			m.dialling[peer.ID] = true
			go m.dial(ctx, peer)
		}
	}
	for _, wires := range m.wires {
		for _, w := range wires {
			if w.dialler == m.self && now.Sub(w.wantedAt) > wireLinger || w.spoken < oldest {
				w.conn.NetConn().Close()
			}
		}
	}
}

func (m *mesh) dial(ctx context.Context, peer *format.Member) {
	began := time.Now()
	if conn, err := m.connect(ctx, peer, m.offering(links)); err == nil {
		m.serve(ctx, conn, peer.ID, m.self)
		conn.NetConn().Close()
	}
	time.Sleep(redialInterval - time.Since(began))
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.dialling, peer.ID)
}

// greet completes the handshake and swaps node ids.
func (m *mesh) greet(conn *tls.Conn) (format.NodeID, error) {
	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	id := binary.BigEndian.AppendUint64(nil, uint64(m.self))
	if _, err := conn.Write(id); err != nil {
		return 0, err
	}
	if _, err := io.ReadFull(conn, id); err != nil {
		return 0, err
	}
	peer := format.NodeID(binary.BigEndian.Uint64(id))
	if peer == m.self || peer == Everyone {
		return 0, errors.New("not another node")
	}
	return peer, conn.SetDeadline(time.Time{})
}

// serve reads a connection until it breaks, falls silent or falls behind.
func (m *mesh) serve(ctx context.Context, conn *tls.Conn, peer, dialler format.NodeID) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	_, spoken := agreed(conn)
	w := &wire{conn: conn, spoken: spoken, dialler: dialler, wantedAt: time.Now(), queue: make(chan []byte, maxQueuedFrames)}
	go w.write(ctx)
	m.add(peer, w)
	m.connected(peer)
	for r := bufio.NewReader(conn); ; {
		conn.SetReadDeadline(time.Now().Add(wireSilence))
		message, err := readMessage(r, spoken)
		if err != nil {
			break
		}
		message.Arrived = m.now()
		if m.received(peer, message); message.IsStale() {
			break
		}
	}
	if m.remove(peer, w) {
		m.disconnected(peer)
	}
}

func (w *wire) write(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case frame := <-w.queue:
			if _, err := w.conn.Write(frame); err != nil {
				return
			}
		}
	}
}

// add puts first the wire that both ends will choose: the lower id's, or of two such the newer.
func (m *mesh) add(peer format.NodeID, w *wire) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if wires := m.wires[peer]; len(wires) > 0 && wires[0].dialler < w.dialler {
		m.wires[peer] = append(wires, w)
	} else {
		m.wires[peer] = slices.Insert(wires, 0, w)
	}
}

// remove reports whether that was the last wire to the peer.
func (m *mesh) remove(peer format.NodeID, w *wire) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wires[peer] = slices.DeleteFunc(m.wires[peer], func(other *wire) bool { return other == w })
	if len(m.wires[peer]) > 0 {
		return false
	}
	delete(m.wires, peer)
	return true
}

// send never blocks.
func (m *mesh) send(e Envelope) {
	var frames [format.Newest + 1][]byte
	frames[format.Newest] = e.Message.frame(format.Newest)
	m.mu.Lock()
	defer m.mu.Unlock()
	for peer, wires := range m.wires {
		if e.To == peer || e.To == Everyone {
			w := wires[0]
			if frames[w.spoken] == nil {
				frames[w.spoken] = e.Message.frame(w.spoken)
			}
			select {
			case w.queue <- frames[w.spoken]:
				m.sentBytes.Add(float64(len(frames[w.spoken])))
			default:
			}
		}
	}
}
