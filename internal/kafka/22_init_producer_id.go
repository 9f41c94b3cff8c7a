// InitProducerId, v0 to v5. A producer that asks again gets a new id, as it does from Kafka.

package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

// codeNoTransactions is the one refusal that every client's transactional producer gives up on.
// The more fitting codes make some of them retry for ever.
var codeNoTransactions = kerr.TransactionalIDAuthorizationFailed.Code

func (s *Server) initProducerID(ctx context.Context, req *kmsg.InitProducerIDRequest) kmsg.Response {
	resp := &kmsg.InitProducerIDResponse{ProducerID: -1, ProducerEpoch: -1}
	// Some clients send an empty id for none.
	if req.TransactionalID != nil && *req.TransactionalID != "" {
		resp.ErrorCode = codeNoTransactions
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
