package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

// This file is the faults that leave a node up, and in touch with its peers and its heartbeat.

const (
	// A calm cluster does without a node whose segments do not land, or that clients cannot reach, within these.
	stuckBound, desertedBound = 5 * time.Second, 10 * time.Second
	// mapsSampled is how many clients' maps are looked at.
	mapsSampled = 64
	// shunnedFor is how long it is then watched for taking one again.
	shunnedFor = 15 * time.Second
	// packetBytes is more than any heartbeat. Segments are smaller here than in life, and count as larger.
	packetBytes = 1400
)

// A blindSpot is the requests that fail while all others go through.
type blindSpot struct {
	name   string
	covers func(store.Request) bool
}

func under(prefix string, way int) func(store.Request) bool {
	return func(r store.Request) bool { return strings.HasPrefix(r.Key, prefix) && direction(r.Op) == way }
}

// blindSpots begin with those that stop every segment.
var blindSpots = [...]blindSpot{
	{"large puts", func(r store.Request) bool {
		return kindOf(r) == format.KindSegment || slices.ContainsFunc(r.Body, func(part []byte) bool { return len(part) > packetBytes })
	}},
	{"puts of segments", under("segments/", writes)},
	{"puts if absent", func(r store.Request) bool { return r.Op == store.Claim }},
	{"puts on the first lane", under(format.SlotsPrefix(0), writes)},
	{"gets of segments", under("segments/", reads)},
	{"reads of checkpoints", under("checkpoints/", reads)},
	{"puts of checkpoints", under("checkpoints/", writes)},
}

const stopEverySegment, stopCheckpoints = 3, len(blindSpots) - 1

func (w *world) startBlindSpot(victim *node) {
	var counters []*int
	spot := w.IntN(len(blindSpots))
	for _, n := range oneOf(w, []*node{victim}, []*node{victim}, w.nodes) {
		w.tracef("FAULT the store fails %v's %s", n, blindSpots[spot].name)
		counters = append(counters, &n.store.blind[spot])
	}
	w.lasting(counters)
}

func (c *storeClient) isBlindTo(r store.Request) bool {
	for spot, count := range c.blind {
		if count > 0 && blindSpots[spot].covers(r) {
			return true
		}
	}
	return false
}

// A clientCut counts the cuts between clients and one address, and those that its own calls meet too.
type clientCut struct{ clients, own int }

func (w *world) clientCutOf(n *node) []*int {
	cut := &w.clientCuts[n.address]
	counters := oneOf(w, []*int{&cut.clients}, []*int{&cut.clients, &cut.own})
	w.tracef("FAULT %v is cut from clients; it can tell: %v", n, len(counters) > 1)
	return counters
}

func (n *node) cutFromClients() bool { return n.clientCuts[n.address].clients > 0 }

func (n *node) callSelf(context.Context) bool {
	return n.listening() && n.clientCuts[n.address].own == 0
}

// visit notes a client's request for what the node may own.
func (n *node) visit() {
	if n.clock()-n.askedAt > time.Second {
		n.busySince = n.clock()
	}
	n.askedAt, n.clients.Served = n.clock(), true
}

func (t *ownership) takeSigns() lane.Signs {
	since, bytes, holdsBack := t.owner.Progress()
	signs := lane.Signs{Lane: t.lane, Undecided: max(0, t.clock()-since), Bytes: t.scenario.capacity.weigh(int(bytes)), HoldsBack: holdsBack}
	if t.checkpoints.Show(&signs, t.clock()); t.visited {
		t.visited, t.laneVisitedAt = false, t.clock()
	}
	return signs
}

// spoilOnce makes a busy node of a calm cluster useless, and holds the rest to the promised time.
func (w *world) spoilOnce() {
	running := w.runningNodes()
	i := slices.IndexFunc(running, (*node).busy)
	if len(running) < 2 || i < 0 || w.scenario.has(badClocks) {
		return
	}
	victim, witness := running[i], running[(i+1)%len(running)]
	var counters []*int
	var bound time.Duration
	var nascent []format.Partition
	// keepsLanes is for an owner whose clients others can serve. All must have another node to go to.
	keepsLanes := func() bool { return false }
	switch {
	case w.scenario.has(blindStore):
		spot := w.IntN(stopEverySegment)
		w.tracef("FAULT the store fails %v's %s", victim, blindSpots[spot].name)
		counters, bound = []*int{&victim.store.blind[spot]}, stuckBound
		// The bound runs from the first segment that meets the fault.
		t := victim.ownerships[slices.Min(slices.Collect(maps.Keys(victim.ownerships)))]
		w.after(0, func() { t.step(func(o *lane.Owner) { o.Keep(format.Upkeep{}, func(error) {}) }) })
	case w.scenario.has(clientCuts):
		counters, bound = w.clientCutOf(victim), desertedBound
		keepsLanes = func() bool { return victim.view().Self.Unvisited && witness.servesWithout(victim, nascent...) }
	default:
		return
	}
	for _, counter := range counters {
		*counter = 1
	}
	cutAt := w.now
	if cannotTell := victim.cutFromClients() && len(counters) == 1; cannotTell && w.staysUnneeded(victim, witness) {
		w.heal(counters)
		return
	}
	w.runUntil(bound-(w.now-cutAt), lookInterval, func() string {
		for _, p := range w.truth.partitions() {
			if owner, _ := witness.view().Leader(p); owner == nil || owner.ID == victim.id && !keepsLanes() {
				return fmt.Sprintf("%v is not served without %v", p, victim)
			}
		}
		if len(victim.ownerships) > 0 && !keepsLanes() { // its partitions may only have moved
			return fmt.Sprintf("%v still has a lane", victim)
		}
		return ""
	})
	w.count(unfitNodeReplaced, true)
	// A partition is in the truth once the catalog's put has landed, which no node can know yet. So one that is created
	// meanwhile has a moment to come to a lane. Once the witness has placed it, it is held to the same as the others.
	placeBy := map[format.Partition]time.Duration{}
	for _, p := range w.truth.partitions() {
		placeBy[p] = 0
	}
	for end := w.now + shunnedFor; w.now < end; w.runFor(lookInterval) {
		nascent = nil
		for _, p := range w.truth.partitions() {
			if _, placed := witness.view().Places.Of(p); placed {
				placeBy[p] = 0
			} else if _, seen := placeBy[p]; !seen {
				placeBy[p] = w.now + readableBound
			}
			if w.now < placeBy[p] {
				nascent = append(nascent, p)
			}
		}
		if len(victim.ownerships) > 0 && !keepsLanes() {
			w.failf("no progress: %v has a lane, and is as unfit as before", victim)
		}
		if victim.cutFromClients() && (!victim.view().Self.Unvisited || slices.ContainsFunc(witness.named(), victim.is)) {
			w.failf("no progress: clients are sent to %v again, and it is as cut off as before", victim)
		}
	}
	w.heal(counters)
}

func (w *world) heal(counters []*int) {
	for _, counter := range counters {
		*counter = 0
	}
	w.awaitRecovery()
	w.awaitCalm()
}

// staysUnneeded is for an owner whose members have had all of its clients since before the cut. They must have somewhere else
// to go at every look, with no time allowed. If one has not, or the owner finds out after all, the usual checks take over.
func (w *world) staysUnneeded(victim, witness *node) bool {
	unowned := func(p format.Partition) bool {
		owner, _ := witness.view().Leader(p)
		return owner == nil
	}
	wereOwned := false
	for cutAt := w.now; w.now < cutAt+desertedBound+shunnedFor; w.runFor(lookInterval) {
		wereOwned = wereOwned || !slices.ContainsFunc(w.truth.partitions(), unowned)
		if victim.view().Self.Unvisited || !witness.servesWithout(victim) || !wereOwned && w.now >= cutAt+desertedBound {
			return false
		}
	}
	return !slices.ContainsFunc(w.truth.partitions(), unowned)
}

// servesWithout reports whether a node has somewhere to send each of many clients, for every partition and group, and
// that is never some other node.
func (n *node) servesWithout(other *node, except ...format.Partition) bool {
	return !slices.ContainsFunc(n.named(except...), func(m *format.Statement) bool { return m == nil || other.is(m) })
}

func (n *node) is(m *format.Statement) bool { return m != nil && m.ID == n.id }

// named is where a node sends each of many clients, for every partition and group.
func (n *node) named(except ...format.Partition) (named []*format.Statement) {
	for key := range uint64(mapsSampled) {
		m := n.view().Map(routing.Client{Key: key})
		for _, p := range n.truth.partitions() {
			if leader, _ := m.Leader(p); !slices.Contains(except, p) {
				named = append(named, leader)
			}
		}
	}
	for _, c := range n.world.groups {
		named = append(named, n.view().Coordinator(format.ShardOf(c.name)))
	}
	return named
}

// busy says that clients have kept coming to the node, and still do, some of them for what it owns.
func (n *node) busy() bool {
	const busyFor = 3 * time.Second
	return n.leads() && n.clock()-n.askedAt < time.Second/2 && n.clock()-n.laneVisitedAt < busyFor && n.askedAt-n.busySince > busyFor
}

func (n *node) leads() bool {
	return slices.ContainsFunc(n.truth.partitions(), func(p format.Partition) bool { return n.ownershipOf(p) != nil })
}
