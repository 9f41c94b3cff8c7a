// OffsetForLeaderEpoch, v0 to v4. Consumers ask it after a change of owner, to learn whether what
// they read was cut from the log. It never is.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/log/lane"
)

func (s *Server) offsetForLeaderEpoch(ctx context.Context, req *kmsg.OffsetForLeaderEpochRequest) kmsg.Response {
	resp := &kmsg.OffsetForLeaderEpochResponse{Topics: make([]kmsg.OffsetForLeaderEpochResponseTopic, len(req.Topics))}
	questions := lookups{finder: s.newTopicFinder(ctx, auth.Describe)}
	for i, topic := range req.Topics {
		partitions := make([]kmsg.OffsetForLeaderEpochResponseTopicPartition, len(topic.Partitions))
		resp.Topics[i] = kmsg.OffsetForLeaderEpochResponseTopic{Topic: topic.Topic, Partitions: partitions}
		for j, asked := range topic.Partitions {
			lookup := lane.Lookup{LeaderEpoch: asked.CurrentLeaderEpoch, Question: lane.EndOfEpoch, Argument: int64(asked.LeaderEpoch)}
			questions.ask(topic.Topic, asked.Partition, lookup, func(answer lane.Lookup, code int16) {
				partitions[j] = kmsg.OffsetForLeaderEpochResponseTopicPartition{
					Partition: asked.Partition, ErrorCode: code, LeaderEpoch: answer.Epoch, EndOffset: answer.Offset,
				}
			})
		}
	}
	questions.answerAll(ctx)
	return resp
}
