package api

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
)

// This file answers a Produce request, once its appends are decided or it is overdue.

// EncodeReply answers with the outcomes so far.
func (p *produce) EncodeReply(on transport.Occasion) (sendAt instant, last bool) {
	s := p.conn.server
	p.client.NoteDeletedTopics(func(ref wire.TopicRef) bool { return s.cachedTopic(ref) != nil })
	verdict := p.client.Settle(on.Now, s.takesAppends, s.countRefusal)
	p.noteForRedeals(verdict.Failed, on.Now)
	if verdict.CloseAfter > 0 {
		p.conn.PartAfter(verdict.CloseAfter)
	}
	if verdict.CloseGap > 0 {
		p.conn.EndApart(verdict.CloseGap)
	}
	throttle := max(s.transport.ThrottleTime(patienceOf(p.Acks, p.TimeoutMillis)), verdict.Throttle, p.route.End())
	if sendAt = on.Now; !verdict.Failed {
		// A client that is asked to wait gains nothing from spaced acks, and each would be a write of its own.
		if p.Acks != 0 && throttle == 0 {
			sendAt = p.pace(on)
		}
		s.metrics.ackSeconds.Observe((sendAt - p.call.Arrived()).Seconds())
	}
	if p.Acks != 0 {
		p.encodeOutcomes(!on.Overdue, throttle)
	}
	// A closed connection is all that can tell a producer that wants no acks to look for the owner again.
	return sendAt, verdict.Last || verdict.Failed && p.Acks == 0
}

func (s *Server) takesAppends(p format.Partition) bool {
	return s.backend.Routes.Forwards() || s.owns(p)
}

func (s *Server) countRefusal(code int16) {
	s.metrics.refusedBatches.WithLabelValues(kerr.TypedErrorForCode(code).Message).Inc()
}

// pace returns when to send an ack. It also helps a producer that is held back by its limit on requests in flight.
func (p *produce) pace(on transport.Occasion) instant {
	sendAt, use := p.client.Pace(p.appends, on.Places, on.Now)
	if use.Acks == 0 {
		return sendAt
	}
	logger := p.conn.server.config.Logger
	wide, asked := p.conn.route.Widen(p.client.Request, use, on.Now)
	if asked {
		logger.Info("giving a busy producer more connections", "client_id", shorten(p.client.ClientID), "address", p.conn.Host())
	}
	if advice, largest := p.client.Advice(use, wide); advice != "" {
		logger.Warn("a producer is held back by its five requests in flight: "+advice,
			"client_id", shorten(p.client.ClientID), "address", p.conn.Host(), "largest_batch_bytes", largest)
	}
	return sendAt
}

// encodeOutcomes reads what is found out after the outcomes only if that work is finished.
func (p *produce) encodeOutcomes(finished bool, throttle time.Duration) {
	e := p.call.beginReply()
	rest, topics := p.mentionedSurplus(), len(p.Topics)
	e.Length(topics + rest.Topics)
	for ref, partitions := range p.eachTopic {
		e.Topic(*ref)
		if topics--; topics > 0 {
			e.Length(mentioned(partitions))
		} else {
			e.Length(mentioned(partitions) + rest.Partitions)
		}
		for i := range partitions {
			if partitions[i].Mentioned() {
				p.encodeOutcome(&e, &partitions[i], finished)
			}
		}
		if topics == 0 {
			rest.Encode(&e, p.client.Version, compat.CodeInDoubt) // which makes no client give a batch up, or look for another node
		}
		e.NoTags()
	}
	if p.client.Version >= 1 {
		e.Int32(int32(throttle.Milliseconds())) // which clients wait out before their next request (KIP-219)
	}
	if finished {
		e.NodeEndpoints(p.route.Endpoints, p.client.SeesRacks())
	} else {
		e.NoTags()
	}
	p.call.EndReply(e.Buf, nil)
}

func mentioned(partitions []producePartition) (count int) {
	for i := range partitions {
		if partitions[i].Mentioned() {
			count++
		}
	}
	return count
}

func (p *produce) encodeOutcome(e *wire.Encoder, partition *producePartition, finished bool) {
	code, offset, start, err := p.client.Answer(&partition.Attempt)
	e.ProducePartition(p.client.Version, partition.Index, code, offset, partition.appendTime(err, finished), start, messageOf(err))
	if finished {
		e.CurrentLeader(0, partition.Leader)
	} else {
		e.NoTags()
	}
}
