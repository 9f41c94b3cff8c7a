package api

import (
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// A routedConsumer is a consumer, as a [routedClient] (nudge.go).
type routedConsumer fetch

// nudge takes back one read, if the client's map is at fault. The fetch then has fewer reads than partitions, and so does not
// wait. A reader that strays in spite of that is sent back from each such partition.
func (f *fetch) nudge() {
	b, r, now := &f.call.conn.reading, (*routedConsumer)(f), f.server.now()
	strays := func(p *fetchPartition) bool {
		_, astray := r.strays(p.read.Partition, 0)
		return astray
	}
	for _, first := range f.partitions {
		if first.read == nil {
			continue
		}
		found := b.check(r, f.server, first.read.Partition, now)
		if found == noFault && r.outlivedAliases(b) {
			found = leadsToGone
		} else if found == noFault {
			continue
		}
		routes, insists := f.call.clientMap(), found == leadsElsewhere && b.rest > strayRest
		// A hint keeps franz-go from asking for Metadata at once, which is the quicker way unless it has an alias.
		if found == leadsToSilent && r.takesAliases() {
			if f.brokers.aliasAbsent(routes, f.server.snapshot.Load(), func(*absence) bool { return true }); len(f.brokers) > 0 {
				first.hint = f.brokers.hint(routes, first.read.Partition)
			}
		}
		f.takeBack(func(p *fetchPartition) bool {
			if p != first && !(insists && strays(p)) {
				return false
			}
			if p.code = CodeRetry; insists {
				f.sendBack(p, routes)
			}
			f.server.metrics.nudged.Inc()
			return true
		})
		return
	}
	if now == b.lookedAt && !slices.ContainsFunc(f.partitions, func(p *fetchPartition) bool { return p.read != nil && strays(p) }) {
		b.notes, b.rest = [2]strayNote{}, 0 // a fetch has all its partitions, so the reader is on course
	}
}

// outlivedAliases is true of franz-go, once, when Metadata would no longer give it any alias. Until it asks it has a
// living node's address twice, and if that node died, a classic member might be refused twice in a row (farewell.go).
func (r *routedConsumer) outlivedAliases(b *routeState) bool {
	now, c := r.server.snapshot.Load(), r.call.conn
	if b.unaliased >= now.aliasedUntil || now.at < now.aliasedUntil {
		return false
	}
	b.unaliased = now.at
	return c.gets(compat.NudgeOnDeparture) && c.discovered.Load() && r.takesAliases()
}

func (r *routedConsumer) takesAliases() bool {
	return r.call.version >= wire.FetchHintsVersion && r.call.conn.takesAliases()
}

func (r *routedConsumer) minds(a *absence) (time.Duration, bool) {
	c := r.call.conn
	if !a.silent {
		return silenceDelay, c.gets(compat.NudgeOnDeparture)
	}
	if a.declared {
		return 0, c.gets(compat.Nudge)
	}
	return a.doubt(), c.gets(compat.Nudge)
}

// needs allows for what a fetch does not show: the reader's coordinator, and where it has been steered. franz-go
// also puts its questions to any node that it knows of.
func (r *routedConsumer) needs(a *absence) bool {
	c := r.call
	return a.owned() || r.Rack != "" || c.conn.gets(compat.NudgeOnDeparture) || a.strikes(clientOf(c.conn.Host(), c.clientID))
}

// heeds waits for the takeover, so that any node's Metadata has the news, and for the leader epoch that franz-go needs.
// It needs none to hear of a node that has gone, and the epochs of other lanes do not rise for that.
func (r *routedConsumer) heeds(a *absence, p format.Partition, age time.Duration) bool {
	return a.raised(r.server.backend, p) || !a.silent && r.server.snapshot.Load().doesWithout(a.ID) || age >= raisePatience/2
}

// strays spares a nameless client, which may have been deflected to this node, and one whose only leader this is.
func (r *routedConsumer) strays(p format.Partition, _ format.LaneID) (time.Duration, bool) {
	if r.call.isNameless() {
		return 0, false
	}
	if r.routes.routes == nil {
		if r.routes = r.call.clientMap(); r.call.needsOneLeader() {
			r.routes.atOneLeader = r.call.oneLeader().ID == r.server.backend.Self().ID
		}
	}
	if r.routes.atOneLeader {
		return 0, false
	}
	leader, _, known := r.routes.Leader(p)
	backend := r.server.backend
	return strayGraceOfReader, known && leader.ID != backend.Self().ID && !((*fetch)(r).isSteerable() && backend.ServesZone(r.Rack, p))
}
