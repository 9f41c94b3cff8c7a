package api

import (
	"math/bits"
	"sync"
	"time"
)

// An idempotent client has five requests in flight to a broker, and each takes a round trip to the store. That holds it back
// only if a request cannot carry all that has piled up meanwhile: because its batches are small, or because it sends
// one partition at a time. This file finds such connections. The user is told of the first kind, and wide.go helps the second.

const (
	// A span lasts for both of these. That is more than a light producer has to send after a takeover.
	spanAcks, minSpan = 32, 500 * time.Millisecond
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
	partitionsInTurn
)

// add reports whether the span is over.
func (s *span) add(a committedAck, sent instant) (over bool) {
	if s.acks == 0 || sent-a.arrived > maxTimelyAck {
		*s = span{began: sent, acks: 1}
		return false
	}
	s.acks, s.inFlight, s.partitions = s.acks+1, s.inFlight+sent-a.arrived, s.partitions|1<<(a.partition%64)
	return s.acks >= spanAcks && sent-s.began >= minSpan
}

func (s *span) hindrance(seen *spacing, now instant) Hindrance {
	switch {
	case seen.window > maxWindow || 10*s.inFlight < fullTenths*(now-s.began):
		return unhindered
	case seen.fullRun >= spanAcks && seen.largestBatch <= maxSmallBatchBytes:
		return smallBatches
	case !seen.gathers && bits.OnesCount64(s.partitions) > maxPartitionsInTurn:
		return partitionsInTurn
	}
	return unhindered
}

// A windowWatch belongs to [produce.EncodeReply].
type windowWatch struct {
	span span
	// hindered counts the last spans in a row.
	hindered int
}

// watchWindow is told of each ack, after the connection's spacing.
func (c *conn) watchWindow(clientID string, a committedAck, sent instant) {
	w := &c.window
	if !w.span.add(a, sent) {
		return
	}
	found, acks := w.span.hindrance(&c.spacing, sent), w.span.acks
	client := clientOf(c.Host(), clientID)
	if w.span, w.hindered = (span{}), w.hindered+1; found == unhindered {
		w.hindered = 0
	}
	widened := c.widenIfHindered(client, clientID, acks, found == partitionsInTurn)
	if w.hindered != namedAfterSpans || found == partitionsInTurn && widened || !c.server.named.first(client) {
		return
	}
	advice := "set batch.size=1000000 and linger.ms=20"
	if found == partitionsInTurn {
		advice = "use several producers, or librdkafka 2.10 or later with allow.auto.create.topics=true"
	}
	c.server.config.Logger.Warn("a producer is held back by its five requests in flight: "+advice,
		"client_id", shortID(clientID), "address", c.Host(), "largest_batch_bytes", c.spacing.largestBatch)
}

func shortID(clientID string) string {
	const maxLoggedBytes = 64
	return clientID[:min(len(clientID), maxLoggedBytes)]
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
