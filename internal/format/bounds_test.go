package format

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"
)

func TestWhatCouldNotBeReadBackFailsTheCheck(t *testing.T) {
	for _, s := range samples {
		if err := DefaultBounds.Check([][]byte{s.object}); err != nil {
			t.Errorf("%T: %v", s.value, err)
		}
	}
	overflowed := &Checkpoint{Partitions: []*PartitionState{{Runs: []StoredRun{{From: math.MinInt32}}}}}
	mebibyte := make([]byte, 1<<20)
	for name, parts := range map[string][][]byte{
		"a body":           {sampleSegment.Head(), make([]byte, MaxBodyBytes+1)},
		"a head":           {(&Segment{ShardRecords: slices.Repeat([]ShardRecord{{Value: mebibyte}}, MaxHeadBytes>>20)}).Head()},
		"a pack":           append([][]byte{new(Pack).Head()}, slices.Repeat([][]byte{mebibyte}, 2048)...),
		"runs of 2 GiB":    {(&Segment{Runs: []Run{{Bytes: 1 << 30}, {Bytes: 1 << 30}}}).Head()},
		"an offset":        {(&Segment{Runs: []Run{{Base: 1 << 62}}}).Head()},
		"a place in a run": {overflowed.Encode()},
		"an epoch":         {Open{Epoch: math.MaxInt32}.Encode()},
		"a lane":           {(&CatalogSlot{Lanes: MaxLanes + 1}).Encode()},
		"a leader epoch":   {Heartbeat{Statement: &Statement{Claims: []Claim{{Holdings: &Holdings{Partitions: []HeldPartition{{LeaderEpoch: -1}}}}}}}.Encode()},
	} {
		if err := DefaultBounds.Check(parts); !errors.Is(err, ErrTooLarge) && !errors.Is(err, ErrDamaged) {
			t.Errorf("%s that is too large gives %v", name, err)
		}
	}
}

func TestTheLargestValuesTakeNoMoreOfAHeadThanIsSetAside(t *testing.T) {
	const most = math.MaxInt64 / 2
	segment := &Segment{Lane: MaxLanes, At: Position{math.MaxInt32 - 1, most}, Committed: most, ClockMillis: most, Date: Date{math.MinInt64, most}}
	const lists, lengthBytes = 10, 4
	bare := len(segment.Head())
	if bare+lists*lengthBytes > bareHeadBytes {
		t.Errorf("a bare head has %d bytes", bare)
	}
	segment.Runs = []Run{{
		Partition: Partition{math.MaxInt32, math.MaxInt32}, Base: most / 2, Count: most, MaxTimestamp: math.MinInt64, Bytes: MaxBodyBytes,
		Sequences: []Sequence{{math.MaxInt64, math.MaxInt16, math.MaxInt32, math.MaxInt32, 1, most}},
	}}
	if added := len(segment.Head()) - bare; added+lengthBytes > BatchHeadBytes {
		t.Errorf("a batch adds %d bytes", added)
	}
	parcel := Parcel{Partitions: []MovedPartition{{State: PartitionState{Spills: Spills{Refs: make([]SpillRef, 3)}}}}}
	adoption := Upkeep{Adoptions: []Adoption{{From: LaneSlot{segment.Lane, segment.At}, Parcel: parcel}}}
	if added := adoption.HeadBytes() - parcel.Bytes(); added > DefaultBounds.HeadRoom()-DefaultBounds.ParcelRoom() {
		t.Errorf("an adoption adds %d bytes to its parcel", added)
	}
}

func TestDividedUpkeepKeepsEveryRecordAndTheirOrder(t *testing.T) {
	const room = 60
	whole := Upkeep{Release: &Release{To: 1}, Swept: true}
	for i := range 40 {
		whole.SetAside, whole.Packs = append(whole.SetAside, Position{Slot: Slot(i)}), append(whole.Packs, PackNotice{Pack: PackID{Number: int64(i)}})
		whole.Trims, whole.LetGo = append(whole.Trims, Trim{Start: int64(i)}), append(whole.LetGo, Trim{Start: int64(i)})
	}
	shares, err := whole.Divide(room)
	var joined Upkeep
	for _, u := range shares {
		if u.HeadBytes() > room || joined.Release != nil || len(joined.Packs) > 0 && len(u.SetAside) > 0 || len(joined.Trims) > 0 && len(u.Packs) > 0 {
			t.Fatalf("%+v is too large, or comes too late", u)
		}
		u.SetAside, u.Packs = append(joined.SetAside, u.SetAside...), append(joined.Packs, u.Packs...)
		u.Trims, u.LetGo = append(joined.Trims, u.Trims...), append(joined.LetGo, u.LetGo...)
		joined = u
	}
	if err != nil || !reflect.DeepEqual(joined, whole) {
		t.Fatalf("got %+v, %v", joined, err)
	}
	whole.Packs[7].Entries = make([]PackEntry, room)
	if _, err := whole.Divide(room); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("a notice that is too large gives %v", err)
	}
}

// BenchmarkCheck is for a busy lane's segment: 1,000 batches in 128 partitions.
func BenchmarkCheck(b *testing.B) {
	sequences := slices.Repeat([]Sequence{{Producer: 1 << 30, First: 1 << 20, Count: 4}}, 8)
	parts := [][]byte{(&Segment{Runs: slices.Repeat([]Run{{Count: 32, Bytes: 1 << 15, Sequences: sequences}}, 128)}).Head()}
	for b.Loop() {
		if err := DefaultBounds.Check(parts); err != nil {
			b.Fatal(err)
		}
	}
}
