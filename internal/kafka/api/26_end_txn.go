// EndTxn, v0 to v5.

package api

import (
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/timing"
)

func (s *Server) endTxn(c *call, req *kmsg.EndTxnRequest) {
	end := transaction.EndRequest{
		ID: req.TransactionalID, From: transaction.Epoch{ProducerID: req.ProducerID, Number: req.ProducerEpoch},
		Commit: req.Commit, OwnEpoch: req.Version >= ownEpochVersion,
		SentOnce: c.request().SentOnce(),
	}
	c.showConnection()
	c.RaiseCharge(c.Charged() + footprintOf(req).bytes())
	ask := func(end transaction.EndRequest) shard.Pending[transaction.Epoch] {
		if end.NeedsSpare() {
			ctx, cancel := c.conn.storeContext()
			defer cancel()
			var err error
			if end.Spare, err = s.backend.ProducerIDs.NewProducerID(ctx); err != nil {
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
	if end.SentOnce {
		replyAfterRepeats(c, attempt, respond)
	} else {
		replyWhenStored(s, c, attempt(), respond)
	}
}

// maxRepeats is enough for a lane that has been lost to close its shards. From then on the deputy holds a request for the next owner.
const maxRepeats = 4

// replyAfterRepeats is replyWhenStored for a request that its client sends only once. If the shard's owner changes under it,
// or its markers are late, the node asks again, as any other client would. The request must be a barrier, so that nothing overtakes it meanwhile.
func replyAfterRepeats[Answer any](c *call, attempt func() shard.Pending[Answer], respond func(Answer, error) kmsg.Response) {
	first := attempt()
	c.RaiseCharge(c.Charged() + goroutineBytes)
	go func() {
		ctx, cancel := context.WithTimeout(c.conn.ctx, (1+maxRepeats)*timing.Request)
		defer cancel()
		answer, err := first.Wait(ctx)
		for i := 0; i < maxRepeats && (errors.Is(err, kerr.NotCoordinator) || errors.Is(err, kerr.ConcurrentTransactions)) && !c.permit.Refused() && ctx.Err() == nil; i++ {
			time.Sleep(timing.Tick)
			answer, err = attempt().Wait(ctx)
		}
		c.reply(respond(answer, err))
	}()
}
