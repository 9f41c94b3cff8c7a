// FindCoordinator, v0 to v6. A group's or a transactional id's is the owner of its shard's lane, or its deputy. Any other node serves them too.

package api

import (
	"context"
	"net"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/wire"
)

// Coordinators says where groups and transactional ids are served.
type Coordinators interface {
	// Coordinator is the owner of a group's lane or its deputy, or this node for as long as the lane has no owner.
	// If the client is to dial that node, it must answer before it is named.
	Coordinator(ctx context.Context, group string, dialled bool) (named wire.Broker, ok bool)
	// Home is that owner, or has the id -1. direct says that it is another node, and is the one that Coordinator names.
	Home(group string) (owner wire.Broker, direct bool)
}

const (
	groupCoordinator       = 0
	transactionCoordinator = 1
	manyKeysVersion        = 4
)

func (s *Server) findCoordinator(ctx context.Context, req *kmsg.FindCoordinatorRequest) kmsg.Response {
	raise(&connOf(ctx).visits.asked)
	if wait := connOf(ctx).route.Delay(callOf(ctx).request(), s.now()); wait.Owners || !wait.None && req.CoordinatorType != groupCoordinator {
		awaitOwners(ctx)
	}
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
	switch caller := callerOf(ctx); {
	case kind != groupCoordinator && kind != transactionCoordinator:
		c.ErrorCode, c.ErrorMessage = kerr.InvalidRequest.Code, new("only consumer groups and transactions are supported")
	case kind == groupCoordinator && !mayFindGroup(caller, key):
		c.ErrorCode = codeGroupDenied
	case kind == transactionCoordinator && !caller.Authorize(auth.Describe, auth.TransactionalID(key)):
		c.ErrorCode = codeTransactionDenied
	default:
		if kind == transactionCoordinator {
			connOf(ctx).noteLookup(callOf(ctx).request().Client(), key)
		}
		named, ok := s.backend.Coordinators.Coordinator(ctx, key, connOf(ctx).door() == nil)
		var told wire.Broker
		if ok {
			told, ok = connOf(ctx).route.Coordinator(callOf(ctx).request(), named, key, kind == groupCoordinator, s.now())
		}
		if ok {
			c.NodeID, c.Host, c.Port, c.ErrorMessage = told.ID, told.Host, told.Port, s.deputyNote(named, key)
			if connOf(ctx).door() == nil {
				named = told // a door's brokers are no nodes
			}
			connOf(ctx).visits.sought.Or(1 << (named.ID % 64))
		} else {
			c.ErrorCode = kerr.CoordinatorNotAvailable.Code
		}
	}
	return c
}

// mayFindGroup departs from Kafka for a user of transactions. A denial here names no transaction, and a client may abort
// by itself at one, so its events would be committed with the next. That user is denied by the group's own requests instead.
// The answer gives nothing away, since it follows from the name alone.
func mayFindGroup(caller *auth.Session, name string) bool {
	return caller.AllowsSome(auth.Write, kmsg.ACLResourceTypeTransactionalId) || caller.Authorize(auth.Describe, auth.Group(name))
}

// deputyNote tells whoever looks into a group that the node which is named is not its owner. Clients ignore a message that comes with no error.
func (s *Server) deputyNote(named wire.Broker, group string) *string {
	switch owner, _ := s.backend.Coordinators.Home(group); owner.ID {
	case named.ID:
		return nil
	case -1:
		return new("the group has no owner just now")
	default:
		return new("the group's owner is " + net.JoinHostPort(owner.Host, strconv.Itoa(int(owner.Port))))
	}
}
