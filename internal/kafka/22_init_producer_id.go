// InitProducerId, v0 to v5. A producer that asks again gets a new id, as it does from Kafka.

package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/workaround"
)

// codeUnsupportedFeature is librdkafka's own: "Required feature not supported by broker". Of Kafka's
// codes, it gives up only on those that speak of ACLs, fencing or the transaction's timeout.
const codeUnsupportedFeature = -165

func (s *Server) initProducerID(ctx context.Context, req *kmsg.InitProducerIDRequest) kmsg.Response {
	resp := &kmsg.InitProducerIDResponse{ProducerID: -1, ProducerEpoch: -1}
	// Some clients send an empty id for none.
	if req.TransactionalID != nil && *req.TransactionalID != "" {
		if resp.ErrorCode = codeUnsupported; connOf(ctx).gets(workaround.UnsupportedFeature) {
			resp.ErrorCode = codeUnsupportedFeature
		}
		return resp
	}
	if caller := callerOf(ctx); !caller.Allows(auth.IdempotentWrite, auth.Cluster) && !caller.AllowsSome(auth.Write, kmsg.ACLResourceTypeTopic) {
		resp.ErrorCode = errClusterDenied.code
		return resp
	}
	id, err := s.backend.NewProducerID(ctx)
	if err != nil {
		resp.ErrorCode = kerr.CoordinatorLoadInProgress.Code
		return resp
	}
	resp.ProducerID, resp.ProducerEpoch = id, 0
	return resp
}
