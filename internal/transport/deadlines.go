package transport

import (
	"sync/atomic"
	"time"
)

// The check enforces every connection's deadlines, which spares each request a timer.
const (
	// While anyone waits for memory, clients that sit on it get much less time.
	pressedCheckInterval = 100 * time.Millisecond
	pressedStallTimeout  = 400 * time.Millisecond
	// Then, too, replies may not pile up behind a long wait, such as a JoinGroup's.
	pressedPileTimeout = 10 * time.Second
	pilePlaces         = 4 * placesOfOtherCall
)

func (s *Server) checkUntilShutdown() {
	ticker := time.NewTicker(pressedCheckInterval)
	defer ticker.Stop()
	var checked Instant
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		now, shortOfMemory := s.Now(), s.memory.waiting() > 0
		pressed := s.paused() > 0
		if pressed || now-checked >= CheckInterval {
			checked = now
			for _, c := range s.allConns() {
				c.check(now, pressed, shortOfMemory)
				c.protocol.CheckDeadlines(now)
			}
		}
	}
}

func (c *Conn) check(now Instant, pressed, shortOfMemory bool) {
	c.mu.Lock()
	idle := c.first == nil && now-c.lastCall > c.server.config.IdleTimeout
	piled := c.first != nil && now-c.first.arrived > pressedPileTimeout && c.places > pilePlaces
	if c.first != nil {
		c.lastCall = now
	}
	for next := c.first; next != nil && now-next.arrived > c.server.config.PromiseTimeout; next = next.next {
		if next.promise != nil {
			next.promise.answerLocked(true)
		}
	}
	c.unlockAndWrite()

	stalled := max(c.reading.stalledFor(now), c.writing.stalledFor(now))
	switch {
	case idle:
		c.Close()
	case stalled > StallTimeout || pressed && stalled > pressedStallTimeout:
		c.Drop("stalled")
	case shortOfMemory && piled:
		c.Drop("replies piled up")
	case shortOfMemory:
		signal(c.hurry)
	}
}

// A pace is how long a client has kept a transfer waiting. Only a whole stride counts as
// progress, so that a trickle cannot hold memory for ever.
type pace struct {
	since atomic.Int64 // an instant, or 0 if there is no such transfer
	moved int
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
