package order

import (
	"math"
	"slices"
	"time"

	"driftlog/internal/format"
)

// A client that has several batches in flight, and retries, puts a refused one behind later ones. So a refusal cannot mend
// its order, and the fence would break it now and then with no fault. Only waiting helps, in the order of its timestamps.
// It is refused only a batch that is overtaken already, as its number shows, or other evidence: evidence.go.

const (
	// maxWays is how many of a client's connections are remembered for a partition.
	maxWays = 4
	// Timestamps that have gone back on a connection put no batch ahead of another for the next untimedBatches.
	untimedBatches = 16
)

// A sparedOrder is one client's batches in one partition.
type sparedOrder struct {
	evidence
	// ways has the one in use at its end. That began with the number since, and has come to newest.
	ways          []way
	since, newest int64

	// These are of batches as they come, where those above are of batches as they are taken.
	last          way
	lastTimestamp int64
	untimed       int
	settledAt     time.Duration
}

// A way is a connection.
type way struct {
	node       format.NodeID
	connection time.Duration
	// doubted says that it began with a lower number than the way before had, so it may be another producer's.
	doubted bool
}

func (s *sparedOrder) find(a Batch) int {
	return slices.IndexFunc(s.ways, func(w way) bool { return w.node == a.Sender.Node && w.connection == a.Sender.Connection })
}

// place holds every batch for a while after one has come through another node than the last, or the partition has come here.
// Producers with one id and two maps keep that up, and any of them may be changing its route.
func (s *sparedOrder) place(cs *Clients, c *Past, a Batch, held []heldBatch) (index int, waits bool) {
	came, timestamp := way{node: a.Sender.Node, connection: a.Sender.Connection}, a.FirstTimestamp
	if c.Fence > 0 {
		s.settledAt = max(s.settledAt, c.Fence+MaxStragglerWait)
	}
	switch {
	case len(s.ways)+len(held) > 0 && came.node != s.last.node:
		s.settledAt = cs.lane.Now() + MaxStragglerWait
	case came == s.last && timestamp < s.lastTimestamp:
		s.untimed = untimedBatches
	}
	s.last, s.lastTimestamp, s.untimed = came, timestamp, max(s.untimed-1, 0)
	if s.late(cs, c, heldBatch{Batch: a, since: cs.lane.Now()}) {
		return 0, false
	}
	waits = cs.lane.Now() < s.settledAt
	for index = len(held); index > 0; index-- {
		switch h := held[index-1]; {
		case h.Sender.Node == came.node && h.Sender.Connection == came.connection:
			return index, waits
		case s.untimed == 0 && timestamp != h.FirstTimestamp:
			if timestamp > h.FirstTimestamp {
				return index, waits
			}
		case s.takes(came.node) && h.Sender.Node != came.node: // with nothing else to go by, the old route is first
			waits = false
		default:
			return index, waits
		}
	}
	return 0, waits
}

func (s *sparedOrder) takes(node format.NodeID) bool {
	return len(s.ways) > 0 && s.ways[len(s.ways)-1].node == node
}

// overtaken goes by numbers. They say nothing once any node has seen two producers with this id, though the batch's own node may have only one.
func (s *sparedOrder) overtaken(a Batch) bool {
	i := s.find(a)
	return !s.shared && a.Sender.Numbered && a.Sender.Number <= s.since && i >= 0 && i < len(s.ways)-1 && !s.ways[i].doubted
}

func (s *sparedOrder) late(cs *Clients, c *Past, h heldBatch) bool {
	s.learn(cs, c, h)
	return s.overtaken(h.Batch) || s.lead.overtook(cs, h.Batch) || s.refuses(cs, c, h)
}

func (s *sparedOrder) pass(cs *Clients, c *Past, h heldBatch) bool {
	if s.late(cs, c, h) {
		return false
	}
	s.noteLead(cs, h.Batch)
	s.note(cs.trailOf(h))
	a := h.Batch
	s.count, s.counted = a.Sender.Number, a.counts()
	number := a.Sender.Number
	if !a.Sender.Numbered {
		number = math.MinInt64
	}
	if i := s.find(a); i < 0 || i < len(s.ways)-1 {
		w := way{a.Sender.Node, a.Sender.Connection, len(s.ways) > 0 && number < s.newest || i >= 0 && s.ways[i].doubted}
		if i >= 0 || len(s.ways) == maxWays {
			s.ways = slices.Delete(s.ways, max(i, 0), max(i, 0)+1)
		}
		s.ways, s.since = append(s.ways, w), number
	}
	s.newest = number
	return true
}

func (s *sparedOrder) bytes() int {
	const clientBytes, wayBytes, trailBytes = 312, 24, 72
	return clientBytes + cap(s.ways)*wayBytes + cap(s.trails)*trailBytes
}
