package transport

import (
	"sync/atomic"
	"time"

	"driftlog/internal/admission"
)

// The check enforces every connection's deadlines, which spares each request a timer.
const (
	// While anyone waits for some memory, the clients that sit on that get much less time.
	pressedStallTimeout = 400 * time.Millisecond
	// Then, too, replies may not pile up behind a long wait, such as a JoinGroup's.
	pressedPileTimeout = 10 * time.Second
	pilePlaces         = 4 * placesOfOtherCall
)

func (s *Server) checkUntilShutdown() {
	ticker := time.NewTicker(lookInterval)
	defer ticker.Stop()
	var checked Instant
	hogs := hogs{hosts: map[string]slowHost{}}
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		now := s.Now()
		if s.paused() > 0 || s.awaitingRoom() > 0 || s.tabs.areWanted() || now-checked >= CheckInterval {
			checked = now
			s.sweepGate()
			conns := s.allConns()
			shortOfMemory, logjams := s.memory.Waiting() > 0, s.logjams(conns)
			for _, c := range conns {
				c.check(now, shortOfMemory, logjams)
				c.protocol.CheckDeadlines(now)
			}
			hogs.check(s, conns, now)
			s.tabs.resume() // nothing else tells it that the process is no longer pressed
			s.tabs.trim(conns, now)
			s.crowded.Store(int32(s.crowding.step(now, s.config.Outpaced != nil && s.config.Outpaced())))
		}
	}
}

func (c *Conn) check(now Instant, shortOfMemory bool, logjams map[*admission.Allowance]admission.Logjam) {
	notSending, notTaking := c.stalledFor(now)
	c.mu.Lock()
	idle := c.first == nil && now-c.lastCall > c.server.config.IdleTimeout
	piled := c.first != nil && now-c.first.arrived > pressedPileTimeout && c.places > pilePlaces
	hogsRoom := c.hogsRoomLocked(now, notTaking, logjams)
	for next := c.first; next != nil && now-next.arrived > c.server.config.PromiseTimeout; next = next.next {
		if next.promise != nil {
			next.promise.overdueLocked(now - next.arrived)
		}
	}
	c.unlockAndWrite()

	hogsMemory := notSending > pressedStallTimeout && (shortOfMemory || c.reading.holdsWhatIsWanted()) ||
		notTaking > pressedStallTimeout && (shortOfMemory || c.writing.holdsWhatIsWanted())
	switch {
	case idle:
		c.Close()
	case max(notSending, notTaking) > StallTimeout || hogsMemory || hogsRoom:
		c.Drop("stalled")
	case shortOfMemory && piled:
		c.Drop("replies piled up")
	case shortOfMemory:
		signal(c.hurry)
	}
}

// stalledFor is how long the client has kept a request and a reply waiting. The paces alone would blame it for too much. They stand still
// while the node is short of processor, and a writer is woken only when a third of its socket has drained, which can be over a megabyte.
func (c *Conn) stalledFor(now Instant) (notSending, notTaking time.Duration) {
	notSending, notTaking = c.reading.stalledFor(now), c.writing.stalledFor(now)
	if max(notSending, notTaking) < lookInterval {
		return 0, 0
	}
	seen, known := c.socket.traffic()
	if !known {
		return notSending, notTaking
	}
	if seen.unread {
		notSending = 0
	}
	if !seen.undelivered || seen.deliveredBytes >= c.delivery.bytes+strideBytes {
		c.delivery = delivery{seen.deliveredBytes, now}
	}
	return notSending, min(notTaking, now-c.delivery.at)
}

// A delivery is when the kernel last showed that a client was taking its replies, and how much it had then.
type delivery struct {
	bytes uint64
	at    Instant
}

// A pace is how long a client has kept a transfer waiting. Only a whole stride counts as
// progress, so that a trickle cannot hold memory for ever.
type pace struct {
	since atomic.Int64 // an instant, or 0 if there is no such transfer
	moved int
	// transfer is nil unless it has room in a share, or is a frame that waits for some.
	transfer atomic.Pointer[transfer]
}

func (p *pace) holdsWhatIsWanted() bool {
	t := p.transfer.Load()
	return t != nil && t.share.isWanted()
}

const strideBytes = 32 << 10

func (p *pace) begin(now Instant) {
	p.since.Store(int64(now))
	p.moved = 0
}

func (p *pace) advance(bytes int, now Instant) {
	if p.moved += bytes; p.moved >= strideBytes {
		p.begin(now)
	}
}

func (p *pace) end() { p.since.Store(0) }

func (p *pace) stalledFor(now Instant) Instant {
	if since := Instant(p.since.Load()); since != 0 {
		return now - since
	}
	return 0
}

// signal leaves a token in a channel that has room for one.
func signal(tokens chan<- struct{}) {
	select {
	case tokens <- struct{}{}:
	default:
	}
}
