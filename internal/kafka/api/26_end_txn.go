// EndTxn, v0 to v5.

package api

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
)

// endPatience outlasts any usual requestTimeout of KafkaJS's, whose producer is of no use once an EndTxn has failed.
const endPatience = 5 * time.Minute

func (s *Server) endTxn(c *call, req *kmsg.EndTxnRequest) {
	end := transaction.EndRequest{
		ID: req.TransactionalID, From: transaction.Epoch{ProducerID: req.ProducerID, Number: req.ProducerEpoch},
		Commit: req.Commit, OwnEpoch: req.Version >= ownEpochVersion,
		SentOnce: c.request().SentOnce(), HidesLosses: c.conn.client.HidesLosses(), LeavesEpoch: c.conn.client.AbortedCode() != 0,
	}
	if end.Commit {
		c.conn.uncommitted.Store(nil)
	} else if added := c.conn.uncommitted.Load(); added != nil && *added == end.From {
		end.BehindAdd = end.LeavesEpoch // librdkafka has one connection to its coordinator
	}
	c.showConnection()
	c.dateByAdd(req.ProducerID)
	c.shardOrigin().Final = end.SentOnce
	c.RaiseCharge(c.Charged() + footprintOf(req).bytes())
	ask := func(end transaction.EndRequest) shard.Pending[transaction.Epoch] {
		if end.NeedsSpare() {
			ctx, cancel := c.conn.storeContext()
			defer cancel()
			var err error
			if end.Spare, err = s.newProducerID(ctx, format.Transactors); err != nil {
				return shard.Refused[transaction.Epoch](kerr.CoordinatorLoadInProgress)
			}
		}
		return c.transactions().End(end)
	}
	caller := c.caller()
	attempt := func() shard.Pending[transaction.Epoch] { return ifAllowedID(caller, auth.Write, end.ID, ask, end) }
	var success int16
	if !end.Commit && !end.OwnEpoch {
		success = c.conn.client.AbortedCode()
	}
	respond := func(next transaction.Epoch, err error) kmsg.Response {
		if err == nil && success != 0 {
			return &kmsg.EndTxnResponse{ErrorCode: success}
		}
		if err != nil {
			next = transaction.NoEpoch
		}
		return &kmsg.EndTxnResponse{
			ErrorCode: c.conn.transactionCode(err, req.Version >= fencedVersion), ProducerID: next.ProducerID, ProducerEpoch: next.Number,
		}
	}
	switch {
	case end.SentOnce:
		s.transactors.endings.Add(1)
		replyAfterRepeats(c, attempt, func(next transaction.Epoch, err error) kmsg.Response {
			s.transactors.endings.Add(-1)
			return respond(next, err)
		}, endPatience, kerr.NotCoordinator, kerr.CoordinatorLoadInProgress, kerr.ConcurrentTransactions)
	case end.BehindAdd: // its client's repeat would come on another connection, which shows nothing
		replyAfterRepeats(c, attempt, respond, addPatience, kerr.NotCoordinator)
	default:
		replyWhenStored(s, c, attempt(), respond)
	}
}
