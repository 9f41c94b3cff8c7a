// DescribeClientQuotas and AlterClientQuotas, v0 and v1. They are kept with the users and ACLs, and quotas.go enforces them.

package api

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

func (s *Server) weighQuotas(c *call, req kmsg.Request) int {
	if !c.caller().Allows(auth.DescribeConfigs, auth.Cluster) {
		return 0
	}
	return weightOf(s.backend.Access.Policy().Extent(req))
}
