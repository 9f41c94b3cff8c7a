//go:build synctests

package virtual_test

import (
	"bytes"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/node"
	"driftlog/internal/store"
	"driftlog/test/virtual"
)

// takeovers counts the nodes' "lane taken" lines.
type takeovers struct{ warm, cold atomic.Int32 }

func (n *takeovers) Write(line []byte) (int, error) {
	if taken := bytes.Contains(line, []byte("lane taken")); taken && bytes.Contains(line, []byte("warm=true")) {
		n.warm.Add(1)
	} else if taken {
		n.cold.Add(1)
	}
	return len(line), nil
}

// Checkpoints' producers take as long to load as 40,000 do, and the second owner fails before a new standby could have them.
// Their roots are as quick as ever: replicas read those, and a node whose only request is silent for so long gives up its work.
func TestTwoOwnersFailInARowAndBothHeirsAreWarm(t *testing.T) {
	for name, fail := range map[string]func(*virtual.Node){"killed": (*virtual.Node).Kill, "stopped": (*virtual.Node).Stop} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				var taken takeovers
				c.Start(4, shapes["one-lane"], func(config *node.Config) {
					config.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(t.Output(), &taken), nil))
					config.Limits.Bounds.RootProducers = 0
				})
				load := c.StartLoad()
				time.Sleep(5 * time.Second)
				taken.cold.Store(0)
				heal := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
					if r.Op == store.Get && strings.Contains(r.Key, "checkpoint-parts/") {
						fate.Latency = 2500 * time.Millisecond
					}
				})
				for range 2 {
					fail(c.Owner(virtual.Topic, 0))
					c.Owner(virtual.Topic, 0)
					time.Sleep(time.Second)
				}
				if heal(); taken.warm.Load() < 2 || taken.cold.Load() > 0 {
					t.Errorf("%d takeovers were warm, and %d cold", taken.warm.Load(), taken.cold.Load())
				}
				load.Check()
			})
		})
	}
}
