//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"driftlog/internal/node"
	"driftlog/test/virtual"
)

func TestARobbedOwnerHandsItsLaneOverOnceUnlessAllAreRobbed(t *testing.T) {
	for name, all := range map[string]bool{"alone": false, "all": true} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				c.Cores = 4
				nodes := c.Start(4, func(config *node.Config) { config.FirstLanes = 1 })
				load := c.StartLoad()
				time.Sleep(10 * time.Second)
				owner := c.Owner(virtual.Topic, 0)
				takeovers := func() (sum float64) {
					for _, n := range nodes {
						sum += n.Metric("driftlog_takeovers_total")
					}
					return sum
				}
				want := takeovers() + 1
				if owner.Rob(60); all {
					for _, n := range nodes {
						n.Rob(60)
					}
					want--
				}
				// That is too little for the owner to be found slow.
				heal := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
					if r.Node == owner {
						fate.Latency = 250 * time.Millisecond
					}
				})
				for _, d := range []time.Duration{7 * time.Second, 10 * time.Second} {
					if time.Sleep(d); takeovers() != want || (c.Owner(virtual.Topic, 0) == owner) != all {
						t.Fatalf("%v takeovers, want %v", takeovers(), want)
					}
				}
				heal()
				load.Check()
			})
		})
	}
}
