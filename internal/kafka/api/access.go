// Who may do what. Each handler asks for the operations that Kafka's does, before it looks
// whether a topic or a group exists.

package api

import (
	"context"
	"math"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/kafka/compat"
)

// Access is the users and ACLs, and whether this node's are recent enough to judge clients by.
type Access interface {
	auth.Keeper
	// Policy is as of the catalog that this node knows.
	Policy() *auth.Policy
	// Behind reports whether this node has been paused, and must CatchUp before it serves a request. It takes no lock.
	Behind() bool
	// CatchUp returns nil once this node may judge clients by the catalog that it has. It gives up by itself.
	CatchUp(ctx context.Context) error
	// InDoubt reports whether this node has been without news of the catalog for too long to let anyone at events or groups.
	// Ask it before asking for a client's rights, or the catalog could catch up in between. It takes no lock.
	InDoubt() bool
}

var (
	codeTopicDenied = kerr.TopicAuthorizationFailed.Code
	codeGroupDenied = kerr.GroupAuthorizationFailed.Code

	errTopicDenied   = compat.Refuse(codeTopicDenied, "no ACL allows this on the topic")
	errClusterDenied = compat.Refuse(kerr.ClusterAuthorizationFailed.Code, "no ACL allows this on the cluster")
)

const operationsOmitted = math.MinInt32

type connKey struct{}

func connOf(ctx context.Context) *conn { return ctx.Value(connKey{}).(*conn) }

// callerOf is the session of the client whose request a context serves.
func callerOf(ctx context.Context) *auth.Session {
	return connOf(ctx).caller.Load()
}

func (c *call) caller() *auth.Session { return c.conn.caller.Load() }

// ifAllowed asks the coordinator about a group only if the client may do this to it.
func ifAllowed[Request, Answer any](caller *auth.Session, op auth.Operation, name string,
	ask func(Request) shard.Pending[Answer], req Request) shard.Pending[Answer] {
	if !caller.Authorize(op, auth.Group(name)) {
		return shard.Refused[Answer](kerr.GroupAuthorizationFailed)
	}
	return ask(req)
}

// authorizedOperations is what the client may do to a resource, if it asked and may know.
func authorizedOperations(ctx context.Context, asked bool, resource auth.Resource) int32 {
	if !asked {
		return operationsOmitted
	}
	if operations := callerOf(ctx).Operations(resource); operations.Has(auth.Describe) {
		return int32(operations)
	}
	return 0
}

// What a node does with its requests while it cannot know that its users and ACLs are recent: see [Access.InDoubt].

const reasonInDoubt = "the users and ACLs may be out of date"

var errInDoubt = compat.Refuse(compat.CodeRetry, reasonInDoubt)

// passDoubt reports false if it has hung up on a request that has no code for "try again", and answered the call.
// A node without authentication hangs up on nobody: it keeps back only events, and changes to lanes.
func (c *call) passDoubt() bool {
	if !c.doubted || c.conn.server.config.Guard == nil || c.api.effect == appends || c.api.effect == changesOrRefuses {
		return true
	}
	switch c.api.key {
	case kmsg.Fetch: // which is judged when it is answered
	// These lead clients to other nodes, and keep members in their groups. They show no more than the old catalog has.
	case kmsg.ApiVersions, kmsg.SASLHandshake, kmsg.SASLAuthenticate, kmsg.FindCoordinator, kmsg.DescribeCluster, kmsg.Heartbeat:
	default:
		c.hangUp(reasonInDoubt)
		return false
	}
	return true
}

// rightsLapsed is for the call's permit, since a request is judged when it starts and may then wait.
// A change to the catalog needs no clock for that: its permit is checked against the catalog that it extends.
func (c *call) rightsLapsed() func() bool {
	access, caller, timed := c.conn.server.backend.Access, c.caller(), c.api.effect != changes
	judgedBy := access.Policy()
	return func() bool { return timed && access.InDoubt() || caller.HasLostRights(judgedBy) }
}
