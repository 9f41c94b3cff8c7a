// How nodes wake a producer that is stuck after AddOffsetsToTxn: see [compat.Conn.NeedsWaking], and journal/bugs/librdkafka-offsets-hang.md.
//
// A sleeper always keeps a connection to its transaction's coordinator. That is either the one that had the request, or a later one
// that has never been used. A node closes either. The sleeper then searches for its group's coordinator, and also asks some node for its
// transaction's. That question names the transaction, so the node can tell whether it is still stuck, and have every node close the next connection.

package api

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/kafka/compat"
)

// Sleepers is for the node's statement.
func (s *Server) Sleepers() uint64 { return s.sleepers.Stated(s.now()) }

func (s *Server) hearOfSleepers() {
	if stated := s.config.StatedSleepers; stated != nil {
		s.sleepers.Hear(stated(), s.now())
	}
}

func (s *Server) describeTransaction(id string) (transaction.Description, error) {
	ctx, cancel := context.WithTimeout(s.ctx, compat.OffsetsPatience)
	defer cancel()
	return s.config.Transactions.Describe(transaction.DescribeRequest{ID: id}).Wait(ctx)
}

// awaitOffsets gives more time to a producer whose offsets have come, since each new connection lengthens its wait before the next.
// Such a one is asleep only if it has lost their answer.
func (c *conn) awaitOffsets(client compat.Client, id string) {
	if !c.client.NeedsWaking() {
		return
	}
	s, spared := c.server, false
	c.setAlarm(compat.OffsetsPatience, func() (again time.Duration, closes bool) {
		if !spared {
			if d, err := s.describeTransaction(id); err == nil && d.HasOffsets {
				spared = true
				return compat.WakingTime, false
			}
		}
		s.sleepers.Note(client, s.now())
		return 0, true
	})
}

// awaitUse is for a new connection. For as long as it stays silent, it may be a sleeper's.
func (c *conn) awaitUse(client compat.Client) {
	if !c.client.NeedsWaking() {
		return
	}
	c.setAlarm(compat.SilencePatience, func() (again time.Duration, closes bool) {
		return compat.SilencePatience, c.server.sleepers.Has(client, c.server.now())
	})
}

// noteLookup is for a search for a transaction's coordinator, whose answer does not wait for it. In doubt the producer counts as asleep.
func (c *conn) noteLookup(client compat.Client, id string) {
	s := c.server
	switch {
	case !c.client.NeedsWaking():
	case c.describing.Swap(true):
		s.sleepers.Note(client, s.now())
	default:
		go func() {
			defer c.describing.Store(false)
			if d, err := s.describeTransaction(id); d.MayBeSendingOffsets || err != nil && !errors.Is(err, kerr.TransactionalIDNotFound) {
				s.sleepers.Note(client, s.now())
			}
		}()
	}
}

// noteAwake stops the alarm at any request that a sleeper would not send to its transaction's coordinator, such as EndTxn.
func (c *conn) noteAwake(key kmsg.Key) {
	switch key {
	case kmsg.ApiVersions, kmsg.SASLHandshake, kmsg.SASLAuthenticate, kmsg.Metadata, kmsg.AddPartitionsToTxn:
	default:
		if c.alarm.Load() != nil {
			c.alarm.Swap(nil).stop()
		}
	}
}

// An alarm asks now and then whether to close its connection, until that ends or has another alarm.
type alarm struct{ timer atomic.Pointer[time.Timer] }

func (c *conn) setAlarm(after time.Duration, ring func() (again time.Duration, closes bool)) {
	a := new(alarm)
	c.alarm.Swap(a).stop()
	var set func(after time.Duration)
	set = func(after time.Duration) {
		a.timer.Store(time.AfterFunc(after, func() {
			switch again, closes := ring(); {
			case c.alarm.Load() != a:
			case closes:
				c.Finish()
			case !c.isEnding():
				set(again)
			}
		}))
	}
	set(after)
}

func (a *alarm) stop() {
	if a == nil {
		return
	}
	if timer := a.timer.Load(); timer != nil {
		timer.Stop()
	}
}
