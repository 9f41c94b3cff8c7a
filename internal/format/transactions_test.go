package format

import (
	"errors"
	"reflect"
	"testing"
)

func TestPartsAndAbortsAreReadAsWrittenAndNeedTheSecondVersion(t *testing.T) {
	open := []OpenPart{{LeaderEpoch: 1, First: 2, Producer: 1 << 50, Epoch: 3, ID: "ledger"}}
	aborts := []Abort{{Producer: 7, First: 0, Marker: 4}, {Producer: 8, First: 1, Marker: 5}}
	states := []*PartitionState{{}, {Partition: Partition{1, 1}, Parts: Parts{Open: open, Aborts: aborts, AbortsFrom: 3}}}
	section := Ref{Level: SectionLevel, Merges: 3, Length: 1, End: 6, AbortReach: 6}
	for _, s := range []sample{
		sampleOf(&Segment{Runs: []Run{{}, {Opened: open, Markers: []Marker{{7, 3, true}}}}}, (*Segment).Head, DecodeSegment),
		sampleOf(&Segment{Upkeep: Upkeep{Release: &Release{Parcel: Parcel{Partitions: []MovedPartition{{State: *states[1]}}}}}}, (*Segment).Head, DecodeSegment),
		sampleOf(&Checkpoint{Partitions: states}, (*Checkpoint).Encode, DecodeCheckpoint),
		sampleOf(Section{Partition{1, 1}, []Ref{section}}, EncodePage, DecodePage),
	} {
		if got, err := s.decode(s.object); err != nil || !reflect.DeepEqual(got, s.value) {
			t.Errorf("%+v is read as %+v: %v", s.value, got, err)
		}
		if err := Oldest.Check(s.object); !errors.Is(err, ErrNotRaised) {
			t.Errorf("at the first version, %+v gives %v", s.value, err)
		}
	}
}

func TestARunThatOpensOrClosesAPartOutOfTurnIsDamaged(t *testing.T) {
	before := Parts{Open: []OpenPart{{Producer: 7}}}
	for name, run := range map[string]Run{
		"a second part":           {Opened: []OpenPart{{Producer: 7, First: 10}}},
		"a marker with no part":   {Markers: []Marker{{Producer: 8, Offset: 10}}},
		"a marker before its run": {Markers: []Marker{{Producer: 7, Offset: 9}}},
		"a part after its run":    {Opened: []OpenPart{{Producer: 8, First: 12}}},
		"two at one offset":       {Opened: []OpenPart{{Producer: 8, First: 10}}, Markers: []Marker{{Producer: 7, Offset: 10}}},
	} {
		run.Base, run.Count = 10, 2
		if _, err := before.After(&run); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
