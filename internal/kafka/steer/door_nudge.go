package steer

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// After a move, a door's client brings partitions to a broker whose crew no longer has them. Its connection is sound, and only its map
// is out of date. So it gets the nudge that a direct client would (nudge.go). See journal/calmer-doors.md.
//
// A stray append takes one hop to its owner, as any other does. A stray read makes its node load and follow a whole lane.
// So a reader is nudged at once, and a producer only if much of its load is at the wrong crew.

// A producer is nudged if at least minStrays of its batches have strayed, and one in strayShare.
const minStrays, strayShare = 8, 5

// strays reports whether a partition belongs at another of the door's brokers.
func (c *doorConn) strays(brokers *VirtualBrokers, p format.Partition) bool {
	id, placed := c.Cluster.LaneOf(p)
	return placed && !brokers.serves(c.dialled.Broker, id, c.dialled.LanesPerBroker)
}

// follows reports whether a nudge would take the client to another broker.
func (c *doorConn) follows(nudge compat.Set) bool {
	return c.leadsToALane() && c.client.Gets(nudge) && !c.keepsItsBrokers()
}

// strayAppends counts a connection's batches, from the first that strayed since partitions last moved. It belongs to the reader.
type strayAppends struct {
	placement       uint64
	grace           time.Duration
	due             instant
	batches, strays int
}

// nudgesProducer waits until no partition has moved for a grace. A franz-go that still strays has had no Metadata in that time, and so may ask at once.
func (c *doorConn) nudgesProducer(p format.Partition, midstream bool, now instant) bool {
	s, brokers := &c.strayAppends, c.Cluster.VirtualBrokers()
	if s.placement != brokers.Placement || s.grace == 0 {
		*s = strayAppends{placement: brokers.Placement, grace: StrayGrace}
	}
	if s.batches++; !c.strays(brokers, p) {
		return false
	} else if s.strays++; s.strays == 1 {
		s.batches, s.due = 1, now+s.grace+c.Jitter(s.grace)
	}
	if now < s.due || s.strays < minStrays || !midstream {
		return false
	}
	nudged := s.strays*strayShare >= s.batches
	if s.strays = 0; nudged {
		s.grace = min(4*s.grace, timing.MetadataAge) // in case it stays
	}
	return nudged
}

// strayReads is a spell in which a connection's reader comes back with a partition that it has been refused.
// It belongs to the fetch whose turn has come.
type strayReads struct {
	partition format.Partition
	// It is refused from began for StrayLookInterval, which is time for all nodes to hear of a move, and then served for rest.
	began instant
	rest  time.Duration
}

// nudgeReader refuses all the reads that stray, or none.
func (c *doorConn) nudgeReader(reads []lane.Read, now instant) (away redirects) {
	s, brokers := &c.strayReads, c.Cluster.VirtualBrokers()
	var last format.Partition
	cameBack := false
	for i := range reads {
		if p := reads[i].Partition; c.strays(brokers, p) {
			away.of(reads, i).Refused, last, cameBack = true, p, cameBack || s.began != 0 && p == s.partition
		}
	}
	switch resting := now - s.began - StrayLookInterval; {
	case away == nil:
	case !cameBack:
		*s = strayReads{last, now, StrayRest}
	case resting >= s.rest:
		s.began, s.rest = now, min(4*s.rest, timing.MetadataAge)
	case resting >= 0:
		return nil
	}
	return away
}
