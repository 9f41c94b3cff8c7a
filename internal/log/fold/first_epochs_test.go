package fold

import (
	"reflect"
	"testing"

	"driftlog/internal/format"
)

// A build that knows no first epochs decodes an adoption, and must come to the same state.
func TestFirstEpochsAreStoredAndFoldedAsAnAdoption(t *testing.T) {
	plain, remade := format.Partition{Topic: 1}, format.Partition{Topic: 2}
	at := format.Position{Epoch: 3, Slot: 7}
	placed := &format.Segment{Lane: 1, At: at, Placement: format.Placement{CatalogSlots: 5}}
	placed.Placement.Add(plain, 0)
	adopted := *placed
	placed.Placement.Add(remade, 40_000)
	adopted.Upkeep.Adoptions = []format.Adoption{{From: format.LaneSlot{Lane: 1, At: at}, Parcel: format.Parcel{
		Partitions: []format.MovedPartition{{State: format.PartitionState{Partition: remade, PlacedIn: format.NoEpoch}, LeaderEpoch: 39_999}},
	}}}
	if !reflect.DeepEqual(placed.Head(), adopted.Head()) {
		t.Fatal("the two are stored differently")
	}
	decoded, err := format.DecodeSegment(placed.Head())
	if err != nil || !reflect.DeepEqual(decoded.Placement, placed.Placement) || len(decoded.Upkeep.Adoptions) > 0 {
		t.Fatalf("it is decoded as %+v: %v", decoded, err)
	}
	var states []*State
	for _, segment := range []*format.Segment{decoded, &adopted} {
		state := NewState(1)
		state.Next = at
		if err := state.apply(segment); err != nil || state.LeaderEpoch(plain) != 3 || state.LeaderEpoch(remade) != 40_000 {
			t.Fatalf("it folds to %+v: %v", state.Holdings(), err)
		}
		states = append(states, state)
	}
	if !reflect.DeepEqual(states[0], states[1]) {
		t.Error("the two fold differently")
	}
}
