package format

import (
	"errors"
	"reflect"
	"testing"
)

func TestBasesSurviveEncodingWhereverARootGoes(t *testing.T) {
	ref := func(base, end int64) Ref {
		return Ref{Level: SectionLevel, Pack: PackID{1, 2, end}, Length: 9, Base: base, End: end}
	}
	base := Base{Version: 3, End: 20, Refs: []Ref{ref(0, 12), ref(10, 20)}, Notes: []Note{{5, 1000}, {20, 0}}}
	root := &Root{Partition: Partition{1, 2}, Refs: []Ref{ref(18, 30)}, Base: base, Rewrites: 2}
	parcel := Parcel{Partitions: []MovedPartition{{}, {Root: root}}}
	segment := &Segment{Upkeep: Upkeep{
		Bases: []BaseNotice{{root.Partition, base}}, Copies: []*Root{root}, Release: &Release{Parcel: parcel}, Adoptions: []Adoption{{Parcel: parcel}},
	}}
	if got, err := DecodeSegment(segment.Head()); err != nil || !reflect.DeepEqual(got, segment) {
		t.Errorf("got %+v, %v", got, err)
	}
	checkpoint := &Checkpoint{History: History{Roots: []*KeptRoot{new(Root).Keep(2), root.Keep(2)}}}
	if got, err := DecodeCheckpoint(checkpoint.Encode()); err != nil || !reflect.DeepEqual(got.History, checkpoint.History) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, object := range [][]byte{segment.Head(), checkpoint.Encode(), SparseHint()} {
		if err := Oldest.Check(object); !errors.Is(err, ErrNotRaised) {
			t.Errorf("release 0.1 would be given an object of kind %d: %v", object[5], err)
		}
	}
}

func TestABaseIsCommittedNoLaterThanItsPackIsAnnounced(t *testing.T) {
	u := Upkeep{Bases: []BaseNotice{{Base: Base{Version: 1}}}, Packs: []PackNotice{{Pack: PackID{1, 2, 3}}}}
	if shares, err := u.Divide(u.HeadBytes() - 1); err != nil || len(shares) != 2 || len(shares[0].Bases) != 1 {
		t.Errorf("got %+v, %v", shares, err)
	}
}
