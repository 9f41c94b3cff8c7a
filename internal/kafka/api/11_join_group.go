// JoinGroup, v0 to v9.

package api

import (
	"bytes"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/kafka/compat"
)

const (
	memberIDRequiredVersion = 4
	skipAssignmentVersion   = 9
)

func (s *Server) weighJoin(c *call, req *kmsg.JoinGroupRequest) int {
	members := s.config.Groups.JoinedExtent(c.joinOf(req))
	return weightOf(members.Items, members.Bytes)
}

func (c *call) joinOf(req *kmsg.JoinGroupRequest) group.JoinRequest {
	join := group.JoinRequest{
		Group:             req.Group,
		From:              identity(req.MemberID, req.InstanceID, group.NoGeneration),
		Client:            c.client(),
		SessionTimeout:    fromMillis(req.SessionTimeoutMillis),
		RebalanceTimeout:  fromMillis(req.RebalanceTimeoutMillis),
		ProtocolType:      req.ProtocolType,
		TakesOffer:        req.Version >= memberIDRequiredVersion,
		CanSkipAssignment: req.Version >= skipAssignmentVersion,
		Wearies:           c.conn.client.WeariesOfJoining(),
	}
	for _, protocol := range req.Protocols {
		join.Protocols = append(join.Protocols, group.Protocol{Name: protocol.Name, Metadata: protocol.Metadata})
	}
	return join
}

func (s *Server) joinGroup(c *call, req *kmsg.JoinGroupRequest) {
	join, member := c.joinOf(req), req.MemberID
	c.conn.disowned.Store(nil)
	for i := range join.Protocols {
		join.Protocols[i].Metadata = bytes.Clone(join.Protocols[i].Metadata) // so that a member does not pin the whole request
	}
	pending := ifAllowed(c.caller(), auth.Read, req.Group, unlessRefused(c.conn, req.Group, c.groups().Join), join)
	respond := func(joined group.Joined, err error) kmsg.Response {
		switch {
		case err != nil:
			return &kmsg.JoinGroupResponse{ErrorCode: compat.GroupCode(err), Generation: group.NoGeneration, MemberID: member}
		case joined.Offer:
			return &kmsg.JoinGroupResponse{ErrorCode: kerr.MemberIDRequired.Code, Generation: group.NoGeneration, MemberID: joined.Member}
		}
		return joinedResponse(joined)
	}
	if c.HasRoom() { // which it may not keep through a rebalance, if one has begun since it was weighed
		replyWhenStored(s, c, pending, respond)
	} else {
		replyAfterRebalance(c, pending, respond)
	}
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
