package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

// A severable bucket stops answering one node, so that it cannot hear of a successor.
type severable struct {
	*driver.Memory
	severed atomic.Bool
}

func (b *severable) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if b.severed.Load() {
		return nil, errors.New("cut off")
	}
	return b.Memory.Get(ctx, key, r)
}

func (b *severable) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if b.severed.Load() {
		return errors.New("cut off")
	}
	return b.Memory.PutIfAbsent(ctx, key, body)
}

func TestAnOwnerServesNoEventThatASuccessorMayHaveDeleted(t *testing.T) {
	for name, c := range map[string]struct {
		policy           string
		paused, cutOff   time.Duration
		minLag           time.Duration
		replaced, served bool
	}{
		"paused":                         {policy: "delete", paused: time.Hour, served: true},
		"paused and replaced":            {policy: "delete", paused: time.Hour, replaced: true},
		"cut off":                        {policy: "delete", cutOff: 8 * time.Second, served: true},
		"compacted":                      {policy: "compact", served: true},
		"compacted and briefly cut off":  {policy: "compact", cutOff: 2 * time.Second, served: true},
		"compacted and cut off for long": {policy: "compact", cutOff: 8 * time.Second, replaced: true},
		// An operator may have lowered the lag through another node.
		"cut off with a long lag": {policy: "compact", cutOff: 8 * time.Second, minLag: time.Hour, replaced: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			var tasks sync.WaitGroup
			defer time.Sleep(time.Hour)
			defer tasks.Wait()
			defer stop()
			bucket := &severable{Memory: driver.NewMemory()}
			defer bucket.severed.Store(false)
			client := driver.NewDriver(bucket.Memory, driver.DriverOptions{})
			elsewhere := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
			must(t, elsewhere.Change(ctx, catalog.Create("cards", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))
			topic := *elsewhere.Snapshot().TopicByName("cards")
			topic.Settings.Cleaning.On, topic.Settings.Cleaning.MaxLagMillis = c.policy == "compact", 5000
			topic.Settings.Cleaning.MinLagMillis = c.minLag.Milliseconds()
			p := format.Partition{Topic: topic.ID}

			n := assembleDeafNode(t, bucket)
			state, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID, format.NewNonce())
			must(t, err)
			tasks.Go(func() { n.owner.Own(ctx, state) })
			n.cluster.Await(ctx, func(v *routing.View) bool { _, known := v.Partition(p); return known })
			var acked sync.WaitGroup
			acked.Add(1)
			event := &lane.Append{Partition: p, Batch: batchtest.Of([]byte("4111")), Waiter: &acked}
			n.reads.Owner(p).Append([]*lane.Append{event})
			acked.Wait()
			must(t, event.Err)

			view, reads, watched := *n.cluster.View(), *n.reads, time.Now().Add(-c.paused)
			view.Self = new(*view.Self)
			view.Self.Condition = format.Ready
			reads.View, reads.Topic = func() *routing.View { return &view }, func(format.TopicID) *catalog.Topic { return &topic }
			reads.Pauses = pause.NewWatch(func() time.Time { return watched })
			time.Sleep(time.Millisecond)
			if bucket.severed.Store(c.cutOff > 0); c.replaced {
				_, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID+1, format.NewNonce())
				must(t, err)
			}
			watched = time.Now()
			time.Sleep(c.cutOff)
			if _, err := reads.Finder(0)(p, lane.AnyLeaderEpoch); c.paused > 0 && err == nil {
				t.Errorf("%s: it gives offsets from before the pause", name)
			}
			fetch, cancel := context.WithTimeout(ctx, timing.Request)
			defer cancel()
			got := []lane.Read{{Partition: p, LeaderEpoch: lane.AnyLeaderEpoch, MaxBytes: 1}}
			if reads.Read(fetch, got, 1); (len(got[0].Batches) > 0) != c.served || (got[0].Err == nil) != c.served {
				t.Errorf("%s: a reader gets %d bytes and %v", name, got[0].Bytes, got[0].Err)
			}
		})
	}
}
