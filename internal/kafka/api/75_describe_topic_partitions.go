// DescribeTopicPartitions, v0: Metadata in pages, in the order of the topics' names.

package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
)

const maxPagePartitions = 2000 // Kafka's default

func (s *Server) weighPage(_ *call, req *kmsg.DescribeTopicPartitionsRequest) (bytes int) {
	partitions := 0
	if len(req.Topics) == 0 {
		partitions, bytes = maxPagePartitions, len(s.backend.Topics.AllTopics())*metadataTopicBytes
	}
	for _, asked := range req.Topics {
		if topic := s.backend.Topics.TopicByName(asked.Topic); topic != nil {
			partitions += int(topic.Partitions())
		}
	}
	return bytes + weightOf(min(partitions, maxPagePartitions), 0)
}

func (s *Server) describeTopicPartitions(ctx context.Context, req *kmsg.DescribeTopicPartitionsRequest) kmsg.Response {
	topics := s.topicsToDescribe(ctx, req)
	s.backend.Routes.AwaitOwners(ctx)

	resp := kmsg.NewPtrDescribeTopicPartitionsResponse()
	cursor := cmp.Or(req.Cursor, &kmsg.DescribeTopicPartitionsRequestCursor{})
	room := min(max(req.ResponsePartitionLimit, 1), maxPagePartitions)
	view := connOf(ctx).route.Leaders(callOf(ctx).request())
	for _, found := range topics {
		name, first := found.ref.Name, int32(0)
		if name < cursor.Topic {
			continue
		} else if name == cursor.Topic {
			first = max(cursor.Partition, 0)
		}
		if room > 0 {
			page := s.describePartitions(view, found, first, room)
			page.AuthorizedOperations = found.operations(ctx, true)
			resp.Topics = append(resp.Topics, page)
			room, first = room-int32(len(page.Partitions)), first+int32(len(page.Partitions))
			if !hasPartition(found.topic, first) {
				continue
			}
		}
		resp.NextCursor = &kmsg.DescribeTopicPartitionsResponseNextCursor{Topic: name, Partition: first}
		break
	}
	return resp
}

func (s *Server) topicsToDescribe(ctx context.Context, req *kmsg.DescribeTopicPartitionsRequest) []foundTopic {
	s.refreshIfPossible(ctx)
	if len(req.Topics) == 0 {
		return s.visibleTopics(ctx)
	}
	refs := make([]wire.TopicRef, len(req.Topics))
	for i, topic := range req.Topics {
		refs[i].Name = topic.Topic
	}
	slices.SortFunc(refs, func(a, b wire.TopicRef) int { return cmp.Compare(a.Name, b.Name) })
	return s.findTopics(ctx, refs)
}

func (s *Server) describePartitions(view steer.Leaders, found foundTopic, first, most int32) kmsg.DescribeTopicPartitionsResponseTopic {
	t := kmsg.NewDescribeTopicPartitionsResponseTopic()
	t.Topic, t.ErrorCode, t.IsInternal = &found.ref.Name, found.code, found.internal()
	if found.topic != nil {
		t.TopicID = found.topic.UUID
	}
	for index := first; index-first < most && hasPartition(found.topic, index); index++ {
		p := s.shown(view, found.topic, index)
		t.Partitions = append(t.Partitions, kmsg.DescribeTopicPartitionsResponseTopicPartition{
			Partition: index, LeaderID: p.Leader, LeaderEpoch: p.LeaderEpoch, Replicas: p.Replicas, ISR: p.ISR,
			EligibleLeaderReplicas: []int32{}, LastKnownELR: []int32{},
		})
	}
	return t
}
