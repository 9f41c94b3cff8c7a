// FindCoordinator, v0 to v6. Only groups have one: the owner of their lane.

package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/workaround"
)

const (
	groupCoordinator       = 0
	transactionCoordinator = 1
	manyKeysVersion        = 4
)

func (s *Server) findCoordinator(ctx context.Context, req *kmsg.FindCoordinatorRequest) kmsg.Response {
	raise(&s.config.Visits.asked)
	awaitOwners(ctx)
	if req.Version < manyKeysVersion {
		c := s.coordinatorOf(ctx, req.CoordinatorType, req.CoordinatorKey)
		return &kmsg.FindCoordinatorResponse{
			ErrorCode: c.ErrorCode, ErrorMessage: c.ErrorMessage, NodeID: c.NodeID, Host: c.Host, Port: c.Port,
		}
	}
	resp := kmsg.NewPtrFindCoordinatorResponse()
	for _, key := range req.CoordinatorKeys {
		resp.Coordinators = append(resp.Coordinators, s.coordinatorOf(ctx, req.CoordinatorType, key))
	}
	return resp
}

func (s *Server) coordinatorOf(ctx context.Context, kind int8, key string) kmsg.FindCoordinatorResponseCoordinator {
	c := kmsg.FindCoordinatorResponseCoordinator{Key: key, NodeID: -1, Port: -1}
	switch kind {
	case groupCoordinator:
		s.config.Visits.sought.Or(1 << format.ShardOf(key))
		if !callerOf(ctx).Allows(auth.Describe, auth.Group(key)) {
			c.ErrorCode = codeGroupDenied
		} else if owner, ok := s.backend.Coordinator(ctx, key); ok {
			c.NodeID, c.Host, c.Port = owner.ID, owner.Host, owner.Port
		} else {
			c.ErrorCode = kerr.CoordinatorNotAvailable.Code
		}
	case transactionCoordinator:
		if self := s.backend.Self(); connOf(ctx).gets(workaround.UnsupportedFeature) { // InitProducerId refuses it
			c.NodeID, c.Host, c.Port = self.ID, self.Host, self.Port
		} else {
			c.ErrorCode, c.ErrorMessage = codeUnsupported, new(batch.ErrTransactional.Error())
		}
	default:
		c.ErrorCode, c.ErrorMessage = kerr.InvalidRequest.Code, new("only consumer groups are supported")
	}
	return c
}
