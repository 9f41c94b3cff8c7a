// What a node does with its requests while it cannot know that its users and ACLs are recent: see [Access.InDoubt].

package api

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
)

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
