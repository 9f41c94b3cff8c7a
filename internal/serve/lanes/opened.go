package lanes

import (
	"context"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/laneio"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
)

// A lane's keys may all be lost together, or be put back one by one. So a witness of how far it came is kept elsewhere in the bucket.

// noteOpened writes that witness, once the lane has committed something. Every owner does, since the first may have died too soon, or been of an earlier build.
func (o *Owner) noteOpened(ctx context.Context, l *laneio.Lane) {
	if !o.Cluster.Await(ctx, func(v *routing.View) bool { return v.Lane(l.ID).Holdings.CatalogSlots > 0 }) {
		return
	}
	put := store.Request{Op: store.Put, Class: store.Collect, Key: format.OpenedKey(l.ID), Impatient: true}
	l.Inspect(func(state *fold.State) { put.Body = [][]byte{format.EncodeOpened(l.ID, state.Next)} })
	for store.Do(ctx, o.Lanes.Store, put).Err != nil && sleep.For(ctx, store.RetryLater) {
	}
}

// withOpened adds that witness to the peers' answer, for a lane that has an open record and seems to have committed nothing.
func (f *Follower) withOpened(ctx context.Context, state *fold.State, peers func() format.Position) func() format.Position {
	if state.CatalogSlots > 0 || state.Next.Epoch == format.NoEpoch {
		return peers
	}
	get := f.Store.Start(ctx, store.Request{Op: store.Get, Class: store.Flush, Key: format.OpenedKey(state.Lane)})
	return func() format.Position {
		next, err := store.Decode(get.Wait(), format.DecodeOpened)
		if err != nil { // if the get has failed, so has the context, and with it the takeover
			return peers()
		}
		return format.Later(next, peers())
	}
}
