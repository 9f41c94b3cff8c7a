package compat

import (
	"time"

	"driftlog/internal/format"
)

// An idempotent client has at most four or five requests in flight. One commit often answers
// several, the client sends as many within milliseconds, and then every new event waits most of a
// round trip for a free place before its own begins. So acks to a client whose window is full are
// spaced a round trip's share apart. An ack is held only for as long as it might have taken
// anyway, and events wait a share of a round trip, not the whole. See journal/ack-spacing.md.
const (
	minWindow, maxWindow = 4, 5
	// The gap is this many percent of a round trip over the window, and no ack is held past
	// this many percent of a round trip.
	gapPercent, latestPercent = 120, 130
	// roundTripMemory is about how many acks the mean round trip is taken over.
	roundTripMemory = 16
	// firstRoundTrip is the most that a first ack is believed. A client that comes back after a failure has waited for an owner.
	firstRoundTrip = 200 * time.Millisecond
	// fullRunLength is how many requests in a row, each with a batch near the largest yet, show
	// that a client's batches are full.
	fullRunLength = 3
)

// spacing is what one connection's acks have shown. It is pure.
//
// Fewer requests cost a client nothing only if each can carry all that has piled up. So one whose
// batches are full, or that sends a single partition at a time, is never held.
type spacing struct {
	roundTrip    time.Duration // the mean, without holding
	lastAck      instant
	window       int // the most requests seen in flight
	largestBatch int
	fullRun      int
	gathers      bool // has sent several partitions in one request
}

// An committedAck is a produce that has just been committed.
type committedAck struct {
	arrived, committed instant
	// inFlight counts the connection's requests, with this one.
	inFlight              int
	batches, largestBatch int
	// partition is its last batch's. events is 0 unless it has one batch, and that is large or the window has been full.
	partition format.Partition
	events    int
}

// sendTime returns when to send an ack.
func (s *spacing) sendTime(a committedAck) instant {
	s.learn(a)
	at := a.committed
	if s.gathers && s.fullRun < fullRunLength && s.window >= minWindow && s.window <= maxWindow && a.inFlight >= s.window-1 {
		gap := s.roundTrip * gapPercent / 100 / time.Duration(s.window)
		at = max(at, min(s.lastAck+gap, a.arrived+s.roundTrip*latestPercent/100))
	}
	s.lastAck = max(s.lastAck, at)
	return at
}

func (s *spacing) learn(a committedAck) {
	if took := a.committed - a.arrived; s.roundTrip == 0 {
		s.roundTrip = min(took, firstRoundTrip)
	} else {
		s.roundTrip += (min(took, 2*s.roundTrip) - s.roundTrip) / roundTripMemory
	}
	s.window, s.gathers = max(s.window, a.inFlight), s.gathers || a.batches > 1
	s.largestBatch = max(s.largestBatch, a.largestBatch)
	// A batch of one small event is as large as the largest too, and far from full.
	const minFullBatchBytes = 8 << 10
	if s.fullRun++; a.largestBatch < max(minFullBatchBytes, s.largestBatch*9/10) {
		s.fullRun = 0
	}
}
