package roster

import (
	"context"
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// mixedFor is how long a cluster counts as mixed after its last old node has gone. That outlasts the retries of
	// the sends which its going has failed: KafkaJS would repeat their stored parts if all its leaders changed meanwhile.
	mixedFor = 30 * time.Second
	// rereadAfter is for a heartbeat that could not be read.
	rereadAfter = time.Second
)

// ThisBuild is for a node's own heartbeat.
func ThisBuild(offered format.Security) format.Build {
	return format.Build{Newest: format.Newest, Offered: offered, Anywhere: true}
}

// Builds finds out whether any node is old: too old to be a client's one leader before the raise. Only a heartbeat
// tells, since a statement loses what is new in it on its way through release 0.1. Each is read once.
type Builds struct {
	Client store.Client

	nodes      map[format.NodeID]build
	mixedUntil time.Duration
}

type build struct {
	known, old bool
	readAt     time.Duration // if it is not known
}

// Mixed reports whether one of the nodes is known to be old, or was lately. One whose heartbeat cannot be read
// does not count: an append that is passed to an old node in error is only refused.
func (b *Builds) Mixed(ctx context.Context, nodes []*format.Statement, now time.Duration) bool {
	if b.nodes == nil {
		b.nodes = map[format.NodeID]build{}
	}
	maps.DeleteFunc(b.nodes, func(id format.NodeID, _ build) bool {
		_, present := slices.BinarySearchFunc(nodes, id, format.CompareID)
		return !present
	})
	var ids []format.NodeID
	var gets []store.Pending
	for _, m := range nodes {
		if seen := b.nodes[m.ID]; !seen.known && now >= seen.readAt && len(ids) < maxHeartbeatsRead {
			get := store.Request{Op: store.Get, Class: store.Live, Key: format.HeartbeatKey(m.ID), Impatient: true}
			ids, gets = append(ids, m.ID), append(gets, b.Client.Start(ctx, get))
		}
	}
	for i, get := range gets {
		heartbeat, err := format.DecodeHeartbeat(get.Wait().Data)
		b.nodes[ids[i]] = build{known: err == nil, old: err == nil && !heartbeat.Build.Anywhere, readAt: now + rereadAfter}
	}
	if b.AnyOld(nodes) {
		b.mixedUntil = now + mixedFor
	}
	return now < b.mixedUntil
}

// AnyOld goes by what [Builds.Mixed] has read.
func (b *Builds) AnyOld(nodes []*format.Statement) bool {
	return slices.ContainsFunc(nodes, func(m *format.Statement) bool { return b.nodes[m.ID].old })
}
