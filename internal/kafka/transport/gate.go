package transport

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"driftlog/internal/admission"
)

// A frame that is still arriving keeps its part of the window only while it brings briskBytes in each briskTime.
// Otherwise it counts again once it is whole, so a client that stalls holds nobody up.
const briskBytes, briskTime = 256 << 10, 50 * time.Millisecond

// A turn at the gate is for as many requests as an idempotent client has in flight, if they have come. If the later ones queued anew
// they could time out, and the client would lose the throttle time with its connection.
const turnRequests = 5

// errQueued says that the connection waits at the gate, with no goroutine, and that the caller is no longer its reader.
var errQueued = errors.New("the request is in the gate's queue")

// keepGate gives the queue its turns until Shutdown.
func (s *Server) keepGate() {
	for await(s.gate.Due(), s.ctx.Done()) {
		if s.gate.WantsRefill() {
			s.config.AwaitSpare()
			s.gate.Refill()
		}
		if turns := s.gate.Admit(); len(turns) > 0 {
			go func() {
				for _, place := range turns {
					place.Client.(*Conn).takeTurn(place)
				}
			}()
		}
	}
}

// sweepGate ends the connections whose clients have given up in the queue.
func (s *Server) sweepGate() {
	for _, place := range s.gate.GivenUp(func(p *admission.Place) bool { return p.Client.(*Conn).hasLeft(p) }) {
		place.Client.(*Conn).leaveQueue()
	}
}

// hasLeft spares a client that wants its request carried out even if it hangs up.
func (c *Conn) hasLeft(p *admission.Place) bool {
	return c.isEnding() || p.Patience != Endless && c.socket.hasHungUp()
}

func (c *Conn) isEnding() bool {
	select {
	case <-c.ending:
		return true
	default:
		return false
	}
}

// enterGate is for the bulk request that the inbox begins with. It returns nil or errQueued.
func (c *Conn) enterGate(p preamble) error {
	if c.enteredBytes > 0 {
		return nil
	}
	g, bytes, sequel := c.server.gate, p.gateBytes(), c.sequels > 0
	if c.sequels = max(c.sequels-1, 0); g.TryEnter(bytes, sequel) {
		c.enteredBytes = bytes
		return nil
	}
	c.began = cmp.Or(c.began, c.server.Now())
	c.bulkBegun.Add(1)
	c.admitting.Store(true)
	c.chargeReader()
	c.inbox.shrink()
	g.Enqueue(&admission.Place{Client: c, Bytes: bytes, Patience: c.protocol.Patience(c.inbox.unread[SizeBytes:]), Sequel: sequel})
	return errQueued
}

// takePass hands what enterGate has taken to a call.
func (c *Conn) takePass(since Instant) (pass admission.Pass) {
	pass, c.enteredBytes = admission.Pass{Bytes: c.enteredBytes, Since: since}, 0
	return pass
}

// leaveGate gives back what enterGate has taken, if no call has it.
func (c *Conn) leaveGate() { c.server.gate.Leave(c.takePass(0)) }

// takeTurn is for a connection that the gate has admitted. It does not wait.
func (c *Conn) takeTurn(place *admission.Place) {
	if c.enteredBytes = place.Bytes; !place.Sequel {
		c.sequels = turnRequests - 1
	}
	switch {
	case c.hasLeft(place) || place.GivenUp(c.server.Now()):
		c.leaveQueue()
	case c.polled:
		c.admitting.Store(false)
		c.readMore()
		c.startReady(nil)
	default:
		go c.serve()
	}
}

// readMore lets what has come during the wait share the turn. It costs a system call only if something has.
func (c *Conn) readMore() {
	if len(c.inbox.unread) < InboxBytes && c.socket.takeNews() {
		// An error comes again with the next read, after the requests that were whole by now.
		_ = c.inbox.fill(c.socket.readNow)
	}
}

// leaveQueue starts no more of the connection's requests, so none can overtake the one that is dropped.
func (c *Conn) leaveQueue() {
	c.admitting.Store(false)
	if c.stopReading(errFinishing); !c.isEnding() {
		c.server.CountDropped("gave up waiting")
		c.Finish()
	}
}

// ThrottleTime is for the reply to a bulk request. The rest is as in [admission.Reply].
func (s *Server) ThrottleTime(on Occasion, patience, pause time.Duration) time.Duration {
	return s.gate.ThrottleTime(admission.Reply{Bytes: on.bytes, Patience: patience, Pause: pause}, rand.N)
}

// QueueTime is [admission.Gate.QueueTime].
func (s *Server) QueueTime() time.Duration { return s.gate.QueueTime() }

// Backlog is [admission.Gate.Backlog].
func (s *Server) Backlog() time.Duration { return s.gate.Backlog() }

// Pressed reports whether the server's window has shrunk, and is in use.
func (s *Server) Pressed() bool { return s.gate.Size() > 0 }

// An entrance is the part of the window that a frame has while it arrives. A nil one has none.
type entrance struct {
	gate   *admission.Gate
	bytes  int64
	lapse  *time.Timer
	lapsed bool
	moved  int
}

// entering is for a frame that has been admitted, and is not all here yet.
func entering(g *admission.Gate, bytes int64) *entrance {
	return &entrance{gate: g, bytes: bytes, lapse: time.AfterFunc(briskTime, func() { g.Leave(admission.Pass{Bytes: bytes}) })}
}

func (e *entrance) advance(bytes int) {
	if e == nil || e.lapsed {
		return
	}
	if e.moved += bytes; e.moved >= briskBytes {
		if e.moved, e.lapsed = 0, !e.lapse.Stop(); !e.lapsed {
			e.lapse.Reset(briskTime)
		}
	}
}

// end leaves the frame with its part of the window, whether or not that had lapsed.
func (e *entrance) end() {
	if e != nil && (e.lapsed || !e.lapse.Stop()) {
		e.gate.Overdraw(e.bytes)
	}
}
