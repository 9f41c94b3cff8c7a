package metadata

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

// catalogPatience is how long a node is given to get the catalog's newest slots, from a slow store or else from a peer.
const catalogPatience = 5 * time.Second

// A Tracker keeps a node's copy of the catalog recent, and knows whether clients may be judged by it.
type Tracker struct {
	Self    format.NodeID
	Catalog *catalog.Catalog
	// Cluster may be nil until [Tracker.Admit] is called, since a node reads the catalog before it has peers.
	Cluster *cluster.Cluster
	Pauses  *pause.Watch
	// Security is what the node's flags offer.
	Security format.Security
	// Began is when the node started, and Serving reports whether it takes clients.
	Began   time.Time
	Serving func() bool
	// ShutOut gets the reason when the node is no longer admitted. It must have room for one.
	ShutOut chan<- error
	Logger  *slog.Logger

	admitted atomic.Bool
	// caughtUpAt is when the last catching up began, of those that count. catchingUp is the one that is under way.
	caughtUpAt atomic.Int64
	catchingUp singleflight.Group
	// confirmedAt is the last moment at which the node is known to have had all of the catalog.
	confirmedAt atomic.Int64

	mu sync.Mutex // held to raise the next two
	// laneSlots is the most of the catalog that any lane had when this node took it.
	laneSlots atomic.Int64
	// versionSeen is the newest write version in any lane that the node has taken.
	versionSeen atomic.Uint32
}

func (t *Tracker) now() time.Duration { return time.Since(t.Began) }

// Policy is the users and ACLs, as far as the node has read the catalog.
func (t *Tracker) Policy() *auth.Policy { return t.Catalog.Snapshot().Policy() }

// Follow reads the catalog when there may be more of it, and now and then regardless.
func (t *Tracker) Follow(ctx context.Context) {
	for earlier := t.Cluster.View(); ctx.Err() == nil; {
		poll, cancel := context.WithTimeout(ctx, timing.Poll)
		t.Cluster.Await(poll, func(v *routing.View) bool {
			return heedWitnesses(t.Catalog, v) || v.DoubtsCatalog(t.Catalog.Snapshot().Slots(), earlier)
		})
		earlier = t.Cluster.View()
		if err := t.Refresh(ctx); err != nil && ctx.Err() == nil {
			t.Logger.Error("cannot read the catalog", "err", err)
			<-poll.Done()
		}
		cancel()
	}
}

// CatchUpWith reads as much of the catalog as a lane has. That is not worth leaving a lane idle for long,
// so if it fails the lane is served, and only commits are refused.
func (t *Tracker) CatchUpWith(ctx context.Context, state *fold.State) {
	t.mu.Lock()
	t.laneSlots.Store(max(t.laneSlots.Load(), state.CatalogSlots))
	t.mu.Unlock()
	if t.Catalog.Expect(state.CatalogSlots); t.BehindItsLanes() {
		ctx, cancel := context.WithTimeout(ctx, catalogPatience)
		defer cancel()
		_ = t.Catalog.Refresh(ctx) // Follow reports a failure, and tries again
	}
}

// BehindItsLanes is [group.Config.Behind]. A name is used again only when every lane has the slot that deleted its topic,
// so a node that has as much as its lanes knows of that deletion.
func (t *Tracker) BehindItsLanes() bool { return t.Catalog.Snapshot().Slots() < t.laneSlots.Load() }
