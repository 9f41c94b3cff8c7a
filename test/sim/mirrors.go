package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"driftlog/internal/archive"
	"driftlog/internal/cluster"
	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// A mirror is a node's [fold.Mirror] of one lane, which its readers use in turn. Unlike a real one
// it is never forgotten, so it often wakes among slots that have been collected.
type mirror struct {
	*fold.Mirror
	busy  bool
	freed signal
}

// askMirror has any node serve any partition from the store, starting at any lane that has had it.
func (w *world) askMirror(serve func(n *node, p format.Partition, from format.LaneID)) {
	partitions, n := w.truth.partitions(), oneOf(w, w.nodes...)
	if len(partitions) == 0 || !n.listening() {
		return
	}
	p := oneOf(w, partitions...)
	first := w.truth.catalog.TopicByID(p.Topic).Lanes[p.Index]
	w.ask(n, func() {
		from, _ := n.view().Unowned(p, first)
		serve(n, p, oneOf(w, from, from, first))
	})
}

// image takes one step of a lane's mirror. It returns nil if others keep that busy for too long.
func (n *node) image(id format.LaneID, step func(*fold.Mirror) error) *fold.Image {
	if n.mirrors[id] == nil || !n.mirrors[id].busy && n.chance(0.05) {
		n.mirrors[id] = &mirror{Mirror: fold.NewMirror(n.store, id)}
	}
	m := n.mirrors[id]
	if !n.waitFor(time.Second, &m.freed, func() bool { return !m.busy }) {
		return nil
	}
	if t := n.ownerships[id]; t != nil && n.chance(0.3) {
		m.Seed(t.state().Bare())
	}
	if peer := oneOf(n.world, n.nodes...).mirrors[id]; peer != nil && peer.Image() != nil && n.chance(0.3) {
		if lent := peer.Image().Lend(); lent != nil {
			m.Seed(must(fold.Borrow(id, lent)))
		}
	}
	m.busy = true
	if err := step(m.Mirror); err != nil {
		n.failf("%v cannot mirror lane %d: %v", n, id, err)
	}
	m.busy = false
	m.freed.raise()
	return m.Image()
}

// fetchMirrored is not confirmed, and so may be late.
func (n *node) fetchMirrored(p format.Partition, from format.LaneID) {
	offset := n.truth.log(p).end - 1 - oneOf(n.world, 0, n.Int64N(1+n.truth.log(p).end))
	seen, found := fold.Trace(p, from, offset, func(id format.LaneID) *fold.Image {
		return n.image(id, func(m *fold.Mirror) error {
			return oneOf(n.world, m.Leap, m.Leap, m.Look)(background)
		})
	})
	if !found {
		return
	}
	if n.truth.told(p, seen.Start, seen.End); offset < seen.Start || offset >= seen.End {
		return
	}
	reader := partitionReader{index: n.index, lane: seen.Lane, state: seen.PartitionState, root: seen.Root}
	err := reader.read(offset, offset+1, func(data []byte, _ bool) {
		n.count(mirrorRead, true)
		n.truth.shown(p, offset, data)
	})
	if err != nil && !errors.Is(err, archive.ErrMissing) {
		n.failf("wrong read: %v cannot read offset %d of %v from a mirror: %v", n, offset, p, err)
	}
}

// listOffsetsMirrored must not be behind anything that any client had been told when the question came.
func (n *node) listOffsetsMirrored(p format.Partition, from format.LaneID) {
	q := n.question(p, "'s mirror")
	find := lane.Mirrored(from, func(id format.LaneID) *fold.Image {
		return n.image(id, func(m *fold.Mirror) error { return m.Confirm(background) })
	})
	if !n.count(mirrorConfirmed, q.listOffsets(func(lookups []*lane.Lookup) { find.LookUp(background, stored{node: n}, lookups) }) != nil) {
		return
	}
	seen, _ := find(p, lane.AnyLeaderEpoch)
	n.count(mirrorInTransit, q.log.lane == noLane && q.log.release.Lane == seen.Lane)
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
	images := map[format.LaneID]*fold.Image{}
	image := func(id format.LaneID) *fold.Image {
		if _, asked := images[id]; !asked {
			images[id] = nil
			n.spawn(func() {
				cold := fold.NewMirror(n.store, id) // of its own, since other readers use theirs in slower ways than a node does
				if err := cold.Leap(background); err != nil {
					n.failf("%v cannot mirror lane %d: %v", n, id, err)
				}
				images[id] = cold.Image()
			})
		}
		return images[id]
	}
	for partitions := slices.SortedFunc(maps.Keys(unread), format.Partition.Compare); len(unread) > 0; n.wait(cluster.TickInterval) {
		for _, p := range partitions {
			topic := n.truth.catalog.TopicByID(p.Topic)
			if topic == nil || unread[p] == 0 || n.servesUpTo(p, topic.Lanes[p.Index], unread[p], image) {
				delete(unread, p)
			}
		}
	}
}

func (n *node) servesUpTo(p format.Partition, first format.LaneID, end int64, image func(format.LaneID) *fold.Image) bool {
	server, _ := n.view().Server(p, first)
	named := n.reach(server)
	if named == nil || !named.awake() {
		return false
	}
	if t := named.ownershipOf(p); t != nil && t.state().Partition(p) != nil && t.state().Partition(p).End >= end {
		return true
	}
	from, unowned := n.view().Unowned(p, first)
	if !unowned {
		return false
	}
	seen, found := fold.Trace(p, from, fold.NoOffset, image)
	return found && seen.End >= end
}

// failCheckpoints holds every node to keeping up with every lane that has partitions, and to stopping
// afterwards. The reading itself is left out: no run has enough slots for it to matter.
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
