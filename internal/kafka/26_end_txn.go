// EndTxn, v0 to v5.

package kafka

import (
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/shard"
	"driftlog/internal/transaction"
)

func (s *Server) endTxn(c *call, req *kmsg.EndTxnRequest) {
	end := transaction.EndRequest{
		ID: req.TransactionalID, From: transaction.Epoch{ProducerID: req.ProducerID, Number: req.ProducerEpoch},
		Commit: req.Commit, OwnEpoch: req.Version >= ownEpochVersion,
		// Some releases of Sarama look the same, and do repeat it. So this takes the name too, which is KafkaJS's default.
		SentOnce: c.mayBeKafkaJS() && strings.Contains(strings.ToLower(c.clientID), "kafkajs"),
	}
	c.showConnection()
	c.RaiseCharge(c.Charged() + footprintOf(req).bytes())
	ask := func(end transaction.EndRequest) shard.Pending[transaction.Epoch] {
		if end.NeedsSpare() {
			ctx, cancel := c.conn.storeContext()
			defer cancel()
			var err error
			if end.Spare, err = s.backend.NewProducerID(ctx); err != nil {
				return shard.Refused[transaction.Epoch](kerr.CoordinatorLoadInProgress)
			}
		}
		return c.transactions().End(end)
	}
	replyWhenStored(s, c, ifAllowedID(c.caller(), auth.Write, end.ID, ask, end), func(next transaction.Epoch, err error) kmsg.Response {
		if err != nil {
			next = transaction.NoEpoch
		}
		return &kmsg.EndTxnResponse{
			ErrorCode: c.conn.transactionCode(err, req.Version >= fencedVersion), ProducerID: next.ProducerID, ProducerEpoch: next.Number,
		}
	})
}
