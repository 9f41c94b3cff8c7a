// DeleteGroups, v0 to v3.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/kafka/compat"
)

func (s *Server) deleteGroups(ctx context.Context, req *kmsg.DeleteGroupsRequest) kmsg.Response {
	names := withoutRepeats(req.Groups, func(name string) string { return name })
	allowed, records := map[string]bool{}, []audit.Record{}
	for _, name := range names {
		if allowed[name] = callerOf(ctx).Authorize(auth.Delete, auth.Group(name)); allowed[name] {
			records = append(records, audit.Record{Action: "group.delete", Resource: "group", Name: name})
		}
	}
	attempt, unrecorded := s.config.Audit.Begin(ctx, records...)

	resp := kmsg.NewPtrDeleteGroupsResponse()
	var results []audit.Result
	askAboutEach(ctx, names, func(name string) shard.Pending[struct{}] {
		if !allowed[name] {
			return shard.Refused[struct{}](kerr.GroupAuthorizationFailed)
		} else if unrecorded != nil {
			return shard.Refused[struct{}](errNotRecorded)
		}
		return callOf(ctx).groups().Delete(group.DeleteRequest{Group: name})
	}, func(name string, _ struct{}, err error) {
		if allowed[name] {
			results = append(results, resultOf(err))
		}
		resp.Groups = append(resp.Groups, kmsg.DeleteGroupsResponseGroup{Group: name, ErrorCode: compat.GroupCode(err)})
	})
	attempt.End(ctx, results...)
	return resp
}
