// OffsetDelete, v0.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

func (s *Server) offsetDelete(ctx context.Context, req *kmsg.OffsetDeleteRequest) kmsg.Response {
	finder := s.newTopicFinder(ctx, auth.Read)
	if err := finder.refresh(); err != nil {
		return &kmsg.OffsetDeleteResponse{ErrorCode: compat.GroupCode(err)}
	}
	deletion := group.DeleteCommitsRequest{Group: req.Group}
	resp := kmsg.NewPtrOffsetDeleteResponse()
	var codes []*int16 // of each of deletion.Partitions
	var changes []partitionChange
	for _, topic := range req.Topics {
		outcomes := make([]kmsg.OffsetDeleteResponseTopicPartition, len(topic.Partitions))
		for i, asked := range topic.Partitions {
			p, code := finder.partition(wire.TopicRef{Name: topic.Topic}, asked.Partition)
			outcomes[i].Partition, outcomes[i].ErrorCode = asked.Partition, code
			if code == 0 {
				codes, deletion.Partitions = append(codes, &outcomes[i].ErrorCode), append(deletion.Partitions, p)
				changes = append(changes, partitionChange{topic.Topic, asked.Partition, audit.Details{}})
			}
		}
		resp.Topics = append(resp.Topics, kmsg.OffsetDeleteResponseTopic{Topic: topic.Topic, Partitions: outcomes})
	}
	if !callerOf(ctx).Authorize(auth.Delete, auth.Group(req.Group)) {
		return &kmsg.OffsetDeleteResponse{ErrorCode: codeGroupDenied}
	}
	attempt, err := s.beginOnPartitions(ctx, audit.Record{Action: "offsets.delete", Resource: "group", Name: req.Group}, changes)
	if err != nil {
		return &kmsg.OffsetDeleteResponse{ErrorCode: errNotRecorded.Code}
	}
	errs, err := callOf(ctx).groups().DeleteCommits(deletion).Wait(ctx)
	if attempt.end(ctx, errs, err); err != nil {
		return &kmsg.OffsetDeleteResponse{ErrorCode: compat.GroupCode(err)}
	}
	for i, err := range errs {
		*codes[i] = compat.GroupCode(err)
	}
	return resp
}
