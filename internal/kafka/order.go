// One connection's changes take effect in the order in which they were sent, as they do in Kafka.

package kafka

import (
	"slices"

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
