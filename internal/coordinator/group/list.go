package group

import (
	"cmp"
	"context"
	"slices"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

// List returns the groups of the shards that this node lists, by name.
func (c *Coordinator) List(ctx context.Context, from shard.Repeater) (all []Listing, err error) {
	err = c.config.Lists(ctx, from, func(ids []format.Shard) error {
		all, err = c.ListShards(ctx, ids)
		return err
	})
	return all, err
}

// ListShards returns the groups of some shards, by name, whichever nodes have them.
func (c *Coordinator) ListShards(ctx context.Context, ids []format.Shard) ([]Listing, error) {
	lists, err := shard.AskEach(ctx, ids, func(id format.Shard) shard.Pending[[]Listing] { return askShard[[]Listing](c, id, ListRequest{}) })
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b Listing) int { return cmp.Compare(a.Group, b.Group) })
	return all, err
}
