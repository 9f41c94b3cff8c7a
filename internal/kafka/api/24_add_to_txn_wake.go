package api

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/kafka/compat"
)

// This file has the timers that wake a producer which is stuck after AddOffsetsToTxn: see [compat.Conn.NeedsWaking].

// awaitOffsets spares a producer that is only slow to commit: each new connection lengthens its wait before the next.
func (c *conn) awaitOffsets(id string) {
	if !c.client.NeedsWaking() {
		return
	}
	c.setAlarm(time.AfterFunc(compat.OffsetsPatience, func() {
		select {
		case <-c.Ending(): // it has dropped all its brokers, or is dead
		default:
			ctx, cancel := c.storeContext()
			defer cancel()
			if d, err := c.server.config.Transactions.Describe(transaction.DescribeRequest{ID: id}).Wait(ctx); err == nil && d.HasOffsets {
				return
			}
		}
		c.client.BeginWaking(c.server.now())
		c.Finish()
	}))
}

// wakeAgain is for a new connection. One that stays silent may be a sleeper's, to its transaction's coordinator.
func (c *conn) wakeAgain() {
	if !c.client.NeedsWaking() {
		return
	}
	c.setAlarm(time.AfterFunc(compat.SilencePatience, func() {
		if now := c.server.now(); c.client.IsBeingWoken(now) || c.server.mayInheritSleepers(now) {
			c.Finish()
		}
	}))
}

// mayInheritSleepers is true just after some node has gone, since that may have been the one to wake them.
func (s *Server) mayInheritSleepers(now instant) bool {
	at, ok := s.nodes.LastDeparture()
	return ok && now-at < compat.WakingTime && s.config.Transactions.Census().Open > 0
}

// noteAwake stops the alarm at any request that a sleeper would not send to its transaction's coordinator, such as EndTxn.
func (c *conn) noteAwake(key kmsg.Key) {
	switch key {
	case kmsg.ApiVersions, kmsg.SASLHandshake, kmsg.SASLAuthenticate, kmsg.Metadata, kmsg.AddPartitionsToTxn:
	default:
		if c.alarm.Load() != nil {
			c.setAlarm(nil)
		}
	}
}

func (c *conn) setAlarm(next *time.Timer) {
	if last := c.alarm.Swap(next); last != nil {
		last.Stop()
	}
}
