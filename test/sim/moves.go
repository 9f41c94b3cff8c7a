package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
)

// failureDelay is the real node's pause after a step of a move that has failed.
const failureDelay = time.Second

var errCalledOff = errors.New("called off")

// An order is a cargo and where it is to go.
type order struct {
	to    format.LaneID
	cargo fold.Cargo
}

// sendMoves has the ownership follow a whim, if the balancer wants nothing of it.
func (t *ownership) sendMoves(v *routing.View) {
	if route := v.Lane(t.lane); route.Holdings.Moves.Outgoing == nil {
		if route.Shed.None() && !t.whim.cargo.Empty() && t.whim.to != t.lane {
			t.decisions.Order(t.whim.to, t.whim.cargo)
		}
		t.whim = order{}
	}
	_, err := t.decisions.Send(v)
	t.pauseIfHeldUp(err)
}

func (t *ownership) Send(to format.LaneID, cargo fold.Cargo, starting func()) (rest fold.Cargo, err error) {
	t.countShed(t.view().Lane(t.lane).Shed)
	t.inTurnToPack(func() {
		t.tracef("%v moves %+v from lane %d to %d", t.node, cargo, t.lane, to)
		if err = t.chores.PackAhead(t.ctx, cargo, t.scenario.packBytes/4); err != nil {
			return
		}
		starting()
		t.ambushMove()
		if t.count(moveCalledOff, t.strikes(whims, 0.05)) {
			err = t.callOff(cargo)
		} else {
			rest, err = t.chores.Release(t.ctx, to, cargo)
		}
	})
	t.count(moveReleased, err == nil)
	t.count(releasedToSeveral, err == nil && len(t.state().Moves().AlsoTo) > 0)
	t.count(cargoDivided, err == nil && !rest.Empty())
	t.count(parcelTooLarge, errors.Is(err, format.ErrTooLarge))
	return rest, err
}

func (t *ownership) Finish(outgoing format.LaneSlot) error {
	err := t.commit(t.ctx, format.Upkeep{Finished: &outgoing})
	t.count(moveFinished, err == nil)
	return err
}

// callOff does what a release does when it cannot write its pack.
func (t *ownership) callOff(cargo fold.Cargo) error {
	frozen := t.freeze(t.ctx, cargo)
	t.wait(t.between(0, t.scenario.latency.most))
	return errors.Join(frozen, t.freeze(t.ctx, fold.Cargo{}), errCalledOff)
}

func (t *ownership) freeze(_ context.Context, cargo fold.Cargo) error {
	return t.call(func(o *lane.Owner, done func(error)) { o.Freeze(cargo, done) })
}

func (t *ownership) Adopt(from format.LaneSlot, sent []byte, catalog func() lane.Catalog) error {
	t.ambushMove()
	adoption, err := fold.ReadRelease(t.ctx, t.store, from, t.lane, sent)
	if err == nil {
		err = t.adopt(adoption, catalog())
		t.lastAdoption = &adoption
	}
	t.count(moveAdopted, err == nil)
	return err
}

func (t *ownership) adopt(a format.Adoption, topics lane.Catalog) error {
	for _, moved := range a.Parcel.Partitions {
		t.count(topicDeletedInTransit, topics.Deleted(moved.State.Partition.Topic))
		t.count(partitionReturns, t.state().History().Root(moved.State.Partition) != nil)
	}
	return t.call(func(o *lane.Owner, done func(error)) { o.Adopt(a, topics, done) })
}

func (t *ownership) pauseIfHeldUp(err error) {
	if err != nil && !t.owner.Ended() {
		t.tracef("%v has a move held up on lane %d: %v", t.node, t.lane, err)
		t.waitFor(failureDelay, &t.over, t.owner.Ended)
	}
}

// ambushMove may stop the node at any point of the step that is beginning.
func (t *ownership) ambushMove() {
	const roundTripsOfAStep = 3
	if t.strikes(ambushes, 0.1) {
		t.waylay(t.between(0, roundTripsOfAStep*t.scenario.latency.most))
	}
}

// moveAtRandom asks an owner for a move that no balancer would make, or to repeat an adoption.
func (w *world) moveAtRandom(n *node) {
	id := format.LaneID(w.IntN(max(1, w.truth.catalog.Lanes())))
	for _, other := range w.nodes {
		if other.awake() && other.ownerships[id] != nil && n.ownerships[id] == nil {
			n = other
		}
	}
	t := n.ownerships[id]
	if t == nil || !n.awake() {
		return
	}
	if t.lastAdoption != nil && w.count(adoptionRepeated, w.chance(0.2)) {
		n.spawn(func() { _ = t.adopt(*t.lastAdoption, t.catalog.Snapshot()) })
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
	for _, shard := range w.transactionShards() {
		if w.chance(0.4) && !slices.Contains(t.whim.cargo.Shards, shard) {
			t.whim.cargo.Shards = append(t.whim.cargo.Shards, shard)
		}
	}
	t.whim.cargo.Itinerary = fold.Itinerary{PartitionsTo: scatter(t, t.whim.cargo.Partitions), ShardsTo: scatter(t, t.whim.cargo.Shards)}
}

// scatter sends some things to lanes of their own.
func scatter[T comparable](t *ownership, things []T) map[T]format.LaneID {
	lanes := map[T]format.LaneID{}
	for _, thing := range things {
		if to := format.LaneID(t.IntN(t.truth.catalog.Lanes())); to != t.lane && t.chance(0.5) {
			lanes[thing] = to
		}
	}
	return lanes
}

// openLanes adds lanes to the catalog whenever the view asks.
func (n *node) openLanes() {
	for n.waitFor(lane.Never, &n.changed, func() bool { return n.view().Open }) {
		n.count(laneOpened, n.catalog.Commit(background, []catalog.Plan{nil})[0] == nil)
		n.wait(failureDelay)
	}
}
