package compat

import (
	"math/bits"
	"sync"
	"time"

	"driftlog/internal/log/lane"
)

// An idempotent client has five requests in flight to a broker, and each takes a round trip to the store. That holds it back
// only if a request cannot carry all that has piled up meanwhile: because its batches are small, or because it sends
// one partition at a time. This file finds such connections. The user is told of the first kind, and a wide map helps the second.

const (
	// A span lasts for both of these. That is more than a light producer has to send after a takeover.
	SpanAcks, minSpan = 32, 500 * time.Millisecond
	// A window is full if this many tenths of a request are in flight on average.
	fullTenths = 10*maxWindow - 8
	// After a slower ack than this, it is the cluster that holds the client back.
	maxTimelyAck = time.Second
	// With more partitions than this, one at a time, each waits several round trips for its turn.
	maxPartitionsInTurn = 12
	// Batches that are no larger than this are worth making larger.
	maxSmallBatchBytes = 256 << 10
	// namedAfterSpans is how many in a row a window must be full for the log to name its producer.
	namedAfterSpans = 8
	// maxNamedProducers bounds the log and the memory, since clients choose their ids.
	maxNamedProducers = 256
)

// A span is some of one connection's acks in a row. It is pure.
type span struct {
	began instant
	acks  int
	// inFlight is the sum of its requests' times.
	inFlight time.Duration
	// partitions has a bit for each, by its index.
	partitions uint64
}

// A Hindrance is why a full window holds its client back.
type Hindrance uint8

const (
	unhindered Hindrance = iota
	smallBatches
	PartitionsInTurn
)

// add reports whether the span is over.
func (s *span) add(a committedAck, sent instant) (over bool) {
	if s.acks == 0 || sent-a.arrived > maxTimelyAck {
		*s = span{began: sent, acks: 1}
		return false
	}
	s.acks, s.inFlight, s.partitions = s.acks+1, s.inFlight+sent-a.arrived, s.partitions|1<<(a.partition%64)
	return s.acks >= SpanAcks && sent-s.began >= minSpan
}

func (s *span) hindrance(seen *spacing, now instant) Hindrance {
	switch {
	case seen.window > maxWindow || 10*s.inFlight < fullTenths*(now-s.began):
		return unhindered
	case seen.fullRun >= SpanAcks && seen.largestBatch <= maxSmallBatchBytes:
		return smallBatches
	case !seen.gathers && bits.OnesCount64(s.partitions) > maxPartitionsInTurn:
		return PartitionsInTurn
	}
	return unhindered
}

// A windowWatch belongs to [Produce.Pace].
type windowWatch struct {
	span span
	// hindered counts the last spans in a row.
	hindered int
}

// A WindowUse is how a producer has used its requests in flight, over one span of acks.
type WindowUse struct {
	Acks      int
	Hindrance Hindrance
}

// Pace returns when to send the reply to a request whose appends have all been stored by now. inFlight counts the connection's requests.
// The WindowUse is zero unless the reply ends a span.
func (p *Produce) Pace(appends []lane.Append, inFlight int, now instant) (sendAt instant, use WindowUse) {
	a, w := committedAck{arrived: p.Arrived, committed: now, inFlight: inFlight, batches: len(appends)}, &p.window
	for i := range appends {
		a.largestBatch, a.partition = max(a.largestBatch, len(appends[i].Batch)), uint32(appends[i].Partition.Index)
	}
	if sendAt = p.spacing.sendTime(a); !w.span.add(a, sendAt) {
		return sendAt, use
	}
	use = WindowUse{w.span.acks, w.span.hindrance(&p.spacing, sendAt)}
	if w.span, w.hindered = (span{}), w.hindered+1; use.Hindrance == unhindered {
		w.hindered = 0
	}
	return sendAt, use
}

// Advice is for the user of a producer that has long been held back, once. Otherwise it is empty. wide says that it has a wide map.
func (p *Produce) Advice(use WindowUse, wide bool) (advice string, largestBatchBytes int) {
	switch inTurn := use.Hindrance == PartitionsInTurn; {
	case p.window.hindered != namedAfterSpans || inTurn && wide || !p.registry.named.first(p.Client()):
	case inTurn:
		advice = "use several producers, or librdkafka 2.10 or later with allow.auto.create.topics=true"
	default:
		advice = "set batch.size=1000000 and linger.ms=20"
	}
	return advice, p.spacing.largestBatch
}

// namedProducers are those that the log has had.
type namedProducers struct {
	mu   sync.Mutex
	keys map[uint64]bool
}

func (n *namedProducers) first(client Client) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.keys[client.Key] || len(n.keys) == maxNamedProducers {
		return false
	}
	if n.keys == nil {
		n.keys = map[uint64]bool{}
	}
	n.keys[client.Key] = true
	return true
}
