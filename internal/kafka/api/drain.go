package api

import (
	"context"
	"slices"
	"time"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
)

// This file carries out the steps of an orderly stop. [steer.Drain] says why each is needed.

// PauseProducers is the first step of a stop. It returns once no producer that a refusal would harm has a request here, or the context ends.
// dismiss closes their connections.
func (s *Server) PauseProducers(ctx context.Context) (dismiss func()) {
	s.drain.Begin()
	go s.closeWhenIdle(s.connsWhere((*steer.PauseState).PauseNextConnection)) // closing a TLS connection writes to it
	s.AwaitProducers(ctx)
	return func() {
		for _, c := range s.connsWhere((*steer.PauseState).ClosesAfterHandOver) {
			go c.Finish() // likewise
		}
	}
}

func (s *Server) connsWhere(chosen func(*steer.PauseState) bool) []*conn {
	return slices.DeleteFunc(s.conns(), func(c *conn) bool { return !chosen(c.pause) })
}

// closeWhenIdle closes each connection once its client has had time to read its last replies, unless one of those has paused it.
// A request may cross the close, and is then neither stored nor answered: see journal/bugs/idle-at-a-stop.md.
func (s *Server) closeWhenIdle(open []*conn) {
	settled := func(c *conn) bool { return c.pause.Paused() || c.Gone() || c.CloseIfQuiet(compat.WireGap) }
	for open = slices.DeleteFunc(open, settled); len(open) > 0; open = slices.DeleteFunc(open, settled) {
		if sleep(s.ctx, compat.WireGap); s.ctx.Err() != nil {
			return
		}
	}
}

// AwaitProducers is the wait of [Server.PauseProducers].
func (s *Server) AwaitProducers(ctx context.Context) {
	for quiet := !s.drain.HasSeenAny(); !quiet && ctx.Err() == nil; {
		quiet = s.drain.IsQuiet()
		sleep(ctx, compat.WireGap)
		quiet = quiet && s.drain.IsQuiet()
	}
}

// OwesPlainAnswers reports whether any client's batch without idempotence is unanswered.
func (s *Server) OwesPlainAnswers() bool {
	return slices.ContainsFunc(s.conns(), func(c *conn) bool { return c.client.AwaitsPlainAnswer() })
}

// RefusedEarly counts the batches that a stop has kept from the lanes.
func (s *Server) RefusedEarly() int64 { return s.drain.Refused() }

// DrainGroupMembers is the last step before Shutdown, for a node that left the brokers at some time, and whose lanes now have other owners.
func (s *Server) DrainGroupMembers(ctx context.Context, left time.Time) {
	sleep(ctx, s.nodes.MembersNeed(s.clients, time.Since(left)))
}

// AwaitEndings returns once no EndTxn is under way that its client would not repeat, or the context ends.
func (s *Server) AwaitEndings(ctx context.Context) {
	for s.transactors.endings.Load() > 0 && ctx.Err() == nil {
		sleep(ctx, compat.WireGap)
	}
}
