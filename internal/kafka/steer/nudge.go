package steer

import (
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/timing"
)

// Any node serves any partition, and a client asks for Metadata only when a request fails. So each connection is asked one
// question, by [routeState.check]: does this client's map lead only to living nodes, and here? If it does not, the client is
// nudged. As a rule that means that one partition of one request is refused, with the code that makes it look again.
//
// A frozen node closes no connection, so its clients would wait out their timeouts, and might ask it for Metadata too.
// The nudge therefore names an alias for it (alias.go), or has Java start again from its seeds. See journal/one-nudge.md.

const (
	// SilenceDelay keeps a node that has only stalled from losing its clients. By then all other nodes know of it too.
	SilenceDelay = 500 * time.Millisecond
	// RebootstrapDelay is how long a bootstrap name has to drop a silent node.
	RebootstrapDelay = time.Second
	// RaisePatience is how long after an absence a producer's nudge waits for a new leader epoch. A reader's waits half
	// as long, since it can be served without an owner.
	RaisePatience = 2 * time.Second

	// StrayLookInterval is how often a request is held against its client's map.
	StrayLookInterval = time.Second
	// StrayGrace is how long a producer must go on straying. A stock franz-go asks for Metadata only once in 5 s,
	// and its map is by then older than that. Up to half as much again is added, or all would ask at once.
	StrayGrace = timing.MetadataGap
	// A member of the right crew costs a producer nothing, so that waits longer, and the handshakes are spread more thinly. But until
	// its clients have come, a member that is back is of no use to its mates.
	// A member that has become the owner does not wait for this to shed its clients.
	strayGraceInCrew = 2 * StrayGrace
	// A reader at the wrong node costs that node a replica, and can ask at any time.
	StrayGraceOfReader = 3 * time.Second
	// After a nudge the connection is left alone for StrayRest, and four times as long after each
	// that follows, until it would ask by itself. Its client may have reasons of its own.
	StrayRest = timing.MetadataGap
)

// A fault is what is wrong with a client's map.
type fault uint8

const (
	noFault fault = iota
	// leadsToSilent and leadsToGone are for an absent node. One that is gone has closed its connections.
	leadsToSilent
	leadsToGone
	// leadsElsewhere is for a partition that the client should have taken to another node.
	leadsElsewhere
)

// A routedClient is what the question needs to know of a producer or a reader.
type routedClient interface {
	// minds says how long after it began the client should hear of an absence, if at all.
	minds(a *absence) (delay time.Duration, ok bool)
	// needs reports whether the client may have a use for an absent node.
	needs(a *absence) bool
	// heeds reports whether a nudge on this partition would do its work yet.
	heeds(a *absence, p format.Partition, age time.Duration) bool
	// strays says for how long the client may bring a partition here, if it belongs elsewhere.
	strays(p format.Partition, lane format.LaneID) (grace time.Duration, ok bool)
	// takesAliases reports whether a nudge can give it another address for a broker.
	takesAliases() bool
}

// A routeState is what a connection remembers of where its producer, or its reader, should be.
type routeState struct {
	// settled is the snapshot by which every absence that was due had been dealt with, and told that of the last nudge for one.
	settled, told instant
	// unaliased is for [routedConsumer.outlivedAliases].
	unaliased instant

	lookedAt, lookAt, nudgedAt instant
	// notes has one for a short grace, and one for a long.
	notes [2]strayNote
	rest  time.Duration
}

// A strayNote is a lane that was seen to stray. If it does so again between two times, the client is nudged.
type strayNote struct {
	lane        format.LaneID
	from, until instant
}

func (n strayNote) due(now instant) bool { return n.from <= now && now < n.until }

// newRouteState takes a client that has just come to know of the absences so far.
func newRouteState(r *nodeSnapshot) routeState {
	return routeState{settled: r.at, told: r.at, unaliased: r.at}
}

// check is asked about each partition of a request. It finds a fault when the client is to be nudged for it, and then not again.
func (b *routeState) check(t routedClient, d *Direct, p format.Partition, now instant) fault {
	r := d.snapshot()
	found := b.absent(t, r, p)
	if found == noFault && b.strayed(t, d, p, now) {
		// It would ask any node for Metadata, so it first hears of those that are silent.
		untold := func(a absence) bool { return a.silent && a.since > b.told && r.at-a.since < MapMemory }
		if !slices.ContainsFunc(r.absences, untold) || !t.takesAliases() {
			return leadsElsewhere
		}
		found, b.rest, b.lookAt = leadsToSilent, b.rest/4, now
	}
	if found != noFault {
		b.told, b.notes = r.at, [2]strayNote{} // it is about to have a new map
	}
	return found
}

// absent looks at the absences that have fallen due since it last settled them.
func (b *routeState) absent(t routedClient, r *nodeSnapshot, p format.Partition) (found fault) {
	waits := false
	for i := len(r.absences) - 1; i >= 0 && r.absences[i].since+RebootstrapDelay > b.settled; i-- {
		a := &r.absences[i]
		delay, minds := t.minds(a)
		switch due := a.since + delay; {
		case !minds || due <= b.settled || due > r.at || !t.needs(a):
		case !t.heeds(a, p, r.at-a.since):
			waits = waits || a.silent || r.at-a.since < RaisePatience // one that is gone, the client finds out by itself
		case a.silent:
			found = leadsToSilent
		case found == noFault:
			found = leadsToGone
		}
	}
	if found != noFault || !waits {
		b.settled = r.at
	}
	return found
}

func (b *routeState) strayed(t routedClient, d *Direct, p format.Partition, now instant) bool {
	if now >= b.lookAt {
		b.lookedAt, b.lookAt = now, now+StrayLookInterval
	}
	if now != b.lookedAt && !b.notes[0].due(now) && !b.notes[1].due(now) {
		return false
	}
	lane, placed := d.Cluster.LaneOf(p)
	grace, strays := t.strays(p, lane)
	if !placed || !strays {
		return false
	}
	note := &b.notes[grace/strayGraceInCrew]
	if now >= note.until {
		from := now + grace + d.Jitter(grace/2+1)
		*note = strayNote{lane, from, from + StrayGrace}
	}
	if !note.due(now) || note.lane != lane {
		return false
	}
	if now > b.nudgedAt+b.rest+2*strayGraceInCrew {
		b.rest = 0 // the last nudge helped
	}
	b.rest = min(max(4*b.rest, StrayRest), timing.MetadataAge)
	b.notes, b.lookedAt, b.nudgedAt, b.lookAt = [2]strayNote{}, 0, now, now+b.rest
	return true
}

// raised reports whether a partition has an owner, and a newer leader epoch than any that was told before an absence.
func (a *absence) raised(routes Cluster, p format.Partition) bool {
	_, epoch, owned := routes.Leader(p)
	return owned && a.epochs != nil && epoch > a.epochs(p)
}
