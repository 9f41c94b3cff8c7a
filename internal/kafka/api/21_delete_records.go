// DeleteRecords, v0 to v2. The reply waits until the new start is committed; the objects go later.

package api

import (
	"cmp"
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/catalog"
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
	_ = finder.refresh() // a topic may have been protected through another node a moment ago
	var deletions []lane.Deletion
	var changes []partitionChange
	var answers []*kmsg.DeleteRecordsResponseTopicPartition
	for i, topic := range req.Topics {
		partitions := make([]kmsg.DeleteRecordsResponseTopicPartition, len(topic.Partitions))
		resp.Topics[i] = kmsg.DeleteRecordsResponseTopic{Topic: topic.Topic, Partitions: partitions}
		for j, asked := range topic.Partitions {
			partition, code := finder.partition(wire.TopicRef{Name: topic.Topic}, asked.Partition)
			if code == 0 {
				code = s.mayTrim(finder, topic.Topic)
			}
			partitions[j] = kmsg.DeleteRecordsResponseTopicPartition{Partition: asked.Partition, LowWatermark: -1, ErrorCode: code}
			if code == 0 {
				deletions = append(deletions, lane.Deletion{Partition: partition, Before: asked.Offset})
				answers = append(answers, &partitions[j])
				changes = append(changes, partitionChange{topic.Topic, asked.Partition, audit.Details{"before": asked.Offset}})
			}
		}
	}
	awaitOwnersAtDoor(ctx)
	attempt, unrecorded := s.beginOnPartitions(ctx, audit.Record{Action: "events.delete"}, changes)
	if unrecorded == nil {
		s.backend.RecordDeleter.DeleteRecords(ctx, deletions)
	}
	errs := make([]error, len(deletions))
	for i, deletion := range deletions {
		deletion.Err = cmp.Or(unrecorded, deletion.Err)
		if answers[i].ErrorCode = compat.PartitionCode(deletion.Err); deletion.Err == nil {
			answers[i].LowWatermark = deletion.Start
		}
		errs[i] = kerr.ErrorForCode(answers[i].ErrorCode)
	}
	attempt.end(ctx, errs, nil)
	return resp
}

// mayTrim returns an error code for the topic that the finder has just found. While a compacted one is imported, its start follows its source's.
func (s *Server) mayTrim(finder *topicFinder, name string) int16 {
	switch settings := &finder.last.Settings; {
	case finder.refreshErr != nil:
		return compat.CodeRetry
	case settings.Protected:
		s.config.Audit.Note(finder.ctx, audit.Record{Action: "events.delete", Resource: "topic", Name: name, Outcome: audit.Failed, Reason: catalog.ErrProtected.Error()})
		return kerr.PolicyViolation.Code
	case settings.Cleaning.On && !settings.Deletes && !settings.Importing:
		return kerr.PolicyViolation.Code // it would take keys' last values
	}
	return 0
}
