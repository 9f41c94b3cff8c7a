package api

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/timing"
)

// This file answers a Produce request, once its appends are decided or it is overdue.

// EncodeReply answers with the outcomes so far.
func (p *produce) EncodeReply(on transport.Occasion) (sendAt instant, last bool) {
	s := p.conn.server
	verdict := p.client.Settle(on.Now, s.takesAppends, s.countRefusal)
	p.noteForRedeals(verdict.Failed, on.Now)
	if verdict.CloseAfter > 0 {
		p.conn.PartAfter(verdict.CloseAfter)
	}
	if verdict.CloseGap > 0 {
		p.conn.EndApart(verdict.CloseGap)
	}
	throttle := s.transport.ThrottleTime(on, patienceOf(p.Acks, p.TimeoutMillis), max(verdict.Throttle, p.route.End(), p.conn.quotaWait(p.client.Key)))
	if sendAt = on.Now; !verdict.Failed {
		// A client that is asked to wait, or whose next request will queue, gains nothing from spaced acks, and each would be a write of its own.
		if p.Acks != 0 && throttle == 0 && s.transport.Backlog() < timing.Tick {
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

// MayWait makes it [transport.PatientWork]. A client still hears at the usual time that the store cannot be reached.
func (p *produce) MayWait(waited time.Duration) bool {
	s := p.conn.server
	return p.route.AwaitedOwner.Load() && waited < timing.Patience && s.backend.Routes.Forwards() && !s.config.Doors.StoreSilent()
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
	if use.Acks > 0 && p.conn.route.Widen(p.client.Request, use, on.Now) {
		p.conn.server.config.Logger.Info("giving a busy producer more connections", "client_id", shorten(p.client.ClientID), "address", p.conn.Host())
	}
	if h := p.client.HeldBack(use, on.Now); h.Waited > 0 {
		p.noteHeldBack(h)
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
