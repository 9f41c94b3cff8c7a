// TxnOffsetCommit, v0 to v6.

package api

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/part"
)

const pendingMemberVersion, pendingAddsItselfVersion, pendingByIDVersion = 3, 5, 6

// txnOffsetCommit keeps its connection's order, as offsetCommit does.
func (s *Server) txnOffsetCommit(c *call, req *kmsg.TxnOffsetCommitRequest) {
	ctx, cancel := c.conn.storeContext()
	defer cancel()
	finder := s.newTopicFinder(ctx, auth.Read)
	pend := group.PendRequest{
		Group: req.Group, From: group.Identity{Generation: group.NoGeneration}, NeedsAdd: req.Version < pendingAddsItselfVersion,
		Producer: part.Producer{TransactionalID: req.TransactionalID, ID: req.ProducerID, Epoch: req.ProducerEpoch},
	}
	if req.Version >= pendingMemberVersion {
		pend.From = identity(req.MemberID, req.InstanceID, req.Generation)
	}
	c.showConnection()
	refusal := s.pendRefusal(c.caller(), pend)
	if refusal == codeGroupDenied && c.request().MaySkipAbort() {
		refusal = c.groupDenial(req.TransactionalID, transaction.Epoch{ProducerID: req.ProducerID, Number: req.ProducerEpoch})
	}

	resp := kmsg.NewPtrTxnOffsetCommitResponse()
	var codes []*int16 // of each of pend.Commits
	for _, topic := range req.Topics {
		ref := wire.TopicRef{Name: topic.Topic, ID: topic.TopicID, ByID: req.Version >= pendingByIDVersion}
		outcomes := make([]kmsg.TxnOffsetCommitResponseTopicPartition, len(topic.Partitions))
		for i, asked := range topic.Partitions {
			if outcomes[i].Partition, outcomes[i].ErrorCode = asked.Partition, refusal; refusal != 0 {
				continue
			}
			p, code := finder.partition(ref, asked.Partition)
			if outcomes[i].ErrorCode = groupTopicCode(code); code == 0 {
				codes = append(codes, &outcomes[i].ErrorCode)
				pend.Commits = append(pend.Commits, group.Commit{
					Partition: p, Offset: asked.Offset, LeaderEpoch: asked.LeaderEpoch, Metadata: orEmpty(asked.Metadata), ByName: !ref.ByID,
				})
			}
		}
		resp.Topics = append(resp.Topics, kmsg.TxnOffsetCommitResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: outcomes})
	}

	c.RaiseCharge(c.Charged() + footprintOf(req).bytes() + len(pend.Commits)*(commitBytes+len(req.Group)))
	pending := shard.Refused[[]error](kerr.OperationNotAttempted) // which no partition then shows
	attempt, unrecorded := c.beginCommits(ctx, req.Group, pend.From, pend.Commits, true)
	if unrecorded != nil {
		pending = shard.Refused[[]error](errNotRecorded)
	} else if len(pend.Commits) > 0 {
		pending = c.groups().Pend(pend)
	}
	renewal, isKafkaJS := c.request().RenewalCode(), c.request().SentOnce()
	replyWhenStored(s, c, pending, func(errs []error, err error) kmsg.Response {
		attempt.end(s.ctx, errs, err)
		shared := renewal
		if renewal == 0 || !c.conn.renew(err) {
			shared = compat.OffsetsCode(c.conn.transactionCode(err, false), isKafkaJS)
		}
		for i, code := range codes {
			if *code = shared; err == nil {
				*code = compat.GroupCode(errs[i])
			}
		}
		putRefusalLast(resp, c.conn.client.KeepsRefusedOffsets)
		return resp
	})
}

// putRefusalLast moves such a refusal from the partitions to one more entry, which names none.
func putRefusalLast(resp *kmsg.TxnOffsetCommitResponse, such func(code int16) bool) {
	var refusal int16
	for _, topic := range resp.Topics {
		for _, p := range topic.Partitions {
			if such(p.ErrorCode) {
				refusal = p.ErrorCode
			}
		}
	}
	if refusal == 0 {
		return
	}
	for _, topic := range resp.Topics {
		for i := range topic.Partitions {
			topic.Partitions[i].ErrorCode = 0
		}
	}
	last := &resp.Topics[len(resp.Topics)-1]
	last.Partitions = append(last.Partitions, kmsg.TxnOffsetCommitResponseTopicPartition{Partition: -1, ErrorCode: refusal})
}

func (s *Server) pendRefusal(caller *auth.Session, pend group.PendRequest) int16 {
	switch id := pend.Producer.TransactionalID; {
	case !caller.Authorize(auth.Write, auth.TransactionalID(id)):
		return codeTransactionDenied
	case !caller.Authorize(auth.Read, auth.Group(pend.Group)):
		return codeGroupDenied
	case !transaction.ValidID(id):
		return kerr.InvalidRequest.Code
	}
	return 0
}
