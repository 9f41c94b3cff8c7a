package steer

import (
	"sync/atomic"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

// Direct steers the clients that connect to the nodes themselves.
type Direct struct {
	Cluster Cluster
	Tracker *Tracker
	Clients *compat.Registry
	// Wide is where it notes who should have a wide map.
	Wide *WideClients
	// HealthyBootstrap says that clients' seeds lead only to nodes that answer.
	HealthyBootstrap bool
	// Authenticates says that clients must log in.
	Authenticates bool
	// BootstrapHost and BootstrapPort, if set, lead to any node and outlive them all.
	BootstrapHost string
	BootstrapPort int32
	// WokeAt is when the process last woke from a pause, or the zero time.
	WokeAt func() time.Time
	// Crowded reports whether the node is short of connections.
	Crowded func() bool
	// Jitter draws a duration that is less than its limit.
	Jitter func(limit time.Duration) time.Duration

	// orphans are referrals whose connections have closed, each at a place that follows from its key.
	orphans [rememberedReferrals]atomic.Pointer[referral]
}

// A directConn is the [Router] of one such client.
type directConn struct {
	*Direct
	client *compat.Conn

	// These belong to the connection's reader.
	writing routeState
	// home is for [directConn.RedirectsMember].
	home *int32
	// introducedAt is for [directConn.knowsNoOtherNode].
	introducedAt instant
	// sentOff says that a stopping node takes no more of its batches without idempotence: see [directConn.sendOff].
	sentOff bool

	// These belong to the fetch, or the Metadata request, whose turn has come.
	reading, asking routeState
	steerFrom       instant
	// sentBack is one of the partitions that the last fetch was sent back with, or nil.
	sentBack *format.Partition
	// referral is the last one, until all its partitions have come back.
	referral atomic.Pointer[referral]

	widening widening
	// seeded is for [directConn.closesSeed].
	seeded atomic.Bool
	// fetches and askedAt are for [directConn.awaitsNews], and failingSince for [directConn.CoordinatorError].
	fetches               atomic.Bool
	askedAt, failingSince atomic.Int64
}

// Open is for a connection that has just been accepted.
func (d *Direct) Open(client *compat.Conn) Router {
	state := newRouteState(d.snapshot())
	return &directConn{
		Direct: d, client: client, writing: state, reading: state, asking: state,
		widening: widening{cluster: d.Cluster, wanted: d.Wide, clients: d.Clients, client: client},
	}
}

func (d *Direct) snapshot() *nodeSnapshot { return d.Tracker.current.Load() }

func (d *Direct) self() int32 { return d.Cluster.Self().ID }

func (c *directConn) takesAliases() bool { return c.client.Gets(compat.Aliases) }

// asksSeldom is true of franz-go. After a refusal with no hint it waits for Metadata, for up to 5 s. After any hint it tries again soon.
func (c *directConn) asksSeldom() bool { return c.client.Gets(compat.AwaitNews) }

// rebootstraps is true of a client that can be made to leave a silent node only by starting again from its seeds (KIP-1102).
// If one of those could be the silent node, all its partitions might stall and not just some.
func (c *directConn) rebootstraps() bool {
	return c.HealthyBootstrap && c.client.Gets(compat.Rebootstrap)
}

func (c *directConn) ResetReason() string {
	switch r, fetchedAt := c.snapshot(), c.client.FetchedAt(); {
	case r.cutOff && c.client.HasProduced() && c.takesAliases():
		// The producer is being sent to an alias, and will send everything again there. But TCP would
		// deliver the first copies once the cut heals, and the owners would search their logs for each.
		return "this node is cut off"
	case fetchedAt != 0 && fetchedAt+longSilence < r.backAt:
		// A fetch or its reply may be waiting for TCP's next try, as long again as the cut has lasted, and Java
		// sends the node no other meanwhile. A reset during the cut would have been lost.
		return "silent since this node was cut off"
	}
	return ""
}
