package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const (
	// pollInterval is how often a node looks in the store for what no peer may tell it: that the catalog has grown, or the bucket been emptied.
	pollInterval = 2 * time.Second
	// catalogPatience is how long a node is given to get the catalog's newest slots, from a slow store or else from a peer.
	catalogPatience = 5 * time.Second
	// placementWait bounds how long a change waits to be in force, if a lane has no owner.
	placementWait = 10 * time.Second
	// replyMargin is left of a caller's time, to tell it that the change is made.
	replyMargin = 200 * time.Millisecond
)

func (n *Node) TopicByName(name string) *catalog.Topic { return n.catalog.Snapshot().TopicByName(name) }
func (n *Node) TopicByUUID(id [16]byte) *catalog.Topic { return n.catalog.Snapshot().TopicByUUID(id) }
func (n *Node) Policy() *auth.Policy                   { return n.catalog.Snapshot().Policy() }

// sortedTopics are one snapshot's, so that a crowd which lists them shares one array.
type sortedTopics struct {
	mu     sync.Mutex
	of     *catalog.Snapshot
	topics []*catalog.Topic
}

func (n *Node) AllTopics() []*catalog.Topic {
	s := &n.sortedTopics
	s.mu.Lock()
	defer s.mu.Unlock()
	if snapshot := n.catalog.Snapshot(); snapshot != s.of {
		s.of, s.topics = snapshot, snapshot.Topics()
	}
	return s.topics
}

func (n *Node) TopicByID(id format.TopicID) *catalog.Topic { return n.catalog.Snapshot().TopicByID(id) }
func (n *Node) TopicDeleted(id format.TopicID) bool        { return n.catalog.Snapshot().Deleted(id) }

func (n *Node) RefreshTopics(ctx context.Context) error { return n.catalog.Refresh(ctx) }

func (n *Node) Bind(ctx context.Context, arrivedAt time.Time) context.Context {
	return n.catalog.Bind(ctx, arrivedAt)
}

func (n *Node) CreateTopic(ctx context.Context, name string, partitions int32, overrides map[string]string, dryRun bool) (*catalog.Topic, error) {
	uuid := format.NewNonce()
	err := n.create(ctx, name, dryRun, func(placedSlots func(int) int64) catalog.Plan {
		return catalog.Create(name, uuid, partitions, overrides, placedSlots)
	})
	if err != nil {
		return nil, err
	}
	return n.created(name, uuid, partitions, overrides)
}

func (n *Node) CreateOnFirstUse(ctx context.Context, name string) error {
	return n.create(ctx, name, false, func(placedSlots func(int) int64) catalog.Plan {
		return catalog.CreateOnFirstUse(name, format.NewNonce(), placedSlots)
	})
}

// create tries a plan for a new topic until its name is free.
func (n *Node) create(ctx context.Context, name string, dryRun bool, plan func(placedSlots func(int) int64) catalog.Plan) error {
	for history := (catalog.NameHistory{}); ; {
		err := n.change(ctx, plan(history.Placed(n.cluster.View().PlacedSlots)), dryRun)
		if !errors.Is(err, catalog.ErrNameInUse) || ctx.Err() != nil {
			return err
		}
		// Lanes that have owners catch up sooner than the past is read.
		if len(n.awaitLanes(ctx, timing.Brief, nil, everyLane)) > 0 {
			if history, err = n.catalog.LookBack(ctx, name, n.cluster.View().PlacedSlots); err != nil {
				return err
			}
		}
	}
}

// created describes a new topic, even after a dry run or if it has been deleted already.
func (n *Node) created(name string, uuid [16]byte, partitions int32, overrides map[string]string) (*catalog.Topic, error) {
	if topic := n.TopicByUUID(uuid); topic != nil {
		return topic, nil
	}
	if partitions == catalog.DefaultPartitions {
		partitions = n.ClusterSettings().Partitions
	}
	overrides, settings, err := catalog.ReadSettings(nil, overrides)
	return &catalog.Topic{Name: name, Lanes: make([]format.LaneID, partitions), Overrides: overrides, Settings: settings}, err
}

func (n *Node) GrowTopic(ctx context.Context, id format.TopicID, partitions int32, dryRun bool) error {
	return n.change(ctx, catalog.Grow(id, partitions), dryRun)
}

func (n *Node) ConfigureTopic(ctx context.Context, id format.TopicID, edit func(map[string]string), dryRun bool) error {
	return n.change(ctx, catalog.Configure(id, edit), dryRun)
}

func (n *Node) DeleteTopic(ctx context.Context, id format.TopicID) error {
	return n.change(ctx, catalog.Delete(id), false)
}

func (n *Node) ClusterSettings() catalog.ClusterSettings {
	return n.catalog.Snapshot().ClusterSettings()
}

func (n *Node) ConfigureCluster(ctx context.Context, edit func(map[string]string), dryRun bool) error {
	return n.change(ctx, catalog.ConfigureCluster(edit), dryRun)
}

func (n *Node) change(ctx context.Context, plan catalog.Plan, dryRun bool) error {
	if dryRun {
		return n.catalog.Check(ctx, plan)
	}
	err := n.catalog.Change(ctx, plan)
	if err == nil {
		n.awaitPlacement(ctx)
	}
	return err
}

// stuckLanes has, for some lanes, how much of the catalog each had committed when it was given up on.
type stuckLanes map[format.LaneID]int64

// awaitPlacement waits, within reason, until every lane that it concerns has committed the catalog as it is now.
// A lane that has outlasted one wait is not waited for again until it moves. It also waits for every node that is
// ready to have read so far, since the node that a client talks to is what applies its ACLs and its topic's settings.
func (n *Node) awaitPlacement(ctx context.Context) {
	began, wait := time.Now(), placementWait
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)-replyMargin)
	}
	nodes, cancel := context.WithTimeout(ctx, min(wait, catalogPatience))
	defer cancel()
	slots := n.catalog.Snapshot().Slots()
	stuck, _ := n.stuckLanes.Load().(stuckLanes)
	if behind := n.awaitLanes(ctx, wait, stuck, serves); time.Since(began) >= placementWait {
		n.stuckLanes.Store(behind)
	}
	n.await(nodes, func(v *routing.View) bool { return v.AllHaveRead(slots) })
}

// A laneFilter says which of the lanes that are behind a snapshot matter.
type laneFilter func(*routing.View, *catalog.Snapshot, format.LaneID) bool

func everyLane(*routing.View, *catalog.Snapshot, format.LaneID) bool { return true }

// serves leaves out the lanes that are empty, and will stay so.
func serves(v *routing.View, snapshot *catalog.Snapshot, id format.LaneID) bool {
	if !v.Unused(id) {
		return true
	}
	placement := snapshot.Placement(id, v.Lane(id).Holdings.CatalogSlots)
	return len(placement.Partitions)+len(placement.Shards) > 0
}

// awaitLanes waits for the lanes that matter and are not stuck, and returns all that matter and are still behind the catalog.
func (n *Node) awaitLanes(ctx context.Context, wait time.Duration, stuck stuckLanes, matters laneFilter) (behind stuckLanes) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	snapshot := n.catalog.Snapshot()
	n.await(ctx, func(v *routing.View) (done bool) {
		behind, done = stuckLanes{}, true
		for id := range format.LaneID(snapshot.Lanes()) {
			if placed := v.Lane(id).Holdings.CatalogSlots; placed < snapshot.Slots() && matters(v, snapshot, id) {
				before, known := stuck[id]
				behind[id], done = placed, done && known && placed == before
			}
		}
		return done
	})
	return behind
}

// followCatalog reads the catalog when there may be more of it, and now and then regardless.
func (n *Node) followCatalog(ctx context.Context) {
	for earlier := n.cluster.View(); ctx.Err() == nil; {
		poll, cancel := context.WithTimeout(ctx, pollInterval)
		n.await(poll, func(v *routing.View) bool { return v.DoubtsCatalog(n.catalog.Snapshot().Slots(), earlier) })
		earlier = n.cluster.View()
		if err := n.refreshCatalog(ctx); err != nil && ctx.Err() == nil {
			n.logger.Error("cannot read the catalog", "err", err)
			<-poll.Done()
		}
		cancel()
	}
}

func (n *Node) checkpointCatalog(ctx context.Context) {
	watch := n.lanes.Metrics.Watch("catalog-checkpoint", n.logger)
	defer watch.Close()
	n.catalog.KeepCheckpoints(ctx, watch.Round)
}

// openLanes adds lanes to the catalog whenever the view asks.
func (n *Node) openLanes(ctx context.Context) {
	for n.await(ctx, func(v *routing.View) bool { return v.Open }) {
		if err := n.catalog.Change(ctx, nil); err != nil && ctx.Err() == nil {
			n.logger.Warn("cannot open a lane", "err", err)
		}
		sleep(ctx, store.RetrySoon)
	}
}

func (n *Node) placeOnLanes() {
	for _, l := range *n.owned.Load() {
		l.Place(n.catalog.Snapshot())
	}
}

// Retention implements [chores.Topics].
func (n *Node) Retention(id format.TopicID) archive.Retention {
	return n.catalog.Snapshot().Retention(id)
}
