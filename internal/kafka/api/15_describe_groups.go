// DescribeGroups, v0 to v6. It is for classic groups.

package api

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/kafka/compat"
)

// deadGroupIsErrorVersion is the first in which a missing group is more than a state.
const deadGroupIsErrorVersion = 6

func (s *Server) weighClassicGroups(_ *call, req *kmsg.DescribeGroupsRequest) int {
	return s.weighMembers(req.Groups)
}

func (s *Server) describeGroups(ctx context.Context, req *kmsg.DescribeGroupsRequest) kmsg.Response {
	resp := kmsg.NewPtrDescribeGroupsResponse()
	askAboutEach(ctx, req.Groups, func(name string) shard.Pending[group.Description] {
		return ifAllowed(callerOf(ctx), auth.Describe, name, callOf(ctx).groups().Describe, group.DescribeRequest{Group: name})
	}, func(name string, description group.Description, err error) {
		outcome := kmsg.DescribeGroupsResponseGroup{
			Group: name, State: description.State, ProtocolType: description.ProtocolType, Protocol: description.Protocol,
			ErrorCode: compat.GroupCode(err), AuthorizedOperations: authorizedOperations(ctx, req.IncludeAuthorizedOperations, auth.Group(name)),
		}
		if errors.Is(err, kerr.GroupIDNotFound) {
			outcome.State, outcome.ErrorMessage = "Dead", new("Group "+name+" not found.")
			if req.Version < deadGroupIsErrorVersion {
				outcome.ErrorCode = 0
			}
		}
		for _, member := range description.Members {
			outcome.Members = append(outcome.Members, kmsg.DescribeGroupsResponseGroupMember{
				MemberID: member.ID, InstanceID: nullIfEmpty(member.Instance),
				ClientID: member.Client.ID, ClientHost: member.Client.Host,
				ProtocolMetadata: member.Metadata, MemberAssignment: member.Assignment,
			})
		}
		resp.Groups = append(resp.Groups, outcome)
	})
	return resp
}
