// ConsumerGroupDescribe, v0 to v1. A client that is told that a group is not found here goes on
// to DescribeGroups.

package api

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/kafka/compat"
)

const consumerMemberType = 1 // as opposed to a classic member, which a group here never mixes in

func (s *Server) weighConsumerGroups(_ *call, req *kmsg.ConsumerGroupDescribeRequest) int {
	return s.weighMembers(req.Groups)
}

func (s *Server) consumerGroupDescribe(ctx context.Context, req *kmsg.ConsumerGroupDescribeRequest) kmsg.Response {
	resp := kmsg.NewPtrConsumerGroupDescribeResponse()
	askAboutEach(ctx, req.Groups, func(name string) shard.Pending[group.ConsumerDescription] {
		return ifAllowed(callerOf(ctx), auth.Describe, name, callOf(ctx).groups().ConsumerDescribe, group.ConsumerDescribeRequest{Group: name})
	}, func(name string, description group.ConsumerDescription, err error) {
		if s.namesHiddenTopic(callerOf(ctx), description) {
			description, err = group.ConsumerDescription{}, kerr.TopicAuthorizationFailed
		}
		outcome := kmsg.ConsumerGroupDescribeResponseGroup{
			ErrorCode: compat.GroupCode(err), ErrorMessage: nullIfEmpty(messageOf(err)),
			Group: name, State: description.State, Epoch: description.Epoch, AssignmentEpoch: description.Epoch,
			AssignorName: description.Assignor, AuthorizedOperations: authorizedOperations(ctx, req.IncludeAuthorizedOperations, auth.Group(name)),
		}
		for _, member := range description.Members {
			outcome.Members = append(outcome.Members, kmsg.ConsumerGroupDescribeResponseGroupMember{
				MemberID: member.Member, InstanceID: nullIfEmpty(member.Instance), RackID: nullIfEmpty(member.Rack),
				MemberEpoch: member.Generation, MemberType: consumerMemberType,
				ClientID: member.Client.ID, ClientHost: member.Client.Host,
				SubscribedTopics: member.Topics, SubscribedTopicRegex: nullIfEmpty(member.Pattern),
				Assignment: s.describeAssignment(member.Assigned), TargetAssignment: s.describeAssignment(member.Target),
			})
		}
		resp.Groups = append(resp.Groups, outcome)
	})
	return resp
}

func (s *Server) namesHiddenTopic(caller *auth.Session, description group.ConsumerDescription) bool {
	for _, member := range description.Members {
		names := slices.Clone(member.Topics)
		for _, assignment := range []group.Assignment{member.Assigned, member.Target} {
			for _, topic := range s.describeAssignment(assignment).TopicPartitions {
				names = append(names, topic.Topic)
			}
		}
		if !mayDescribeAll(caller, names) {
			return true
		}
	}
	return false
}

func (s *Server) describeAssignment(assignment group.Assignment) (described kmsg.Assignment) {
	for _, assigned := range assignment.ByTopic() {
		if topic := s.backend.Topics.TopicByUUID(assigned.Topic); topic != nil {
			described.TopicPartitions = append(described.TopicPartitions,
				kmsg.AssignmentTopicPartition{TopicID: topic.UUID, Topic: topic.Name, Partitions: assigned.Indexes})
		}
	}
	return described
}
