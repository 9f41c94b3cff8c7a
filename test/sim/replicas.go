package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/feed"
	"driftlog/internal/serve/replica"
	"driftlog/internal/timing"
)

// This file stands in for the shell of package replica.

// maxQuestionWait is a client's patience with an answer about the latest.
const maxQuestionWait = 3 * time.Second

// A replicaShell is a node as a [replica.Shell], and as their [replica.Memory].
type replicaShell struct {
	*node
	drivers map[format.LaneID]*replicaDriver
	bodies  map[format.LaneSlot][]byte
	loading []format.LaneSlot
	tendNow signal
}

// tendReplicas forgets them sooner than a node does, so that more are begun, or later, so that they wake among collected slots.
func (n *node) tendReplicas() {
	s := &replicaShell{node: n, drivers: map[format.LaneID]*replicaDriver{}, bodies: map[format.LaneSlot][]byte{}}
	n.replicas, n.replicaDrivers = replica.NewSet(s, s, 2), s.drivers
	n.replicas.KeepUnused = oneOf(n.world, 2*time.Second, 2*time.Second, time.Minute)
	n.feeding.BytesPerSecond = oneOf[int64](n.world, feed.BudgetBytes, 100_000) // with the second, no body is too small to be lent
	n.spawn(func() {
		for ; ; n.wait(2*timing.Tick, &n.changed, &s.tendNow) {
			n.replicas.Tend()
		}
	})
}

func (s *replicaShell) Now() time.Duration          { return s.clock() }
func (s *replicaShell) View() *routing.View         { return s.view() }
func (s *replicaShell) StoreLatency() time.Duration { return s.scenario.latency.most + s.drag.store }
func (s *replicaShell) Changed(format.LaneID)       {} // no fetch waits
func (s *replicaShell) Grew([]format.Run)           {}
func (s *replicaShell) Tend()                       { s.tendNow.raise() }

func (s *replicaShell) SetFed(id format.LaneID, fed bool) {
	s.update(func(core *cluster.Core) { core.SetFed(id, fed) })
}

func (s *replicaShell) InspectOwned(id format.LaneID, f func(*fold.State)) {
	if t := s.ownerships[id]; t != nil {
		t.Inspect(f)
	}
}

func (s *replicaShell) Drive(r *replica.Replica) replica.Driver {
	s.drivers[r.Lane] = &replicaDriver{Replica: r, node: s.node, memory: s}
	return s.drivers[r.Lane]
}

func (s *replicaShell) Body(id format.LaneSlot) []byte { return s.bodies[id] }

func (s *replicaShell) Keep(id format.LaneSlot, body []byte) {
	s.count(bodyFed, true)
	s.bodies[id] = body
}

func (s *replicaShell) Load(load fold.Load) error {
	if id := load.Segment; s.bodies[id] == nil && !slices.Contains(s.loading, id) {
		s.loading = append(s.loading, id)
		s.spawn(func() {
			if body, err := (stored{node: s.node}).Body(background, load); s.count(bodyNotFed, err == nil) {
				s.bodies[id] = body
			}
			s.loading = slices.DeleteFunc(s.loading, func(other format.LaneSlot) bool { return other == id })
		})
	}
	return nil
}

// Oldest now and then drops every body first, as a tail that is short of room does.
func (s *replicaShell) Oldest(id format.LaneID, oldest format.Position) format.Position {
	if s.chance(0.3) {
		clear(s.bodies)
	}
	for segment := range s.bodies {
		if segment.Lane == id && segment.At.Before(oldest) {
			oldest = segment.At
		}
	}
	return oldest
}

// A replicaDriver is a [replica.Driver].
type replicaDriver struct {
	*replica.Replica
	node   *node
	memory *replicaShell
	// turn rises when its feed starts or stops.
	turn             int
	askNow, answered signal
}

func (d *replicaDriver) Interrupt() {} // no run has enough slots for it to matter
func (d *replicaDriver) Ask()       { d.askNow.raise() }
func (d *replicaDriver) Answered()  { d.answered.raise() }

func (d *replicaDriver) Follow(on bool) {
	d.turn++
	if turn := d.turn; on {
		d.node.spawn(func() { d.follow(turn) })
	}
}

func (d *replicaDriver) Await(_ context.Context, timeout time.Duration, holds func() bool) bool {
	return d.node.waitFor(min(timeout, maxQuestionWait), &d.answered, holds)
}

// Look often leaves out the leap, which only saves time.
func (d *replicaDriver) Look(look replica.Look) {
	n := d.node
	look.Leap = look.Leap && (!n.faulty || n.chance(0.5))
	n.count(lateFeedMadeUp, n.replicas.Current(d.Lane) && n.replicas.Age(d.Lane) >= replica.MaxAge/2)
	n.spawn(func() {
		if err := d.Replica.Look(background, n.store, look); err != nil {
			n.failf("%v cannot read lane %d from the store: %v", n, d.Lane, err)
		}
	})
}

// askAnyNode has any node serve any partition, starting at any lane that has had it. It may borrow that lane first.
func (w *world) askAnyNode(serve func(n *node, p format.Partition, from format.LaneID)) {
	partitions, n := w.truth.partitions(), oneOf(w, w.nodes...)
	if len(partitions) == 0 || !n.listening() {
		return
	}
	p := oneOf(w, partitions...)
	first := w.truth.catalog.TopicByID(p.Topic).Lanes[p.Index]
	w.ask(n, func() {
		from, _ := n.view().Unowned(p, first)
		from = oneOf(w, from, from, first)
		if peer := oneOf(w, w.nodes...); peer.listening() && w.chance(0.3) {
			if lent := peer.replicas.Lend(from, time.Minute); lent != nil {
				if err := n.replicas.Borrow(from, lent); err != nil {
					n.failf("%v cannot borrow lane %d from %v: %v", n, from, peer, err)
				}
			}
		}
		serve(n, p, from)
	})
}

// fetchTraced is not confirmed, and so may be late. It waits for a while, as a fetch does.
func (n *node) fetchTraced(p format.Partition, from format.LaneID) {
	end := n.truth.log(p).end
	r := &lane.Read{Partition: p, LeaderEpoch: lane.AnyLeaderEpoch, Offset: end - 1 - oneOf(n.world, 0, n.Int64N(1+end)), MaxBytes: 1, Committed: n.readsCommitted()}
	for tries := 0; tries < 8; tries++ {
		if n.replicas.ReadTraced(r, from, 1, true); !r.Loading {
			n.count(tracedRead, n.judgeRead(r) > r.Offset)
			return
		}
		n.wait(200 * ms)
	}
}

// listOffsetsTraced must not be behind anything that any client had been told when the question came.
func (n *node) listOffsetsTraced(p format.Partition, from format.LaneID) {
	q, find := n.question(p, "'s replica, by the store,"), n.replicas.Traced(background, from)
	if !n.count(tracedConfirmed, n.listOffsetsFrom(q, find)) {
		return
	}
	seen, _ := find(p, lane.AnyLeaderEpoch)
	n.count(tracedInTransit, q.log.lane == noLane && q.log.release.Lane == seen.Lane)
}

// listOffsetsFrom notes the answer, which this node's fetches from that lane must not be behind.
func (n *node) listOffsetsFrom(q question, find lane.Finder) (answered bool) {
	answer := q.listOffsets(func(lookups []*lane.Lookup) { find.LookUp(background, stored{node: n}, lookups) })
	if seen, err := find(q.partition, lane.AnyLeaderEpoch); answer != nil && err == nil {
		n.listed[listing{seen.Lane, q.partition}] = max(n.listed[listing{seen.Lane, q.partition}], answer.end)
	}
	return answer != nil
}

type listing struct {
	lane      format.LaneID
	partition format.Partition
}

// strikeAllButOne fails the others at once, on a store that takes no puts. The last node must name
// itself for every partition, and have all that is committed, within the promised time.
func (w *world) strikeAllButOne() {
	nodes := w.runningNodes()
	last, unread := oneOf(w, nodes...), map[format.Partition]int64{}
	for _, n := range nodes {
		if n != last {
			oneOf(w, func() { w.crash(n) }, func() { n.pause(readableBound) })()
		}
	}
	last.store.down[writes]++
	for _, p := range w.truth.partitions() {
		unread[p] = w.truth.log(p).end
	}
	last.spawn(func() { last.readAll(unread) })
	w.runUntil(readableBound, readableBound/100, func() string {
		if len(unread) > 0 {
			return fmt.Sprintf("%d partitions cannot be read since all but %v failed", len(unread), last)
		}
		return ""
	})
	last.store.down[writes]--
}

// readAll takes each partition out of unread once this node serves it up to that offset.
func (n *node) readAll(unread map[format.Partition]int64) {
	for partitions := slices.SortedFunc(maps.Keys(unread), format.Partition.Compare); len(unread) > 0; n.wait(cluster.TickInterval) {
		for _, p := range partitions {
			topic := n.truth.catalog.TopicByID(p.Topic)
			if topic == nil || unread[p] == 0 || n.servesUpTo(p, topic.Lanes[p.Index], unread[p]) {
				delete(unread, p)
			}
		}
	}
}

func (n *node) servesUpTo(p format.Partition, first format.LaneID, end int64) bool {
	server, _ := n.view().Server(p, first)
	named := n.reach(server)
	if named == nil || !named.awake() {
		return false
	}
	if t := named.ownershipOf(p); t != nil && t.state().Partition(p) != nil && t.state().Partition(p).End >= end {
		return true
	}
	if _, unowned := n.view().Unowned(p, first); !unowned {
		return false
	}
	r := &lane.Read{Partition: p, LeaderEpoch: lane.AnyLeaderEpoch, Offset: end}
	n.replicas.ReadUnowned(r, first, 0, false)
	return r.Err != lane.ErrNotOwner && r.End >= end
}

// failCheckpoints holds every node to keeping up with every lane that has partitions, and to stopping
// afterwards.
func (w *world) failCheckpoints() {
	nodes := w.runningNodes()
	awaitStale := func(want bool) {
		w.runUntil(staleBound, lookInterval, func() string {
			for _, n := range nodes {
				for id, route := range n.view().Lanes {
					if len(route.Holdings.Partitions) > 0 && slices.Contains(n.view().Stale, format.LaneID(id)) != want {
						return fmt.Sprintf("%v keeps up with lane %d: %v", n, id, !want)
					}
				}
			}
			return ""
		})
	}
	awaitStale(false)
	w.tracef("FAULT the store fails all %s", blindSpots[stopCheckpoints].name)
	for _, n := range nodes {
		n.store.blind[stopCheckpoints]++
		for _, id := range slices.Sorted(maps.Keys(n.ownerships)) {
			t := n.ownerships[id] // which gets something to write a checkpoint of
			w.after(0, func() { t.step(func(o *lane.Owner) { o.Keep(format.Upkeep{}, func(error) {}) }) })
		}
	}
	awaitStale(true)
	for _, n := range nodes {
		n.store.blind[stopCheckpoints]--
	}
	awaitStale(false)
}
