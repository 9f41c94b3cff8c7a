package feed

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/laneio"
)

const (
	// maxGuestCopies bounds those that a node keeps for clients whose maps are out of date.
	maxGuestCopies = 4
	// keepUnused is how long a copy outlasts its last client, unless the node has its seat there.
	keepUnused = 10 * time.Second
	// checkInterval is how soon a copy is found to have gone stale.
	checkInterval = 50 * time.Millisecond
)

// Copies is the shell around a node's [Copy]s: that of its seat's lane, and those that it keeps as a guest.
type Copies struct {
	cluster *cluster.Cluster
	lanes   *laneio.Config
	metrics *Metrics
	began   time.Time
	wake    chan struct{}
	zones   atomic.Pointer[Zones]

	mu sync.Mutex // held to replace kept
	// kept is replaced, never changed.
	kept atomic.Pointer[map[format.LaneID]*kept]
}

// kept is one copy, and what its goroutines share with its clients.
type kept struct {
	id     format.LaneID
	usedAt atomic.Int64
	// askNow cuts short the wait for the next ping, and answered is raised at each echo and confirmation.
	askNow   chan struct{}
	answered lane.Signal
	// seeded says that the lane's mirror has been given the copy since it was last current.
	seeded atomic.Bool
	// These are Run's own.
	stop    context.CancelFunc
	current bool
	way     Way

	mu   sync.RWMutex
	copy *Copy
}

func NewCopies(cluster *cluster.Cluster, lanes *laneio.Config, metrics *Metrics) *Copies {
	cs := &Copies{cluster: cluster, lanes: lanes, metrics: metrics, began: time.Now(), wake: make(chan struct{}, 1)}
	cs.kept.Store(&map[format.LaneID]*kept{})
	return cs
}

func (cs *Copies) now() time.Duration { return time.Since(cs.began) }

// Zones are those of the newest view.
func (cs *Copies) Zones() *Zones {
	zones, view := cs.zones.Load(), cs.cluster.View()
	if zones == nil || zones.View != view {
		zones = NewZones(view)
		cs.zones.Store(zones)
	}
	return zones
}

// Run follows the copies that are wanted, and tells the cluster which are current, until the context ends.
func (cs *Copies) Run(ctx context.Context) {
	var followers sync.WaitGroup
	defer followers.Wait()
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		changed := cs.cluster.Changed.Next()
		view := cs.cluster.View()
		if seat := view.Self.Seat; seat.Taken {
			cs.use(seat.Lane)
		}
		for _, k := range *cs.kept.Load() {
			if k.stop == nil {
				var following context.Context
				following, k.stop = context.WithCancel(ctx)
				followers.Go(func() { cs.follow(following, k) })
			}
			cs.check(k, view)
		}
		select {
		case <-changed:
		case <-cs.wake:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// check drops a copy that is not wanted, and tells of one that has become current or stale.
func (cs *Copies) check(k *kept, view *cluster.View) {
	owner := view.Lane(k.id).Owner
	wanted := Copying(view) && cs.now()-time.Duration(k.usedAt.Load()) < keepUnused && (owner == nil || owner.ID != view.Self.ID)
	if !wanted {
		k.stop()
		cs.replace(func(all map[format.LaneID]*kept) { delete(all, k.id) })
	}
	k.mu.RLock()
	current, way := wanted && k.copy.Current(cs.now()), k.copy.Way(cs.now(), view)
	k.mu.RUnlock()
	if way != k.way || !wanted {
		k.way = way
		cs.lanes.Tail.Changed.Raise()
	}
	if current == k.current {
		return
	}
	if k.current = current; current {
		k.seeded.Store(false)
		cs.metrics.copies.Inc()
	} else {
		cs.metrics.copies.Dec()
	}
	cs.cluster.Update(func(c *cluster.Core) { c.SetFed(k.id, current) })
}

func (cs *Copies) replace(change func(map[format.LaneID]*kept)) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	all := maps.Clone(*cs.kept.Load())
	change(all)
	cs.kept.Store(&all)
}

// use returns a lane's copy, which it starts if need be. It returns nil if the node has enough as a guest.
func (cs *Copies) use(id format.LaneID) *kept {
	k := (*cs.kept.Load())[id]
	if k != nil {
		k.usedAt.Store(int64(cs.now()))
		return k
	}
	zones := cs.Zones()
	if owner := zones.View.Lane(id).Owner; !Copying(zones.View) || owner != nil && owner.ID == zones.View.Self.ID {
		return nil
	}
	cs.replace(func(all map[format.LaneID]*kept) {
		if k = all[id]; k == nil && hasRoom(zones, all, id) {
			k = &kept{id: id, askNow: make(chan struct{}, 1), copy: NewCopy(id, cs.lanes.Tail, cs.now())}
			k.usedAt.Store(int64(cs.now()))
			all[id] = k
			ring(cs.wake)
		}
	})
	return k
}

// hasRoom does not count the lanes that clients are meant to read here.
func hasRoom(zones *Zones, all map[format.LaneID]*kept, id format.LaneID) bool {
	guests := 0
	for other := range all {
		if !zones.Meant(other) {
			guests++
		}
	}
	return zones.Meant(id) || guests < maxGuestCopies
}

func (k *kept) is(holds func(*Copy) bool) bool {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return holds(k.copy)
}

func (k *kept) change(event func(*Copy)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	event(k.copy)
}
