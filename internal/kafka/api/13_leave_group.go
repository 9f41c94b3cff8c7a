// LeaveGroup, v0 to v5.

package api

import (
	"errors"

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
	pending := ifAllowed(c.caller(), auth.Read, req.Group, asLeave(c, c.groups().Leave), leave)
	replyWhenStored(s, c, pending, func(errs []error, err error) kmsg.Response {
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

// asLeave sees a member's leave through a change of owner, since clients do not repeat one. If its shard closes
// with it in hand, it goes to the next owner, even from a node that is stopping.
func asLeave[Request, Answer any](c *call, ask func(Request) shard.Pending[Answer]) func(Request) shard.Pending[Answer] {
	c.shardOrigin().Final = true
	c.RaiseCharge(c.Charged() + goroutineBytes)
	return func(leave Request) shard.Pending[Answer] {
		first := ask(leave)
		pending, reply := shard.Expect[Answer]()
		ctx, cancel := c.conn.storeContext()
		go func() {
			defer cancel()
			answer, err := first.Wait(ctx)
			if errors.Is(err, kerr.NotCoordinator) && ctx.Err() == nil {
				answer, err = ask(leave).Wait(ctx)
			}
			reply(answer, err)
		}()
		return pending
	}
}
