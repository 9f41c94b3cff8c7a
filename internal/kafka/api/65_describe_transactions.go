// DescribeTransactions, v0.

package api

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

func (s *Server) weighParts(_ *call, req *kmsg.DescribeTransactionsRequest) (bytes int) {
	for _, id := range withoutRepeats(slices.Clone(req.TransactionalIDs), func(id string) string { return id }) {
		bytes += weightOf(s.config.Transactions.PartsExtent(id).Items, 0)
	}
	return bytes
}

func (s *Server) describeTransactions(ctx context.Context, req *kmsg.DescribeTransactionsRequest) kmsg.Response {
	resp, caller := kmsg.NewPtrDescribeTransactionsResponse(), callerOf(ctx)
	ask := func(id string) shard.Pending[transaction.Description] {
		return ifAllowedID(caller, auth.Describe, id, callOf(ctx).transactions().Describe, transaction.DescribeRequest{ID: id})
	}
	askAboutEach(ctx, req.TransactionalIDs, ask, func(id string, d transaction.Description, err error) {
		resp.TransactionStates = append(resp.TransactionStates, kmsg.DescribeTransactionsResponseTransactionState{
			ErrorCode: compat.GroupCode(err), TransactionalID: id, State: d.State, TimeoutMillis: int32(d.Timeout.Milliseconds()),
			StartTimestamp: d.Began, ProducerID: d.Epoch.ProducerID, ProducerEpoch: d.Epoch.Number, Topics: s.transactionTopics(caller, d.Partitions),
		})
	})
	return resp
}

// transactionTopics leaves out those that are deleted, or hidden from the client.
func (s *Server) transactionTopics(caller *auth.Session, partitions []format.Partition) (topics []kmsg.DescribeTransactionsResponseTransactionStateTopic) {
	for _, p := range partitions {
		topic := s.config.Groups.Topics().TopicByID(p.Topic)
		if topic == nil || !caller.Allows(auth.Describe, auth.Topic(topic.Name)) {
			continue
		}
		if len(topics) == 0 || topics[len(topics)-1].Topic != topic.Name {
			topics = append(topics, kmsg.DescribeTransactionsResponseTransactionStateTopic{Topic: topic.Name})
		}
		last := &topics[len(topics)-1]
		last.Partitions = append(last.Partitions, p.Index)
	}
	return topics
}
