// DeleteGroups, v0 to v3.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/kafka/compat"
)

func (s *Server) deleteGroups(ctx context.Context, req *kmsg.DeleteGroupsRequest) kmsg.Response {
	resp := kmsg.NewPtrDeleteGroupsResponse()
	askAboutEach(ctx, req.Groups, func(name string) shard.Pending[struct{}] {
		return ifAllowed(callerOf(ctx), auth.Delete, name, callOf(ctx).groups().Delete, group.DeleteRequest{Group: name})
	}, func(name string, _ struct{}, err error) {
		resp.Groups = append(resp.Groups, kmsg.DeleteGroupsResponseGroup{Group: name, ErrorCode: compat.GroupCode(err)})
	})
	return resp
}
