package format

import (
	"errors"
	"reflect"
	"slices"
	"testing"
)

var (
	sampleBody    = []byte("two batches")
	sampleSegment = &Segment{
		Lane: 3, At: Position{2, 1 << 40}, Nonce: Nonce{1}, ClockMillis: 9000,
		Runs: []Run{{
			Partition: Partition{1, 511}, Base: 1 << 33, Count: 4, MaxTimestamp: -1,
			Bytes: int32(len(sampleBody)), Checksum: Checksum(sampleBody),
			Sequences: []Sequence{{Producer: 1 << 50, Epoch: 2, First: 7, Count: 3, Offset: 1<<33 + 1}},
		}},
		ShardRecords: []ShardRecord{{Shard: 63, Key: "k", Value: []byte("v")}},
		Upkeep: Upkeep{
			SetAside:  []Position{{1, 2}},
			Finished:  &LaneSlot{Lane: 1},
			Release:   &Release{To: 2, Parcel: Parcel{Partitions: []MovedPartition{{State: PartitionState{PlacedIn: NoEpoch, AdoptedAt: 6, EpochShift: -3}, Producers: sampleTables[0]}}}},
			Adoptions: []Adoption{{From: LaneSlot{Lane: 4}, Parcel: Parcel{Shards: []ShardState{{Records: map[string][]byte{}}}}}},
			Legacies:  []Legacy{{Partition{1, 2}, 6, []Trail{{1 << 63, 4, -1, true, false}}, 7}},
		},
		Placement: Placement{CatalogSlots: 2, Partitions: []Partition{{2, 0}}, Shards: []Shard{1}, Dropped: []TopicID{1}},
	}
	sampleStandIn = StandIn{LaneSlot{3, sampleSegment.At}, Partition{1, 511}, 1 << 33, 1<<33 + 4, -1}
	sampleTables  = []ProducerTable{{
		Partition: Partition{1, 2},
		Producers: []Producer{{ID: 9, Offset: 20, Counts: [5]Count{{1}, {2}}, Digests: [5]uint32{7, 8}, Back: [4]uint32{2}, NextSequence: 3, SeenSeconds: 4, Epoch: 1, Overflowed: true}},
	}}
)

// A sample is an object, what it was made from, and its decoder.
type sample struct {
	value  any
	object []byte
	decode func([]byte) (any, error)
}

func sampleOf[T any](value T, encode func(T) []byte, decode func([]byte) (T, error)) sample {
	return sample{value, encode(value), func(object []byte) (any, error) { return decode(object) }}
}

var samples = []sample{
	sampleOf(sampleSegment, (*Segment).Head, DecodeSegment),
	sampleOf(Seal{1, Position{2, 3}}, Seal.Encode, DecodeSeal),
	sampleOf(Open{1, 2, 3, 1 << 63, Nonce{4}}, Open.Encode, DecodeOpen),
	sampleOf(&Checkpoint{
		Lane: 1, Next: Position{2, 3}, Owner: 4, CatalogSlots: 5, Parts: 1, Producers: sampleTables, SetAside: []Position{{1, 2}},
		Partitions: []*PartitionState{{
			Partition: Partition{1, 2}, Start: 1, End: 5, PlacedIn: 1, Epochs: []EpochStart{{1, 0}},
			Runs: []StoredRun{{Base: 1, End: 5, MaxTimestamp: 7, Segment: Position{1, 1}, From: 2, Bytes: 3}},
		}},
		Shards: []ShardState{{Shard: 1, Records: map[string][]byte{"a": {1}, "b": {2}}}},
	}, (*Checkpoint).Encode, DecodeCheckpoint),
	sampleOf(&CheckpointPart{1, Position{2, 3}, 4, sampleTables}, (*CheckpointPart).Encode, DecodeCheckpointPart),
	sampleOf(&CatalogSlot{Slot: 1, Lanes: 3, Shards: []LaneID{2}, Changes: []CatalogChange{
		{Action: ChangeAccess, Access: AccessChange{Security: &Security{Passwords: true, TLS: true, SuperUsers: []string{"User:root"}}}},
		{Action: ChangeAccess, Access: AccessChange{
			Stored:  []Credential{{"ledger", 1, 4096, []byte("salt"), []byte("stored"), []byte("server")}},
			Granted: []ACL{{"User:ledger", "*", 2, 3, "payments", 3, 3}},
		}},
		{Action: GrowTopic, Topic: 1, Name: "payments", FirstIndex: 2, Lanes: []LaneID{1}, Overrides: map[string]string{"a": "b"}},
	}}, (*CatalogSlot).Encode, DecodeCatalogSlot),
	sampleOf(&CatalogCheckpoint{
		Slots: 1, Lanes: 2, Shards: []LaneID{1}, LastTopic: 3, PartitionsMade: 4, DeletedBy: []int64{0, 5},
		Topics: []CatalogTopic{{ID: 2, UUID: [16]byte{6}, Name: "payments", Stay: Stay{8, 9}, Lanes: []LaneID{1}, MadeIn: []int64{7}, Overrides: map[string]string{"a": "b"}}},
		Access: AccessChange{Granted: []ACL{{"User:ledger", "*", 2, 3, "payments", 3, 3}}, Security: &Security{Certificates: true}},
	}, (*CatalogCheckpoint).Encode, DecodeCatalogCheckpoint),
	sampleOf(Fragments{1, Position{2, 3}, 4, 5}, Fragments.Encode, DecodeFragments),
	sampleOf(sampleStandIn, StandIn.Encode, DecodeStandIn),
	sampleOf(Cluster{Nonce{1}, [32]byte{2}}, Cluster.Encode, DecodeCluster),
	sampleOf(Heartbeat{Beat: 1, Serving: true, Statement: &Statement{
		ID: 1, Version: 2, Host: "h", Condition: Leaving, Hears: []NodeID{3}, Warm: []LaneID{4},
		Claims: []Claim{{Lane: 1, Epoch: 2, Standby: 3, HandingOver: true, Load: 4, MissedCheckpoints: 5, Second: 6, Holdings: &Holdings{
			Partitions: []HeldPartition{{Partition{1, 2}, 3}}, Shards: 1 << 63, Moves: Moves{&LaneSlot{Lane: 1}, []LaneID{5, 6}, []LaneSlot{{2, Position{3, 4}}}},
		}}},
	}}, Heartbeat.Encode, DecodeHeartbeat),
}

func TestObjectsSurviveEncoding(t *testing.T) {
	for _, s := range samples {
		if got, err := s.decode(s.object); err != nil || !reflect.DeepEqual(got, s.value) {
			t.Errorf("got %+v, %v, want %+v", got, err, s.value)
		}
	}
}

func TestEveryFlippedBitAndEveryTruncationIsNoticed(t *testing.T) {
	whole := sample{sampleSegment, append(sampleSegment.Head(), sampleBody...), func(object []byte) (any, error) {
		return SegmentBody(object, sampleSegment.Lane, sampleSegment.At)
	}}
	for _, s := range append(slices.Clone(samples), whole) {
		for bit := range 8 * len(s.object) {
			flipped := slices.Clone(s.object)
			flipped[bit/8] ^= 1 << (bit % 8)
			for _, damaged := range [][]byte{flipped, s.object[:bit/8]} {
				if _, err := s.decode(damaged); !errors.Is(err, ErrDamaged) {
					t.Fatalf("%T damaged at bit %d: %v", s.value, bit, err)
				}
			}
		}
	}
}

func TestANewerFormatIsRefused(t *testing.T) {
	e := Begin(KindSeal, 0)
	e.Buf[4] = byte(Newest) + 1
	if _, err := DecodeSeal(e.Object()); !errors.Is(err, ErrTooNew) {
		t.Fatal(err)
	}
}

func TestTheNewestCheckpointAndBlockSortFirst(t *testing.T) {
	positions := []Position{{10, 0}, {9, 100}, {9, 99}, {0, 0}}
	var keys []string
	for _, at := range positions {
		keys = append(keys, CheckpointKey(1, at))
		if got, err := ParseCheckpointKey(1, keys[len(keys)-1]); got != at || err != nil {
			t.Errorf("%v came back as %v, %v", at, got, err)
		}
	}
	if block, _ := ParseIDBlockKey(IDBlockKey(10)); !slices.IsSorted(keys) || IDBlockKey(10) > IDBlockKey(9) || block != 10 {
		t.Errorf("out of order: %q, or %q and %q", keys, IDBlockKey(10), IDBlockKey(9))
	}
}

// FuzzObjects gives each decoder any header under a right checksum, which a fuzzer would never find.
func FuzzObjects(f *testing.F) {
	for _, s := range samples {
		f.Add(s.object[EnvelopeBytes:])
	}
	f.Fuzz(func(_ *testing.T, header []byte) {
		for _, s := range samples {
			kind, _, _ := Peek(s.object)
			e := Begin(kind, len(header))
			e.Raw(header)
			s.decode(e.Object())
			s.decode(header)
			SegmentBody(append(e.Object(), sampleBody...), sampleSegment.Lane, sampleSegment.At)
			aside, _ := OpenAside(append(e.Object(), sampleBody...), sampleStandIn.Segment)
			aside.BatchesOf(sampleStandIn)
		}
	})
}
