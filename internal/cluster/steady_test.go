//go:build !race

package cluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
)

// These tests repeat the run of journal/steady-lanes.md in the model of demand_test.go. They are long, and have one goroutine, so the race detector leaves them out.

// kestrel is 600,000 one-event batches of 1 KB a second, in lanes' worths.
const kestrel = 119

// newKestrel gives a new cluster its topic, as the catalog would. Its owners use 30% of their processors for a fourteenth of the load, as measured.
func newKestrel(t *testing.T, nodes int, cores float64) *loaded {
	t.Parallel()
	n := &loaded{
		network: &network{T: t, cuts: map[[2]format.NodeID]bool{}}, Rand: rand.New(rand.NewPCG(1, 2)),
		shares: zipf(512), cores: cores, moved: map[format.Partition]int{}, full: 7 * cores, retries: true,
	}
	for range nodes {
		n.join()
	}
	n.pass(time.Second)
	for range n.nodes[0].View().Layout.Takers {
		n.lanes, n.epochs = append(n.lanes, &loadedLane{holdings: &format.Holdings{}}), append(n.epochs, format.NoEpoch)
	}
	n.lanes[0].holdings.Shards = math.MaxUint64
	for i := range n.shares {
		h := n.lanes[i%len(n.lanes)].holdings
		h.Partitions = append(h.Partitions, format.HeldPartition{Partition: format.Partition{Index: int32(i)}})
	}
	n.pass(5 * time.Second)
	return n
}

func (n *loaded) rampTo(total float64, seconds int) {
	for i := range seconds {
		n.total = total * float64(i+1) / float64(seconds)
		n.pass(time.Second)
	}
}

// stall keeps a lane's clients from it, though its owner is well. They then send all that they have saved up at once.
func (n *loaded) stall(l *loadedLane, d time.Duration) { l.stalledUntil = n.now + d }

// churn replaces each node once in three minutes. A lane that loses its owner has none for up to 6 s, and holds up three others for part of that.
func (n *loaded) churn(d time.Duration) {
	gap := 3 * time.Minute / time.Duration(len(n.running()))
	for end := n.now + d; n.now < end; n.pass(gap) {
		victim := n.running()[n.IntN(len(n.running()))]
		if i := slices.IndexFunc(n.lanes, func(l *loadedLane) bool { return l.owner == victim }); i >= 0 {
			outage := time.Duration(1+n.IntN(6)) * time.Second
			n.stall(n.lanes[i], outage)
			for range 3 {
				n.stall(n.lanes[n.IntN(len(n.lanes))], outage/2)
			}
		}
		victim.stopped = true
		n.join()
	}
}

func TestKestrelHasItsLanesOnceItsLoadIsUpAndFailuresMoveNothing(t *testing.T) {
	for _, c := range []struct{ nodes, cores, lanes int }{{64, 4, 13}, {32, 8, 9}} {
		t.Run(fmt.Sprintf("%d nodes of %d cores", c.nodes, c.cores), func(t *testing.T) {
			n := newKestrel(t, c.nodes, float64(c.cores))
			n.rampTo(kestrel, 60)
			n.wantBusy(c.lanes, c.lanes)
			releases := n.releases
			n.pass(40 * time.Second)
			if n.churn(3 * time.Minute); n.releases > releases {
				t.Errorf("%d releases under a steady load", n.releases-releases)
			}
			n.wantBusy(c.lanes, c.lanes)
		})
	}
}

func TestLanesThatStallWithOwnersThatAreWellSplitNothing(t *testing.T) {
	n := newKestrel(t, 24, 4)
	n.rampTo(0.39*kestrel, 20) // which five lanes are only just rated for
	n.pass(time.Minute)
	n.wantStill(func() {
		for _, d := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second} {
			for _, l := range n.lanes[:3] {
				n.stall(l, d)
			}
			n.pass(20 * time.Second)
		}
	})
	if len(n.lanes) != 5 {
		t.Errorf("there are %d lanes", len(n.lanes))
	}
}

// The owner is late for 12 s, and then fails. Its heir can commit half as much again as the lane is offered.
func TestAnHeirIsOwedWhatALateOwnerDidNotCommit(t *testing.T) {
	n := newKestrel(t, 16, 4)
	n.rampTo(kestrel/4.0, 10)
	n.pass(time.Minute)
	l, releases := n.lanes[1], n.releases
	n.carries, n.starved = 1.5*n.load(l), map[*testNode]float64{l.owner: n.load(l) / 5}
	n.pass(12 * time.Second)
	l.owner.stopped = true
	if n.pass(time.Minute); n.releases > releases || l.backlog > 0.01 {
		t.Errorf("%d releases, and a backlog of %.1f", n.releases-releases, l.backlog)
	}
	n.wantBusy(4, 4)
}

func TestLanesThatCarryALoadMergeOneAtATimeAfterALongCalm(t *testing.T) {
	n := newKestrel(t, 7, 2)
	n.rampTo(20, 10)
	n.pass(time.Minute)
	releases := n.releases
	for range 3 {
		n.pass(4 * retireAfter)
		n.lanes[0].owner.stopped = true
		n.join()
	}
	if n.pass(9 * retireAfter); n.releases > releases {
		t.Fatalf("%d releases before 20 minutes without a failure", n.releases-releases)
	}
	n.wantBusy(7, 7)
	for last, end := time.Duration(0), n.now+8*retireAfter; n.now < end; releases = n.releases {
		if n.pass(replanInterval); n.releases == releases {
			continue
		}
		if n.releases > releases+1 || n.now-last < 20*time.Second {
			t.Fatalf("at %v, %d releases came %v after the last", n.now, n.releases-releases, n.now-last)
		}
		last = n.now
	}
	n.wantBusy(5, 5)
}

func TestTheLanesOfASaleMergeAfterItThoughNodesKeepFailing(t *testing.T) {
	n := newKestrel(t, 8, 4)
	n.rampTo(76, 10)
	n.pass(time.Minute)
	n.wantBusy(8, 8)
	n.total = 24
	n.churn(20 * time.Minute)
	n.pass(10 * time.Second)
	n.wantBusy(4, 7)
}
