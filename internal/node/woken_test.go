package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/pause"
	"driftlog/internal/routing"
	"driftlog/internal/storeio"
)

func TestAnOwnerThatWakesSaysThatThereIsNothingMoreOnlyIfItStillOwnsTheLane(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		ctx, stop := context.WithCancel(t.Context())
		bucket := storeio.NewMemory()
		client := storeio.NewDriver(bucket, storeio.DriverOptions{})
		elsewhere := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
		must(t, elsewhere.Change(ctx, catalog.Create("payments", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))
		p := format.Partition{Topic: elsewhere.Snapshot().TopicByName("payments").ID}

		n := assembleDeafNode(t, bucket)
		state, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID, format.NewNonce())
		must(t, err)
		var tasks sync.WaitGroup
		tasks.Go(func() { n.own(ctx, state) })
		n.await(ctx, func(v *routing.View) bool { _, known := v.Partition(p); return known })
		// It wakes with the view that it had, in which it is well.
		view, now := *n.View(), new(atomic.Pointer[time.Time])
		view.Self.Condition = format.Ready
		now.Store(new(time.Now().Add(-2 * pause.Long)))
		reads := *n.reads
		reads.View, reads.Pauses = func() *routing.View { return &view }, pause.NewWatch(func() time.Time { return *now.Load() })

		if replaced {
			_, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID+1, format.NewNonce())
			must(t, err)
		}
		now.Store(new(time.Now()))
		got := []lane.Read{{Partition: p, LeaderEpoch: lane.AnyLeaderEpoch, MaxBytes: 1}}
		if reads.Read(ctx, got, 1); !replaced && got[0].Err != nil {
			t.Errorf("an owner that has kept its lane says %v", got[0].Err)
		}
		if l := (*n.owned.Load())[0]; replaced && got[0].Err == nil && l != nil && !n.replicas.Current(0) {
			t.Error("a former owner says that there is nothing more, and has not asked the store")
		}
		stop()
		tasks.Wait()
	}
}
