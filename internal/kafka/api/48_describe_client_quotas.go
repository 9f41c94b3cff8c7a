// DescribeClientQuotas, v0 and v1. There are no quotas, but Kafka's ConfigCommand will not describe
// a user without asking.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

func (s *Server) describeClientQuotas(ctx context.Context, _ *kmsg.DescribeClientQuotasRequest) kmsg.Response {
	if !callerOf(ctx).Allows(auth.DescribeConfigs, auth.Cluster) {
		return &kmsg.DescribeClientQuotasResponse{ErrorCode: errClusterDenied.Code}
	}
	return &kmsg.DescribeClientQuotasResponse{Entries: []kmsg.DescribeClientQuotasResponseEntry{}}
}
