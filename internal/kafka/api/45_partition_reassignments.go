// AlterPartitionReassignments, v0 and v1, and ListPartitionReassignments, v0. Nodes move partitions
// by themselves, and no data is copied. So none is ever in progress, and none can be asked for.

package api

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
)

var (
	errNothingToCancel = compat.Refuse(kerr.NoReassignmentInProgress.Code, "no reassignment is in progress")
	errNoReassignment  = compat.Refuse(codeUnsupported, "reassignment is not supported: nodes place partitions by themselves, and the store holds the data")
)

func (s *Server) listPartitionReassignments(ctx context.Context, _ *kmsg.ListPartitionReassignmentsRequest) kmsg.Response {
	resp := kmsg.NewPtrListPartitionReassignmentsResponse()
	if !callerOf(ctx).Authorize(auth.Describe, auth.Cluster) {
		resp.ErrorCode, resp.ErrorMessage = adminOutcome(errClusterDenied)
	}
	return resp
}

func (s *Server) alterPartitionReassignments(ctx context.Context, req *kmsg.AlterPartitionAssignmentsRequest) kmsg.Response {
	resp := kmsg.NewPtrAlterPartitionAssignmentsResponse()
	resp.AllowReplicationFactorChange = req.AllowReplicationFactorChange
	finder, denied := s.newClusterFinder(ctx, auth.Alter)
	if resp.ErrorCode, resp.ErrorMessage = adminOutcome(denied); denied != nil {
		return resp
	}
	view := connOf(ctx).route.Leaders(callOf(ctx).request())
	for _, asked := range req.Topics {
		topic := kmsg.AlterPartitionAssignmentsResponseTopic{Topic: asked.Topic}
		for _, partition := range asked.Partitions {
			outcome := kmsg.AlterPartitionAssignmentsResponseTopicPartition{Partition: partition.Partition}
			outcome.ErrorCode, outcome.ErrorMessage = adminOutcome(s.reassign(finder, view, asked.Topic, partition))
			topic.Partitions = append(topic.Partitions, outcome)
		}
		resp.Topics = append(resp.Topics, topic)
	}
	return resp
}

// reassign accepts the replicas that DescribeTopicPartitions gives this client, since those need no change.
func (s *Server) reassign(finder *topicFinder, view steer.Leaders, name string, asked kmsg.AlterPartitionAssignmentsRequestTopicPartition) error {
	switch topic, code := finder.topicWith(wire.TopicRef{Name: name}, asked.Partition); {
	case topic == nil:
		return topicError(code)
	case asked.Replicas == nil:
		return errNothingToCancel
	case !slices.Equal(asked.Replicas, s.shown(view, topic, asked.Partition).Replicas):
		return errNoReassignment
	}
	return nil
}
