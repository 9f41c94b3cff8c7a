package kafka

import (
	"math/rand/v2"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// Any node takes any append, so nothing tells a producer that its map is out of date, and it would keep that for five
// minutes. After a split each of its requests would then span several lanes and wait for the slowest, at nodes
// that have other work. So one batch is refused, with the code that makes it ask for Metadata, and with no hint,
// which would spare it that. Only an idempotent batch is, since its retry is certain and keeps its place.
//
// The same is done for a producer that came before all the other nodes that there are now, whatever its map.
// It may have no other address that answers, and would wait for ever if this node died.

const (
	// strayLookInterval is how often a producer's request is held against its map.
	strayLookInterval = time.Second
	// strayGrace is how long it must go on straying. A stock franz-go asks for Metadata only once in 5 s,
	// and its map is by then older than that. Up to half as much again is added, or all would ask at once.
	strayGrace = 5 * time.Second
	// A node in the right crew costs the client nothing, and a failure's changes are often undone. So that waits longer.
	strayGraceInCrew = 30 * time.Second
	// After a nudge the connection is left alone for strayRest, and four times as long after each
	// that follows, up to maxStrayRest. Its client may have reasons of its own.
	strayRest, maxStrayRest = 5 * time.Second, 5 * time.Minute
)

var errStray = refusal{codeRetry, "this client's map is out of date"}

// A straying is what a connection remembers of appends that its client's map sends elsewhere.
type straying struct {
	lookedAt, lookAt, nudgedAt instant
	outsideCrew, inCrew        strayNote
	rest                       time.Duration
	// introducedAt is when the client was last made to hear of other nodes.
	introducedAt instant
}

// A strayNote is a lane whose appends were seen to stray. One more, in the last strayGrace before until, is refused.
type strayNote struct {
	lane  format.LaneID
	until instant
}

func (n strayNote) due(now instant) bool { return now < n.until && now >= n.until-strayGrace }

// othersSince is when the first of the other brokers came, or 0 if every client has been told of one, or there is none.
func (s *Server) othersSince(listed lastListed, brokers []Broker) (since instant) {
	first := s.firstListed.Load()
	for _, b := range brokers {
		switch came := listed[b.ID].since; {
		case b.ID == s.backend.Self().ID:
		case first == nil || slices.Contains(*first, b):
			return 0
		case since == 0 || came < since:
			since = came
		}
	}
	return since
}

// knowsNoOtherNode allows for a client that asks for Metadata on one connection, and then appends on another.
func (s *straying) knowsNoOtherNode(c *conn, now instant) bool {
	since := instant(c.server.othersCameAt.Load())
	return since > s.introducedAt && c.accepted < since+strayLookInterval && now > c.accepted+strayGrace
}

// nudges reports whether to refuse a batch.
func (s *straying) nudges(c *call, p format.Partition, b batch.Batch) bool {
	now, backend := c.Arrived(), c.conn.server.backend
	if !b.Idempotent() || b.BaseSequence() == 0 {
		return false
	}
	if s.knowsNoOtherNode(c.conn, now) {
		s.introducedAt = now
		return true
	}
	if !s.looks(now) {
		return false
	}
	lane, placed := backend.LaneOf(p)
	if leader, _, known := c.clientMap().Leader(p); !placed || !known || leader.ID == backend.Self().ID {
		return false
	}
	note, grace := &s.outsideCrew, strayGrace
	if backend.InCrew(lane) {
		note, grace = &s.inCrew, strayGraceInCrew
	}
	if now >= note.until {
		*note = strayNote{lane, now + grace + rand.N(grace/2) + strayGrace}
	}
	if !note.due(now) || note.lane != lane {
		return false
	}
	if now > s.nudgedAt+s.rest+2*strayGraceInCrew {
		s.rest = 0 // the last nudge helped
	}
	s.rest = min(max(4*s.rest, strayRest), maxStrayRest)
	s.outsideCrew, s.inCrew, s.lookedAt, s.nudgedAt, s.lookAt = strayNote{}, strayNote{}, 0, now, now+s.rest
	return true
}

// looks reports whether the request that came at some instant is to be held against the map, batch by batch.
func (s *straying) looks(now instant) bool {
	if now >= s.lookAt {
		s.lookedAt, s.lookAt = now, now+strayLookInterval
	}
	return now == s.lookedAt || s.outsideCrew.due(now) || s.inCrew.due(now)
}
