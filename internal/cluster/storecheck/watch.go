package storecheck

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"driftlog/internal/format"
	"driftlog/internal/pause"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/race"
)

// WatchConfig is what a Watch needs of its node.
type WatchConfig struct {
	// Store may be set later, before the first request, since its options name the Watch.
	Store *driver.Driver
	// UseSecret is given the peers' secret when the cluster's record has been replaced. It must be set before WatchBucket runs.
	UseSecret func([32]byte) error
	// URL is the store's, for the log.
	URL    string
	Keys   *driver.KeyNames
	Pauses *pause.Watch
	Logger *slog.Logger
}

// A Watch looks out for the two faults of a store after which a node must serve nothing more:
// a bucket that no longer holds its cluster, and a put-if-absent that is not atomic.
type Watch struct {
	WatchConfig

	clusterID  string
	record     format.Cluster
	replaced   chan struct{}
	closing    sync.Once
	complaints rate.Sometimes
	// firstSlot is the catalog's, once it has been read. Its nonce serves a cluster that has no mark.
	firstSlot atomic.Pointer[format.Nonce]
	// checkedAt is when the last check began that writes were held for. It is nil until the node knows its cluster.
	checkedAt atomic.Pointer[time.Time]
	checking  singleflight.Group

	// reached ends when unsafe is set.
	reached context.Context
	reach   context.CancelFunc
	once    sync.Once
	unsafe  *race.Unsafe
}

func NewWatch(config WatchConfig) *Watch {
	w := &Watch{WatchConfig: config, replaced: make(chan struct{}), complaints: rate.Sometimes{Interval: store.ComplaintInterval}}
	w.reached, w.reach = context.WithCancel(context.Background())
	return w
}

// Expect says which cluster the bucket has just been found to hold.
func (w *Watch) Expect(clusterID string, record format.Cluster) {
	w.clusterID, w.record = clusterID, record
	w.checkedAt.Store(new(time.Now()))
}

// Replaced is closed once the bucket has been emptied or swapped for another.
func (w *Watch) Replaced() <-chan struct{} { return w.replaced }

// WhileSafe ends once there is proof against the store's put-if-absent.
func (w *Watch) WhileSafe() context.Context { return w.reached }

// Verdict is that proof. Call it only after WhileSafe has ended.
func (w *Watch) Verdict() *race.Unsafe { return w.unsafe }
