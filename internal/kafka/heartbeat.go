// Heartbeat, v0 to v4.

package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/group"
)

func (s *Server) heartbeat(c *call, req *kmsg.HeartbeatRequest) {
	beat := group.HeartbeatRequest{Group: req.Group, From: identity(req.MemberID, req.InstanceID, req.Generation)}
	replyWhenStored(s, c, s.config.Groups.Heartbeat(beat), func(_ struct{}, err error) kmsg.Response {
		return &kmsg.HeartbeatResponse{ErrorCode: groupCode(err)}
	})
}
