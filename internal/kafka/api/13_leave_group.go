// LeaveGroup, v0 to v5.

package api

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/kafka/compat"
)

const manyLeaversVersion = 3

// leaveGroup is no barrier, so that it ends its member's JoinGroup and does not wait behind it.
func (s *Server) leaveGroup(c *call, req *kmsg.LeaveGroupRequest) {
	if req.Version < manyLeaversVersion {
		req.Members = []kmsg.LeaveGroupRequestMember{{MemberID: req.MemberID}}
	}
	leave := group.LeaveRequest{Group: req.Group}
	for _, member := range req.Members {
		leave.Members = append(leave.Members, identity(member.MemberID, member.InstanceID, group.NoGeneration))
	}
	c.RaiseCharge(c.Charged() + footprintOf(req).weight())
	replyToLeave(c, req.Group, c.groups().Leave, leave, func(errs []error, err error) kmsg.Response {
		if err == nil && req.Version < manyLeaversVersion {
			err = errs[0]
		}
		resp := &kmsg.LeaveGroupResponse{ErrorCode: compat.GroupCode(err)}
		for i, err := range errs {
			resp.Members = append(resp.Members, kmsg.LeaveGroupResponseMember{
				MemberID: req.Members[i].MemberID, InstanceID: req.Members[i].InstanceID, ErrorCode: compat.GroupCode(err),
			})
		}
		return resp
	})
}

// leavePatience is enough for a hand-over.
const leavePatience = time.Second

// replyToLeave is for a leave under either protocol. A client that is closing sends it once, and a member that has not left keeps
// its partitions and its instance id for a session. So the node repeats it, and passes it on even while it is stopping.
func replyToLeave[Request, Answer any](c *call, name string, ask func(Request) shard.Pending[Answer], leave Request, respond func(Answer, error) kmsg.Response) {
	caller := c.caller()
	c.shardOrigin().Leaves = true
	attempt := func() shard.Pending[Answer] { return ifAllowed(caller, auth.Read, name, ask, leave) }
	replyAfterRepeats(c, attempt, respond, leavePatience, kerr.NotCoordinator)
}
