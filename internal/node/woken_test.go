package node

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
	"driftlog/internal/serve/feed"
	"driftlog/internal/sleep"
	"driftlog/internal/store/driver"
)

func TestAnOwnerThatWakesSaysThatThereIsNothingMoreOnlyIfItStillOwnsTheLane(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		ctx, stop := context.WithCancel(t.Context())
		bucket := driver.NewMemory()
		client := driver.NewDriver(bucket, driver.DriverOptions{})
		elsewhere := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
		must(t, elsewhere.Change(ctx, catalog.Create("payments", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))
		p := format.Partition{Topic: elsewhere.Snapshot().TopicByName("payments").ID}

		n := assembleDeafNode(t, bucket)
		state, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID, format.NewNonce())
		must(t, err)
		var tasks sync.WaitGroup
		tasks.Go(func() { n.owner.Own(ctx, state) })
		n.cluster.Await(ctx, func(v *routing.View) bool { _, known := v.Partition(p); return known })
		// It wakes with the view that it had, in which it is well.
		view, now := *n.cluster.View(), new(atomic.Pointer[time.Time])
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
		if l := n.owned.Lane(0); replaced && got[0].Err == nil && l != nil && !n.replicas.Current(0) {
			t.Error("a former owner says that there is nothing more, and has not asked the store")
		}
		stop()
		tasks.Wait()
	}
}

func TestAnOwnerThatWakesVouchesToItsMembersOnlyIfItStillOwnsTheLane(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			var tasks sync.WaitGroup
			defer tasks.Wait()
			defer stop()
			bucket := driver.NewMemory()
			client := driver.NewDriver(bucket, driver.DriverOptions{})
			elsewhere := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
			must(t, elsewhere.Change(ctx, catalog.Create("payments", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))

			n, now := assembleDeafNode(t, bucket), new(atomic.Pointer[time.Time])
			now.Store(new(time.Now().Add(-2 * pause.Long)))
			n.owner.Feeds = feed.NewSource(pause.NewWatch(func() time.Time { return *now.Load() }), feed.NewMetrics(prometheus.NewRegistry()))
			state, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID, format.NewNonce())
			must(t, err)
			tasks.Go(func() { n.owner.Own(ctx, state) })
			time.Sleep(100 * time.Millisecond)
			if synctest.Wait(); replaced {
				_, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID+1, format.NewNonce())
				must(t, err)
			}
			now.Store(new(time.Now()))
			time.Sleep(time.Millisecond)

			near, far := net.Pipe()
			defer near.Close()
			tasks.Go(func() { defer far.Close(); n.owner.Feeds.Serve(ctx, 1, far) })
			tasks.Go(func() {
				for err := error(nil); err == nil && sleep.For(ctx, 10*time.Millisecond); {
					_, err = near.Write(feed.Ask{}.Encode())
				}
			})
			vouched, messages := false, bufio.NewReader(near)
			for range 20 {
				m, err := feed.ReadMessage(messages)
				if err != nil {
					break
				}
				vouched = vouched || m.Kind == feed.Echo && m.Undecided() < pause.Long
			}
			if vouched == replaced {
				t.Errorf("it was replaced: %t; it vouches for the lane: %t", replaced, vouched)
			}
		})
	}
}

// The watch's clock moves and the node's does not, as when a machine is suspended.
func afterSuspension(t *testing.T, d time.Duration, check func(t *testing.T, saysNothingMore func() bool)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop()
		bucket := driver.NewMemory()
		client := driver.NewDriver(bucket, driver.DriverOptions{})
		elsewhere := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
		must(t, elsewhere.Change(ctx, catalog.Create("payments", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))
		p := format.Partition{Topic: elsewhere.Snapshot().TopicByName("payments").ID}

		owner, member, suspended := assembleDeafNode(t, bucket), assembleDeafNode(t, bucket), new(atomic.Int64)
		member.pauses = pause.NewWatch(func() time.Time { return time.Now().Add(time.Duration(suspended.Load())) })
		member.registry = prometheus.NewRegistry()
		member.assembleReads()
		state, err := fold.NewFollower(client, 0).TakeOver(ctx, owner.self.ID, format.NewNonce())
		must(t, err)
		tasks.Go(func() { owner.owner.Own(ctx, state) })
		time.Sleep(100 * time.Millisecond)

		saysNothingMore := func() bool {
			synctest.Wait()
			r := lane.Read{Partition: p, LeaderEpoch: lane.AnyLeaderEpoch, MaxBytes: 1}
			member.replicas.ReadTraced(&r, 0, 1, true)
			time.Sleep(100 * time.Millisecond)
			return r.Err == nil && r.End == 0
		}
		if saysNothingMore(); !saysNothingMore() {
			t.Fatal("it has not read the lane from the store")
		}
		suspended.Store(int64(d))
		check(t, saysNothingMore)
	})
}

func TestAMemberThatWasSuspendedLooksAgainBeforeItSaysThatThereIsNothingMore(t *testing.T) {
	afterSuspension(t, time.Minute, func(t *testing.T, saysNothingMore func() bool) {
		if saysNothingMore() {
			t.Error("it says that there is nothing more, as of a minute ago")
		}
		if !saysNothingMore() {
			t.Error("it has not looked again")
		}
	})
}
