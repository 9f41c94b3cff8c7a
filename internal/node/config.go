package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"driftlog/internal/lane"
	"driftlog/internal/store"
)

// MinMemoryBytes is the least that a node runs in.
const MinMemoryBytes = 128 << 20

// Config is a node's flags.
type Config struct {
	Store, S3Endpoint string
	// Listen is for Kafka clients. Advertise is what they are told, if that differs.
	Listen, Advertise string
	// PeerListen defaults to any free port on Listen's host.
	PeerListen, PeerAdvertise string
	// HealthyBootstrap is [kafka.Config.HealthyBootstrap].
	HealthyBootstrap bool
	// HTTP is off if empty.
	HTTP string
	// Console makes the pages that are served there, if there are to be any.
	Console     func(*Node) http.Handler
	Profiling   bool
	Zone        string
	MemoryBytes int64
	Limits      lane.Limits
	Twins       store.TwinPolicy
	Security    Security
	Logger      *slog.Logger

	// LaneLoadBytes, FirstLanes and RetireAfter are those of [placement.Settings].
	LaneLoadBytes int64
	FirstLanes    int
	RetireAfter   time.Duration
	// MaxConnections, if set, is fewer clients than files and memory would allow.
	MaxConnections int
}

func (c Config) validate() error {
	switch {
	case c.Store == "":
		return errors.New("no store: pass --store s3://BUCKET/PREFIX or --store file:///DIR, or try \"driftlog dev\"")
	case c.MemoryBytes < MinMemoryBytes:
		return fmt.Errorf("--memory is too small: give at least %dMiB", MinMemoryBytes>>20)
	case c.Limits.FlushInterval <= 0 || c.Limits.Spills.IdleFor <= 0:
		return errors.New("--flush-interval and --producer-expiry must be above zero")
	case c.Limits.Window < 1 || c.Limits.Window > lane.DefaultLimits.Window || c.Limits.SavedFlushes < 0:
		return fmt.Errorf("--flush-window must be from 1 to %d, and --flush-savings 0 or more", lane.DefaultLimits.Window)
	}
	return nil
}
