package compat

import (
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// An idempotent client has five requests in flight to a broker, and each takes a round trip to the store. That holds it back
// only if a request cannot carry all that has piled up meanwhile. This file finds the connections whose partitions wait for their
// turns, since each request has only one. A wide map helps those. produce_held.go finds the ones whose batches are full.

const (
	// A span lasts for both of these. That is more than a light producer has to send after a takeover.
	SpanAcks, minSpan = 32, 500 * time.Millisecond
	// It ends sooner once it shows a busy producer's partitions in turn. A light one has about one event in a batch.
	busyBatchEvents = 3
	// A window is full if this many tenths of a request are in flight on average.
	fullTenths = 10*maxWindow - 8
	// After a slower ack than this, it is the cluster that holds the client back.
	maxTimelyAck = time.Second
	// MaxPartitionsInTurn is how many one connection can take in turn with a p99 of under five round trips.
	MaxPartitionsInTurn = 9
	// With so many events in a batch, a partition has more waiting at all times.
	crowdedBatchEvents = 20
)

// A span is some of one connection's acks in a row. It is pure.
type span struct {
	began        instant
	acks, events int
	// inFlight is the sum of its requests' times.
	inFlight time.Duration
	// inTurn are the partitions that had a request to themselves, at most SpanAcks. A light producer's are not kept.
	inTurn []format.Partition
}

// add returns what the span has shown if it is over, and then begins the next.
func (s *span) add(a committedAck, seen *spacing, sent instant) (use WindowUse) {
	if s.began == 0 || sent-a.arrived > maxTimelyAck {
		*s = span{began: sent}
		return use
	}
	s.acks, s.events, s.inFlight = s.acks+1, s.events+a.events, s.inFlight+sent-a.arrived
	if !seen.gathers && a.events > 0 && len(s.inTurn) < SpanAcks && !slices.Contains(s.inTurn, a.partition) {
		s.inTurn = append(s.inTurn, a.partition)
	}
	hindered := !seen.gathers && seen.window == maxWindow && len(s.inTurn) > MaxPartitionsInTurn && 10*s.inFlight >= fullTenths*(sent-s.began)
	if !(hindered && s.events >= busyBatchEvents*s.acks) && (s.acks < SpanAcks || sent-s.began < minSpan) {
		return use
	}
	if use.Acks = s.acks; hindered {
		use.InTurn = s.inTurn
	} else if few := len(s.inTurn); !seen.gathers && few > 1 && few <= maxWindow && seen.window <= maxWindow && s.events >= crowdedBatchEvents*s.acks {
		use.Few = s.inTurn
	}
	*s = span{began: sent}
	return use
}

// A WindowUse is how a producer has used its requests in flight, over one span of acks.
type WindowUse struct {
	Acks int
	// InTurn is nil unless its partitions have waited long for their turns. It has some of those.
	InTurn []format.Partition
	// Few is nil unless it has sent busy partitions one at a time, and too few of them to fill its window.
	Few []format.Partition
}

// Pace returns when to send the reply to a request whose appends have all been stored by now. inFlight counts the connection's requests.
// The WindowUse is zero unless the reply ends a span.
func (p *Produce) Pace(appends []lane.Append, inFlight int, now instant) (sendAt instant, use WindowUse) {
	a := committedAck{arrived: p.Arrived, committed: now, inFlight: inFlight, batches: len(appends)}
	for i := range appends {
		a.largestBatch, a.partition = max(a.largestBatch, len(appends[i].Batch)), appends[i].Partition
	}
	if !p.spacing.gathers && len(appends) == 1 && (max(p.spacing.window, inFlight) == maxWindow || a.largestBatch >= minHeldBatchBytes) {
		a.events = eventsIn(p.Batches.At(0))
	}
	sendAt = p.spacing.sendTime(a)
	return sendAt, p.span.add(a, &p.spacing, sendAt)
}

func eventsIn(try *Attempt) int {
	if b := batch.First(try.Records); b != nil {
		return int(b.Count())
	}
	return 0
}
