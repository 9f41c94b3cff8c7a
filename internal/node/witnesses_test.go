package node

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/racing"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/laneio"
	"driftlog/internal/store/driver"
)

func TestATakeoverHearsItsPeersAndWaitsLittleForThoseThatDoNotAnswer(t *testing.T) {
	const owner, frozen, dead, behind, ahead, late = 1, 2, 3, 4, 5, 6
	at := func(slot format.Slot) format.Position { return format.Position{Epoch: 3, Slot: slot} }
	ask := func(ctx context.Context, peer *format.Statement, _ format.LaneID) (format.Position, error) {
		switch peer.ID {
		case owner, frozen:
			<-ctx.Done()
			return format.Position{}, ctx.Err()
		case dead:
			return format.Position{}, errors.New("refused")
		case late:
			time.Sleep(2 * strangersWait)
		}
		time.Sleep(time.Millisecond)
		return at(format.Slot(peer.ID)), nil
	}
	for name, test := range map[string]struct {
		peers      []format.NodeID
		followed   bool
		seen, then format.Position
		took       time.Duration
	}{
		"none answers":            {[]format.NodeID{owner, dead}, false, chain.Nowhere, chain.Nowhere, 0},
		"all but the owner do":    {[]format.NodeID{owner, ahead, dead, behind}, false, at(ahead), at(ahead), time.Millisecond},
		"one is frozen":           {[]format.NodeID{frozen, ahead}, false, at(ahead), at(ahead), strangersWait},
		"a standby's is frozen":   {[]format.NodeID{frozen, ahead}, true, at(ahead), at(ahead), standbysWait},
		"one is for the next try": {[]format.NodeID{late, behind}, false, at(behind), at(late), strangersWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			var w witnesses
			var peers []*format.Statement
			for _, id := range test.peers {
				peers = append(peers, &format.Statement{ID: id})
			}
			began := time.Now()
			if seen := w.ask(t.Context(), 0, peers, owner, test.followed, ask)(); seen != test.seen || time.Since(began) != test.took {
				t.Errorf("%s: it learnt of %v in %v", name, seen, time.Since(began))
			}
			time.Sleep(time.Minute)
			if seen, other := w.note(0, chain.Nowhere), w.note(1, chain.Nowhere); seen != test.then || other != chain.Nowhere {
				t.Errorf("%s: later it knows of %v, and of %v in another lane", name, seen, other)
			}
		})
	}
}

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
			n.owned.Store(&map[format.LaneID]*laneio.Lane{0: laneio.New(n.lanes, state, nil)})

			var tasks sync.WaitGroup
			tasks.Go(func() { n.cluster.Run(ctx) })
			n.await(ctx, func(v *routing.View) bool { return v.Lane(0).Role.Action != routing.Ignore })
			if taken := n.follow(ctx, 0, nil) != nil; taken == lost {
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
	peer.witnesses.note(0, seen)
	go peer.cluster.Mesh.Accept(t.Context(), peer.listeners.peer)
	told, err := n.askSeen(t.Context(), &peer.self, 0)
	for tries := 0; err != nil && tries < 100; tries++ { // a handshake has a deadline in real time
		told, err = n.askSeen(t.Context(), &peer.self, 0)
	}
	if err != nil || told != seen {
		t.Errorf("it was told %v: %v", told, err)
	}
}
