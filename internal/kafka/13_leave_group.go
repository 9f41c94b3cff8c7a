// LeaveGroup, v0 to v5.

package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/group"
)

const manyLeaversVersion = 3

// leaveGroup cannot overtake the commit that a client sends first, for that was started in order.
func (s *Server) leaveGroup(ctx context.Context, req *kmsg.LeaveGroupRequest) kmsg.Response {
	if req.Version < manyLeaversVersion {
		req.Members = []kmsg.LeaveGroupRequestMember{{MemberID: req.MemberID}}
	}
	leave := group.LeaveRequest{Group: req.Group}
	for _, member := range req.Members {
		leave.Members = append(leave.Members, identity(member.MemberID, member.InstanceID, group.NoGeneration))
	}
	errs, err := ifAllowed(callerOf(ctx), auth.Read, req.Group, callOf(ctx).groups().Leave, leave).Wait(ctx)
	if err == nil && req.Version < manyLeaversVersion {
		err = errs[0]
	}
	resp := &kmsg.LeaveGroupResponse{ErrorCode: groupCode(err)}
	for i, err := range errs {
		resp.Members = append(resp.Members, kmsg.LeaveGroupResponseMember{
			MemberID: req.Members[i].MemberID, InstanceID: req.Members[i].InstanceID, ErrorCode: groupCode(err),
		})
	}
	return resp
}
