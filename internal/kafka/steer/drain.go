package steer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// A node that is stopping refuses appends, to send their producers elsewhere. Java without idempotence puts each refused batch at the head
// of its queue, which reverses them. So before the node refuses anything, its acks ask such a producer to pause (KIP-219).
// Once the lanes are elsewhere it closes the idle connection, and the producer asks where to go.
// One that is idle gets no ack. So Java's connection is closed, and the next is paused by the reply to ApiVersions, before it has sent a batch.
// If one begins in spite of that, the node goes on passing its batches to their owners for as long as it can: see [Cluster.Lingers].
// kafka-python is paused by its acks too. Its pause would end with its connection, so that is closed only when no new one can be made.
// KafkaJS needs no pause: its new requests are refused whole, and those in flight are waited for (one_leader.go).
// librdkafka ignores a pause, but keeps the order of what is refused, unless it has a new leader before it has all the refusals.
// So its new batches are refused from the start, and at once. Those in flight are waited for, so that no refusal is later behind an ack.

// DrainThrottle outlasts a node that is stopping.
const DrainThrottle = 2 * time.Second

var errStopping = compat.Refuse(compat.CodeRetry, "this node is stopping")

// A Drain follows the requests of such producers, for the whole node. Its zero value works.
type Drain struct {
	// seen says that there has been one.
	seen, on atomic.Bool
	// parting says that the connections of doors' clients are about to end.
	parting    atomic.Bool
	unanswered atomic.Int32
	refused    atomic.Int64

	mu sync.Mutex
	// reversers has each [PauseState.reverser] from when the drain began.
	reversers map[uint64]bool
}

// Begin is the first step of a stop. A drain never ends.
func (d *Drain) Begin() { d.on.Store(true) }

// PartAtDoors comes once the lanes are elsewhere. librdkafka without idempotence is then refused, so that its connection falls quiet:
// it sends a refused batch again even with retries=0, and fails one that the end of its connection leaves unanswered.
func (d *Drain) PartAtDoors() { d.parting.Store(true) }

// HasSeenAny reports whether the node has ever had a request that a refusal would harm.
func (d *Drain) HasSeenAny() bool { return d.seen.Load() }

// IsQuiet reports whether all of those have been answered.
func (d *Drain) IsQuiet() bool { return d.unanswered.Load() == 0 }

// Refused counts the batches that the drain has kept from the log.
func (d *Drain) Refused() int64 { return d.refused.Load() }

// A PauseState is one connection's part in a Drain.
type PauseState struct {
	drain  *Drain
	client *compat.Conn
	// reverser is its client's key, once a request [compat.Produce.Reverses].
	reverser atomic.Uint64
	paused   atomic.Bool
}

// Open is for a connection that has just been accepted.
func (d *Drain) Open(client *compat.Conn) *PauseState { return &PauseState{drain: d, client: client} }

// pausesOnGreeting is true of Java, if its greeting names it. kafka-python is left alone: if it had stood still, it would drop its last acks with the close.
func (s *PauseState) pausesOnGreeting() bool {
	return s.client.Gets(compat.Hush) && !s.client.Gets(compat.StayPaused)
}

// PauseNextConnection is called for each connection as a drain begins. If it reports true, the client's next
// connection will be paused by its ApiVersions, and this one is to be closed once it is idle, unless it is Paused by then.
func (s *PauseState) PauseNextConnection() bool {
	d, key := s.drain, s.reverser.Load()
	if key == 0 {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.reversers == nil {
		d.reversers = map[uint64]bool{}
	}
	d.reversers[key] = true
	return true
}

// Greet returns the throttle time for ApiVersions. That does not show what a client is, so it goes by the address and client.id.
func (s *PauseState) Greet(r compat.Request) time.Duration {
	d := s.drain
	if !d.on.Load() || !s.pausesOnGreeting() {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.reversers[r.SenderKey()] {
		return 0
	}
	s.paused.Store(true)
	return DrainThrottle
}

// Paused reports whether a reply has asked the client to pause.
func (s *PauseState) Paused() bool { return s.paused.Load() }

// ClosesAfterHandOver reports whether to close the connection once the node's lanes are elsewhere.
func (s *PauseState) ClosesAfterHandOver() bool {
	return s.Paused() && !s.client.Gets(compat.StayPaused)
}

func (p *ProduceRoute) await() {
	if d := p.Pause.drain; !p.awaited {
		p.awaited = true
		d.seen.Store(true)
		d.unanswered.Add(1)
	}
}

func (p *ProduceRoute) noteForDrain(appends int) {
	if p.pauses = p.Pauses(); p.pauses || p.IgnoresPause() && appends > 0 {
		p.await()
	}
	if p.Reverses() && p.Pause.pausesOnGreeting() {
		p.Pause.reverser.Store(p.SenderKey())
	}
}

// End returns the throttle time for the request's reply. It must be called even if there is no reply, and only the first call counts.
func (p *ProduceRoute) End() time.Duration {
	if !p.awaited {
		return 0
	}
	d := p.Pause.drain
	defer d.unanswered.Add(-1)
	if p.awaited = false; !d.on.Load() || !p.pauses {
		return 0
	}
	p.Pause.paused.Store(true)
	return DrainThrottle
}

// refusesEarly reports whether a stopping node refuses a batch without idempotence. Nothing of its connection is taken after that.
func (c *directConn) refusesEarly(p *ProduceRoute, try *compat.Attempt) bool {
	d := p.Pause.drain
	if !d.on.Load() || !p.IgnoresPause() && !c.sentOff {
		return false
	}
	d.refused.Add(1)
	routes := c.mapFor(p.Request)
	if leader, _, known := routes.Leader(try.Partition); known && leader.ID != c.self() && p.Version >= wire.ProduceHintsVersion {
		try.Leader = p.brokers.hint(routes, try.Partition)
	}
	return true
}

// sendOff is for a producer that was idle for as long as the node lingered, and so has had no pause. Its first refusal carries one, and must be there
// before it sends more. So a request of which a part would be refused is refused whole, and waits for neither the store nor an owner.
// A client with [compat.FenceMark] does not retry, and keeps what can be stored.
func (c *directConn) sendOff(p *ProduceRoute, appends []lane.Append) error {
	if !p.Pause.drain.on.Load() || !p.Reverses() || !p.IsAlone() || c.Cluster.Forwards() || c.Cluster.Lingers() {
		return nil
	}
	if c.ownsAll(appends) || slices.ContainsFunc(appends, func(a lane.Append) bool { return a.Batch.Idempotent() }) {
		return nil
	}
	c.sentOff = true
	for try := range p.Attempts {
		if try.Append != nil {
			c.refusesEarly(p, try)
		}
	}
	return errStopping
}

// A classic franz-go member gives up its session if two dials in a row are refused, and older releases at the first. Its list of brokers
// may have one address twice: as an alias, or as its seed. So a node that is stopping takes connections until such members have had time
// to drop it from their lists. Every node that they fetch from nudges them to. See journal/bugs/n5-stopped-coordinator.md.

// RefreshTime is from when a reader's nudge falls due until it has had its Metadata, with as long again to spare.
const RefreshTime = 2 * (ObserveInterval + newsTime)

// MembersNeed is how much longer a node must take connections, some time after it has left the brokers.
func (k *Tracker) MembersNeed(clients *compat.Registry, sinceLeaving time.Duration) time.Duration {
	if !clients.HasFragileMembers() && !k.anotherIsStillListed() {
		return 0
	}
	return max(SilenceDelay-sinceLeaving, 0) + RefreshTime
}

// anotherIsStillListed reports whether some other node has gone so lately that members may not have dropped it yet. Their
// coordinator need be neither of the two: a lookup goes to any node.
func (k *Tracker) anotherIsStillListed() bool {
	r, nodes := k.current.Load(), k.routes.Nodes()
	return slices.ContainsFunc(r.recent, func(b wire.Broker) bool {
		if b.ID == k.routes.Self().ID || hasID(nodes.Brokers, b.ID) || slices.Contains(nodes.Silent, b.ID) {
			return false
		}
		a := r.absenceOf(b.ID)
		return a == nil || r.at-a.since < SilenceDelay+RefreshTime // the snapshot may not have it yet
	})
}
