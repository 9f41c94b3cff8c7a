package courier

import (
	"driftlog/internal/format"
	"driftlog/internal/log/laneio"
	"driftlog/internal/log/part"
)

// Recipients are those on a node that messages can be for.
type Recipients struct {
	// Transactions and Groups are the coordinators in the node's shards.
	Transactions, Groups func(format.Shard, ...part.Message)
	// OwnLane returns nil unless the node owns the partition's lane.
	OwnLane func(format.Partition) *laneio.Lane
}

// Deliver gives each lane and each tenant of a shard its messages at once.
func (r *Recipients) Deliver(messages []part.Message) {
	var forIDs, forGroups [format.Shards][]part.Message
	forLanes := map[*laneio.Lane][]part.Message{}
	for _, m := range messages {
		if shard, ok := m.Shard(); m.Kind.ToShard() {
			forIDs[shard] = append(forIDs[shard], m)
		} else if ok {
			forGroups[shard] = append(forGroups[shard], m)
		} else if l := r.OwnLane(m.Part.Partition); l != nil {
			forLanes[l] = append(forLanes[l], m)
		}
	}
	for l, share := range forLanes {
		l.Hear(share)
	}
	for shard := range format.Shard(format.Shards) {
		if len(forIDs[shard]) > 0 {
			r.Transactions(shard, forIDs[shard]...)
		}
		if len(forGroups[shard]) > 0 {
			r.Groups(shard, forGroups[shard]...)
		}
	}
}
