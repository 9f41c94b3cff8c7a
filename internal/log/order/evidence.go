package order

import (
	"slices"
	"time"

	"driftlog/internal/format"
)

// A spared client's batch is refused if its arrival or its timestamp shows that a later one has been taken through another node.
// Timestamps that are not the time of sending show nothing either way. Then the age of its connection decides, unless the client is fragile.

const (
	// A trail that has had no batch for a lull begins again with its next. No client asks for its map twice in that time.
	lull = StragglerWait / 2
	// Timestamps are taken for the time of sending while they are within ClockSlack of the owner's clock, and none goes back by a lull.
	ClockSlack = 30 * time.Second
)

// evidence is what one client's batches in one partition have shown.
type evidence struct {
	trails []trail // the most recent last
	// unknown stands for any others. It was last brought up to date when the partition had this fence.
	unknown horizon
	fence   time.Duration
	// backlogUntil ends the time in which a batch may be late only for having waited through a planned change of owner.
	backlogUntil time.Duration
	// rising says that its timestamps have been seen to rise along a trail, and untimed that they are not the time of sending.
	rising, untimed bool
	fragile, shared bool // as in [Sender], if any node has said so
	// count is the correlation id of the last batch that was taken, if counted says that the client is numbered so.
	count   int64
	counted bool
	lead    lead
}

// A horizon bounds some batches that were taken: all came before a fence, and none with a first timestamp after last.
type horizon struct {
	fence time.Duration
	last  int64
}

func (h *horizon) absorb(other horizon) {
	h.fence, h.last = max(h.fence, other.fence), max(h.last, other.last)
}

// A trail is the batches that were taken through one node. It last began, after a lull, at beganAt and with the timestamp since.
type trail struct {
	horizon
	// via and connection are as in the [Sender] of its last batch, whose connection was made no earlier than connectedAt.
	node, via               format.NodeID
	connection, connectedAt time.Duration
	since                   int64
	// None reached its node after arrivedAt, or was older than greatestAge by its timestamp when it came to the owner.
	beganAt, arrivedAt, greatestAge time.Duration
}

// trailOf is that of one batch.
func (cs *Clients) trailOf(b heldBatch) trail {
	timestamp, began := b.FirstTimestamp, cs.Began
	return trail{
		horizon: horizon{FenceAfter(b.since), timestamp}, node: b.Sender.Node, via: b.Sender.Via, since: timestamp,
		connection: b.Sender.Connection, connectedAt: b.Sender.Connected.Sub(began),
		beganAt: b.since, arrivedAt: min(b.Sender.Arrived.Sub(began), b.since), greatestAge: began.Add(b.since).Sub(time.UnixMilli(timestamp)),
	}
}

func (e *evidence) through(node format.NodeID) int {
	return slices.IndexFunc(e.trails, func(t trail) bool { return t.node == node })
}

// learn is for a batch that has come, and again when its turn has.
func (e *evidence) learn(cs *Clients, c *Past, h heldBatch) {
	if len(e.trails) == 0 {
		e.unknown = c.unknown
	} else if e.fence != c.Fence {
		e.unknown.absorb(c.unknown)
	}
	if e.fence != c.Fence {
		e.counted = false // other owners have taken its batches since
		for _, t := range c.legacy {
			if t.Client == format.CountName(h.Sender.Client) {
				e.count, e.counted = t.Last, true
			} else if t.Client == h.Sender.Client && isLead(t) {
				e.lead = inheritLead(c, t)
			} else if t.Client == h.Sender.Client {
				e.rising, e.shared, e.backlogUntil = e.rising || t.Rising, e.shared || t.Shared, c.Fence+MaxStragglerWait
			}
		}
	}
	b, own := cs.trailOf(h), e.through(h.Sender.Node)
	e.untimed = e.untimed || b.greatestAge.Abs() > ClockSlack || own >= 0 && b.last < e.trails[own].last-lull.Milliseconds()
	e.rising = e.rising || own >= 0 && b.last > e.trails[own].last
	e.fence, e.shared = c.Fence, e.shared || h.Sender.Shared
	e.fragile = e.fragile || e.shared || h.Sender.Fragile
}

// excuses reports whether a fragile client's batch is too little late to be refused.
func (e *evidence) excuses(b trail) bool {
	switch own := e.through(b.node); {
	case e.shared && b.beganAt < e.backlogUntil:
		return true
	case !e.fragile || b.beganAt-b.arrivedAt >= MaxStragglerWait:
		return false
	case e.shared:
		return e.untimed || own < 0 || b.greatestAge < e.trails[own].greatestAge+MaxStragglerWait
	}
	return e.untimed || b.greatestAge < MaxStragglerWait
}

// stampOf is the timestamp by which a batch is compared with its client's own. A burst has several batches in one millisecond,
// and the map may change between them. A tie counts against a batch, unless its correlation id shows that it is the later.
func (e *evidence) stampOf(a Batch) int64 {
	if e.counted && !e.untimed && a.Sender.Number > e.count && a.counts() {
		return a.FirstTimestamp + 1
	}
	return a.FirstTimestamp
}

// counts reports whether its number is a correlation id, and not a timestamp.
func (a Batch) counts() bool {
	n := a.Sender.Number
	return n == int64(int32(n)) && n != a.FirstTimestamp
}

// refuses reports whether a batch is behind one that was sent after it.
//
// A connection that is newer than a trail's last batch rules that out. A batch that reached its node well before that one did, and the owner after it, is.
// Otherwise timestamps decide, if they can. Two producers that share an id may use two nodes at once, and their
// batches then pass each other by a little. One producer has left a node when it begins at the next.
func (e *evidence) refuses(cs *Clients, c *Past, h heldBatch) bool {
	b, connected, stamp := cs.trailOf(h), h.Sender.Connected.Sub(cs.Began), e.stampOf(h.Batch)
	if h.Sender.Unacked || e.excuses(b) {
		return false
	}
	if !e.fragile && (!Passes(connected, e.unknown.fence) && (e.untimed || b.last <= e.unknown.last) || cs.behindLegacy(c, h.Batch, stamp)) {
		return true
	}
	unproven := !e.rising && b.greatestAge.Abs() > lull // as timestamps that run backwards would be
	return slices.ContainsFunc(e.trails, func(t trail) bool {
		switch {
		case Passes(connected, t.fence):
			return false
		case t.node == b.node:
			// A door has led the client to another node since, and this batch was left behind. Just after a takeover it may be a namesake's backlog.
			moved := t.via != b.via && t.connectedAt > b.arrivedAt-MaxStragglerWait
			return moved && b.arrivedAt < t.arrivedAt-MaxStragglerWait && (c.Fence == 0 || b.beganAt >= c.Fence+MaxStragglerWait)
		case b.arrivedAt < t.arrivedAt-StragglerWait && b.fence >= t.fence:
			return true
		case e.untimed:
			return !e.fragile
		case connected > t.beganAt:
			return false // that trail has gone on all the while, so it is another producer's
		}
		return stamp <= t.since || b.last < t.last-lull.Milliseconds() || !e.fragile && unproven && b.beganAt-b.greatestAge < t.fence
	})
}

// note is for a batch that is taken.
func (e *evidence) note(b trail) {
	if i := e.through(b.node); i >= 0 {
		was := e.trails[i]
		if b.since = max(was.since, b.since); b.last <= was.last+lull.Milliseconds() && b.fence <= was.fence+lull {
			b.beganAt, b.since = was.beganAt, was.since
		}
		b.absorb(was.horizon)
		b.arrivedAt, b.greatestAge = max(was.arrivedAt, b.arrivedAt), max(was.greatestAge, b.greatestAge)
		e.trails = slices.Delete(e.trails, i, i+1)
	} else if len(e.trails) == maxWays {
		e.unknown.absorb(e.trails[0].horizon)
		e.trails = slices.Delete(e.trails, 0, 1)
	}
	e.trails = append(e.trails, b)
}

// forget leaves what it knows to the partition, if that is still here. It needs no fence for other partitions.
func (e *evidence) forget(c *Past) (fence time.Duration) {
	if c != nil && len(e.trails) > 0 {
		c.unknown.absorb(e.unknown)
		for _, t := range e.trails {
			c.unknown.absorb(t.horizon)
		}
	}
	return 0
}
