// DescribeAcls, CreateAcls and DeleteAcls, v1 to v3.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

// aboutACLs refuses with authentication off, lest anyone think that an ACL is in force.
func aboutACLs(op auth.Operation) handler {
	return admin(func(s *Server, ctx context.Context, req kmsg.Request) kmsg.Response {
		if s.config.Guard == nil {
			return auth.Refuse(req, auth.Refusal{Code: kerr.SecurityDisabled, Reason: "authentication is off on this node, so ACLs have no effect"})
		}
		return callerOf(ctx).Administer(ctx, s.backend.Access, op, req)
	})
}

// weighPolicy is for users too. Whoever may alter the cluster may describe it.
func (s *Server) weighPolicy(c *call, req kmsg.Request) int {
	if !c.caller().Allows(auth.Describe, auth.Cluster) {
		return 0
	}
	return weightOf(s.backend.Access.Policy().Extent(req))
}
