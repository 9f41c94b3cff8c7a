//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/tools/recovery"
	"driftlog/test/virtual"
)

// A recovery writes the catalog in fewer slots than the old nodes' heartbeats speak of.
func TestARecoveredClusterHeedsNoHeartbeatOfTheClusterBeforeIt(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		objects, node := c.Store.Objects, c.Start(1)[0]
		for _, round := range []string{"first", "second"} {
			o := operator{t, c.Client()}
			for _, name := range []string{"a", "b", "c"} {
				c.CreateTopic(round+name, 1)
			}
			time.Sleep(15 * time.Second) // for a heartbeat
			c.KillAll()
			listed, err := objects.List(t.Context(), format.HeartbeatsPrefix, "", 10)
			o.did(nil, err)
			heartbeats := map[string][]byte{}
			for _, object := range listed {
				heartbeats[object.Key], err = objects.Get(t.Context(), object.Key, store.Range{})
				o.did(nil, err)
			}
			plan, err := recovery.Examine(t.Context(), objects, recovery.Options{MaxLag: recovery.DefaultMaxLag})
			o.did(nil, err)
			o.did(nil, plan.Apply(t.Context()))

			node = node.Restart().AwaitReady()
			c.CreateTopic(round+"-at-once", 1)
			time.Sleep(5 * time.Minute)
			for key, heartbeat := range heartbeats {
				o.did(nil, objects.Put(t.Context(), key, [][]byte{heartbeat}))
			}
			time.Sleep(time.Minute)
			c.CreateTopic(round+"-after-a-late-one", 1)
			appendTo(t, c.Client(), round+"a", "new")
		}
	})
}
