package lanes

import (
	"context"
	"log/slog"
	"sync"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/laneio"
	"driftlog/internal/store"
)

// Dependents finds out how much of each lane the transactions on the other lanes need. That matters
// only when a cluster starts, since its bucket may then be a copy that has each lane as of another moment.
type Dependents struct {
	client store.Client
	logger *slog.Logger
	// owned has the lanes that this node has seen with an owner. That node has asked, or has followed one that did.
	owned  sync.Map
	wanted mesh.Bell
	// needs is set before read is closed.
	needs format.Needs
	read  chan struct{}
}

// FindDependents lists them at once, and reads them only if that is wanted.
func FindDependents(ctx context.Context, client store.Client, logger *slog.Logger) *Dependents {
	d := &Dependents{client: client, logger: logger, wanted: mesh.NewBell(), read: make(chan struct{})}
	go d.find(ctx)
	return d
}

func (d *Dependents) find(ctx context.Context) {
	var lanes []format.LaneID
	request := store.Request{Op: store.List, Class: store.Flush, Key: format.DependentsPrefix, Limit: store.MaxListKeys}
	_, err := store.FirstWanted(ctx, d.client, request, store.Do(ctx, d.client, request), func(key string) bool {
		if id, stray := format.ParseDependentKey(key); stray == nil {
			lanes = append(lanes, id)
		}
		return false
	})
	if err == nil && len(lanes) > 0 && d.wanted.Await(ctx) {
		var demands laneio.Demands
		demands, err = laneio.ReadDemands(ctx, store.Impatient(d.client), lanes)
		d.needs = demands.Needs
	}
	if ctx.Err() != nil {
		return
	}
	if err != nil { // one lane that the store will not serve must not stop all
		d.logger.Warn("cannot check that the bucket has all of each transaction; if it is a copy, run driftlog verify", "err", err)
	}
	close(d.read)
}

// Follow notes the lanes that have owners, until the context ends.
func (d *Dependents) Follow(ctx context.Context, c *cluster.Cluster) {
	c.Watch(ctx, func(v *routing.View) {
		for id, route := range v.Lanes {
			if route.Owner != nil {
				d.owned.LoadOrStore(format.LaneID(id), true)
			}
		}
	})
}

// Needed is the first slot of a lane that no other lane needs.
func (d *Dependents) Needed(ctx context.Context, id format.LaneID) (format.Position, error) {
	if _, owned := d.owned.Load(id); owned {
		return chain.Nowhere, nil
	}
	d.wanted.Ring()
	select {
	case <-d.read:
		return d.needs.Of(id), nil
	case <-ctx.Done():
		return chain.Nowhere, ctx.Err()
	}
}
