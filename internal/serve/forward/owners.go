package forward

import (
	"context"
	"sync"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
)

// Owners takes the rare requests that only a partition's owner can answer, DeleteRecords and DescribeProducers, to that owner.
// Unlike appends, they are not held while there is none.
type Owners struct {
	View func() *routing.View
	Mesh *mesh.Mesh
	// OwnLane returns nil unless this node owns the partition's lane.
	OwnLane func(format.Partition) *laneio.Lane
	// Lookup answers as ListOffsets does.
	Lookup func(context.Context, []lane.Lookup)
}

// atOwners gives each other owner its share of some requests, side by side. The rest are for this node.
func atOwners[R any](ctx context.Context, o *Owners, requests []*R, partitionOf func(*R) format.Partition,
	there func(context.Context, *format.Statement, []*R), here func(context.Context, []*R)) {
	routes := ViewRoutes{View: o.View()}
	var own []*R
	shares := map[*format.Statement][]*R{}
	for _, r := range requests {
		if to := routes.Destination(partitionOf(r)); to.Owner != nil && !to.Here && routes.Forwards() {
			shares[to.Owner] = append(shares[to.Owner], r)
		} else {
			own = append(own, r)
		}
	}
	var owners sync.WaitGroup
	defer owners.Wait()
	for owner, share := range shares {
		owners.Go(func() { there(ctx, owner, share) })
	}
	here(ctx, own)
}

// atOwnLanes gives each of this node's lanes its share, side by side, and refuses the rest.
func atOwnLanes[R any](ctx context.Context, o *Owners, requests []*R, fields func(*R) (format.Partition, *error), do func(*laneio.Lane, context.Context, []*R)) {
	shares := map[*laneio.Lane][]*R{}
	for _, r := range requests {
		p, err := fields(r)
		if l := o.OwnLane(p); l != nil {
			shares[l] = append(shares[l], r)
		} else {
			*err = lane.ErrNotOwner
		}
	}
	var lanes sync.WaitGroup
	for l, share := range shares {
		lanes.Go(func() { do(l, ctx, share) })
	}
	lanes.Wait()
}

func pointers[R any](requests []R) []*R {
	all := make([]*R, len(requests))
	for i := range requests {
		all[i] = &requests[i]
	}
	return all
}
