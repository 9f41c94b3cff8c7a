package lane

import (
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
)

// busy shares a topic, and so packs, with payments.
var busy = format.Partition{Topic: payments.Topic, Index: 1}

// A tenant is an owner with its chores.
type tenant struct {
	*actor
	*chores.Chores
}

func (a *actor) tenant() tenant { return tenant{a, a.newChores(func() {})} }

// pack writes a pack with one event of payments, and as many of busy as are asked for.
func (t tenant) pack(busyEvents int) {
	const noProducer = -1
	t.sendTo(payments, noProducer, 0, 0, 1)
	for range busyEvents {
		t.sendTo(busy, noProducer, 0, 0, 1)
	}
	t.flush()
	t.stage.must(t.tryPack())
}

// thinOut writes a pack that is two thirds busy's, and trims busy to its end.
func (t tenant) thinOut() {
	t.Place(format.Placement{CatalogSlots: 2, Partitions: []format.Partition{busy}})
	t.flush()
	t.pack(2)
	t.keep(format.Upkeep{Trims: []format.Trim{{Partition: busy, Start: 2, KeptFrom: 2}}})
}

func (t tenant) keep(u format.Upkeep) { t.stage.must(t.actor.keep(u)) }

// moveTo moves payments, which must be packed.
func (t tenant) moveTo(destination tenant) {
	destination.adopt(t.release(destination.State().Lane, func() {}), catalogOf{slots: 2})
	t.keep(format.Upkeep{Finished: t.State().Moves().Outgoing})
}

// rewrite sweeps, and returns how many packs a rewrite then deletes.
func (t tenant) rewrite() int {
	t.stage.Helper()
	_, _, err := t.Sweep(t.stage.Context())
	t.stage.must(err)
	deleted, _, err := t.Rewrite(t.stage.Context(), func(chore func()) { chore() })
	t.stage.must(err)
	return deleted
}

func TestASparsePackIsRewrittenOnTheLaneThatItsPartitionHasMovedTo(t *testing.T) {
	s := newStage(t)
	source, destination := s.found().tenant(), s.takeOver(fold.NewFollower(s, 1)).tenant()
	source.pack(0)
	source.moveTo(destination)
	destination.thinOut()
	destination.checkpoint()
	if deleted := s.takeOver(fold.NewFollower(s, 1)).tenant().rewrite(); deleted != 1 {
		t.Fatalf("%d packs were deleted", deleted)
	}
}

func TestARewriteSparesAPageThatAnotherLanesRootLeadsThrough(t *testing.T) {
	const sectionsPerPage = 128
	s := newStage(t)
	first, second := s.found().tenant(), s.takeOver(fold.NewFollower(s, 1)).tenant()
	first.pack(0)
	first.moveTo(second)
	for range sectionsPerPage - 2 {
		second.pack(0)
	}
	second.thinOut() // this pack has the page that leads to the first lane's
	second.moveTo(first)
	first.moveTo(second)
	second.checkpoint()

	s.takeOver(fold.NewFollower(s, 1)).tenant().rewrite()
	s.successor().tenant().rewrite() // whose sweep fails if the page has gone
}

func TestOneRewriteTakesSeveralSparsePacks(t *testing.T) {
	owner := newStage(t).found().tenant()
	owner.thinOut()
	owner.pack(2)
	owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: busy, Start: 4, KeptFrom: 4}}})
	if deleted := owner.rewrite(); deleted != 2 {
		t.Fatalf("%d packs were deleted", deleted)
	}
}
