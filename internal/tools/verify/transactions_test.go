package verify

import (
	"slices"
	"testing"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
)

// aborted is producer 7's transaction of one event, at offsets 0 and 1.
func aborted() []byte {
	draft := batchtest.Draft(batchtest.Events([]byte("event"))...)
	draft.Attributes, draft.ProducerID, draft.ProducerEpoch = 0x10, 7, 0
	marker := batch.Marker(7, 0, false, 0)
	marker.Place(1, 0)
	return slices.Concat(batchtest.Seal(draft), marker)
}

func TestARunsHeaderMustAgreeWithItsMarkers(t *testing.T) {
	opened, closed := []format.OpenPart{{Producer: 7}}, []format.Marker{{Producer: 7, Offset: 1}}
	for i, run := range []format.Run{
		{Opened: opened, Markers: closed},
		{Opened: opened},
		{Opened: opened, Markers: []format.Marker{{Producer: 7, Offset: 1, Commit: true}}},
		{Opened: []format.OpenPart{{Producer: 8}}, Markers: closed},
	} {
		if err := checkParts(&run, aborted()); (err == nil) != (i == 0) {
			t.Errorf("%+v gives %v", run, err)
		}
	}
}

func TestAPackMustListEachAbortThatIsRetainedAndNoOther(t *testing.T) {
	var p pack
	name := format.Partition{Topic: 1}
	if err := p.checkAborts(name, []format.Abort{{Producer: 7, Marker: 1}}, aborted()); err != nil || len(p.unlistedAborts) > 0 {
		t.Fatalf("a sound chunk gives %v and %v", err, p.unlistedAborts)
	}
	if new(pack).checkAborts(name, []format.Abort{{Producer: 8, Marker: 1}}, aborted()) == nil {
		t.Error("an abort with no marker passes")
	}
	if err := p.checkAborts(name, nil, aborted()); err != nil {
		t.Fatal(err)
	}
	for start, want := range []int{1, 1, 0} {
		trail := trail{p: &format.PartitionState{Partition: name, Start: int64(start)}}
		if trail.checkListedAborts(&p, format.Ref{End: 2}); len(trail.suspicions) != want {
			t.Errorf("from offset %d, a marker with no abort gives %v", start, trail.suspicions)
		}
	}
}
