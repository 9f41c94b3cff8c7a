package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"driftlog/internal/log/lane"
	"driftlog/internal/monitor"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

// MinMemoryBytes is the least that a node runs in.
const MinMemoryBytes = 128 << 20

// Config is a node's flags.
type Config struct {
	Store, S3Endpoint, S3KMSKey string
	Chains                      driver.Chains
	// Listen is for Kafka clients. Advertise is what they are told, if that differs.
	Listen, Advertise string
	// PeerListen defaults to any free port on Listen's host.
	PeerListen, PeerAdvertise string
	// DoorListen is off if empty. DoorTrusted are the networks whose doors are believed about their clients' addresses.
	DoorListen, DoorAdvertise string
	DoorTrusted               []netip.Prefix
	// Bootstrap is a name or a load balancer that outlives the nodes, as HOST:PORT. It may be empty.
	Bootstrap string
	// HealthyBootstrap is [api.Config.HealthyBootstrap].
	HealthyBootstrap bool
	// HTTP is off if empty.
	HTTP string
	// Console makes the pages that are served there, if there are to be any.
	Console     func(monitor.Source) http.Handler
	Profiling   bool
	Zone        string
	MemoryBytes int64
	Limits      lane.Limits
	// FollowsStore says that the flush interval is only the shortest that can be paid for.
	FollowsStore bool
	Twins        store.TwinPolicy
	Security     Security
	Logger       *slog.Logger

	// LaneLoadBytes, FirstLanes and RetireAfter are those of [placement.Settings].
	LaneLoadBytes int64
	FirstLanes    int
	RetireAfter   time.Duration
	// MaxConnections, if set, is fewer clients than files and memory would allow.
	MaxConnections int
}

const leastLink = 1_000_000

// maxFlushInterval leaves an append time for its put. One that timed out and was then stored would be stored again by a producer without idempotence.
const maxFlushInterval = timing.Request - 3*timing.Brief

func (c Config) validate() error {
	switch {
	case c.Store == "":
		return errors.New("no store: pass --store " + driver.URLForms + ", or try \"driftlog dev\"")
	case c.DoorListen == "" && (c.DoorAdvertise != "" || len(c.DoorTrusted) > 0):
		return errors.New("--door-advertise and --door-trusted need --door-listen")
	case c.MemoryBytes < MinMemoryBytes:
		return fmt.Errorf("--memory is too small: give at least %dMiB", MinMemoryBytes>>20)
	case c.Limits.Link != 0 && c.Limits.Link < leastLink:
		return errors.New("--link-rate is too small: give at least 1MB")
	case c.Limits.FlushInterval <= 0 || c.Limits.Spills.IdleFor <= 0:
		return errors.New("--flush-interval and --producer-expiry must be above zero")
	case c.Limits.FlushInterval > maxFlushInterval:
		return fmt.Errorf("--flush-interval may be %v at most, or appends would time out before their flush", maxFlushInterval)
	case c.Limits.Window < 1 || c.Limits.Window > lane.DefaultLimits.Window || c.Limits.SavedFlushes < 0:
		return fmt.Errorf("--flush-window must be from 1 to %d, and --flush-savings 0 or more", lane.DefaultLimits.Window)
	}
	_, _, err := c.bootstrap()
	return err
}

func (c Config) bootstrap() (host string, port int32, err error) {
	if c.Bootstrap == "" {
		return "", 0, nil
	}
	host, digits, _ := net.SplitHostPort(c.Bootstrap) // an error leaves both empty
	number, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || host == "" || number == 0 {
		return "", 0, fmt.Errorf("--bootstrap must be one HOST:PORT, not %q", c.Bootstrap)
	}
	return host, int32(number), nil
}
