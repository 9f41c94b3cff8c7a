// InitProducerId, v0 to v5. A producer with no transactional id that asks again gets a new id, as it does from Kafka.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
)

// ProducerIDs are the cluster's.
type ProducerIDs interface {
	// NewProducerID returns an id that was never given out before.
	NewProducerID(ctx context.Context) (int64, error)
}

func (s *Server) initProducerID(ctx context.Context, req *kmsg.InitProducerIDRequest) kmsg.Response {
	resp := &kmsg.InitProducerIDResponse{ProducerID: -1, ProducerEpoch: -1}
	// Some clients send an empty id for none.
	if req.TransactionalID != nil && *req.TransactionalID != "" {
		raise(&connOf(ctx).visits.reached)
		epoch, code := s.initTransactions(ctx, req)
		if resp.ErrorCode = code; code == 0 {
			resp.ProducerID, resp.ProducerEpoch = epoch.ProducerID, epoch.Number
		}
		return resp
	}
	if caller := callerOf(ctx); !caller.AllowsSome(auth.Write, kmsg.ACLResourceTypeTopic) && !caller.Authorize(auth.IdempotentWrite, auth.Cluster) {
		resp.ErrorCode = errClusterDenied.Code
		return resp
	}
	if !connOf(ctx).awaitProducerID(ctx) {
		resp.ErrorCode = kerr.CoordinatorLoadInProgress.Code
		return resp
	}
	id, err := s.newProducerID(ctx, ownerOf(callerOf(ctx), false))
	if err != nil {
		resp.ErrorCode = kerr.CoordinatorLoadInProgress.Code
		return resp
	}
	resp.ProducerID, resp.ProducerEpoch = id, callOf(ctx).request().FirstProducerEpoch(req.TransactionTimeoutMillis)
	return resp
}

func (s *Server) initTransactions(ctx context.Context, req *kmsg.InitProducerIDRequest) (epoch transaction.Epoch, code int16) {
	const resumingVersion, knowsFencedVersion = 3, 4
	c, init := callOf(ctx), transaction.InitRequest{ID: *req.TransactionalID, Timeout: fromMillis(req.TransactionTimeoutMillis), From: transaction.NoEpoch}
	switch {
	case !c.caller().Authorize(auth.Write, auth.TransactionalID(init.ID)):
		return epoch, codeTransactionDenied
	case !c.conn.awaitProducerID(ctx):
		return epoch, kerr.CoordinatorLoadInProgress.Code
	}
	if req.Version >= resumingVersion && req.ProducerID >= 0 {
		init.From = transaction.Epoch{ProducerID: req.ProducerID, Number: req.ProducerEpoch}
	}
	var err error
	if init.Spare, err = s.newProducerID(ctx, format.Transactors); err != nil {
		return epoch, kerr.CoordinatorLoadInProgress.Code
	}
	c.showConnection()
	if epoch, err = c.transactions().Init(init).Wait(ctx); c.conn.renew(err) {
		err = kerr.CoordinatorLoadInProgress // which every client repeats, unless it has given the request up
	}
	return epoch, c.conn.transactionCode(err, req.Version >= knowsFencedVersion)
}
