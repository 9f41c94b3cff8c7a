package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/racing"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/laneio"
	"driftlog/internal/store/driver"
)

// The node is its own peer here. It has the lane as an owner left it, which only a question brings to light.
func TestANodeAsksItsPeersBeforeItTakesALaneOver(t *testing.T) {
	for _, lost := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			bucket := driver.NewMemory()
			client := driver.NewDriver(bucket, driver.DriverOptions{})
			must(t, catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {}).Change(ctx, catalog.Create("payments", format.NewNonce(), 1, nil, func(int) int64 { return 0 })))
			n := assembleDeafNode(t, bucket)
			n.racer = racing.New(racing.Config{})
			n.listeners.close() // a socket that is waited on would stop virtual time

			state, err := fold.NewFollower(client, 0).TakeOver(ctx, n.self.ID+1, format.NewNonce())
			must(t, err)
			if lost {
				must(t, state.Apply(&format.Segment{At: state.Next, Nonce: state.Nonce})) // which the store does not have
			}
			n.owned.Set(0, laneio.New(n.lanes, state, nil))

			var tasks sync.WaitGroup
			tasks.Go(func() { n.cluster.Run(ctx) })
			n.cluster.Await(ctx, func(v *routing.View) bool { return v.Lane(0).Role.Action != routing.Ignore })
			if taken := n.follower.Follow(ctx, 0, nil) != nil; taken == lost {
				t.Errorf("lost=%v, and yet taken=%v", lost, taken)
			}
			stop()
			tasks.Wait()
		})
	}
}

func TestANodeTellsAPeerHowFarItHasSeenALane(t *testing.T) {
	bucket, seen := driver.NewMemory(), format.Position{Epoch: 3, Slot: 7}
	n, peer := assembleDeafNode(t, bucket), assembleDeafNode(t, bucket)
	state, err := fold.NewFollower(peer.store, 0).TakeOver(t.Context(), peer.self.ID, format.NewNonce())
	must(t, err)
	state.Next = seen
	peer.owned.Set(0, laneio.New(peer.lanes, state, nil))
	peer.follower.TellSeen(t.Context(), 0)
	peer.owned.Set(0, nil) // so it answers from what it remembers
	go peer.cluster.Mesh.Accept(t.Context(), peer.listeners.peer)
	told, err := n.follower.AskSeen(t.Context(), &peer.self, 0)
	for tries := 0; err != nil && tries < 100; tries++ { // a handshake has a deadline in real time
		told, err = n.follower.AskSeen(t.Context(), &peer.self, 0)
	}
	if err != nil || told != seen {
		t.Errorf("it was told %v: %v", told, err)
	}
}
