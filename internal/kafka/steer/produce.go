package steer

import (
	"errors"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
)

func (c *directConn) RouteBatch(p *ProduceRoute, try *compat.Attempt, b batch.Batch, unfit error) error {
	switch {
	case !b.Idempotent() && c.refusesEarly(p, try):
		return errStopping
	case unfit != nil:
		if unfit == ErrOldAppend && p.Version >= wire.ProduceHintsVersion && c.asksSeldom() {
			try.Leader = p.brokers.hint(c.mapFor(p.Request), try.Partition)
		}
		return unfit
	case c.nudge(p, try, b):
		return ErrStaleMetadata
	}
	return nil
}

func (c *directConn) RouteAppends(p *ProduceRoute, appends []lane.Append) error {
	c.widening.noteAppend(p.Request)
	err := c.keepWhole(p, appends)
	if p.noteForDrain(len(appends)); err == nil {
		err = c.sendOff(p, appends)
	}
	p.Endpoints = c.hintedWidely(p)
	return err
}

func (c *directConn) RedirectAppends(p *ProduceRoute, ownerless map[format.Partition]bool) {
	routes := c.mapFor(p.Request)
	for try := range p.Attempts {
		if a := try.Append; a != nil && errors.Is(a.Err, lane.ErrNotOwner) && p.Version >= wire.ProduceHintsVersion {
			// A partition that is about to move is still said to be here. One that has just come is news.
			if hint := p.brokers.hint(routes, a.Partition); hint.ID != c.self() || ownerless[a.Partition] || c.asksSeldom() {
				try.Leader = hint
			}
		}
	}
	if len(p.brokers) > 0 && c.takesAliases() && !p.Gets(compat.HintsOnAcks) {
		p.brokers.alias(routes, c.snapshot(), []absence{{Broker: c.Cluster.Self()}}) // if it is leaving, franz-go's other partitions go too
	}
	p.Endpoints = c.hintedWidely(p)
}

func (c *directConn) Widen(r compat.Request, use compat.WindowUse, now instant) (asked bool) {
	return c.widening.Widen(r, use, now)
}

func (d *Direct) ownsAll(appends []lane.Append) bool {
	return !slices.ContainsFunc(appends, func(a lane.Append) bool {
		owner, _, ok := d.Cluster.Leader(a.Partition)
		return !ok || owner.ID != d.self()
	})
}

// ErrOldAppend is for a batch that may have waited in its socket through a pause of the node.
var ErrOldAppend = compat.Refuse(compat.CodeRetry, pause.ErrOld.Error())

// ErrStaleMetadata is a producer's nudge (nudge.go). One that strays would keep its map for five minutes. After a split each
// of its requests would then span several lanes and wait for the slowest, at nodes that have other work.
var ErrStaleMetadata = compat.Refuse(compat.CodeRetry, "this client's map is out of date")

// A routedProducer is a producer, as a [routedClient].
type routedProducer struct {
	compat.Request
	conn *directConn
	// refusable says that the batch at hand may be refused, and midstream that it is not its producer's first.
	refusable, midstream bool
	// plain says that it is not idempotent.
	plain bool
}

// nudge reports whether to refuse a batch that could be stored. Nothing else may choose to do that, since it is harmless only
// if the batch is idempotent and its client is known to retry it safely.
func (c *directConn) nudge(p *ProduceRoute, try *compat.Attempt, b batch.Batch) (refused bool) {
	w, name, now := &p.producer, try.Partition, p.Arrived
	*w = routedProducer{p.Request, c, b.Idempotent() && p.Gets(compat.NudgeProducer), b.BaseSequence() > 0, !b.Idempotent()}
	if !w.refusable && !p.Gets(compat.HintsOnAcks) {
		return false
	}
	if p.OnlyPutsInDoubt(try) {
		// This refusal will only put the batch in doubt, so the nudge is still owed.
		defer func(was routeState, introducedAt instant) {
			if refused {
				c.writing, c.introducedAt = was, introducedAt
			}
		}(c.writing, c.introducedAt)
	}
	switch found := c.writing.check(w, c.Direct, name, now); {
	case found == noFault && !w.refusable:
		if w.takesAliases() && c.knowsNoOtherNode(now) {
			try.Leader = p.brokers.introduce(c.Cluster)
		}
		return false
	case found == noFault:
		return w.midstream && c.knowsNoOtherNode(now) || c.widening.owed(p.Request, name.Topic, now)
	case found == leadsElsewhere && w.takesAliases() && c.asksSeldom() && c.writing.rest <= StrayRest:
		// After a hint that is out of date, franz-go asks for Metadata if it may, and sends the batch again without waiting for that.
		try.Leader = p.brokers.hint(c.mapFor(p.Request), name)
		try.Leader.LeaderEpoch = 0
		return true
	case found == leadsElsewhere || !w.takesAliases():
		return true // with no hint, which would spare it asking for Metadata
	}
	routes := c.mapFor(p.Request)
	try.Leader = p.brokers.hint(routes, name)
	p.brokers.aliasAbsent(routes, c.snapshot(), w.bears)
	return !p.Gets(compat.HintsOnAcks)
}

// knowsNoOtherNode is true, once, of a producer that came before all the other nodes that there are now. It may have no other
// address that answers, and would wait for ever if this node died. It may ask for Metadata on one connection, and append on another.
func (c *directConn) knowsNoOtherNode(now instant) bool {
	since := c.snapshot().othersCameAt
	if since <= c.introducedAt || c.client.Accepted() >= since+StrayLookInterval || now <= c.client.Accepted()+StrayGrace {
		return false
	}
	c.introducedAt = now
	return true
}

func (w *routedProducer) takesAliases() bool {
	return w.Version >= wire.ProduceHintsVersion && w.conn.takesAliases()
}

// minds is at once for a node that is gone. Once franz-go has failed to dial that, only Metadata frees its partitions.
func (w *routedProducer) minds(a *absence) (time.Duration, bool) {
	if w.conn.rebootstraps() {
		return a.doubt() + RebootstrapDelay - SilenceDelay, a.silent && !a.listed
	}
	return a.producersDoubt(), w.takesAliases() && w.bears(a)
}

// bears reports whether an alias for a node can only help. The client drops its requests there, and without idempotence it then
// fails them or stores them twice. A node that is stopping would have answered them, and one that has gone holds none.
func (w *routedProducer) bears(a *absence) bool { return a.silent || !w.plain }

func (w *routedProducer) needs(a *absence) bool {
	return a.strikes(w.Client())
}

// heeds is about franz-go, which reads a hint only if that has a newer leader epoch than it knows.
func (w *routedProducer) heeds(a *absence, p format.Partition, age time.Duration) bool {
	routes := w.conn.Cluster
	if w.conn.rebootstraps() {
		return true
	} else if w.Gets(compat.HintsOnAcks) {
		_, _, known := w.conn.mapFor(w.Request).Leader(p)
		return known
	}
	_, _, owned := routes.Leader(p)
	return a.raised(routes, p) || owned && a.silent && age > RaisePatience
}

func (w *routedProducer) strays(p format.Partition, lane format.LaneID) (time.Duration, bool) {
	routes := w.conn.Cluster
	if !w.refusable || !w.midstream {
		return 0, false
	} else if leader, _, known := w.conn.mapFor(w.Request).Leader(p); !known || leader.ID == routes.Self().ID {
		return 0, false
	} else if w.conn.Crowded() {
		return 0, true // others need its connection
	} else if w.conn.widening.pooled.Load() {
		return 0, false
	} else if owner, _, _ := routes.Leader(p); routes.InCrew(lane) && owner.ID != routes.Self().ID {
		return strayGraceInCrew, true
	}
	return StrayGrace, true
}
