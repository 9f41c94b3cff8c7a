package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/store"
)

// This file is the faults that leave a node up, and in touch with its peers and its heartbeat.

const (
	// A calm cluster takes all lanes from a node whose segments do not land, or that clients cannot reach, within these.
	stuckBound, desertedBound = 5 * time.Second, 10 * time.Second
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
	since, bytes := t.owner.Undecided()
	signs := lane.Signs{Lane: t.lane, Undecided: max(0, t.clock()-since), Bytes: bytes, Visited: t.visited}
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
	// keepsLanes is for an owner whose clients its members can serve. All must have another node to go to.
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
		keepsLanes = func() bool { return victim.view().Self.Standing.Unvisited && witness.servesWithout(victim) }
	default:
		return
	}
	for _, counter := range counters {
		*counter = 1
	}
	w.runUntil(bound, lookInterval, func() string {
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
	for end := w.now + shunnedFor; w.now < end; w.runFor(lookInterval) {
		if len(victim.ownerships) > 0 && !keepsLanes() {
			w.failf("no progress: %v has a lane again, and is as unfit as before", victim)
		}
	}
	for _, counter := range counters {
		*counter = 0
	}
	w.awaitRecovery()
	w.awaitCalm()
}

// servesWithout reports whether a node has somewhere to send each of many clients, for every partition and group, and
// that is never some other node.
func (n *node) servesWithout(other *node) bool {
	const clients = 64
	fails := func(m *format.Member) bool { return m == nil || m.ID == other.id }
	for key := range uint64(clients) {
		m := n.view().Map(cluster.Client{Key: key})
		for _, p := range n.truth.partitions() {
			if leader, _ := m.Leader(p); fails(leader) {
				return false
			}
		}
	}
	return !slices.ContainsFunc(n.world.groups, func(c *committer) bool { return fails(n.view().Coordinator(format.ShardOf(c.name))) })
}

// busy says that clients have kept coming to the node, and still do, some of them for what it owns.
func (n *node) busy() bool {
	const busyFor = 3 * time.Second
	return n.leads() && n.clock()-n.askedAt < time.Second/2 && n.clock()-n.laneVisitedAt < busyFor && n.askedAt-n.busySince > busyFor
}

func (n *node) leads() bool {
	return slices.ContainsFunc(n.truth.partitions(), func(p format.Partition) bool { return n.ownershipOf(p) != nil })
}
