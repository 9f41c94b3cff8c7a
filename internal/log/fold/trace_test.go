package fold

import (
	"testing"

	"driftlog/internal/format"
)

func TestATraceTakesNoAdoptedReleaseForATopicThatOnlyItsNewLaneHasInTheTrash(t *testing.T) {
	source, destination := NewState(0), NewState(1)
	for _, s := range []*State{source, destination} {
		if err := s.Open(format.Open{Lane: s.Lane}); err != nil {
			t.Fatal(err)
		}
	}
	commit(t, source, format.Segment{Placement: format.Placement{CatalogSlots: 1, Partitions: []format.Partition{busy}}})
	moved := format.MovedPartition{State: *source.Partition(busy)}
	parcel := format.Parcel{Partitions: []format.MovedPartition{moved}}
	release := Release{format.LaneSlot{At: source.Next}, map[format.Partition]format.MovedPartition{busy: moved}}
	commit(t, source, format.Segment{Upkeep: format.Upkeep{Release: &format.Release{To: 1, Parcel: parcel}}})

	for i, step := range []struct {
		format.Segment
		found bool
		end   int64
	}{
		{format.Segment{Upkeep: format.Upkeep{Adoptions: []format.Adoption{{From: release.At, Parcel: parcel}}}}, true, 0},
		{eventAt(0, 1), true, 1},
		{format.Segment{Placement: format.Placement{CatalogSlots: 2, Trash: format.Trash{busy.Topic}}}, false, 0},
		{format.Segment{Placement: format.Placement{CatalogSlots: 3}}, true, 1},
	} {
		step.Lane = destination.Lane
		commit(t, destination, step.Segment)
		got, found := Trace(source.Lane, NoOffset, func(id format.LaneID) (Trail, bool) {
			if id == source.Lane {
				return source.Trail(busy, Unpacked{}, release), true
			}
			return destination.Trail(busy, Unpacked{}, Release{}), true
		})
		if found != step.found || got.End != step.end {
			t.Errorf("after step %d: found is %v, with an end of %d", i, found, got.End)
		}
	}
}
