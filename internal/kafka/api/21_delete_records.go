// DeleteRecords, v0 to v2. The reply waits until the new start is committed; the objects go later.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// A RecordDeleter moves the starts of partitions.
type RecordDeleter interface {
	// DeleteRecords returns once the partitions' new starts are in the store.
	DeleteRecords(ctx context.Context, deletions []lane.Deletion)
}

func (s *Server) deleteRecords(ctx context.Context, req *kmsg.DeleteRecordsRequest) kmsg.Response {
	resp := &kmsg.DeleteRecordsResponse{Topics: make([]kmsg.DeleteRecordsResponseTopic, len(req.Topics))}
	finder := s.newTopicFinder(ctx, auth.Delete)
	var deletions []lane.Deletion
	var answers []*kmsg.DeleteRecordsResponseTopicPartition
	for i, topic := range req.Topics {
		partitions := make([]kmsg.DeleteRecordsResponseTopicPartition, len(topic.Partitions))
		resp.Topics[i] = kmsg.DeleteRecordsResponseTopic{Topic: topic.Topic, Partitions: partitions}
		for j, asked := range topic.Partitions {
			partition, code := finder.partition(wire.TopicRef{Name: topic.Topic}, asked.Partition)
			if known := s.backend.Topics.TopicByName(topic.Topic); code == 0 && known != nil && known.Settings.Cleaning.On && !known.Settings.Deletes {
				code = kerr.PolicyViolation.Code // it would take keys' last values
			}
			partitions[j] = kmsg.DeleteRecordsResponseTopicPartition{Partition: asked.Partition, LowWatermark: -1, ErrorCode: code}
			if code == 0 {
				deletions = append(deletions, lane.Deletion{Partition: partition, Before: asked.Offset})
				answers = append(answers, &partitions[j])
			}
		}
	}
	s.backend.RecordDeleter.DeleteRecords(ctx, deletions)
	for i, deletion := range deletions {
		if answers[i].ErrorCode = compat.PartitionCode(deletion.Err); deletion.Err == nil {
			answers[i].LowWatermark = deletion.Start
		}
	}
	return resp
}
