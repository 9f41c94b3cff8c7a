package compat

import (
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// A producer whose window cannot carry its load keeps its events waiting, while every ack is as quick as ever. No answer of a
// node makes a batch larger, so its operator must be told. This file finds such producers. See journal/held-back.md.

const (
	// minWait is how old a batch's first event must be when it arrives. That is longer than anyone lingers.
	minWait = time.Second
	// HeldFor is how long that must go on, and how often it is reported. A producer clears a takeover's backlog sooner.
	HeldFor = 5 * time.Second
	// minHeldBatchBytes spares the requests of light producers a look at their batches.
	minHeldBatchBytes = 2 << 10
	// maxSmallBatchBytes is the most that [LargerBatches] is worth its while for. librdkafka's full batches are over hugeBatchBytes.
	maxSmallBatchBytes, hugeBatchBytes = 128 << 10, 512 << 10
)

// A Cure is what helps a producer that is held back. The log, the alert and the console repeat it, and docs/clients.md has each.
type Cure struct {
	// Setting is the producer's that holds it back.
	Setting string
	Advice  string
}

var (
	// Java takes a whole batch.size of its buffer for each batch, however little that holds. So both rise alike, or hundreds of partitions would use it up.
	LargerBatches  = Cure{"batch.size", "Set batch.size=262144 buffer.memory=536870912 max.request.size=8388608 linger.ms=25, and allow 1 GB more heap."}
	MorePartitions = Cure{"compression.type", "Set compression.type=zstd, or spread the busiest keys over more partitions."}
	MoreBrokers    = Cure{"allow.auto.create.topics", "Use librdkafka 2.10 or later with allow.auto.create.topics=true, and a producer for each 1,000 partitions."}
)

// A Hindrance is a partition whose events wait in their producer. The zero value is none.
type Hindrance struct {
	Partition format.Partition
	Cure      Cure
	// Waited goes by the events' timestamps.
	Waited     time.Duration
	BatchBytes int
}

// A lateBatch is one that was old when it arrived.
type lateBatch struct {
	partition format.Partition
	bytes     int
	waited    time.Duration
}

// A lateRun is one partition's late batches in a row. It is pure.
//
// Their age alone shows nothing, since a program may give events the time of their cause. They must also be of
// one size, and so cut by it, and take up the window.
type lateRun struct {
	partition format.Partition
	// It began at since, and had its last batch at last.
	since, last             instant
	batches, bytes, largest int
	// inFlight is the sum of their requests' times.
	inFlight time.Duration
}

// lasts reports whether the run is still to be told of its own partition's batches, and of no other's.
func (r *lateRun) lasts(now instant) bool { return r.since != 0 && now-r.last <= maxTimelyAck }

// add judges the run once it is long enough, and begins the next. window is the most requests that have been in flight.
func (r *lateRun) add(b lateBatch, window int, arrived, now instant) (h Hindrance) {
	if !r.lasts(now) {
		*r = lateRun{partition: b.partition, since: now, last: now}
		return h
	}
	r.last, r.inFlight = now, r.inFlight+now-arrived
	r.batches, r.bytes, r.largest = r.batches+1, r.bytes+b.bytes, max(r.largest, b.bytes)
	if now-r.since < HeldFor {
		return h
	}
	cure := LargerBatches
	if r.largest > maxSmallBatchBytes {
		cure = MorePartitions
	}
	if r.largest > hugeBatchBytes {
		window = 1 // which is all that librdkafka has for a busy partition
	}
	if 5*r.bytes >= 4*r.batches*r.largest && 4*r.inFlight >= 3*time.Duration(window)*(now-r.since) {
		h = Hindrance{r.partition, cure, b.waited, r.largest}
	}
	*r = lateRun{partition: r.partition, since: now, last: now}
	return h
}

// A heldWatch belongs to [Produce.HeldBack].
type heldWatch struct {
	run lateRun
	// inTurnSince is when the last spans in a row began to have partitions in turn, or 0.
	inTurnSince instant
}

// HeldBack comes after [Produce.Pace], with what that has returned.
func (p *Produce) HeldBack(use WindowUse, now instant) Hindrance {
	w := &p.held
	if use.Acks > 0 && use.InTurn == nil {
		w.inTurnSince = 0
	} else if use.Acks > 0 && w.inTurnSince == 0 {
		w.inTurnSince = now
	}
	if w.inTurnSince != 0 {
		if use.Acks == 0 || now-w.inTurnSince < HeldFor {
			return Hindrance{}
		} else if b := p.asLate(p.Batches.At(0)); b.waited >= minWait {
			return Hindrance{b.partition, MoreBrokers, b.waited, b.bytes}
		}
		return Hindrance{}
	}

	following := w.run.lasts(now)
	var latest lateBatch
	for try := range p.Attempts {
		if len(try.Records) >= minHeldBatchBytes && (!following || try.Partition == w.run.partition) && eventsIn(try) > 1 {
			if b := p.asLate(try); b.waited > latest.waited {
				latest = b
			}
		}
	}
	if latest.waited < minWait || now-p.Arrived > maxTimelyAck {
		return Hindrance{}
	}
	return w.run.add(latest, p.spacing.window, p.Arrived, now)
}

func (p *Produce) asLate(try *Attempt) lateBatch {
	b := batch.First(try.Records)
	if b == nil || b.FirstTimestamp() < 0 {
		return lateBatch{}
	}
	return lateBatch{try.Partition, len(b), p.registry.TimeOf(p.Arrived).Sub(time.UnixMilli(b.FirstTimestamp()))}
}
