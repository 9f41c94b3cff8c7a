//go:build synctests

package virtual_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/test/virtual"
)

// goCold loads a cluster for a while in which the store takes no checkpoints, and kills it. It returns the slots that were put meanwhile.
func goCold(c *virtual.Cluster) (load *virtual.Load, slots map[string]bool, killed []*virtual.Node) {
	killed = c.Start(3, shapes["one-lane"])
	load, slots = c.StartLoad(), map[string]bool{}
	var mu sync.Mutex
	c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
		if r.Op != store.Get && r.Op != store.List && strings.Contains(r.Key, "checkpoints/") {
			fate.Err = virtual.ErrInternal
		}
	})
	stop := c.Store.Fault(func(r virtual.Request, _ *virtual.Fate) {
		mu.Lock()
		defer mu.Unlock()
		if r.Op == store.Claim && strings.Contains(r.Key, "segments/") {
			slots[r.Key] = true
		}
	})
	c.Await("the lane is cold", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(slots) >= 3000
	})
	c.KillAll()
	virtual.For(time.Second, stop)
	return load, slots, killed
}

// replaceAll starts more nodes than there were, at the old addresses first, since those are all that the clients know.
func replaceAll(c *virtual.Cluster, old []*virtual.Node) {
	for _, n := range old {
		n.Restart()
	}
	c.Launch(shapes["one-lane"])
	c.Launch(shapes["one-lane"])
}

func TestOneNodeReadsAColdLane(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		load, slots, old := goCold(c)
		var mu sync.Mutex
		gets := 0
		stop := c.Store.Fault(func(r virtual.Request, _ *virtual.Fate) {
			mu.Lock()
			defer mu.Unlock()
			if r.Op == store.Get && slots[r.Key] {
				gets++
			}
		})
		began := time.Now()
		replaceAll(c, old)
		c.Owner(virtual.Topic, 0)
		stop()
		mu.Lock()
		t.Logf("the lane had an owner after %v, and %d gets of its %d slots", time.Since(began), gets, len(slots))
		// Each rescuer reads some hundreds before it finds the lane cold, and late gets have twins.
		if gets >= 2*len(slots) {
			t.Error("its slots were read twice or more")
		}
		mu.Unlock()
		load.Check()
	})
}

func TestAnotherNodeReadsAColdLaneIfTheFirstGetsNoFurther(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		load, slots, old := goCold(c)
		var mu sync.Mutex
		var stuck *virtual.Node
		gets := map[*virtual.Node]int{}
		heal := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			mu.Lock()
			defer mu.Unlock()
			if r.Op == store.Get && slots[r.Key] {
				if gets[r.Node]++; stuck == nil && gets[r.Node] > 1500 {
					stuck = r.Node
				}
				fate.Lost = r.Node == stuck
			}
		})
		replaceAll(c, old)
		owner := c.Owner(virtual.Topic, 0)
		heal()
		mu.Lock()
		if stuck == nil || owner == stuck {
			t.Errorf("%v took the lane, and %v could not read it", owner, stuck)
		}
		mu.Unlock()
		load.Check()
	})
}

func TestAColdLaneIsReadWhileNoNodeCanTakeItOver(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		load, _, old := goCold(c)
		heal := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			fate.Lost = r.Op == store.Claim && strings.Contains(r.Key, "segments/")
		})
		replaceAll(c, old)
		for _, log := range c.ReadAll(virtual.Topic) {
			if len(log.Records) == 0 {
				t.Errorf("partition %d is empty", log.Partition)
			}
		}
		heal()
		load.Check()
	})
}
