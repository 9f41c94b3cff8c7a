// Package mesh is a node's sockets to its peers. Each is TLS, with a key that only readers of the bucket have.
//
// One connection to each of a few peers carries every [links.Message], both ways. Any message may be lost, so
// sending never blocks. Whatever is bulky, or needs an answer, is a [Service] with a connection of its own.
//
// # Where to start
//
//	mesh.go      the connections that carry links
//	strangers.go callers who have yet to prove themselves
//	service.go   calling a service, and agreeing on a version
//	handshake.go making a connection, however slow the way to the peer is
//	stream.go    the life of a lasting connection, and when it may be dialled again
//	frame.go     the frames on such a connection
//	inquiry.go   services of one question and one answer
//	errand.go    a few bytes for a node that cannot be called
package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
	"driftlog/internal/tlsio"
)

const (
	// wireLinger is how long a connection is kept after its dialler stops wanting it.
	wireLinger = 10 * time.Second
	// maxQueuedFrames bounds what waits for a slow peer. Every message may be lost.
	maxQueuedFrames = 256
)

// A Dialer is like [net.Dialer.DialContext].
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// Config is what a Mesh needs from its node.
type Config struct {
	Self   format.NodeID
	Secret [32]byte
	Dial   Dialer
	// Pauses gives each service's context its permit.
	Pauses *pause.Watch
	// WriteVersion must not block.
	WriteVersion func() format.Version
	Services     map[Service]Handler
	// MayCall and MayAnswer are asked about each connection but those of [Vetting], before it carries anything. They may wait.
	// A caller may have dialled whoever had this address before. It then hangs up without a word, and awaitWord fails.
	MayCall   func(context.Context, *format.Statement) error
	MayAnswer func(ctx context.Context, caller format.NodeID, awaitWord func() error) error
	SentBytes prometheus.Counter
	// Wrote, if set, is told of each write to a peer after the handshake, as it is on the wire. It must not block.
	Wrote func(peer format.NodeID, service Service, bytes int)
	// Now is by the clock of the node's [links.Table].
	Now func() time.Duration
	// These are called with no lock held.
	Connected, Disconnected func(peer format.NodeID)
	Received                func(from format.NodeID, m links.Message)
}

// A Mesh is a node's connections to its peers.
type Mesh struct {
	// TakeErrand is given those that are for this node. It must be set before there are links, and must not wait.
	TakeErrand func([]byte)

	config Config
	tls    atomic.Pointer[tls.Config]
	moved  atomic.Int64
	codec  links.Codec
	coders *coders
	// life ends with Accept, and so do the handshakes that are under way.
	life context.Context
	end  context.CancelFunc
	late lateHandshakes

	mu sync.Mutex
	// wires has two for a peer if both ends dialled at once. Both ends send on the same one,
	// and the other closes for its silence.
	wires    map[format.NodeID][]*wire
	dialling map[format.NodeID]bool
	// forgotAt is when the codec last did.
	forgotAt time.Time
}

type wire struct {
	conn     *tlsio.Conn
	spoken   format.Version
	dialler  format.NodeID
	wantedAt time.Time
	queue    chan []byte
}

func New(config Config) (*Mesh, error) {
	m := &Mesh{config: config, coders: newCoders(), wires: map[format.NodeID][]*wire{}, dialling: map[format.NodeID]bool{}}
	m.life, m.end = context.WithCancel(context.Background())
	return m, m.UseSecret(config.Secret)
}

// UseSecret replaces [Config.Secret], for the connections that are made from now on.
func (m *Mesh) UseSecret(secret [32]byte) error {
	secured, err := peerTLS(secret)
	if err == nil {
		m.tls.Store(secured)
	}
	return err
}

// Moved counts the bytes of all its connections, both ways.
func (m *Mesh) Moved() int64 { return m.moved.Load() }

// Accept serves callers until the context ends.
func (m *Mesh) Accept(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	defer m.end()
	var unproven strangers
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(timing.KeepAlive) // out of file descriptors, most likely
			continue
		}
		caller := unproven.add(tlsio.Direct(conn))
		go func() {
			m.accepted(ctx, caller, m.offeringAll(), func() { unproven.remove(caller) })
			conn.Close()
		}()
	}
}

func (m *Mesh) accepted(ctx context.Context, conn net.Conn, offered *tls.Config, greeted func()) {
	permit := m.config.Pauses.Permit(time.Now()) // the caller can ask nothing before the handshake
	counted := &countedConn{Conn: conn, mesh: m}
	secured := tlsio.Server(counted, offered)
	peer, err := m.greet(secured)
	if greeted(); err == nil {
		counted.name(peer, secured)
		m.answer(pause.With(ctx, permit), secured, peer)
	}
}

// Keep dials the wanted peers that have no connection, and hangs up on those long unwanted or too old.
func (m *Mesh) Keep(ctx context.Context, wanted []*format.Statement) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, oldest := time.Now(), m.config.WriteVersion()
	if now.Sub(m.forgotAt) > wireLinger {
		m.forgotAt = now
		m.codec.Forget()
	}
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
			if w.dialler == m.config.Self && now.Sub(w.wantedAt) > wireLinger || w.spoken < oldest {
				w.conn.Close()
			}
		}
	}
}

func (m *Mesh) dial(ctx context.Context, peer *format.Statement) {
	serve := func(ctx context.Context, conn net.Conn) { m.serve(ctx, conn.(*tlsio.Conn), peer.ID, m.config.Self) }
	m.Caller(linkService).Connect(ctx, peer, Stream{Halves: []Half{serve}, RedialAfter: timing.KeepAlive})
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.dialling, peer.ID)
}

// serve is either end of a link.
func (m *Mesh) serve(ctx context.Context, conn *tlsio.Conn, peer, dialler format.NodeID) {
	_, _, spoken := agreed(conn)
	w := &wire{conn: conn, spoken: spoken, dialler: dialler, wantedAt: time.Now(), queue: make(chan []byte, maxQueuedFrames)}
	m.add(peer, w)
	m.config.Connected(peer)
	Converse(ctx, conn, w.write, func(context.Context, net.Conn) { m.read(conn, spoken, peer) })
	if m.remove(peer, w) {
		m.config.Disconnected(peer)
	}
}

// read goes on until the connection breaks, falls silent or falls behind.
func (m *Mesh) read(conn net.Conn, spoken format.Version, peer format.NodeID) {
	for r := bufio.NewReader(conn); ; {
		conn.SetReadDeadline(time.Now().Add(links.WireSilence))
		message, err := ReadFrame(r, func(d *format.Decoder) links.Message { return m.codec.Decode(d, spoken) })
		if err != nil {
			break
		}
		if len(message.Path) > 0 {
			m.passErrand(message.Path[1:], message.Errand)
			continue
		}
		message.Arrived = m.config.Now()
		if m.config.Received(peer, message); message.IsStale() {
			break
		}
	}
}

func (w *wire) write(ctx context.Context, conn net.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case frame := <-w.queue:
			if _, err := conn.Write(frame); err != nil {
				return
			}
		}
	}
}

// add puts first the wire that both ends will choose: the lower id's, or of two such the newer.
func (m *Mesh) add(peer format.NodeID, w *wire) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if wires := m.wires[peer]; len(wires) > 0 && wires[0].dialler < w.dialler {
		m.wires[peer] = append(wires, w)
	} else {
		m.wires[peer] = slices.Insert(wires, 0, w)
	}
}

// remove reports whether that was the last wire to the peer.
func (m *Mesh) remove(peer format.NodeID, w *wire) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wires[peer] = slices.DeleteFunc(m.wires[peer], func(other *wire) bool { return other == w })
	if len(m.wires[peer]) > 0 {
		return false
	}
	delete(m.wires, peer)
	return true
}

// Send never blocks.
func (m *Mesh) Send(e links.Envelope) {
	var frames [format.Newest + 1][]byte
	frames[format.Newest] = m.frameOf(e.Message, format.Newest)
	m.mu.Lock()
	defer m.mu.Unlock()
	for peer, wires := range m.wires {
		if e.To == peer || e.To == links.Everyone {
			w := wires[0]
			if frames[w.spoken] == nil {
				frames[w.spoken] = m.frameOf(e.Message, w.spoken)
			}
			select {
			case w.queue <- frames[w.spoken]:
				m.config.SentBytes.Add(float64(len(frames[w.spoken])))
			default:
			}
		}
	}
}

func (m *Mesh) frameOf(message links.Message, spoken format.Version) []byte {
	return Frame(func(e *format.Encoder) { m.codec.Encode(e, message, spoken) })
}
