//go:build synctests

package virtual_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/node"
	"driftlog/test/virtual"
)

// In these tests the seed draws the cluster and its faults too. "make virtual-seeds" runs thousands.

// A singleFault hits one node for a few seconds. It has the targets of docs/failover.md for stock clients behind a door.
// A stop has the promise of docs/guarantees.md instead: its target is less than a hand-over's trips to the store can take.
type singleFault struct {
	name      string
	ackWithin time.Duration
	begin     func(*virtual.Node) (heal func())
}

const readTarget = 2 * time.Second

var singleFaults = []singleFault{
	{"stop", 750 * time.Millisecond, func(n *virtual.Node) func() {
		n.Stop()
		return func() { n.Restart().AwaitReady() }
	}},
	{"kill", 1200 * time.Millisecond, func(n *virtual.Node) func() {
		n.Kill()
		return func() { n.Restart().AwaitReady() }
	}},
	{"power-loss", 2 * time.Second, func(n *virtual.Node) func() {
		clients, peers := n.CutFromClients(), n.CutFromPeers()
		n.Kill()
		return func() {
			virtual.For(0, clients, peers)
			n.Restart().AwaitReady()
		}
	}},
	{"freeze", 2 * time.Second, (*virtual.Node).Freeze},
	{"cut-from-store", 2 * time.Second, (*virtual.Node).CutFromStore},
	{"cut-from-peers", 2 * time.Second, (*virtual.Node).CutFromPeers},
	{"cut-from-clients", 2 * time.Second, (*virtual.Node).CutFromClients},
}

func drawFrom[T any](choices []T) T { return choices[rand.N(len(choices))] }

// drawCluster starts three to eight nodes with one lane, with a lane each, or with crews for two.
func drawCluster(t *testing.T, c *virtual.Cluster) {
	nodes, lanes := 3+rand.N(6), rand.N(3)
	t.Logf("%d nodes, and %s", nodes, []string{"a lane for each", "one lane", "two lanes"}[lanes])
	c.Start(nodes, virtual.WithDoorPort, func(config *node.Config) {
		if config.FirstLanes = lanes; lanes == 0 {
			config.LaneLoadBytes = 0
		}
	})
}

// drawVictim is an owner two times in three, and otherwise any node.
func drawVictim(c *virtual.Cluster) *virtual.Node {
	if rand.N(3) == 0 {
		return drawFrom(c.Nodes())
	}
	return c.Owner(virtual.Topic, rand.Int32N(virtual.Partitions))
}

func TestDrawnSingleFaultsCostClientsBehindADoorNoMoreThanTheTargets(t *testing.T) {
	virtual.NeedSeeds(t)
	virtual.RunSeeds(t, 8, func(t *testing.T, c *virtual.Cluster) {
		drawCluster(t, c)
		c.StartDoor()
		load := c.StartLoad()
		load.ExcuseNothing()
		stopwatch := load.StartStopwatch()
		time.Sleep(10 * time.Second) // until the groups have all their members
		for range 6 {
			fault, victim, began := drawFrom(singleFaults), drawVictim(c), time.Now()
			lasts := 500*time.Millisecond + rand.N(6*time.Second)
			virtual.For(lasts, fault.begin(victim))
			time.Sleep(4*time.Second + rand.N(2*time.Second))
			load.AwaitProgress()
			waits, report := stopwatch.Since(began.Add(-time.Second)), t.Logf // an event may be on its way to the reader
			if waits.Ack > fault.ackWithin || waits.Read > readTarget || waits.Rebalances > 0 {
				report = t.Errorf
			}
			report("%s of %v at %s for %v: %+v", fault.name, victim, began.Format("04:05.000"), lasts.Round(time.Millisecond), waits)
		}
		load.Check()
	})
}

// Each fault begins before the cluster has got over the last, and the door fails too.
func TestDrawnFaultsInARowBreakNoPromiseBehindADoor(t *testing.T) {
	virtual.RunSeeds(t, 8, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3+rand.N(4), virtual.WithDoorPort, func(c *node.Config) { c.LaneLoadBytes, c.RetireAfter = 64<<10, 5*time.Second })
		door := c.StartDoor()
		c.ClientOptions = append(c.ClientOptions, kgo.AlwaysRetryEOF()) // as docs/clients.md asks behind a proxy
		load := c.StartLoad()
		load.ExcuseNothing()
		all := maps.Clone(faults)
		all["restart-the-door"] = func(*virtual.Cluster, *virtual.Node) { door = door.Restart() }
		all["freeze-the-door"] = func(*virtual.Cluster, *virtual.Node) { virtual.For(rand.N(4*time.Second), door.Freeze()) }
		for range 6 {
			time.Sleep(rand.N(2 * time.Second))
			name := drawFrom(slices.Sorted(maps.Keys(all)))
			t.Log(name)
			all[name](c, drawVictim(c))
		}
		load.Check()
	})
}

func TestOneSeedGivesOneRun(t *testing.T) {
	virtual.NeedSeeds(t)
	virtual.RunTwice(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(4, virtual.WithDoorPort)
		c.StartDoor()
		load := c.StartLoad()
		for _, name := range []string{"kill", "freeze", "flaky-store"} {
			faults[name](c, drawVictim(c))
			t.Log(c.Nodes()[0].AwaitReady().Metric("driftlog_takeovers_total"))
		}
		load.Check()
	})
}
