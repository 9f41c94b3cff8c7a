// FindCoordinator, v0 to v6. A group's or a transactional id's is the owner of its shard's lane, or its deputy. Any other node serves them too.

package api

import (
	"context"
	"hash/maphash"
	"net"
	"slices"
	"strconv"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

const (
	groupCoordinator       = 0
	transactionCoordinator = 1
	manyKeysVersion        = 4
)

func (s *Server) findCoordinator(ctx context.Context, req *kmsg.FindCoordinatorRequest) kmsg.Response {
	raise(&s.config.Visits.asked)
	if req.CoordinatorType != groupCoordinator || !connOf(ctx).mayBeOnLastTry() {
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

// mayBeOnLastTry is true of a franz-go that may have just asked a dead node for its coordinator. It then asks one more, and its member
// gives up its session if that fails in any way. So it is not kept waiting for an owner, where this node can hold its requests instead.
func (c *conn) mayBeOnLastTry() bool {
	return c.gets(compat.AwaitNews) && c.server.backend.Forwards() && c.server.someNodeRefuses()
}

// someNodeRefuses reports whether a node has lately died or left. The snapshot alone would say so a little late.
func (s *Server) someNodeRefuses() bool {
	r, nodes := s.snapshot.Load(), s.backend.Nodes()
	return len(r.recent) > len(nodes.Brokers) && slices.ContainsFunc(r.recent, func(b wire.Broker) bool {
		return !hasID(nodes.Brokers, b.ID) && !slices.Contains(nodes.Silent, b.ID)
	})
}

func (s *Server) coordinatorOf(ctx context.Context, kind int8, key string) kmsg.FindCoordinatorResponseCoordinator {
	c := kmsg.FindCoordinatorResponseCoordinator{Key: key, NodeID: -1, Port: -1}
	switch caller := callerOf(ctx); {
	case kind != groupCoordinator && kind != transactionCoordinator:
		c.ErrorCode, c.ErrorMessage = kerr.InvalidRequest.Code, new("only consumer groups and transactions are supported")
	case kind == groupCoordinator && !caller.Allows(auth.Describe, auth.Group(key)):
		c.ErrorCode = codeGroupDenied
	case kind == transactionCoordinator && !caller.Allows(auth.Describe, auth.TransactionalID(key)):
		c.ErrorCode = codeTransactionDenied
	default:
		if named, ok := s.backend.Coordinator(ctx, key); ok && !(kind == groupCoordinator && s.awaitsOwner(connOf(ctx), named, key)) {
			c.NodeID, c.Host, c.Port, c.ErrorMessage = named.ID, named.Host, named.Port, s.deputyNote(named, key)
			s.config.Visits.sought.Or(1 << (named.ID % 64))
		} else {
			c.ErrorCode = kerr.CoordinatorNotAvailable.Code
		}
	}
	return c
}

// awaitsOwner reports whether to tell a client that there is no coordinator, where this node would name itself for want of an owner.
// Java waits for a coordinator for as long as it takes, but poll throws once one has refused its OffsetFetch for 60 s.
// That is under KIP-848. A classic member must be given one, since without it Java reads no partition whose leader has changed.
// While a node may be frozen any member is better off here, since it might ask that one next.
func (s *Server) awaitsOwner(c *conn, named wire.Broker, group string) bool {
	if owner, _ := s.backend.Home(group); owner.ID != -1 {
		s.refusedGroups.remove(group)
		return false
	}
	return named.ID == s.backend.Self().ID && c.gets(compat.StayAtDeputy) && s.refusedGroups.has(group) && !s.mayHaveFrozenNode()
}

// maxRefusedGroups bounds their memory. One that is forgotten comes back with its next refusal.
const maxRefusedGroups = 4096

// refusedGroups are those in which a member under KIP-848 has asked this node for its commits in vain.
type refusedGroups struct {
	mu     sync.Mutex
	hashes map[uint64]bool
}

var groupSeed = maphash.MakeSeed()

func (r *refusedGroups) add(group string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hashes == nil || len(r.hashes) == maxRefusedGroups {
		r.hashes = map[uint64]bool{}
	}
	r.hashes[maphash.String(groupSeed, group)] = true
}

func (r *refusedGroups) remove(group string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.hashes, maphash.String(groupSeed, group))
}

func (r *refusedGroups) has(group string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hashes[maphash.String(groupSeed, group)]
}

// deputyNote tells whoever looks into a group that the node which is named is not its owner. Clients ignore a message that comes with no error.
func (s *Server) deputyNote(named wire.Broker, group string) *string {
	switch owner, _ := s.backend.Home(group); owner.ID {
	case named.ID:
		return nil
	case -1:
		return new("the group has no owner just now")
	default:
		return new("the group's owner is " + net.JoinHostPort(owner.Host, strconv.Itoa(int(owner.Port))))
	}
}
