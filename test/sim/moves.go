package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// failureDelay is the real node's pause after a step of a move that has failed.
const failureDelay = time.Second

var errCalledOff = errors.New("called off")

// An order is a cargo and where it is to go.
type order struct {
	to    format.LaneID
	cargo lane.Cargo
}

// whileOwner calls f for each new view, until the epoch ends.
func (t *term) whileOwner(f func(*cluster.View)) {
	for !t.owner.Ended() {
		view := t.view()
		if f(view); view == t.view() && !t.owner.Ended() {
			t.wait(lane.Never, &t.changed)
		}
	}
}

func (t *term) measure() {
	for !t.waitFor(cluster.MeterInterval, &t.over, t.owner.Ended) {
		load, steady := t.meter.Roll(t.clock())
		t.update(func(c *cluster.Core) { c.Measured(t.lane, load, steady) })
	}
}

// sendMoves does the source's part: the release, and once that is adopted, the finish.
func (t *term) sendMoves(v *cluster.View) {
	route := v.Lane(t.lane)
	if outgoing := route.Holdings.Moves.Outgoing; outgoing != nil {
		if v.Delivered(t.lane) {
			t.moveDone(moveFinished, t.commit(t.ctx, format.Upkeep{Finished: outgoing}))
		}
		return
	}
	next := t.whim
	t.whim = order{}
	if shed := route.Duty.Shed; shed != (cluster.Shed{}) {
		next = order{shed.To, t.meter.Choose(shed)}
		t.count(loadShed, shed.Gap > 0 && !next.cargo.Empty())
		t.count(lanesMerged, shed.Gap == 0 && !next.cargo.Empty())
	}
	if !next.cargo.Empty() && next.to != t.lane && v.Lane(next.to).Owner != nil {
		t.release(next)
	}
}

func (t *term) release(o order) {
	var err error
	t.inTurnToPack(func() {
		t.tracef("%v moves %+v from lane %d", t.node, o, t.lane)
		t.update(func(c *cluster.Core) { c.SetMoving(t.lane, true) })
		t.ambushMove()
		if t.count(moveCalledOff, t.strikes(whims, 0.05)) {
			err = t.callOff(o.cargo)
		} else {
			_, err = t.chores.Release(t.ctx, o.to, o.cargo)
		}
		t.update(func(c *cluster.Core) { c.SetMoving(t.lane, false) })
		t.spoilt = t.spoilt || err != nil && len(o.cargo.Shards) > 0
	})
	t.moveDone(moveReleased, err)
}

// callOff does what a release does when it cannot write its pack.
func (t *term) callOff(cargo lane.Cargo) error {
	frozen := t.freeze(t.ctx, cargo)
	t.wait(t.between(0, t.scenario.latency.most))
	return errors.Join(frozen, t.freeze(t.ctx, lane.Cargo{}), errCalledOff)
}

func (t *term) freeze(_ context.Context, cargo lane.Cargo) error {
	return t.call(func(o *lane.Owner, done func(error)) { o.Freeze(cargo, done) })
}

// receiveMoves does the destination's part.
func (t *term) receiveMoves(v *cluster.View) {
	from, due := v.Arrival(t.lane)
	if !due {
		return
	}
	t.ambushMove()
	adoption, err := lane.ReadRelease(t.ctx, t.store, from, t.lane)
	if err == nil {
		err = t.adopt(adoption)
		t.lastAdoption = &adoption
	}
	t.moveDone(moveAdopted, err)
}

func (t *term) adopt(a format.Adoption) error {
	for _, moved := range a.Parcel.Partitions {
		t.count(topicDeletedInTransit, t.catalog.Snapshot().Deleted(moved.State.Partition.Topic))
		t.count(partitionReturns, t.state().History().Root(moved.State.Partition) != nil)
	}
	return t.call(func(o *lane.Owner, done func(error)) { o.Adopt(a, t.catalog.Snapshot(), done) })
}

func (t *term) moveDone(path rarePath, err error) {
	if !t.count(path, err == nil) && !t.owner.Ended() {
		t.tracef("%v has a move held up on lane %d: %v", t.node, t.lane, err)
		t.waitFor(failureDelay, &t.over, t.owner.Ended)
	}
}

// ambushMove may stop the node at any point of the step that is beginning.
func (t *term) ambushMove() {
	const roundTripsOfAStep = 3
	if t.strikes(ambushes, 0.1) {
		t.waylay(t.between(0, roundTripsOfAStep*t.scenario.latency.most))
	}
}

// moveAtRandom asks an owner for a move that no balancer would make, or to repeat an adoption.
func (w *world) moveAtRandom(n *node) {
	id := format.LaneID(w.IntN(max(1, w.truth.catalog.Lanes())))
	for _, other := range w.nodes {
		if other.awake() && other.terms[id] != nil && n.terms[id] == nil {
			n = other
		}
	}
	t := n.terms[id]
	if t == nil || !n.awake() {
		return
	}
	if t.lastAdoption != nil && w.count(adoptionRepeated, w.chance(0.2)) {
		n.spawn(func() { _ = t.adopt(*t.lastAdoption) })
	}
	t.whim = order{to: format.LaneID(w.IntN(w.truth.catalog.Lanes()))}
	for _, p := range t.state().Partitions() {
		if w.chance(0.5) {
			t.whim.cargo.Partitions = append(t.whim.cargo.Partitions, p)
		}
	}
	for _, c := range w.groups {
		if shard := format.ShardOf(c.name); w.chance(0.4) && !slices.Contains(t.whim.cargo.Shards, shard) {
			t.whim.cargo.Shards = append(t.whim.cargo.Shards, shard)
		}
	}
}

// openLanes adds a lane whenever this node has none and the cluster has none to spare.
func (n *node) openLanes() {
	for n.waitFor(lane.Never, &n.changed, func() bool { return n.view().Open }) {
		n.count(laneOpened, n.catalog.Commit(background, []catalog.Plan{nil})[0] == nil)
		n.wait(failureDelay)
	}
}
