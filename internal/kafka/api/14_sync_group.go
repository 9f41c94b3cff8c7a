// SyncGroup, v0 to v5.

package api

import (
	"bytes"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/kafka/compat"
)

func (s *Server) weighSync(_ *call, req *kmsg.SyncGroupRequest) int {
	return weightOf(0, s.config.Groups.SyncedBytes(req.Group, identity(req.MemberID, req.InstanceID, req.Generation)))
}

func (s *Server) syncGroup(c *call, req *kmsg.SyncGroupRequest) {
	c.conn.client.NoteMember()
	sync := group.SyncRequest{
		Group: req.Group, From: identity(req.MemberID, req.InstanceID, req.Generation),
		ProtocolType: orEmpty(req.ProtocolType), Protocol: orEmpty(req.Protocol),
		Assignments:  make(map[string][]byte, len(req.GroupAssignment)),
		SlowToSettle: c.conn.client.SlowToSettle(),
	}
	for _, assigned := range req.GroupAssignment {
		sync.Assignments[assigned.MemberID] = bytes.Clone(assigned.MemberAssignment) // as in joinGroup
	}
	pending := ifAllowed(c.caller(), auth.Read, req.Group, c.groups().Sync, sync)
	replyAfterRebalance(c, pending, func(synced group.Synced, err error) kmsg.Response {
		return &kmsg.SyncGroupResponse{
			ErrorCode: compat.GroupCode(err), MemberAssignment: synced.Assignment,
			ProtocolType: nullIfEmpty(synced.ProtocolType), Protocol: nullIfEmpty(synced.Protocol),
		}
	})
}
