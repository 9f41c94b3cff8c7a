package lane

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

var tightBounds = format.Bounds{HeadBytes: 1000, BodyBytes: 5 * batch.HeaderBytes, Offset: 1000}

// bound gives the actor a window of one, and fails the test at any write that is out of bounds.
func (a *actor) bound(bounds format.Bounds) *actor {
	a.limits.Bounds, a.limits.Window = bounds, 1
	a.stage.before = func(r store.Request) {
		if r.Op == store.Put || r.Op == store.Claim {
			a.stage.must(format.InObject(r.Key, bounds.Check(r.Body)))
		}
	}
	return a
}

// drain flushes until the actor has nothing more to put.
func (a *actor) drain() {
	for a.unsettled() {
		a.flush()
	}
}

func (a *actor) write(key string, valueBytes int) *error {
	outcome := errUnanswered
	a.Write([]format.ShardRecord{{Key: key, Value: bytes.Repeat([]byte{1}, valueBytes)}}, func(err error) { outcome = err })
	a.collect()
	return &outcome
}

// placeMore adds partitions to the lane, as a second topic.
func (a *actor) placeMore(count int32) (partitions []format.Partition) {
	for index := range count {
		partitions = append(partitions, format.Partition{Topic: 2, Index: index})
	}
	a.Place(format.Placement{CatalogSlots: 2, Partitions: partitions})
	a.flush()
	return partitions
}

func TestABacklogIsCutIntoSegmentsThatASuccessorCanRead(t *testing.T) {
	s := newStage(t)
	owner := s.found().bound(tightBounds)
	events, stalled := []*sent{owner.event(0)}, owner.tick()
	for sequence := range int32(30) {
		events = append(events, owner.event(1+sequence))
	}
	retry := owner.event(26)
	if owner.tick().Key != "" {
		t.Fatal("a put was sent beyond the window")
	}
	owner.decide(stalled)
	s.wantError(retry, errUnanswered)
	owner.drain()
	for offset, event := range events {
		s.wantOffset(event, int64(offset))
	}
	s.wantOffset(retry, 26)
	s.wantEnd(s.successor(), 31)
}

func TestABacklogOfRecordsKeepsItsOrder(t *testing.T) {
	s := newStage(t)
	owner := s.found().bound(tightBounds)
	for size := range 20 {
		owner.write("ledger", 300+size)
	}
	frozen := errUnanswered
	owner.Freeze(fold.Cargo{Shards: []format.Shard{0}}, func(err error) { frozen = err })
	for frozen == errUnanswered {
		owner.flush()
	}
	if got := len(s.successor().State().Records(0)["ledger"]); frozen != nil || got != 319 {
		t.Fatalf("the freeze gave %v, when the value had %d bytes", frozen, got)
	}
}

func TestAHandOverDoesNotWaitForABacklog(t *testing.T) {
	s := newStage(t)
	owner := s.found().bound(tightBounds)
	first, stalled := owner.event(0), owner.tick()
	var backlog []*sent
	for sequence := range int32(12) {
		backlog = append(backlog, owner.event(1+sequence))
	}
	owner.HandOver()
	owner.decide(stalled)
	if owner.flush(); owner.end == nil || owner.end.Seal == nil {
		t.Fatal("the lane is not handed over after one more put")
	}
	s.wantOffset(first, 0)
	for _, event := range backlog {
		s.wantError(event, ErrNotOwner)
	}
	s.wantOffset(s.successor().commit(1), 1)
}

func TestWhatNoSegmentCouldHoldIsRefused(t *testing.T) {
	s := newStage(t)
	owner := s.found().bound(tightBounds)
	large := &sent{}
	large.Append = Append{Partition: payments, Batch: make([]byte, tightBounds.BodyBytes+1), Waiter: large}
	owner.Append(&large.Append)
	s.wantOffset(owner.commit(0), 0)

	before, tooLarge, after := owner.write("a", 1), owner.write("b", tightBounds.HeadBytes), owner.write("c", 1)
	owner.drain()
	if !errors.Is(large.Err, format.ErrTooLarge) || *before != nil || !errors.Is(*tooLarge, format.ErrTooLarge) || *after != ErrNotOwner {
		t.Fatalf("the batch got %v, and the records %v, %v and %v", large.Err, *before, *tooLarge, *after)
	}
}

func TestAPartitionStopsAtItsLastOffset(t *testing.T) {
	s := newStage(t)
	owner := s.found().bound(tightBounds)
	owner.send(7, 0, 0, int32(tightBounds.Offset))
	s.wantError(owner.commit(int32(tightBounds.Offset)), ErrNoMoreOffsets)
	s.wantEnd(owner, tightBounds.Offset)
}

func TestUpkeepIsDividedAmongSegments(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	var upkeep format.Upkeep
	for _, p := range owner.placeMore(500) {
		owner.sendTo(p, 7, 0, 0, 1)
		upkeep.Trims = append(upkeep.Trims, format.Trim{Partition: p, Start: 1})
	}
	owner.flush()
	s.must(owner.bound(tightBounds).await(func(done func(error)) { owner.Keep(upkeep, done) }))
	state := s.successor().State()
	if slices.ContainsFunc(upkeep.Trims, func(trim format.Trim) bool { return state.Partition(trim.Partition).Start != 1 }) {
		t.Fatal("the upkeep was answered before all of it was committed")
	}
}

func TestALargeCheckpointIsStoredInFragmentsAndDeletedWithThem(t *testing.T) {
	s := newStage(t)
	owner := s.found().bound(tightBounds)
	for i := range 10 {
		owner.write(fmt.Sprint(i), 500)
	}
	work := owner.newChores(func() {})
	for sequence := range int32(3) {
		owner.event(sequence)
		owner.drain()
		s.must(work.Checkpoint(t.Context()))
	}
	_, err := work.Collect(t.Context())
	s.must(err)
	loaded, err := fold.LoadCheckpoint(t.Context(), s, 0, owner.State().Next)
	if s.must(err); !loaded.SameAs(owner.State()) {
		t.Fatal("the checkpoint is not the state")
	}
	fragments, err := s.bucket.List(t.Context(), format.CheckpointPartsPrefix(0), "", store.MaxListKeys)
	fragments = slices.DeleteFunc(fragments, func(o store.Object) bool { return !strings.Contains(o.Key, "root") })
	if s.must(err); len(fragments) != 2*6 {
		t.Fatalf("%d fragments, want six for each of two checkpoints", len(fragments))
	}

	last := fragments[len(fragments)-1].Key
	s.must(s.bucket.Delete(t.Context(), []string{last}))
	around := fold.NewFollower(s, 0)
	if _, err := around.CatchUp(t.Context()); err != nil || !around.State().SameAs(owner.State()) {
		t.Fatalf("the older checkpoint does not lead to the state: %v", err)
	}
	s.must(s.bucket.Delete(t.Context(), []string{fragments[0].Key}))
	if _, err := fold.NewFollower(s, 0).CatchUp(t.Context()); !errors.Is(err, format.ErrDamaged) || !strings.Contains(err.Error(), last) {
		t.Fatalf("got %v, want damage to %s", err, last)
	}
}

func TestShardsThatNoReleaseCouldHoldTogetherMoveInTurn(t *testing.T) {
	s := newStage(t)
	source, destination := s.found().bound(tightBounds), s.takeOver(fold.NewFollower(s, 1)).bound(tightBounds)
	source.Place(format.Placement{CatalogSlots: 2, Shards: []format.Shard{1, 2}})
	source.flush()
	cargo := fold.Cargo{Shards: []format.Shard{0, 1, 2}}
	for _, shard := range cargo.Shards {
		source.Write([]format.ShardRecord{{Shard: shard, Key: "ledger", Value: make([]byte, 600)}}, func(error) {})
	}
	for source.drain(); !cargo.Empty(); {
		var err error
		cargo, err = source.newChores(func() {}).Release(t.Context(), 1, cargo)
		s.must(err)
		outgoing := source.State().Moves().Outgoing
		destination.adopt(format.LaneSlot{At: outgoing.At}, catalogOf{slots: 2})
		s.must(source.await(func(done func(error)) { source.Keep(format.Upkeep{Finished: outgoing}, done) }))
	}
	if got := destination.State().Shards(); len(got) != 3 {
		t.Fatalf("shards %v have arrived", got)
	}
}

func TestAShardThatOutgrowsItsReleaseStaysAndIsServed(t *testing.T) {
	s := newStage(t)
	owner := s.found().bound(tightBounds)
	owner.write("a", 600)
	owner.write("b", 600) // neither is committed when the parcel is chosen
	for _, freezes := range []int{2, 0} {
		_, err := owner.newChores(func() { freezes-- }).Release(t.Context(), 1, fold.Cargo{Shards: []format.Shard{0}})
		after := owner.write("c", 1)
		if owner.drain(); !errors.Is(err, format.ErrTooLarge) || freezes != 0 || *after != nil {
			t.Fatalf("the release gave %v with %d freezes too few, and the next write %v", err, freezes, *after)
		}
	}
}
