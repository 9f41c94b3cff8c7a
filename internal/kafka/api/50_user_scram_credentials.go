// DescribeUserScramCredentials and AlterUserScramCredentials, v0.

package api

import (
	"context"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

// lastAnswerTime is for an answer to be sent before its connection is dropped.
const lastAnswerTime = time.Second

// aboutUsers works with authentication off too, so that users can be made before it is turned on.
func aboutUsers(op auth.Operation) handler {
	return admin(func(s *Server, ctx context.Context, req kmsg.Request) kmsg.Response {
		if c := callOf(ctx); c.caller().IsAlteredBy(req) {
			c.conn.sparedUntil.Store(math.MaxInt64)
			defer func() { c.conn.sparedUntil.Store(int64(s.now() + lastAnswerTime)) }()
		}
		return callerOf(ctx).Administer(ctx, s.backend.Access, op, req)
	})
}
