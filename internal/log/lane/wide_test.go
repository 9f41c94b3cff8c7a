package lane

import (
	"testing"

	"driftlog/internal/format"
	"driftlog/test/known"
	"driftlog/test/weight"
)

const widePartitions = 3000

func (s *stage) foundWide() *actor {
	a, placement := s.found(), format.Placement{CatalogSlots: 2}
	for index := range int32(widePartitions) {
		placement.Partitions = append(placement.Partitions, format.Partition{Topic: payments.Topic + 1, Index: index})
	}
	a.Place(placement)
	a.flush()
	return a
}

// A node that starts cold can hold a lane three times: as its owner, as a replica, and while it lends that to a peer.
func TestANodesCopiesOfAPartitionFitWhatTheCatalogChargesForIt(t *testing.T) {
	const chargedBytes = 400
	state := newStage(t).foundWide().State()
	if bytes := weight.Of(state, state.Bare(), state.Bare()) / widePartitions; bytes > chargedBytes {
		known.Shows(t, "wide-cold-start", "an empty partition takes %d bytes", bytes)
	}
}

func TestAnOwnerKeepsLittleOfAPartitionOnceItsBatchesAreCommitted(t *testing.T) {
	owner := newStage(t).foundWide()
	for _, p := range owner.State().Partitions() {
		owner.sendTo(p, 7, 0, 0, 1)
	}
	owner.flush()
	if bytes := (weight.Of(owner.State(), owner.cursors) - weight.Of(owner.State())) / widePartitions; bytes > 400 {
		t.Errorf("a cursor takes %d bytes", bytes)
	}
}
