// One connection's changes take effect in the order in which they were sent, as they do in Kafka.

package api

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// overlapping are the APIs that change something, and may still be under way together. Each of them has its place in a
// lane or a shard before the next request starts, so two that concern the same partition, group or transaction keep their order.
// Metadata only creates a topic that is missing, and clients need it while their other requests are stuck.
var overlapping = []kmsg.Key{
	kmsg.Produce, kmsg.Metadata,
	kmsg.OffsetCommit, kmsg.JoinGroup, kmsg.SyncGroup, kmsg.LeaveGroup, kmsg.ConsumerGroupHeartbeat,
	kmsg.AddPartitionsToTxn, kmsg.AddOffsetsToTxn, kmsg.TxnOffsetCommit,
}

// isBarrier is true of every other API that changes anything. Such a request starts when all earlier ones on
// its connection have been answered, and no later one starts until it has been.
func (a *api) isBarrier() bool { return a.effect != reads && !slices.Contains(overlapping, a.key) }

// bind returns the context in which a request's changes to the catalog are held to what it has seen.
func (c *call) bind() context.Context {
	if s := c.conn.server; c.api.isBarrier() {
		return s.backend.Admin.Bind(c.conn.ctx, time.Now().Add(c.WaitingSince()-s.now()))
	}
	return c.conn.ctx
}

// timeUsed is how much of its timeout a request has spent in waiting for its turn and for memory. Its client may give up
// when that is over, and keep the connection. A late creation undoes nothing, so it has all its time.
func (c *call) timeUsed(req kmsg.Request) time.Duration {
	if _, states := req.(kmsg.TimeoutRequest); !states && c.api.effect != changes || !c.api.isBarrier() || c.api.key == kmsg.CreateTopics {
		return 0
	}
	return c.Waited()
}

// outwaited is for the deletions that state no timeout and go to a shard, which heeds a permit and no context.
func (c *call) outwaited() bool {
	return (c.api.key == kmsg.DeleteGroups || c.api.key == kmsg.OffsetDelete) && c.Waited() > defaultAdminTimeout
}
