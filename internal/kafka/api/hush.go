package api

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// A node that is stopping refuses appends, to send their producers elsewhere. Java without idempotence puts each refused batch at the head
// of its queue, which reverses them. So before the node refuses anything, its acks ask such a producer to pause (KIP-219).
// Once the lanes are elsewhere it closes the idle connection, and the producer asks where to go.
// One that is idle gets no ack. So Java's connection is closed, and the next is paused by the reply to ApiVersions, before it has sent a batch.
// If one begins in spite of that, the node goes on passing its batches to their owners for as long as it can: see [Backend.Lingers].
// kafka-python is paused by its acks too. Its pause would end with its connection, so that is closed only when no new one can be made.
// KafkaJS needs no pause: its new requests are refused whole, and those in flight are waited for (one_leader.go).
// librdkafka ignores a pause, but keeps the order of what is refused, unless it has a new leader before it has all the refusals.
// So its new batches are refused from the start, and at once. Those in flight are waited for, so that no refusal is later behind an ack.

const (
	// DrainThrottle outlasts a node that is stopping.
	DrainThrottle = 2 * time.Second
	// WireGap is for acks and requests that are on the wire.
	WireGap = 25 * time.Millisecond
)

var errStopping = Refuse(CodeRetry, "this node is stopping")

// A Drain is the requests of such producers.
type Drain struct {
	// seen says that there has been one.
	seen, on   atomic.Bool
	unanswered atomic.Int32
	refused    atomic.Int64

	mu     sync.Mutex
	paused map[*conn]bool
	// reversers has each [conn.reverser] from when the hush began.
	reversers map[uint64]bool
}

func (h *Drain) begin() {
	h.seen.Store(true)
	h.unanswered.Add(1)
}

func (p *produce) noteForHush() {
	p.pauses = p.piped && p.conn.origin.gets.Has(compat.Hush)
	if (p.pauses || p.ignoresPause() && len(p.appends) > 0) && !p.awaited {
		p.awaited = true
		p.conn.server.hush.begin()
	}
	if p.reverses() && p.conn.pausesOnGreeting() {
		p.conn.reverser.Store(p.conn.origin.client)
	}
}

// reverses is true of Java and kafka-python without idempotence. A client with [fenceMark] does not retry.
func (p *produce) reverses() bool {
	gets := p.conn.origin.gets
	return p.piped && gets.Has(compat.Hush) && gets.Has(compat.NoFence)
}

// pausesOnGreeting is true of Java, if its greeting names it. kafka-python is left alone: if it had stood still, it would drop its last acks with the close.
func (c *conn) pausesOnGreeting() bool {
	return c.gets(compat.Hush) && !c.gets(compat.StayPaused)
}

// ignoresPause is true of librdkafka without idempotence.
func (p *produce) ignoresPause() bool { return p.piped && p.conn.gets(compat.EarlyRefusals) }

// refusesEarly reports whether to refuse such a producer's batch. Nothing of its connection is taken after that, since a hush never ends.
func (p *produce) refusesEarly(partition *producePartition, name format.Partition) bool {
	s := p.conn.server
	if !s.hush.on.Load() || !p.ignoresPause() && !p.conn.pipeline.sentOff {
		return false
	}
	s.hush.refused.Add(1)
	if leader, _, known := p.call.clientMap().Leader(name); known && leader.ID != s.backend.Self().ID && p.version >= wire.ProduceHintsVersion {
		partition.hint = p.brokers.hint(p.call.clientMap(), name)
	}
	return true
}

// sendOff is for a producer that was idle for as long as the node lingered, and so has had no pause. Its first refusal carries one, and must be there
// before it sends more. So a request of which a part would be refused is refused whole, and waits for neither the store nor an owner.
// A client with [fenceMark] does not retry, and keeps what can be stored.
func (p *produce) sendOff() {
	s, l := p.conn.server, &p.conn.pipeline
	if !s.hush.on.Load() || !p.reverses() || l.unanswered.Load() > 1 || s.backend.Forwards() || s.backend.Lingers() {
		return
	}
	elsewhere := func(a lane.Append) bool { return !s.owns(a.Partition) }
	if !slices.ContainsFunc(p.appends, elsewhere) || slices.ContainsFunc(p.appends, func(a lane.Append) bool { return a.Batch.Idempotent() }) {
		return
	}
	l.sentOff = true
	for i := range p.partitions {
		if partition := &p.partitions[i]; partition.append != nil {
			p.refusesEarly(partition, partition.name)
			partition.append, partition.refused = nil, errStopping
		}
	}
	clear(p.appends)
	p.appends = p.appends[:0]
}

// RefusedEarly counts the batches that a hush has kept from the lanes.
func (s *Server) RefusedEarly() int64 { return s.hush.refused.Load() }

// end returns the pause that the reply is to ask for.
func (h *Drain) end(p *produce) time.Duration {
	defer h.unanswered.Add(-1)
	p.awaited = false
	if !h.on.Load() || !p.pauses {
		return 0
	}
	return h.pause(p.conn)
}

// greet is the same for ApiVersions, which does not show what a client is. So it goes by the address and client.id.
func (h *Drain) greet(c *call) time.Duration {
	if !h.on.Load() || !c.conn.pausesOnGreeting() {
		return 0
	}
	h.mu.Lock()
	known := h.reversers[senderKey(c.conn.Host(), c.clientID)]
	h.mu.Unlock()
	if !known {
		return 0
	}
	return h.pause(c.conn)
}

func (h *Drain) pause(c *conn) time.Duration {
	if c.hushed.Store(true); c.gets(compat.StayPaused) {
		return DrainThrottle
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.paused == nil {
		h.paused = map[*conn]bool{}
	}
	h.paused[c] = true
	return DrainThrottle
}

// PauseProducers is the first step of a stop. It returns once no producer that a refusal would harm has a request here, or the context ends.
// dismiss closes their connections.
func (s *Server) PauseProducers(ctx context.Context) (dismiss func()) {
	h := &s.hush
	h.on.Store(true)
	s.closeIdleReversers()
	s.AwaitProducers(ctx)
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		for c := range h.paused {
			go c.Finish() // closing a TLS connection writes to it
		}
	}
}

// closeIdleReversers closes each such connection once its client has had time to read its last replies, unless one of those has paused it.
// A request may cross the close, and is then neither stored nor answered: see journal/bugs/idle-at-a-stop.md.
func (s *Server) closeIdleReversers() {
	var open []*conn
	keys := map[uint64]bool{}
	for _, protocol := range s.transport.Protocols() {
		if c := protocol.(*conn); c.reverser.Load() != 0 {
			open, keys[c.reverser.Load()] = append(open, c), true
		}
	}
	s.hush.mu.Lock()
	s.hush.reversers = keys
	s.hush.mu.Unlock()
	settled := func(c *conn) bool { return c.hushed.Load() || c.Gone() || c.CloseIfQuiet(WireGap) }
	go func() { // closing a TLS connection writes to it
		for open = slices.DeleteFunc(open, settled); len(open) > 0; open = slices.DeleteFunc(open, settled) {
			select {
			case <-time.After(WireGap):
			case <-s.ctx.Done():
				return
			}
		}
	}()
}

// AwaitProducers is the wait of [Server.PauseProducers].
func (s *Server) AwaitProducers(ctx context.Context) {
	h := &s.hush
	for quiet := !h.seen.Load(); !quiet && ctx.Err() == nil; {
		quiet = h.unanswered.Load() == 0
		select {
		case <-time.After(WireGap):
		case <-ctx.Done():
		}
		quiet = quiet && h.unanswered.Load() == 0
	}
}
