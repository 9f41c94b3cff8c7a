package metadata

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"driftlog/internal/audit"
	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

const (
	// placementWait bounds how long a change waits to be in force, if a lane has no owner.
	placementWait = 10 * time.Second
	// replyMargin is left of a caller's time, to tell it that the change is made.
	replyMargin = 200 * time.Millisecond
)

// An Admin changes topics, settings, users and ACLs, and waits until each change is in force. It implements [api.Admin].
type Admin struct {
	Catalog *catalog.Catalog
	Cluster *cluster.Cluster
	Clock   Clock
	Logger  *slog.Logger
	// Began is when the node first read the catalog, and FoundLanes how many lanes that had.
	Began      time.Time
	FoundLanes int

	stuckLanes atomic.Value // of that type
}

// EnsureLanes gives a new cluster its first lanes, if no topic has done so yet.
func (a *Admin) EnsureLanes(ctx context.Context) error {
	if a.Catalog.Snapshot().Slots() > 0 {
		return nil
	}
	return a.change(ctx, nil, false)
}

func (a *Admin) Bind(ctx context.Context, arrivedAt time.Time) context.Context {
	return a.Catalog.Bind(ctx, arrivedAt)
}

func (a *Admin) CreateTopic(ctx context.Context, name string, partitions int32, overrides map[string]string, dryRun bool) (*catalog.Topic, error) {
	uuid := format.NewNonce()
	err := a.create(ctx, name, dryRun, func(placedSlots func(int) int64) catalog.Plan {
		return catalog.Create(name, uuid, partitions, overrides, placedSlots)
	})
	if err != nil {
		return nil, err
	}
	return a.created(name, uuid, partitions, overrides)
}

func (a *Admin) CreateOnFirstUse(ctx context.Context, name string) error {
	return a.create(ctx, name, false, func(placedSlots func(int) int64) catalog.Plan {
		return catalog.CreateOnFirstUse(name, format.NewNonce(), placedSlots)
	})
}

// create tries a plan for a new topic until its name is free.
func (a *Admin) create(ctx context.Context, name string, dryRun bool, plan func(placedSlots func(int) int64) catalog.Plan) error {
	for history := (catalog.NameHistory{}); ; {
		err := a.change(ctx, plan(history.Placed(a.Cluster.View().PlacedSlots)), dryRun)
		if !errors.Is(err, catalog.ErrNameInUse) || ctx.Err() != nil {
			return err
		}
		// Lanes that have owners catch up sooner than the past is read.
		if len(a.awaitLanes(ctx, timing.Brief, nil, everyLane)) > 0 {
			if history, err = a.Catalog.LookBack(ctx, name, a.Cluster.View().PlacedSlots); err != nil {
				return err
			}
		}
	}
}

// created describes a new topic, even after a dry run or if it has been deleted already.
func (a *Admin) created(name string, uuid [16]byte, partitions int32, overrides map[string]string) (*catalog.Topic, error) {
	if topic := a.Catalog.Snapshot().TopicByUUID(uuid); topic != nil {
		return topic, nil
	}
	if partitions == catalog.DefaultPartitions {
		partitions = a.Catalog.Snapshot().ClusterSettings().Partitions
	}
	overrides, settings, err := catalog.ReadSettings(nil, overrides)
	return &catalog.Topic{Name: name, Lanes: make([]format.LaneID, partitions), Overrides: overrides, Settings: settings}, err
}

func (a *Admin) GrowTopic(ctx context.Context, id format.TopicID, partitions int32, dryRun bool) error {
	return a.change(ctx, catalog.Grow(id, partitions), dryRun)
}

func (a *Admin) ConfigureTopic(ctx context.Context, id format.TopicID, edit func(map[string]string), dryRun bool) error {
	return a.change(ctx, catalog.Configure(id, edit), dryRun)
}

func (a *Admin) ConfigureCluster(ctx context.Context, edit func(map[string]string), dryRun bool) error {
	return a.change(ctx, catalog.ConfigureCluster(edit), dryRun)
}

func (a *Admin) change(ctx context.Context, plan catalog.Plan, dryRun bool) error {
	a.hearWitnesses(ctx)
	if plan = catalog.MadeBy(audit.ActorOf(ctx), plan); dryRun {
		return a.Catalog.Check(ctx, plan)
	}
	err := a.Catalog.Change(ctx, plan)
	if err == nil {
		a.awaitPlacement(ctx)
	}
	return err
}

// stuckLanes has, for some lanes, how much of the catalog each had committed when it was given up on.
type stuckLanes map[format.LaneID]int64

// awaitPlacement waits, within reason, until every lane that it concerns has committed the catalog as it is now.
// A lane that has outlasted one wait is not waited for again until it moves. It also waits for every node that is
// ready to have read so far, since the node that a client talks to is what applies its ACLs and its topic's settings.
func (a *Admin) awaitPlacement(ctx context.Context) {
	began, wait := time.Now(), placementWait
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)-replyMargin)
	}
	nodes, cancel := context.WithTimeout(ctx, min(wait, catalogPatience))
	defer cancel()
	slots := a.Catalog.Snapshot().Slots()
	stuck, _ := a.stuckLanes.Load().(stuckLanes)
	if behind := a.awaitLanes(ctx, wait, stuck, serves); time.Since(began) >= placementWait {
		a.stuckLanes.Store(behind)
	}
	a.Cluster.Await(nodes, func(v *routing.View) bool { return v.AllHaveRead(slots) })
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
func (a *Admin) awaitLanes(ctx context.Context, wait time.Duration, stuck stuckLanes, matters laneFilter) (behind stuckLanes) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	snapshot := a.Catalog.Snapshot()
	a.Cluster.Await(ctx, func(v *routing.View) (done bool) {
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

// OpenLanes adds lanes to the catalog whenever the view asks.
func (a *Admin) OpenLanes(ctx context.Context) {
	for a.Cluster.Await(ctx, func(v *routing.View) bool { return v.Open }) {
		a.hearWitnesses(ctx)
		if err := a.Catalog.Change(ctx, nil); err != nil && ctx.Err() == nil {
			a.Logger.Warn("cannot open a lane", "err", err)
		}
		sleep.For(ctx, store.RetrySoon)
	}
}

// ChangePolicy implements [auth.Keeper]. It returns once the nodes enforce the change.
func (a *Admin) ChangePolicy(ctx context.Context, plan func(*auth.Policy) format.AccessChange) error {
	a.hearWitnesses(ctx)
	err := a.Catalog.ChangePolicy(ctx, plan)
	if err == nil {
		a.awaitPlacement(ctx)
	}
	return err
}
