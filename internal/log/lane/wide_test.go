package lane

import (
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/test/known"
	"driftlog/test/weight"
)

const widePartitions, chargedBytes = 3000, 400

// foundBusy has many partitions, each with one batch.
func (s *stage) foundBusy() *actor {
	a, placement := s.found(), format.Placement{CatalogSlots: 2}
	for index := range int32(widePartitions) {
		placement.Partitions = append(placement.Partitions, format.Partition{Topic: payments.Topic + 1, Index: index})
	}
	a.Place(placement)
	a.flush()
	for _, p := range placement.Partitions {
		a.sendTo(p, 7, 0, 0, 1)
	}
	a.flush()
	return a
}

// A node that starts cold can hold a lane three times: as its owner, as a replica, and while it lends that to a peer.
func TestANodesCopiesOfAPartitionFitWhatTheCatalogChargesForIt(t *testing.T) {
	state := newStage(t).found().State()
	if bytes := weight.Of(state.Held(payments), state.Bare().Held(payments), state.Bare().Held(payments)); bytes > chargedBytes {
		known.Shows(t, "index-roots", "they take %d bytes while it is empty", bytes)
	}
}

func TestABusyPartitionFitsWhatTheCatalogChargesForIt(t *testing.T) {
	owner := newStage(t).foundBusy()
	if bytes := weight.Of(owner.State(), owner.cursors) / widePartitions; bytes > chargedBytes {
		known.Shows(t, "index-roots", "it takes %d bytes, and its index more", bytes)
	}
}

func TestAnOwnerKeepsLittleOfAPartitionOnceItsBatchesAreCommitted(t *testing.T) {
	owner := newStage(t).foundBusy()
	if bytes := (weight.Of(owner.State(), owner.cursors) - weight.Of(owner.State())) / widePartitions; bytes > 400 {
		t.Errorf("a cursor takes %d bytes", bytes)
	}
}

// A wide lane decodes its root anew for each reader.
func TestAReadWentByARootThatHasOnlyBeenDecodedAgain(t *testing.T) {
	root := &format.Root{Refs: []format.Ref{{Level: format.SectionLevel, Length: 1, End: 1}}}
	kept := root.Keep(widePartitions)
	read := Read{root: kept.Root()}
	if !read.WentBy(&fold.Sighting{Root: kept.Root()}) {
		t.Error("its damage would never be reported")
	}
	if root.Refs[0].Pack.Number++; read.WentBy(&fold.Sighting{Root: root}) {
		t.Error("a pack that has been replaced would be called damaged")
	}
}
