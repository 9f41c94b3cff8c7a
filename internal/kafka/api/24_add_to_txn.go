// AddPartitionsToTxn, v0 to v3, and AddOffsetsToTxn, v0 to v4. Later versions of the first are for brokers.
// A node repeats either if its shard moves meanwhile. KafkaJS would not, nor would librdkafka once it has begun to abort.

package api

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/part"
)

// addPatience is enough for a move. A node that can reach no owner must not keep its client from looking for one.
const addPatience = time.Second

func (s *Server) addPartitionsToTxn(c *call, req *kmsg.AddPartitionsToTxnRequest) {
	ctx, cancel := c.conn.storeContext()
	defer cancel()
	finder := s.newTopicFinder(ctx, auth.Write)
	caller := c.caller()
	allowed := caller.Authorize(auth.Write, auth.TransactionalID(req.TransactionalID))

	add := transaction.AddRequest{ID: req.TransactionalID, From: transaction.Epoch{ProducerID: req.ProducerID, Number: req.ProducerEpoch}}
	resp, refused := kmsg.NewPtrAddPartitionsToTxnResponse(), !allowed
	for _, topic := range req.Topics {
		outcomes := make([]kmsg.AddPartitionsToTxnResponseTopicPartition, len(topic.Partitions))
		for i, index := range topic.Partitions {
			if outcomes[i].Partition, outcomes[i].ErrorCode = index, codeTransactionDenied; allowed {
				p, code := finder.partition(wire.TopicRef{Name: topic.Topic}, index)
				outcomes[i].ErrorCode, refused = groupTopicCode(code), refused || code != 0
				add.Places = append(add.Places, part.Place{Partition: p})
			}
		}
		resp.Topics = append(resp.Topics, kmsg.AddPartitionsToTxnResponseTopic{Topic: topic.Topic, Partitions: outcomes})
	}

	if refused {
		add.Places = nil // the shard still learns that a transaction has begun, which its producer will abort
	}
	const placeBytes = 32
	c.RaiseCharge(c.Charged() + footprintOf(resp).bytes() + placeBytes*len(add.Places))
	slices.SortFunc(add.Places, part.Place.Compare)
	add.Places = slices.Compact(add.Places)
	add.SentOnce = c.request().SentOnce()
	c.showConnection()
	c.conn.uncommitted.Store(new(add.From))
	attempt := func() shard.Pending[struct{}] {
		return ifAllowedID(caller, auth.Write, add.ID, c.transactions().Add, add)
	}
	knowsFenced, appendsHere := req.Version >= fencedVersion, c.request().HasOneLeader()
	replyAfterRepeats(c, attempt, func(_ struct{}, err error) kmsg.Response {
		if refused {
			err = kerr.OperationNotAttempted
		} else if err == nil {
			if c.conn.lastAdd.Store(&answeredAdd{req.ProducerID, time.Now()}); appendsHere {
				c.conn.noteAdded(add.From.ProducerID, add.Places)
			}
		}
		code := c.conn.transactionCode(err, knowsFenced)
		for _, topic := range resp.Topics {
			for i := range topic.Partitions {
				topic.Partitions[i].ErrorCode = cmp.Or(topic.Partitions[i].ErrorCode, code)
			}
		}
		return resp
	}, addPatience, kerr.NotCoordinator)
}

func (s *Server) addOffsetsToTxn(c *call, req *kmsg.AddOffsetsToTxnRequest) {
	add := transaction.AddRequest{
		ID: req.TransactionalID, From: transaction.Epoch{ProducerID: req.ProducerID, Number: req.ProducerEpoch}, Places: []part.Place{{Group: req.Group}},
	}
	caller := c.caller()
	ask := func(add transaction.AddRequest) shard.Pending[struct{}] {
		if !group.ValidName(req.Group) {
			return shard.Refused[struct{}](kerr.InvalidGroupID)
		}
		return ifAllowed(caller, auth.Read, req.Group, c.transactions().Add, add)
	}
	c.RaiseCharge(c.Charged() + footprintOf(req).bytes())
	add.SentOnce = c.request().SentOnce()
	c.showConnection()
	c.conn.uncommitted.Store(new(add.From))
	attempt := func() shard.Pending[struct{}] { return ifAllowedID(caller, auth.Write, add.ID, ask, add) }
	maySkipAbort, client := c.request().MaySkipAbort(), c.request().Client()
	replyAfterRepeats(c, attempt, func(_ struct{}, err error) kmsg.Response {
		if maySkipAbort && errors.Is(err, kerr.GroupAuthorizationFailed) {
			return &kmsg.AddOffsetsToTxnResponse{ErrorCode: c.groupDenial(add.ID, add.From)}
		}
		if err == nil {
			c.conn.lastAdd.Store(&answeredAdd{req.ProducerID, time.Now()})
			c.conn.awaitOffsets(client, add.ID)
		}
		return &kmsg.AddOffsetsToTxnResponse{ErrorCode: c.conn.transactionCode(err, req.Version >= fencedVersion)}
	}, addPatience, kerr.NotCoordinator)
}
