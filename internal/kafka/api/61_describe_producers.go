// DescribeProducers, v0. It lists every producer that has an open transaction in a partition, which is how Flink and
// operators find those. Of the others, which may be millions, it lists the last to have come.

package api

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// A ProducerDescriber knows who has appended to a partition.
type ProducerDescriber interface {
	// DescribeProducers has the partitions' owners list their producers.
	DescribeProducers(ctx context.Context, listings []lane.ProducerListing)
}

const (
	// Producers with no open transaction are listed up to maxListedProducers for a partition, and maxAllListedProducers for a request.
	maxListedProducers, maxAllListedProducers = 1 << 10, 1 << 14
	// listedProducerBytes is what one takes on its way from the owner into the reply.
	listedProducerBytes = 256
)

func partitionsToDescribe(req *kmsg.DescribeProducersRequest) (count int) {
	for _, topic := range req.Topics {
		count += len(topic.Partitions)
	}
	return count
}

func (s *Server) weighProducers(_ *call, req *kmsg.DescribeProducersRequest) int {
	return s.upToRoom(listedProducerBytes * min(partitionsToDescribe(req)*maxListedProducers, maxAllListedProducers))
}

func (s *Server) describeProducers(ctx context.Context, req *kmsg.DescribeProducersRequest) kmsg.Response {
	resp := &kmsg.DescribeProducersResponse{Topics: make([]kmsg.DescribeProducersResponseTopic, len(req.Topics))}
	finder, others := s.newTopicFinder(ctx, auth.Read), min(maxListedProducers, maxAllListedProducers/max(1, partitionsToDescribe(req)))
	var questions []lane.ProducerListing
	var answers []*kmsg.DescribeProducersResponseTopicPartition
	asked := map[wire.TopicPartition]bool{}
	for i, topic := range req.Topics {
		partitions := make([]kmsg.DescribeProducersResponseTopicPartition, 0, len(topic.Partitions))
		for _, index := range topic.Partitions {
			key := wire.TopicPartition{Topic: wire.TopicRef{Name: topic.Topic}, Index: index}
			if asked[key] { // or a small request could have the same open transactions listed without end
				continue
			}
			partition, code := finder.partition(key.Topic, index)
			asked[key], partitions = true, append(partitions, kmsg.DescribeProducersResponseTopicPartition{Partition: index, ErrorCode: code})
			if code == 0 && partition != format.AuditPartition {
				questions, answers = append(questions, lane.ProducerListing{Partition: partition, MaxOthers: others}), append(answers, &partitions[len(partitions)-1])
			}
		}
		resp.Topics[i] = kmsg.DescribeProducersResponseTopic{Topic: topic.Topic, Partitions: partitions}
	}
	awaitOwnersAtDoor(ctx)
	s.backend.ProducerDescriber.DescribeProducers(ctx, questions)
	now := time.Now()
	for i, answered := range questions {
		answers[i].ErrorCode = compat.PartitionCode(answered.Err)
		for _, p := range answered.Producers {
			active := kmsg.DescribeProducersResponseTopicPartitionActiveProducer{
				ProducerID: p.ID, ProducerEpoch: int32(p.Epoch), LastSequence: p.LastSequence, LastTimestamp: -1, CurrentTxnStartOffset: p.OpenFrom,
			}
			if p.IdleSeconds >= 0 {
				active.LastTimestamp = now.Add(-time.Duration(p.IdleSeconds) * time.Second).UnixMilli()
			}
			answers[i].ActiveProducers = append(answers[i].ActiveProducers, active)
		}
	}
	return resp
}
