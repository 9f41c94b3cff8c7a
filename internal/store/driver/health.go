package driver

import (
	"time"

	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const (
	// A wait shorter than this is only a request under way.
	minSilence = 300 * time.Millisecond
	// A silence outlasts its requests by this much, so that a caller who gives up and asks
	// again does not make the store look well.
	silenceMemory = 2 * time.Second
)

// An instant is a reading of an awakeClock.
type instant = time.Duration

// An awakeClock stops while the process is paused, so that a pause is not blamed on the store. Every waiting request reads it at each tick.
type awakeClock struct {
	wall time.Time
	now  instant
}

func (c *awakeClock) read(wall time.Time) instant {
	c.now += min(wall.Sub(c.wall), timing.Hiccup)
	c.wall = wall
	return c.now
}

// A direction tells reads from writes, since a store may serve the one and fail the other.
type direction uint8

const (
	reading direction = iota
	writing
	directions
)

func directionOf(op store.Op) direction {
	if op == store.Get || op == store.List {
		return reading
	}
	return writing
}

// A silence times the wait of one direction's requests for a decisive answer.
type silence struct {
	waiting int
	since   instant
	// unbroken is the silence that the last request left behind, at idleSince.
	unbroken  time.Duration
	idleSince time.Time
	// excusedUntil follows the last refusal.
	excusedUntil instant
}

func (s *silence) begin(c awakeClock) {
	s.since = c.now - s.length(c)
	s.waiting++
}

func (s *silence) answered(c awakeClock) { s.since, s.unbroken = c.now, 0 }

func (s *silence) refused(c awakeClock) { s.excuse(c.now + easeTime) }

func (s *silence) excuse(until instant) { s.excusedUntil = max(s.excusedUntil, until) }

// unexcused is the length, but none while the store answers with refusals. An alert would only ask more of it, and no other
// node would fare better. A store that goes on refusing everything is as good as gone, and its whole silence counts.
func (s *silence) unexcused(c awakeClock) time.Duration {
	length := s.length(c)
	if c.now < s.excusedUntil && length < store.GiveUp.Plus {
		return 0
	}
	return length
}

func (s *silence) end(c awakeClock) {
	s.unbroken, s.idleSince = s.length(c), c.wall
	s.waiting--
}

func (s *silence) length(c awakeClock) time.Duration {
	switch {
	case s.waiting > 0:
		return c.now - s.since
	case c.wall.Sub(s.idleSince) < silenceMemory:
		return s.unbroken
	}
	return 0
}
