package order

import (
	"time"

	"driftlog/internal/format"
)

// Behind a door a partition has one broker at a time, the same for all producers of a name, and each node knows which. So the owner
// need not guess from timestamps which of two routes is the older. Once it has taken a client's batch by the broker that leads,
// it refuses that client's older connections to any other, as a former leader of Kafka's does. That holds with acks=0 too.
//
// Two kinds of batch are spared, since they are another producer's and a refusal would only reorder that one: a batch that
// was made after the change, and any of a name that several producers are known to use. See journal/bugs/late-batch-behind-doors.md.

// A lead is the broker by which a client's last batch was taken, of those that did not stray.
type lead struct {
	// route is zero if there has been none.
	route format.NodeID
	// The first batch by that broker had the timestamp stamp, and reached its node at arrived. It was taken before the fence.
	stamp   int64
	arrived time.Time
	fence   time.Duration
	// several says that two connections of this name to one broker have been in use together.
	several bool
}

// leadNodes is added to the Node of a legacy's trail to mark it as a lead. Its Last is [lead.began], and its Shared is several.
const leadNodes format.NodeID = 1 << 32

func isLead(t format.Trail) bool { return t.Node/leadNodes == 1 }

func inheritLead(c *Past, t format.Trail) lead {
	return lead{route: t.Node - leadNodes, stamp: t.Last, fence: c.Fence, several: t.Shared}
}

func (l lead) trail(client uint64) format.Trail {
	return format.Trail{Client: client, Node: leadNodes + l.route, Last: l.began(), Shared: l.several}
}

// began is no earlier than any batch that was sent before the lead's first, unless that one's timestamp is both ahead of the clock and falls.
func (l lead) began() int64 { return max(l.stamp, l.arrived.UnixMilli()) }

// overtook reports whether a batch may have been sent before the lead's first.
func (l lead) overtook(cs *Clients, a Batch) bool {
	switch from := a.Sender; {
	case !from.AtDoor || l.route == 0 || l.route == from.Node || l.several || Passes(from.Connected.Sub(cs.Began), l.fence):
		return false
	case from.Stray:
		return a.FirstTimestamp <= l.began()
	default: // its broker still led when it came, and its node has been slow to pass it on
		return from.Arrived.Before(l.arrived) && a.FirstTimestamp <= l.stamp
	}
}

// noteLead is for a batch that is taken, and comes before its trail is noted.
func (e *evidence) noteLead(cs *Clients, a Batch) {
	from := a.Sender
	if !from.AtDoor {
		return
	}
	if !from.Stray && from.Node != e.lead.route {
		e.lead = lead{from.Node, a.FirstTimestamp, from.Arrived, FenceAfter(cs.lane.Now()), e.lead.several}
	}
	if own := e.through(from.Node); own >= 0 {
		last := e.trails[own]
		another := last.via != from.Via || last.connection != from.Connection
		e.lead.several = e.lead.several || another && from.Connected.Sub(cs.Began) < last.arrivedAt-MaxStragglerWait
	}
}
