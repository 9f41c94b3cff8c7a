// JoinGroup, v0 to v9.

package kafka

import (
	"bytes"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/group"
)

const (
	memberIDRequiredVersion = 4
	skipAssignmentVersion   = 9
)

func (s *Server) joinGroup(c *call, req *kmsg.JoinGroupRequest) {
	join := group.JoinRequest{
		Group:             req.Group,
		From:              identity(req.MemberID, req.InstanceID, group.NoGeneration),
		Client:            c.client(),
		SessionTimeout:    fromMillis(req.SessionTimeoutMillis),
		RebalanceTimeout:  fromMillis(req.RebalanceTimeoutMillis),
		ProtocolType:      req.ProtocolType,
		TakesOffer:        req.Version >= memberIDRequiredVersion,
		CanSkipAssignment: req.Version >= skipAssignmentVersion,
	}
	for _, protocol := range req.Protocols {
		// A copy, so that a member does not pin the whole request.
		join.Protocols = append(join.Protocols, group.Protocol{Name: protocol.Name, Metadata: bytes.Clone(protocol.Metadata)})
	}
	member := req.MemberID
	pending := ifAllowed(c.caller(), auth.Read, req.Group, s.config.Groups.Join, join)
	replyAfterRebalance(s, c, pending, func(joined group.Joined, err error) kmsg.Response {
		switch {
		case err != nil:
			return &kmsg.JoinGroupResponse{ErrorCode: groupCode(err), Generation: group.NoGeneration, MemberID: member}
		case joined.Offer:
			return &kmsg.JoinGroupResponse{ErrorCode: kerr.MemberIDRequired.Code, Generation: group.NoGeneration, MemberID: joined.Member}
		}
		return joinedResponse(joined)
	})
}

func joinedResponse(joined group.Joined) kmsg.Response {
	resp := &kmsg.JoinGroupResponse{
		Generation: joined.Generation, ProtocolType: &joined.ProtocolType, Protocol: &joined.Protocol,
		LeaderID: joined.Leader, SkipAssignment: joined.SkipAssignment, MemberID: joined.Member,
	}
	for _, member := range joined.Members {
		resp.Members = append(resp.Members, kmsg.JoinGroupResponseMember{
			MemberID: member.ID, InstanceID: nullIfEmpty(member.Instance), ProtocolMetadata: member.Metadata,
		})
	}
	return resp
}
