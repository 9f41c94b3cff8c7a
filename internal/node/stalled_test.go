package node

import (
	"bufio"
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/pause"
	"driftlog/internal/serve/feed"
	"driftlog/internal/sleep"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

// An idleOwner is asked by a member 800 ms after it took its lane, which is before it next probes that. Its watch takes that time for a stall if it is not asked meanwhile.
type idleOwner struct{ stalls, replaced bool }

// vouches reports whether any of its first echoes lets the member say, for another 600 ms, that there is nothing more.
func (c idleOwner) vouches(t *testing.T) (vouched bool) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop()
		bucket := driver.NewMemory()
		client := driver.NewDriver(bucket, driver.DriverOptions{})
		elsewhere := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
		must(t, elsewhere.Change(ctx, catalog.Create("payments", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))

		n, watch := assembleDeafNode(t, bucket), pause.NewWatch(time.Now)
		n.owner.Feeds = feed.NewSource(watch, feed.NewMetrics(prometheus.NewRegistry()))
		state, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID, format.NewNonce())
		must(t, err)
		tasks.Go(func() { n.owner.Own(ctx, state) })
		time.Sleep(100 * time.Millisecond)
		if synctest.Wait(); c.replaced {
			_, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID+1, format.NewNonce())
			must(t, err)
		}
		for range 700 * time.Millisecond / timing.Tick {
			if time.Sleep(timing.Tick); !c.stalls {
				watch.WokeAt()
			}
		}

		near, far := net.Pipe()
		defer near.Close()
		tasks.Go(func() { defer far.Close(); n.owner.Feeds.Serve(ctx, 1, far) })
		tasks.Go(func() {
			for err := error(nil); err == nil && sleep.For(ctx, 10*time.Millisecond); {
				_, err = near.Write(feed.Ask{}.Encode())
			}
		})
		messages := bufio.NewReader(near)
		for range 10 {
			m, err := feed.ReadMessage(messages)
			if err != nil {
				break
			}
			vouched = vouched || m.Kind == feed.Echo && m.Undecided() < 100*time.Millisecond
		}
	})
	return vouched
}

func TestAnOwnerThatStallsForUnderASecondVouchesOnlyIfItStillOwnsTheLane(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		if vouched := (idleOwner{stalls: true, replaced: replaced}).vouches(t); vouched == replaced {
			t.Errorf("it was replaced: %t; it vouches for the lane: %t", replaced, vouched)
		}
	}
}

func TestAnOwnerThatIsReplacedUnawaresVouchesForNoReplica(t *testing.T) {
	if !(idleOwner{}).vouches(t) {
		t.Error("one that has kept its lane does not vouch for it")
	}
	if (idleOwner{replaced: true}).vouches(t) {
		t.Error("it vouches for the lane 700 ms after it was replaced")
	}
}

func TestAMemberThatWasSuspendedForUnderASecondLooksAgain(t *testing.T) {
	afterSuspension(t, 800*time.Millisecond, func(t *testing.T, saysNothingMore func() bool) {
		if saysNothingMore() {
			t.Error("it says that there is nothing more, as of over 800 ms ago")
		}
		if !saysNothingMore() {
			t.Error("it has not looked again")
		}
	})
}
