//go:build synctests

package virtual_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"driftlog/internal/node"
	"driftlog/test/virtual"
)

// Each fault is aimed at the owner of a partition, and leaves as many healthy nodes as it found.
var faults = map[string]func(c *virtual.Cluster, owner *virtual.Node){
	"none":  func(*virtual.Cluster, *virtual.Node) {},
	"reset": func(_ *virtual.Cluster, n *virtual.Node) { n.Host.ResetConnections() },
	"kill": func(_ *virtual.Cluster, n *virtual.Node) {
		n.Kill()
		time.Sleep(3 * time.Second)
		n.Restart().AwaitReady()
	},
	"stop": func(_ *virtual.Cluster, n *virtual.Node) {
		n.Stop()
		n.Restart().AwaitReady()
	},
	"replace": func(c *virtual.Cluster, n *virtual.Node) {
		c.Start(1, n.Options...)
		n.Stop()
	},
	"power-loss": func(_ *virtual.Cluster, n *virtual.Node) {
		clients, peers := n.CutFromClients(), n.CutFromPeers()
		n.Kill()
		virtual.For(5*time.Second, clients, peers)
		n.Restart().AwaitReady()
	},
	"kill-two": func(c *virtual.Cluster, n *virtual.Node) {
		n.Kill()
		other := c.Nodes()[0]
		other.Kill()
		time.Sleep(3 * time.Second)
		n.Restart()
		other.Restart().AwaitReady()
	},
	"kill-all": func(c *virtual.Cluster, _ *virtual.Node) {
		nodes := c.Nodes()
		c.KillAll()
		for _, n := range nodes {
			n.Restart()
		}
	},
	"freeze":           func(_ *virtual.Cluster, n *virtual.Node) { virtual.For(5*time.Second, n.Freeze()) },
	"cut-from-clients": func(_ *virtual.Cluster, n *virtual.Node) { virtual.For(8*time.Second, n.CutFromClients()) },
	"cut-from-peers":   func(_ *virtual.Cluster, n *virtual.Node) { virtual.For(8*time.Second, n.CutFromPeers()) },
	"cut-from-store":   func(_ *virtual.Cluster, n *virtual.Node) { virtual.For(8*time.Second, n.CutFromStore()) },
	"left-with-clients": func(_ *virtual.Cluster, n *virtual.Node) {
		virtual.For(8*time.Second, n.CutFromPeers(), n.CutFromStore())
	},
	"narrow-link":  func(_ *virtual.Cluster, n *virtual.Node) { virtual.For(8*time.Second, n.Host.Narrow(30_000)) },
	"store-outage": func(c *virtual.Cluster, _ *virtual.Node) { virtual.For(8*time.Second, c.Store.Fault(virtual.Outage)) },
	"flaky-store": func(c *virtual.Cluster, _ *virtual.Node) {
		virtual.For(8*time.Second, c.Store.Fault(virtual.Flaky(0.2)))
	},
}

// With one lane, two nodes of three forward appends and serve replicas. With a lane for each, transactions span owners.
var shapes = map[string]virtual.Option{
	"one-lane":    func(c *node.Config) { c.FirstLanes = 1 },
	"three-lanes": func(c *node.Config) { c.LaneLoadBytes = 0 },
}

func TestPromisesAreKeptThroughEachFault(t *testing.T) {
	for shape, option := range shapes {
		for name, fault := range faults {
			t.Run(name+","+shape, func(t *testing.T) {
				virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
					c.Start(3, option)
					load := c.StartLoad()
					for partition := range int32(2) {
						time.Sleep(3 * time.Second)
						fault(c, c.Owner(virtual.Topic, partition))
						load.AwaitProgress()
					}
					load.Check()
				})
			})
		}
	}
}

// The seed fixes the order of the faults and the gaps between them. Each begins before the cluster has got over the last.
func TestPromisesAreKeptThroughOneFaultAfterAnother(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				// Lanes merge and open again as the load falls and catches up, so partitions move too.
				c.Start(5, func(c *node.Config) { c.LaneLoadBytes, c.RetireAfter = 64<<10, 5*time.Second })
				if seed%2 == 1 {
					mergeEveryTopic(t, c)
				}
				load := c.StartLoad()
				random, names := rand.New(rand.NewPCG(seed, 0)), slices.Sorted(maps.Keys(faults))
				for _, i := range random.Perm(len(names))[:5] {
					time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
					t.Log(names[i])
					faults[names[i]](c, c.Owner(virtual.Topic, random.Int32N(virtual.Partitions)))
				}
				load.Check()
			})
		})
	}
}

func TestPromisesAreKeptOverTLS(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, c.UseTLS())
		load := c.StartLoad()
		for _, name := range []string{"kill", "freeze", "stop"} {
			faults[name](c, c.Owner(virtual.Topic, 0))
			load.AwaitProgress()
		}
		load.Check()
	})
}
