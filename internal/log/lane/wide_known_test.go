package lane

import (
	"reflect"
	"testing"

	"driftlog/internal/log/fold"
	"driftlog/test/known"
)

// A node that starts cold can hold a lane three times: as its owner, as a replica, and while it lends that to a peer.
func TestANodesCopiesOfAPartitionFitWhatTheCatalogChargesForIt(t *testing.T) {
	const chargedBytes = 400
	state := newStage(t).found().State()
	copies := map[*fold.Partition]bool{state.Held(payments): true, state.Bare().Held(payments): true, state.Bare().Held(payments): true}
	if bytes := len(copies) * int(reflect.TypeFor[fold.Partition]().Size()); bytes > chargedBytes {
		known.Shows(t, "wide-cold-start", "they take %d bytes while it is empty", bytes)
	}
}
