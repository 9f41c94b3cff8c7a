// OffsetForLeaderEpoch, v0 to v4. Consumers ask it when a leader changes, to learn whether what they read was cut
// from the log. A change of owner cuts nothing. A recovery does, and so does making a topic again.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

func (s *Server) offsetForLeaderEpoch(ctx context.Context, req *kmsg.OffsetForLeaderEpochRequest) kmsg.Response {
	resp := &kmsg.OffsetForLeaderEpochResponse{Topics: make([]kmsg.OffsetForLeaderEpochResponseTopic, len(req.Topics))}
	questions := lookups{finder: s.newTopicFinder(ctx, auth.Describe)}
	for i, topic := range req.Topics {
		partitions := make([]kmsg.OffsetForLeaderEpochResponseTopicPartition, len(topic.Partitions))
		resp.Topics[i] = kmsg.OffsetForLeaderEpochResponseTopic{Topic: topic.Topic, Partitions: partitions}
		for j, asked := range topic.Partitions {
			questions.askEndOfEpoch(topic.Topic, asked, func(answer lane.Lookup, code int16) {
				partitions[j] = kmsg.OffsetForLeaderEpochResponseTopicPartition{
					Partition: asked.Partition, ErrorCode: code, LeaderEpoch: answer.Epoch, EndOffset: answer.Offset,
				}
			})
		}
	}
	questions.answerAll(ctx)
	return resp
}

func (l *lookups) askEndOfEpoch(topic string, asked kmsg.OffsetForLeaderEpochRequestTopicPartition, answer func(lane.Lookup, int16)) {
	p, code := l.finder.partition(wire.TopicRef{Name: topic}, asked.Partition)
	if code != 0 {
		answer(noAnswer, code)
		return
	}
	ask := func(question lane.Question, answer func(lane.Lookup, int16)) {
		l.ask(topic, asked.Partition, lane.Lookup{LeaderEpoch: asked.CurrentLeaderEpoch, Question: question, Argument: int64(asked.LeaderEpoch)}, answer)
	}

	// The log does not know the epoch that a door's Metadata gives, and that has not ended.
	if steady, ok := connOf(l.finder.ctx).route.SteadyEpoch(p.Topic); ok && asked.LeaderEpoch == steady {
		ask(lane.Latest, func(end lane.Lookup, code int16) {
			if code == 0 {
				end.Epoch = steady
			}
			answer(end, code)
		})
		return
	}
	_, current, _ := l.finder.server.backend.Routes.Leader(p)
	if !catalog.OfEarlierNamesake(current, asked.LeaderEpoch) {
		ask(lane.EndOfEpoch, answer)
		return
	}

	// A deleted namesake had a higher range of epochs than this topic if a recovery had raised them, or the ranges have wrapped around.
	// Its epochs end at this topic's start too. With no answer a consumer would go by its auto.offset.reset, and skip to the end.
	var start lane.Lookup
	var startCode int16
	ask(lane.Earliest, func(found lane.Lookup, code int16) { start, startCode = found, code })
	ask(lane.EndOfEpoch, func(end lane.Lookup, code int16) {
		if code == 0 && end.Offset < 0 { // the view may be behind, so the log must agree that it has had no such epoch
			if end, code = start, startCode; code == 0 {
				end.Epoch = current
			}
		}
		answer(end, code)
	})
}
