package cluster

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/format"
)

// An overloaded network has owners of limited capacity, whose health is judged while lanes follow the load.
type overloaded struct {
	*loaded
	// An owner that is offered more than capacity commits goodput, and its oldest slot ages until it is lag old.
	// Capacity and goodput are in lanes' worths.
	capacity, goodput float64
	lag               time.Duration
	// since is when each epoch of each lane was first offered too much.
	since map[format.LaneSlot]time.Duration
}

// newOverloaded has ten nodes that have settled under a load which they can carry.
func newOverloaded(t *testing.T, total float64) *overloaded {
	n := &overloaded{loaded: newLoaded(t, 10, zipf(512)), capacity: 1000, since: map[format.LaneSlot]time.Duration{}}
	n.total = total
	n.play(time.Minute)
	return n
}

func (n *overloaded) play(d time.Duration) {
	for end := n.now + d; n.now < end; n.now += replanInterval {
		for _, node := range n.running() {
			node.local.Lanes, node.local.Store.Latency = len(n.lanes), storeLatency
			n.deliver(node, node.Tick(n.now, node.local))
			node.KnockLanded()
			node.probe()
			node.local.Owned = nil
			for id := range node.View().Lanes {
				n.serveWithin(node, format.LaneID(id))
			}
			for node.View().Open && len(n.lanes) < node.View().Layout.Lanes {
				n.lanes, n.epochs = append(n.lanes, &loadedLane{holdings: &format.Holdings{}}), append(n.epochs, format.NoEpoch)
			}
			n.deliver(node, node.Settle())
		}
	}
}

func (n *overloaded) serveWithin(node *testNode, id format.LaneID) {
	epoch, owned := format.LaneSlot{Lane: id, At: format.Position{Epoch: n.epochs[id]}}, len(node.local.Owned)
	if n.carries = 0; n.load(n.lanes[id]) > n.capacity {
		n.carries = n.goodput
	} else {
		delete(n.since, epoch)
	}
	if n.serve(node, id); n.carries > 0 && len(node.local.Owned) > owned {
		if _, known := n.since[epoch]; !known {
			n.since[epoch] = n.now
		}
		node.local.Owned[owned].Undecided = min(n.lag, n.now-n.since[epoch])
	}
}

// wantCarriedWithin plays for five minutes, and checks how soon no lane was offered more than its owner can carry.
func (n *overloaded) wantCarriedWithin(bound time.Duration) {
	n.Helper()
	began, lanes, releases, takeovers, last := n.now, len(n.busy()), n.releases, n.takeovers, n.now
	var inAll time.Duration
	for n.now < began+5*time.Minute {
		n.play(replanInterval)
		if slices.ContainsFunc(n.lanes, func(l *loadedLane) bool { return n.load(l) > n.capacity }) {
			last, inAll = n.now, inAll+replanInterval
		}
	}
	report := n.Logf
	if last-began > bound {
		report = n.Errorf
	}
	report("overloaded for %v of 5m, last at %v; %d busy lanes became %d, by %d releases; %d new owners",
		inAll, last-began, lanes, len(n.busy()), n.releases-releases, n.takeovers-takeovers)
}

// In each case the nodes could carry the load with ease, if it were spread over them.
func TestOverloadedOwnersGetMoreLanes(t *testing.T) {
	t.Parallel()
	// The figures are in what an owner with four cores carries with ease.
	const owner = (80 << 20) / placement.DefaultLaneLoad
	for name, c := range map[string]struct {
		before, after, capacity, goodput float64
		lag                              time.Duration
	}{
		"two small owners, slots 0.5 s late":  {1.2, 3, 0.7, 0.7, 500 * time.Millisecond},
		"two small owners, slots 1.5 s late":  {1.2, 3, 0.7, 0.7, 1500 * time.Millisecond},
		"four owners, which commit 0.3 each":  {3.6, 7.2, 1.3, 0.3, 0},
		"four owners, which commit 0.2 each":  {3.6, 7.2, 1.3, 0.2, 0},
		"one owner, with slots 0.5 s late":    {0.1, 4, 1.3, 0.5, 500 * time.Millisecond},
		"one owner, with slots 4 s late":      {0.1, 4, 1.3, 0.5, 4 * time.Second},
		"one owner, which commits all it can": {0.1, 7, 1.3, 1.3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n := newOverloaded(t, c.before*owner)
			n.total, n.capacity, n.goodput, n.lag = c.after*owner, c.capacity*owner, c.goodput*owner, c.lag
			n.wantCarriedWithin(20 * time.Second)
		})
	}
}
