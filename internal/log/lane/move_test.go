package lane

import (
	"context"
	"slices"
	"sync"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// A catalogOf is a catalog of some length, in which the topic may be deleted.
type catalogOf struct {
	slots   int64
	deleted bool
}

func (c catalogOf) Slots() int64                { return c.slots }
func (c catalogOf) Deleted(format.TopicID) bool { return c.deleted }

func (c catalogOf) Placement(format.LaneID, int64) format.Placement {
	return format.Placement{CatalogSlots: c.slots}
}

func (c catalogOf) TopicDeleted(id format.TopicID) bool { return c.Deleted(id) }

func (catalogOf) Retention(format.TopicID) archive.Retention {
	return archive.Retention{Millis: -1, Bytes: -1}
}

func (catalogOf) RefreshTopics(context.Context) error { return nil }

// await flushes until an event has its outcome.
func (a *actor) await(event func(done func(error))) error {
	outcome := errUnanswered
	event(func(err error) { outcome = err })
	for a.collect(); outcome == errUnanswered; {
		a.flush()
	}
	return outcome
}

func (a *actor) newChores(frozen func()) *chores.Chores { return chores.New(a.host(frozen)) }

func (a *actor) keep(u format.Upkeep) error {
	return a.await(func(done func(error)) { a.Keep(u, done) })
}

// host runs frozen after each freeze.
func (a *actor) host(frozen func()) chores.Host {
	return chores.Host{
		Index: archive.Index{Client: a.stage, Cache: archive.NewIndexCache(1 << 20)}, Topics: catalogOf{}, Bounds: a.limits.Bounds,
		State: a.State(), Lock: new(sync.Mutex),
		Commit: func(_ context.Context, u format.Upkeep) error { return a.keep(u) },
		Freeze: func(_ context.Context, cargo fold.Cargo) error {
			defer frozen()
			return a.freeze(cargo)
		},
		Body: func(format.Position) []byte { return nil }, Loaded: func(format.Position, []byte) {},
	}
}

func (a *actor) freeze(cargo fold.Cargo) error {
	return a.await(func(done func(error)) { a.Freeze(cargo, done) })
}

// release moves the partition and its shard off the lane. Frozen runs once they are.
func (a *actor) release(to format.LaneID, frozen func()) format.LaneSlot {
	_, err := a.newChores(frozen).Release(a.stage.Context(), to, fold.Cargo{Partitions: []format.Partition{payments}, Shards: []format.Shard{0}})
	a.stage.must(err)
	return format.LaneSlot{Lane: a.State().Lane, At: a.State().Moves().Outgoing.At}
}

func (a *actor) adopt(from format.LaneSlot, catalog catalogOf) {
	if a.catalogSlots == 0 { // as a node does for each lane that it owns
		a.Place(format.Placement{CatalogSlots: 1, Version: a.stage.version})
		a.flush()
	}
	adoption, err := fold.ReadRelease(a.stage.Context(), a.stage, from, a.State().Lane, nil)
	a.stage.must(err)
	a.stage.must(a.await(func(done func(error)) { a.Adopt(adoption, catalog, done) }))
}

func TestAMoveCarriesOffsetsProducersCommitsAndARisingEpoch(t *testing.T) {
	s := newStage(t)
	s.found().commit(0)
	source, destination := s.successor(), s.takeOver(fold.NewFollower(s, 1))
	source.Write([]format.ShardRecord{{Key: "ledger", Value: []byte{1}}}, func(error) {})
	last := source.event(1)
	release := source.release(1, func() { s.wantError(source.event(2), ErrNotOwner) })
	s.wantOffset(last, 1)
	s.wantError(s.successor().event(2), ErrNotOwner)

	destination.adopt(release, catalogOf{slots: 1})
	destination.checkpoint()
	destination = s.takeOver(fold.NewFollower(s, 1))
	s.wantOffset(destination.event(1), 1)
	s.wantError(destination.event(3), ErrOvertaking)
	s.wantOffset(destination.commit(2), 2)
	state := destination.State()
	if state.LeaderEpoch(payments) != 3 || state.History().Root(payments).End() != 2 || len(state.Records(0)) != 1 {
		t.Fatalf("leader epoch %d, root %+v, records %v", state.LeaderEpoch(payments), state.History().Root(payments), state.Records(0))
	}
}

func TestAReleaseIsAdoptedOnceEvenAfterThePartitionHasMovedOn(t *testing.T) {
	s := newStage(t)
	source, destination := s.found(), s.takeOver(fold.NewFollower(s, 1))
	release := source.release(1, func() {})
	destination.adopt(release, catalogOf{slots: 1})
	destination.release(2, func() {})
	destination.adopt(release, catalogOf{slots: 1})
	s.wantError(destination.event(0), ErrNotOwner)
}

func TestAReleaseIsReadFromTheStoreUnlessThatVeryOneWasSent(t *testing.T) {
	s := newStage(t)
	source := s.found()
	source.commit(0)
	from := source.release(1, func() {})
	release := source.heads[len(source.heads)-1]
	another, err := format.DecodeSegment(release)
	s.must(err)
	another.At.Slot++
	for i, sent := range [][]byte{release, nil, another.Head(), release[:len(release)-1]} {
		gets := 0
		s.before = func(store.Request) { gets++ }
		adoption, err := fold.ReadRelease(t.Context(), s, from, 1, sent)
		if s.must(err); gets != min(i, 1) || adoption.Parcel.Partitions[0].State.End != 1 {
			t.Errorf("case %d took %d gets, and gave %+v", i, gets, adoption)
		}
	}
}

func TestADeletedTopicIsNotAdopted(t *testing.T) {
	s := newStage(t)
	source, destination := s.found(), s.takeOver(fold.NewFollower(s, 1))
	destination.adopt(source.release(1, func() {}), catalogOf{slots: 2, deleted: true})
	s.wantError(destination.event(0), ErrNotOwner)
}

func TestAReleaseIsNotCollectedBeforeItIsAdopted(t *testing.T) {
	s := newStage(t)
	source, destination := s.found(), s.takeOver(fold.NewFollower(s, 1))
	s.wantOffset(source.commit(0), 0)
	release, work := source.release(1, func() {}), source.newChores(func() {})
	for range 3 {
		s.must(work.Checkpoint(t.Context()))
		_, err := work.Collect(t.Context())
		s.must(err)
	}
	destination.adopt(release, catalogOf{slots: 1})
	s.wantEnd(destination, 1)
}

func TestAMoveThatIsCalledOffPutsNoProducerOutOfOrder(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	s.wantOffset(owner.commit(0), 0)
	s.must(owner.freeze(fold.Cargo{Partitions: []format.Partition{payments}}))
	s.wantError(owner.event(1), ErrNotOwner)
	s.must(owner.freeze(fold.Cargo{}))
	next := owner.event(2)
	s.wantOffset(owner.commit(1), 1)
	s.wantError(next, ErrOvertaking)
}

func TestOneReleaseGivesEachOfSeveralLanesItsPart(t *testing.T) {
	s := newStage(t)
	source := s.found()
	source.commit(0)
	source.Write([]format.ShardRecord{{Key: "ledger", Value: []byte{1}}}, func(error) {})
	cargo := fold.Cargo{Partitions: []format.Partition{payments}, Shards: []format.Shard{0}}
	cargo.ShardsTo = map[format.Shard]format.LaneID{0: 2}
	_, err := source.newChores(func() {}).Release(t.Context(), 1, cargo)
	s.must(err)
	source.checkpoint()
	moves := s.successor().State().Moves()
	if to := moves.Destinations(); !slices.Equal(to, []format.LaneID{1, 2}) {
		t.Fatalf("the move would be finished once the lanes %v had adopted", to)
	}
	for _, id := range moves.Destinations() {
		destination := s.takeOver(fold.NewFollower(s, id))
		state := destination.State()
		awaited := moves.Awaits(0, id, state.Moves())
		destination.adopt(format.LaneSlot{Lane: 0, At: moves.Outgoing.At}, catalogOf{slots: 1})
		if !awaited || moves.Awaits(0, id, state.Moves()) || (state.Held(payments) != nil) != (id == 1) || state.HasShard(0) != (id == 2) {
			t.Errorf("lane %d was awaited: %v, and holds %+v", id, awaited, state.Holdings())
		}
	}
}

func TestAFrozenPartitionTakesNoBase(t *testing.T) {
	s := newStage(t)
	source := s.found()
	source.release(1, func() {
		notice := format.BaseNotice{Partition: payments, Base: format.Base{Version: 1}}
		s.must(source.await(func(done func(error)) { source.Keep(format.Upkeep{Bases: []format.BaseNotice{notice}}, done) }))
		if version := source.State().History().Root(payments).Version(); version != 0 {
			t.Fatalf("its base is at version %d", version)
		}
	})
}
