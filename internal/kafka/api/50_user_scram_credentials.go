// DescribeUserScramCredentials and AlterUserScramCredentials, v0.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

// aboutUsers works with authentication off too, so that users can be made before it is turned on.
func aboutUsers(op auth.Operation) handler {
	return admin(func(s *Server, ctx context.Context, req kmsg.Request) kmsg.Response {
		return callerOf(ctx).Administer(ctx, s.backend.Access, op, req)
	})
}
