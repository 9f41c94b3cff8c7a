// SyncGroup, v0 to v5.

package kafka

import (
	"bytes"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/group"
)

func (s *Server) syncGroup(c *call, req *kmsg.SyncGroupRequest) {
	sync := group.SyncRequest{
		Group: req.Group, From: identity(req.MemberID, req.InstanceID, req.Generation),
		ProtocolType: orEmpty(req.ProtocolType), Protocol: orEmpty(req.Protocol),
		Assignments: make(map[string][]byte, len(req.GroupAssignment)),
	}
	for _, assigned := range req.GroupAssignment {
		sync.Assignments[assigned.MemberID] = bytes.Clone(assigned.MemberAssignment) // as in joinGroup
	}
	pending := ifAllowed(c.caller(), auth.Read, req.Group, s.config.Groups.Sync, sync)
	replyAfterRebalance(s, c, pending, func(synced group.Synced, err error) kmsg.Response {
		return &kmsg.SyncGroupResponse{
			ErrorCode: groupCode(err), MemberAssignment: synced.Assignment,
			ProtocolType: nullIfEmpty(synced.ProtocolType), Protocol: nullIfEmpty(synced.Protocol),
		}
	})
}
