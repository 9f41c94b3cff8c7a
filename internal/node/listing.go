package node

import (
	"context"
	"errors"
	"maps"
	"slices"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
)

var errShardUnlisted = errors.New("some shard has no coordinator that clients would ask")

// listedShards are those in this node's ListGroups and ListTransactions: the ones for which FindCoordinator names it.
//
// A client adds up the lists of all brokers, and asks again only those that failed. So a node must not
// answer unless each other shard's owner is alive just now, or nobody might list that shard.
func (n *Node) listedShards(ctx context.Context) ([]format.Shard, error) {
	own, elsewhere, err := splitListing(n.cluster.View())
	if err != nil {
		return nil, err
	}
	if err := n.groups.Reach(ctx, slices.Sorted(maps.Values(elsewhere))); err != nil {
		return nil, err
	}
	if still, stillElsewhere, err := splitListing(n.cluster.View()); err != nil || !slices.Equal(still, own) || !maps.Equal(stillElsewhere, elsewhere) {
		return nil, errShardUnlisted
	}
	return own, nil
}

// splitListing returns the shards that this node lists, and one of the others for each of their owners.
func splitListing(view *routing.View) (own []format.Shard, elsewhere map[format.NodeID]format.Shard, _ error) {
	elsewhere = map[format.NodeID]format.Shard{}
	for shard := range format.Shard(format.Shards) {
		switch owner, named := view.ShardOwner(shard), view.Coordinator(shard); {
		case owner == nil:
			return nil, nil, errShardUnlisted
		case named.ID == view.Self.ID:
			own = append(own, shard)
		case slices.ContainsFunc(view.Brokers, func(broker *format.Statement) bool { return broker.ID == named.ID }):
			elsewhere[owner.ID] = shard
		default:
			return nil, nil, errShardUnlisted
		}
	}
	return own, elsewhere, nil
}
