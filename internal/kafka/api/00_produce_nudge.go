package api

import (
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// This file is how a producer is nudged (nudge.go). One that strays would keep its map for five minutes. After a split each
// of its requests would then span several lanes and wait for the slowest, at nodes that have other work.

var ErrStaleMetadata = Refuse(CodeRetry, "this client's map is out of date")

// A routedProducer is a producer, as a [routedClient].
type routedProducer struct {
	*call
	// refusable says that the batch at hand may be refused, and midstream that it is not its producer's first.
	refusable, midstream bool
	// plain says that it is not idempotent.
	plain bool
}

// nudge reports whether to refuse a batch that could be stored. Nothing else may choose to do that, since it is harmless only
// if the batch is idempotent and its client is known to retry it safely.
func (p *produce) nudge(partition *producePartition, name format.Partition, b batch.Batch) (refused bool) {
	c, w, now := p.conn, &p.writer, p.call.Arrived()
	*w = routedProducer{p.call, b.Idempotent() && c.gets(compat.NudgeProducer), b.BaseSequence() > 0, !b.Idempotent()}
	if !w.refusable && !c.gets(compat.HintsOnAcks) {
		return false
	}
	if p.doubtsFirst() && !partition.doubted {
		// This refusal will only put the batch in doubt, so the nudge is still owed.
		defer func(was routeState, introducedAt instant) {
			if refused {
				c.writing, c.introducedAt = was, introducedAt
			}
		}(c.writing, c.introducedAt)
	}
	switch found := c.writing.check(w, c.server, name, now); {
	case found == noFault && !w.refusable:
		if w.takesAliases() && c.knowsNoOtherNode(now) {
			partition.hint = p.brokers.introduce(c.server.backend)
		}
		return false
	case found == noFault:
		return w.midstream && (c.knowsNoOtherNode(now) || w.owesWideMap(now))
	case found == leadsElsewhere && w.takesAliases() && c.asksSeldom() && c.writing.rest <= strayRest:
		// After a hint that is out of date, franz-go asks for Metadata if it may, and sends the batch again without waiting for that.
		partition.hint = p.brokers.hint(p.call.clientMap(), name)
		partition.hint.LeaderEpoch = 0
		return true
	case found == leadsElsewhere || !w.takesAliases():
		return true // with no hint, which would spare it asking for Metadata
	}
	routes := p.call.clientMap()
	partition.hint = p.brokers.hint(routes, name)
	p.brokers.aliasAbsent(routes, c.server.snapshot.Load(), w.bears)
	return !c.gets(compat.HintsOnAcks)
}

// knowsNoOtherNode is true, once, of a producer that came before all the other nodes that there are now. It may have no other
// address that answers, and would wait for ever if this node died. It may ask for Metadata on one connection, and append on another.
func (c *conn) knowsNoOtherNode(now instant) bool {
	since := c.server.snapshot.Load().othersCameAt
	if since <= c.introducedAt || c.accepted >= since+strayLookInterval || now <= c.accepted+strayGrace {
		return false
	}
	c.introducedAt = now
	return true
}

func (w *routedProducer) takesAliases() bool {
	return w.version >= wire.ProduceHintsVersion && w.conn.takesAliases()
}

// rebootstraps is true of a client that can be made to leave a silent node only by starting again from its seeds (KIP-1102).
// If one of those could be the silent node, all its partitions might stall and not just some.
func (c *conn) rebootstraps() bool {
	return c.server.config.HealthyBootstrap && c.gets(compat.Rebootstrap)
}

// minds is at once for a node that is gone. Once franz-go has failed to dial that, only Metadata frees its partitions.
func (w *routedProducer) minds(a *absence) (time.Duration, bool) {
	if w.conn.rebootstraps() {
		return a.doubt() + rebootstrapDelay - silenceDelay, a.silent && !a.listed
	}
	return a.doubt(), w.takesAliases() && w.bears(a)
}

// bears reports whether an alias for a node can only help. The client drops its requests there, and without idempotence it then
// fails them or stores them twice. A node that is stopping would have answered them, and one that has gone holds none.
func (w *routedProducer) bears(a *absence) bool { return a.silent || !w.plain }

func (w *routedProducer) needs(a *absence) bool {
	return a.strikes(clientOf(w.conn.Host(), w.clientID))
}

// heeds is about franz-go, which reads a hint only if that has a newer leader epoch than it knows.
func (w *routedProducer) heeds(a *absence, p format.Partition, age time.Duration) bool {
	routes := w.conn.server.backend
	if w.conn.rebootstraps() {
		return true
	} else if w.conn.gets(compat.HintsOnAcks) {
		_, _, known := w.clientMap().Leader(p)
		return known
	}
	_, _, owned := routes.Leader(p)
	return a.raised(routes, p) || owned && a.silent && age > raisePatience
}

func (w *routedProducer) strays(p format.Partition, lane format.LaneID) (time.Duration, bool) {
	routes := w.conn.server.backend
	if !w.refusable || !w.midstream {
		return 0, false
	} else if leader, _, known := w.clientMap().Leader(p); !known || leader.ID == routes.Self().ID {
		return 0, false
	} else if w.conn.server.Crowding() > 0 {
		return 0, true // others need its connection
	} else if owner, _, _ := routes.Leader(p); routes.InCrew(lane) && owner.ID != routes.Self().ID {
		return strayGraceInCrew, true
	}
	return strayGrace, true
}

// seedTime is for the requests that Java sends to its seed beside the first Metadata.
const seedTime = 200 * time.Millisecond

// closeSeed follows a reply to Metadata. Java has no more use for the connection that it bootstrapped on, but would
// take it for the next rebootstrap, in place of a new one to a node that answers.
func (c *conn) closeSeed() {
	if !c.server.config.HealthyBootstrap || !c.gets(compat.CloseSeed) || c.discovered.Load() || c.seeded.Swap(true) {
		return
	}
	time.AfterFunc(seedTime, func() {
		if c.visit.Load() == notServed {
			c.Finish()
		}
	})
}

// owesRebootstrap is true once for each silent node, on a producer's connection. A consumer would rebalance its group.
// A rebootstrap closes only the connections that the client has Metadata for, so until then that goes on listing the node.
func (c *call) owesRebootstrap() (owes bool, unannounced []wire.Broker) {
	if c.version < rebootstrapVersion || !c.conn.rebootstraps() || !c.conn.produced.Load() {
		return false, nil
	}
	r := c.conn.server.snapshot.Load()
	for _, b := range r.recent {
		if a := r.absenceOf(b.ID); a == nil || a.silent && a.since+rebootstrapDelay > r.at {
			unannounced = append(unannounced, b)
		}
	}
	return c.conn.asking.absent(&routedProducer{call: c}, r, format.Partition{}) != noFault, unannounced
}
