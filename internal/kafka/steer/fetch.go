package steer

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// A routedConsumer is a consumer, as a [routedClient] (nudge.go).
type routedConsumer FetchRoute

// redirects are those of a fetch's reads. The slice is made only when the first read leaves.
type redirects []Redirect

func (all redirects) leaves(i int) bool { return all != nil && all[i].Leaves() }

func (all *redirects) of(reads []lane.Read, i int) *Redirect {
	if *all == nil {
		*all = make(redirects, len(reads))
	}
	return &(*all)[i]
}

func (c *directConn) RouteReads(f *FetchRoute, reads []lane.Read, now instant) []Redirect {
	var away redirects
	if f.conn == nil {
		c.fetches.Store(true)
		f.conn, f.cameBack = c, c.cameStraightBack(reads)
		away = c.preferReplicas(f, reads, now)
	}
	return c.nudgeConsumer(f, reads, away, now)
}

func (c *directConn) RedirectRead(f *FetchRoute, read *lane.Read) Redirect {
	if f.lastRoutes.routes == nil {
		f.lastRoutes = c.mapFor(f.Request)
	}
	redirect := Redirect{Refused: true}
	if c.sendBack(f, read, f.lastRoutes, &redirect); f.Version >= wire.FetchHintsVersion {
		redirect.Leader = f.brokers.hint(f.lastRoutes, read.Partition)
	}
	return redirect
}

// nudgeConsumer refuses one of the reads that are not leaving already, if the client's map is at fault.
// A reader that strays in spite of that is sent back from each such partition.
func (c *directConn) nudgeConsumer(f *FetchRoute, reads []lane.Read, away redirects, now instant) redirects {
	b, r := &c.reading, (*routedConsumer)(f)
	strays := func(i int) bool {
		if away.leaves(i) {
			return false
		}
		_, astray := r.strays(reads[i].Partition, 0)
		return astray
	}
	for first := range reads {
		if away.leaves(first) {
			continue
		}
		found := b.check(r, c.Direct, reads[first].Partition, now)
		if found == noFault && r.outlivedAliases(b) {
			found = leadsToGone
		} else if found == noFault {
			continue
		}
		routes, insists := c.mapFor(f.Request), found == leadsElsewhere && b.rest > StrayRest
		// A hint keeps franz-go from asking for Metadata at once, which is the quicker way unless it has an alias.
		if found == leadsToSilent && r.takesAliases() {
			if f.brokers.aliasAbsent(routes, c.snapshot(), func(*absence) bool { return true }); len(f.brokers) > 0 {
				away.of(reads, first).Leader = f.brokers.hint(routes, reads[first].Partition)
			}
		}
		for i := range reads {
			if i != first && !(insists && strays(i)) {
				continue
			}
			if away.of(reads, i).Refused = true; insists {
				c.sendBack(f, &reads[i], routes, &away[i])
			}
		}
		return away
	}
	if now != b.lookedAt {
		return away
	}
	for i := range reads {
		if strays(i) {
			return away
		}
	}
	b.notes, b.rest = [2]strayNote{}, 0 // a fetch has all its partitions, so the reader is on course
	return away
}

// outlivedAliases is true of franz-go, once, when Metadata would no longer give it any alias. Until it asks it has a
// living node's address twice, and if that node died, a classic member might be refused twice in a row (drain.go).
func (r *routedConsumer) outlivedAliases(b *routeState) bool {
	now := r.conn.snapshot()
	if b.unaliased >= now.aliasedUntil || now.at < now.aliasedUntil {
		return false
	}
	b.unaliased = now.at
	return r.Gets(compat.NudgeOnDeparture) && r.Discovered() && r.takesAliases()
}

func (r *routedConsumer) takesAliases() bool {
	return r.Version >= wire.FetchHintsVersion && r.conn.takesAliases()
}

func (r *routedConsumer) minds(a *absence) (time.Duration, bool) {
	if !a.silent {
		return SilenceDelay, r.Gets(compat.NudgeOnDeparture)
	}
	if a.declared {
		return 0, r.Gets(compat.Nudge)
	}
	return a.doubt(), r.Gets(compat.Nudge)
}

// needs allows for what a fetch does not show: the reader's coordinator, and where it has been steered. franz-go
// also puts its questions to any node that it knows of.
func (r *routedConsumer) needs(a *absence) bool {
	return a.owned() || r.Rack != "" || r.Gets(compat.NudgeOnDeparture) || a.strikes(r.Client())
}

// heeds waits for the takeover, so that any node's Metadata has the news, and for the leader epoch that franz-go needs.
// It needs none to hear of a node that has gone, and the epochs of other lanes do not rise for that.
func (r *routedConsumer) heeds(a *absence, p format.Partition, age time.Duration) bool {
	return a.raised(r.conn.Cluster, p) || !a.silent && r.conn.snapshot().doesWithout(a.ID) || age >= RaisePatience/2
}

// strays spares a nameless client, which may have been deflected to this node, and one whose only leader this is.
func (r *routedConsumer) strays(p format.Partition, _ format.LaneID) (time.Duration, bool) {
	if r.IsNameless() {
		return 0, false
	}
	if r.routes.routes == nil {
		if r.routes = r.conn.mapFor(r.Request); r.HasOneLeader() {
			r.routes.atOneLeader = r.conn.oneLeader(r.routes.client).ID == r.conn.Cluster.Self().ID
		}
	}
	if r.routes.atOneLeader {
		return 0, false
	}
	leader, _, known := r.routes.Leader(p)
	backend := r.conn.Cluster
	return StrayGraceOfReader, known && leader.ID != backend.Self().ID && !((*FetchRoute)(r).isSteerable() && backend.ServesZone(r.Rack, p))
}
