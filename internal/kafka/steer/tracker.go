package steer

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// A node cannot see a client's map, but it can work out every map that the client may have been given lately, since all
// nodes make the same ones. This file keeps what that takes: which nodes are absent, and the crews that they were in.

const (
	// ObserveInterval is how often the nodes are looked at.
	ObserveInterval = 50 * time.Millisecond
	// MapMemory is how long a client may go on using a node that has left its map. It is nudged off that well before.
	MapMemory = 2 * time.Minute
	// AbsenceMemory outlasts an alias, which a client keeps until it asks for Metadata: every 5 minutes, if nothing fails.
	AbsenceMemory = 6 * time.Minute
	// LingerTime is how long an absence is news.
	LingerTime = 13 * time.Second
	// RelapseTime is about how long a node that is cut off takes to yield.
	RelapseTime = time.Second
	// After longSilence on a path, TCP waits about as long again before it next tries.
	longSilence = time.Second
)

// A nodeSnapshot is what the server last saw of the nodes. It never changes.
type nodeSnapshot struct {
	at    instant
	crews []Crew
	// uneasyUntil is StayPatience after some node was last frozen, unless it is rather this one that is cut off.
	uneasyUntil instant
	// cutOff says that it is, and that no client has been heard since it lost the others either.
	cutOff bool
	// awaySince is when this node came to seem cut off, from its peers or its clients, or 0. backAt is when a long such time last ended.
	awaySince, backAt instant
	// aliasedUntil is when all nodes' Metadata will have dropped the alias for the last node that was silent for more than a stall.
	aliasedUntil instant
	// failedAt is when a node last dropped out that had not said it was stopping, or 0.
	failedAt instant
	// absences are those that have not ended, oldest first.
	absences []absence
	// arrivals are those of the last AbsenceMemory, by broker.
	arrivals map[int32]arrival
	// recent are the brokers that have been listed within LingerTime.
	recent []wire.Broker
	// These are for marooned.go. elsewhere are the lost brokers that clients should try, and silentSince is the store's.
	company, elsewhere          []wire.Broker
	silentSince, elsewhereSince instant
	// othersCameAt is when the first of the other brokers came, or 0 if every client has been told of one, or there is none.
	othersCameAt instant
	// news is closed by the next snapshot that [nodeSnapshot.isNews]. That wakes the fetches which are waiting.
	news chan struct{}
}

// isNews reports whether some absence is so recent that a reader's nudge may just have fallen due.
func (r *nodeSnapshot) isNews() bool {
	return len(r.absences) > 0 && r.at-r.absences[len(r.absences)-1].since <= RaisePatience
}

// An absence is a time in which clients should keep away from a node.
type absence struct {
	wire.Broker
	since instant
	// silent says that the node has closed no connection, and listed that Metadata still has it.
	silent, listed bool
	// relapsed says that its last absence ended within RelapseTime.
	relapsed bool
	// declared says that the node itself asked to be kept from clients, so it has not merely stalled.
	declared bool
	// lanes are those that it owned. succeededAt is when other nodes were first seen to own them all, or 0.
	lanes       []format.LaneID
	succeededAt instant
	// crews are all that it was in during the MapMemory before, the last first.
	crews []Crew
	// epochs are the leader epochs from just before. It is nil once they are long out of date.
	epochs func(format.Partition) int32
}

// absenceOf is nil if the node is present, or is not known.
func (r *nodeSnapshot) absenceOf(id int32) *absence {
	if i := slices.IndexFunc(r.absences, func(a absence) bool { return a.ID == id }); i >= 0 {
		return &r.absences[i]
	}
	return nil
}

// doesWithout reports whether every lane has an owner, and a node is in no crew.
func (r *nodeSnapshot) doesWithout(id int32) bool {
	return !slices.ContainsFunc(r.crews, func(k Crew) bool { return k.Owner == -1 || k.Owner == id || slices.Contains(k.Members, id) })
}

// frozen counts the nodes that have lately dropped out in silence.
func (r *nodeSnapshot) frozen() (count int) {
	for _, a := range r.absences {
		if a.silent && !a.listed && r.at-a.since < MapMemory {
			count++
		}
	}
	return count
}

// strikes reports whether a client's map may lead to the node.
func (a *absence) strikes(client compat.Client) bool {
	return slices.ContainsFunc(a.crews, func(k Crew) bool { return slices.Contains(k.For(client), a.ID) })
}

// owned reports whether the node may have been some group's coordinator.
func (a *absence) owned() bool {
	return slices.ContainsFunc(a.crews, func(k Crew) bool { return k.Owner == a.ID })
}

// A Tracker follows which nodes have come and gone. It makes each snapshot from the last.
type Tracker struct {
	routes Cluster
	// current is never nil. firstListed are the brokers in the first reply to Metadata.
	current     atomic.Pointer[nodeSnapshot]
	firstListed atomic.Pointer[[]wire.Broker]

	// The rest belongs to Observe.
	last   nodeSnapshot
	epochs func(format.Partition) int32
	// present are the brokers that were listed and not silent.
	present []wire.Broker
	listed  map[int32]listing
	former  []formerCrew // oldest first
	// received is how many bytes clients had sent by heardAt, and have sent still.
	received int64
	heardAt  instant
}

type listing struct {
	wire.Broker
	since, until instant
}

type formerCrew struct {
	Crew
	until instant
}

// NewTracker returns one that has seen nothing yet.
func NewTracker(cluster Cluster) *Tracker {
	k := &Tracker{routes: cluster, listed: map[int32]listing{}}
	k.current.Store(&nodeSnapshot{news: make(chan struct{})})
	return k
}

// Observe must be called every [ObserveInterval], by one goroutine. received is how many bytes clients have sent the node so far.
func (k *Tracker) Observe(now instant, received int64) {
	if received != k.received {
		k.received, k.heardAt = received, now
	}
	last, next := k.current.Load(), k.next(now, k.firstListed.Load())
	if next.news = last.news; next.isNews() {
		next.news = make(chan struct{})
	}
	if k.current.Store(next); next.isNews() {
		close(last.news)
	}
}

// News is closed when a fetch that is waiting should have its reads routed again.
func (k *Tracker) News() <-chan struct{} { return k.current.Load().news }

// HasNews reports whether that is so now.
func (k *Tracker) HasNews() bool { return k.current.Load().isNews() }

// Absences counts the nodes that have gone, and are still remembered.
func (k *Tracker) Absences() int { return len(k.current.Load().absences) }

// FailedSince reports whether some node has died, frozen or been cut off since a time.
func (k *Tracker) FailedSince(at instant) bool {
	failedAt := k.current.Load().failedAt
	return failedAt != 0 && failedAt >= at
}

// next takes the brokers that were in the first reply to Metadata, if there has been one.
func (k *Tracker) next(now instant, firstListed *[]wire.Broker) *nodeSnapshot {
	nodes := k.routes.Nodes()
	next := nodeSnapshot{at: now, crews: nodes.Crews, aliasedUntil: k.last.aliasedUntil, failedAt: k.last.failedAt}
	k.retire(nodes.Crews, now)
	present := nodes.present()
	absences := slices.Clone(k.last.absences)
	for _, b := range k.present {
		if !hasID(present, b.ID) {
			absences = append(absences, k.begin(b, now, slices.Contains(nodes.Shunned, b.ID)))
			if !slices.Contains(nodes.Leaving, b.ID) {
				next.failedAt = now
			}
		}
	}
	next.arrivals = k.arrivals(present, now)
	for _, a := range absences {
		if hasID(present, a.ID) {
			continue
		} else if now-a.since > AbsenceMemory {
			continue
		}
		// A node that is silent for long is forgotten, and is no less frozen for that.
		a.silent, a.listed = a.silent || slices.Contains(nodes.Silent, a.ID), hasID(nodes.Brokers, a.ID)
		if now-a.since > RaisePatience {
			a.epochs = nil
		}
		vacant := func(k Crew) bool { return slices.Contains(a.lanes, k.Lane) && (k.Owner == -1 || k.Owner == a.ID) }
		if a.succeededAt == 0 && len(a.lanes) > 0 && !slices.ContainsFunc(nodes.Crews, vacant) {
			a.succeededAt = now
		}
		if a.silent && (a.declared || now-a.since >= a.producersDoubt()) {
			next.aliasedUntil = max(next.aliasedUntil, a.since+LingerTime+SilenceDelay)
		}
		next.absences = append(next.absences, a)
	}
	next.uneasyUntil = k.last.uneasyUntil
	if frozen := next.frozen(); frozen > len(present) {
		lostAt := next.absences[len(next.absences)-1].since
		next.uneasyUntil, next.cutOff = 0, k.heardAt < lostAt && now-lostAt >= SilenceDelay
	} else if frozen > 0 {
		next.uneasyUntil = now + StayPatience
	}
	next.backAt = k.last.backAt
	if next.frozen() >= max(len(present), 1) || slices.Contains(nodes.Shunned, k.routes.Self().ID) {
		next.awaySince = cmp.Or(k.last.awaySince, now)
	} else if k.last.awaySince != 0 && now-k.last.awaySince >= longSilence {
		next.backAt = now
	}
	next.recent = k.list(nodes.Brokers, now)
	next.keepCompany(&k.last, nodes)
	next.othersCameAt = k.othersSince(nodes.Brokers, firstListed)
	k.last, k.present, k.epochs = next, present, nodes.LeaderEpoch
	return &next
}

// begin does not give a node that has only just come back the benefit of the doubt again. One that is cut off
// does that, between showing by its heartbeats that it lives and saying that it yields.
func (k *Tracker) begin(b wire.Broker, now instant, declared bool) absence {
	came := k.last.arrivals[b.ID]
	a := absence{Broker: b, since: now, relapsed: came.endsAbsence && now-came.at <= RelapseTime, declared: declared, crews: k.crewsOf(b.ID), epochs: k.epochs}
	for _, crew := range k.last.crews {
		if crew.Owner == b.ID {
			a.lanes = append(a.lanes, crew.Lane)
		}
	}
	return a
}

// An arrival is when this node last saw another come. That one may have been absent before, unseen.
type arrival struct {
	at          instant
	endsAbsence bool
}

// arrivals shares the last snapshot's map, unless that has to change.
func (k *Tracker) arrivals(present []wire.Broker, now instant) map[int32]arrival {
	arrivals, shared := k.last.arrivals, true
	own := func() map[int32]arrival {
		if shared {
			arrivals, shared = map[int32]arrival{}, false
			maps.Copy(arrivals, k.last.arrivals)
		}
		return arrivals
	}
	for id, came := range k.last.arrivals {
		if now-came.at > AbsenceMemory {
			delete(own(), id)
		}
	}
	for _, b := range present {
		if !hasID(k.present, b.ID) {
			own()[b.ID] = arrival{now, k.last.absenceOf(b.ID) != nil}
		}
	}
	return arrivals
}

// doubt is how long a node may yet turn out to have only stalled.
func (a *absence) doubt() time.Duration {
	if a.silent && !a.relapsed {
		return SilenceDelay
	}
	return 0
}

// producersDoubt ends once the node's lanes have been taken. If it has only stalled, its producers have to go elsewhere all the same.
func (a *absence) producersDoubt() time.Duration {
	if a.succeededAt != 0 {
		return min(a.doubt(), a.succeededAt-a.since)
	}
	return a.doubt()
}

// present are the brokers to which clients may go.
func (n Nodes) present() []wire.Broker {
	return slices.DeleteFunc(slices.Clone(n.Brokers), func(b wire.Broker) bool { return slices.Contains(n.Silent, b.ID) })
}

// retire remembers the crews that have changed. How many nodes a client has in each depends on how many crews there are.
func (k *Tracker) retire(crews []Crew, now instant) {
	k.former = slices.DeleteFunc(k.former, func(f formerCrew) bool { return now-f.until > MapMemory })
	for i, was := range k.last.crews {
		if len(crews) != len(k.last.crews) || !crews[i].equal(was) {
			k.former = append(k.former, formerCrew{was, now})
		}
	}
}

func (k Crew) equal(other Crew) bool {
	return k.Lane == other.Lane && k.Owner == other.Owner && slices.Equal(k.Members, other.Members) && slices.Equal(k.Crowding, other.Crowding)
}

func (k *Tracker) crewsOf(id int32) (crews []Crew) {
	for _, f := range k.former {
		crews = append(crews, f.Crew)
	}
	crews = slices.DeleteFunc(append(crews, k.last.crews...), func(c Crew) bool { return c.Owner != id && !slices.Contains(c.Members, id) })
	slices.Reverse(crews)
	return slices.Clone(crews)
}

func (k *Tracker) list(brokers []wire.Broker, now instant) (recent []wire.Broker) {
	for _, b := range brokers {
		k.listed[b.ID] = listing{b, cmp.Or(k.listed[b.ID].since, now), now}
	}
	maps.DeleteFunc(k.listed, func(_ int32, l listing) bool { return now-l.until > LingerTime })
	for _, id := range slices.Sorted(maps.Keys(k.listed)) {
		recent = append(recent, k.listed[id].Broker)
	}
	return recent
}

func (k *Tracker) othersSince(brokers []wire.Broker, firstListed *[]wire.Broker) (since instant) {
	for _, b := range brokers {
		switch came := k.listed[b.ID].since; {
		case b.ID == k.routes.Self().ID:
		case firstListed == nil || slices.Contains(*firstListed, b):
			return 0
		case since == 0 || came < since:
			since = came
		}
	}
	return since
}
