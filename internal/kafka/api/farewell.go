package api

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// A classic franz-go member gives up its session if two dials in a row are refused, and older releases at the first. Its list of brokers
// may have one address twice: as an alias, or as its seed. So a node that is stopping takes connections until such members have had time
// to drop it from their lists. Every node that they fetch from nudges them to. See journal/bugs/n5-stopped-coordinator.md.

// refreshTime is from when a reader's nudge falls due until it has had its Metadata, with as long again to spare.
const refreshTime = 2 * (ObserveInterval + newsTime)

// A farewell counts the open connections of such members.
type farewell struct{ members atomic.Int64 }

// noteClassicMember is for the requests that only a classic member's coordinator gets.
func (c *conn) noteClassicMember() {
	if c.gets(compat.NudgeOnDeparture) && c.awaited.CompareAndSwap(notServed, visiting) {
		c.server.farewell.members.Add(1)
	}
}

func (f *farewell) leave(c *conn) {
	if c.awaited.Swap(gone) == visiting {
		f.members.Add(-1)
	}
}

// DrainGroupMembers is the last step before Shutdown, for a node that left the brokers at some time, and whose lanes now have other owners.
func (s *Server) DrainGroupMembers(ctx context.Context, left time.Time) {
	if s.farewell.members.Load() == 0 && !s.anotherIsStillListed() {
		return
	}
	select {
	case <-time.After(max(silenceDelay-time.Since(left), 0) + refreshTime):
	case <-ctx.Done():
	}
}

// anotherIsStillListed reports whether some other node has gone so lately that members may not have dropped it yet. Their
// coordinator need be neither of the two: a lookup goes to any node.
func (s *Server) anotherIsStillListed() bool {
	r, nodes := s.snapshot.Load(), s.backend.Nodes()
	return slices.ContainsFunc(r.recent, func(b wire.Broker) bool {
		if b.ID == s.backend.Self().ID || hasID(nodes.Brokers, b.ID) || slices.Contains(nodes.Silent, b.ID) {
			return false
		}
		a := r.absenceOf(b.ID)
		return a == nil || r.at-a.since < silenceDelay+refreshTime // the snapshot may not have it yet
	})
}
