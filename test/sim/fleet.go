package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/links"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

// This file runs large clusters, with one fault at a time, and counts what each costs.

const (
	maxFleet = 1000
	// A fleet has as many lanes at any size, so that what grows is for its nodes' sake.
	fleetLanes = 8
	// settleBound is for all nodes to be ready and in reach of each other, once they have started together.
	settleBound = 5 * time.Second
	// costSpan is as long as the longest round of a quiet node, and outlasts an alert.
	costSpan = 10 * time.Second
)

// A fleet is a world with tens or hundreds of nodes in three zones.
type fleet struct {
	*world
	// apart are the nodes that hear only each other.
	apart     map[*node]bool
	spent     cost
	settledAt time.Duration
}

// A cost counts what nodes do to know of each other: requests to the store that are for no lane, and statements sent.
type cost struct{ puts, gets, statements int }

func (f *fleet) asked(r store.Request) {
	switch {
	case f == nil || r.Key != format.KnockKey && !strings.HasPrefix(r.Key, format.HeartbeatsPrefix) && !strings.HasPrefix(r.Key, format.CatalogPrefix):
	case r.Op == store.Get:
		f.spent.gets++
	default:
		f.spent.puts++
	}
}

func (f *fleet) sent(m links.Message) {
	if f != nil {
		f.spent.statements += len(m.Statements)
	}
}

// runFleet starts so many nodes at one instant and puts them to work, and then plays.
func runFleet(seed uint64, nodes int, play func(*fleet)) error {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), loaded: true}
	w.scenario = scenario{
		nodes: nodes, latency: span{30 * ms, 150 * ms}, clientDelay: 2 * ms, appendGap: time.Second, requestTimeout: requestTimeout,
		limits: lane.DefaultLimits, packBytes: 1 << 20, choreGap: 1500 * ms, merging: true, budgeted: true, zoned: true, loadWeight: 1, producerRoom: 1000,
		demand: demand{laneLoad: ampleLaneLoad, firstLanes: fleetLanes},
	}
	w.fleet = &fleet{world: w, apart: map[*node]bool{}}
	_, err := w.run(seed, func() {
		w.startNodes()
		w.runUntil(settleBound, lookInterval, func() string { return w.unrecovered(0) })
		w.fleet.settledAt = w.now
		w.fleet.load()
		play(w.fleet)
	})
	return err
}

// load gives each lane four partitions, so that it has a crew. Half stay idle, and so show only by pulsing that their owners live.
func (f *fleet) load() {
	n := f.nodes[0]
	n.spawn(func() {
		if err := n.catalog.Commit(background, []catalog.Plan{catalog.Create("payments", n.nonce(), 4*fleetLanes, nil, n.view().PlacedSlots)})[0]; err != nil {
			n.failf("no topic: %v", err)
		}
	})
	f.runFor(time.Second)
	f.awaitRecovery()
	for _, p := range f.truth.partitions()[:fleetLanes/2] {
		f.startProducer(p, producerKind{})
	}
	f.awaitQuiet()
}

func (f *fleet) awaitQuiet() {
	f.awaitRecovery()
	f.awaitCalm()
	f.runUntil(calmBound, lookInterval, func() string {
		if i := slices.IndexFunc(f.nodes, func(n *node) bool { return n.awake() && n.view().Pulse }); i >= 0 {
			return fmt.Sprintf("%v is still on alert", f.nodes[i])
		}
		return ""
	})
}

// costOf is that of a costSpan which begins with a fault.
func (f *fleet) costOf(fault func()) cost {
	f.spent = cost{}
	end := f.now + costSpan
	fault()
	f.runFor(end - f.now)
	return f.spent
}

// lose fails some nodes for good, and holds the rest to a bound for owning every lane.
func (f *fleet) lose(bound time.Duration, hangUp bool, victims ...*node) {
	for _, n := range victims {
		n.exit(hangUp)
	}
	f.size -= len(victims)
	f.awaitOwners(bound, f.runningNodes())
}

// awaitOwners waits until some nodes send all clients to owners among themselves.
func (f *fleet) awaitOwners(bound time.Duration, among []*node) {
	f.runUntil(bound, lookInterval, func() (lack string) {
		for id := range format.LaneID(fleetLanes) {
			if lack = cmp.Or(lack, f.unowned(id, among)); lack == "" && !slices.Contains(among, f.reach(among[0].view().Lane(id).Owner)) {
				return fmt.Sprintf("lane %d is still elsewhere", id)
			}
		}
		return lack
	})
}

func (f *fleet) ownerOf(id format.LaneID) *node {
	return f.reach(f.runningNodes()[0].view().Lane(id).Owner)
}

func (f *fleet) inZoneOf(member *node) []*node {
	return slices.DeleteFunc(f.runningNodes(), func(n *node) bool { return zoneOf(n.address) != zoneOf(member.address) })
}

// cutApart returns the rest.
func (f *fleet) cutApart(some ...*node) []*node {
	for _, n := range some {
		f.apart[n] = true
	}
	return slices.DeleteFunc(f.runningNodes(), func(n *node) bool { return f.apart[n] })
}

func (f *fleet) epochs() int { return len(f.bucket.under(format.EpochsPrefix)) }
