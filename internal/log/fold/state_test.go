package fold

import (
	"bytes"
	"testing"

	"driftlog/internal/format"
)

var busy, idle = format.Partition{Topic: 1}, format.Partition{Topic: 2}

func commit(t *testing.T, s *State, segment format.Segment) {
	t.Helper()
	segment.At = s.Next
	if err := s.Apply(&segment); err != nil {
		t.Fatal(err)
	}
}

func eventAt(offset int64, bytes int32) format.Segment {
	sequences := []format.Sequence{{Producer: offset, Count: 1, Offset: offset}}
	return format.Segment{Runs: []format.Run{{Partition: busy, Base: offset, Count: 1, Bytes: bytes, Sequences: sequences}}}
}

// withThreeEvents has room for a fourth in its array of runs.
func withThreeEvents(t *testing.T) *State {
	s := NewState(0)
	if err := s.Open(format.Open{}); err != nil {
		t.Fatal(err)
	}
	commit(t, s, format.Segment{Placement: format.Placement{CatalogSlots: 1, Partitions: []format.Partition{busy, idle}, Version: format.Newest}})
	for offset := range int64(3) {
		commit(t, s, eventAt(offset, 1))
	}
	return s
}

func TestNoSegmentChangesWhatAStateHasShared(t *testing.T) {
	section := format.Ref{Level: format.SectionLevel, Length: 1, End: 2}
	spills := format.Spills{Refs: []format.SpillRef{{Last: 1, Below: 2, Producers: 2}}}
	for name, segment := range map[string]format.Segment{
		"a run":   eventAt(3, 1),
		"a trim":  {Upkeep: format.Upkeep{Trims: []format.Trim{{Partition: busy, Start: 2}}}},
		"a pack":  {Upkeep: format.Upkeep{Packs: []format.PackNotice{{Entries: []format.PackEntry{{Partition: busy, Ref: section}}}}}},
		"a spill": {Upkeep: format.Upkeep{Spills: []format.SpillNotice{{Partition: busy, Spills: spills}}}},
		"a raise": {Upkeep: format.Upkeep{Raise: true}},
		"a drop":  {Placement: format.Placement{CatalogSlots: 2, Dropped: []format.TopicID{busy.Topic}}},
	} {
		whole := withThreeEvents(t)
		first, second := whole.Bare(), whole.Bare()
		before := first.Lend()
		commit(t, whole, segment)
		if commit(t, second, segment); !bytes.Equal(first.Lend(), before) {
			t.Errorf("%s has changed a state that did not fold it", name)
		}
		if !bytes.Equal(second.Lend(), whole.Bare().Lend()) {
			t.Errorf("%s folds to two different states", name)
		}
		entries := 0
		for _, p := range whole.AllHeld() {
			entries += p.Producers.Len()
		}
		if whole.ProducerEntries() != entries {
			t.Errorf("after %s it counts %d producers of %d", name, whole.ProducerEntries(), entries)
		}
	}
}

func TestTwoStatesShareAnIdlePartitionAndAppendToNoCommonArray(t *testing.T) {
	whole := withThreeEvents(t)
	bare := whole.Bare()
	commit(t, whole, eventAt(3, 7))
	commit(t, bare, eventAt(3, 8))
	if got := whole.Partition(busy).Runs[3].Bytes; got != 7 {
		t.Errorf("its run has %d bytes", got)
	}
	if whole.Partition(idle) != bare.Partition(idle) {
		t.Error("the idle partition was copied")
	}
}

func TestAWideCargoLeavesInSeveralParcels(t *testing.T) {
	s, cargo := withThreeEvents(t), Cargo{}
	for index := range int32(maxParcelPartitions + 5) {
		cargo.Partitions = append(cargo.Partitions, format.Partition{Topic: 3, Index: index})
	}
	commit(t, s, format.Segment{Placement: format.Placement{CatalogSlots: 2, Partitions: cargo.Partitions}})
	if first, rest, _ := s.FirstParcel(cargo, 3<<20); len(first.Partitions) != maxParcelPartitions || len(rest.Partitions) != 5 {
		t.Errorf("the first has %d partitions, and leaves %d", len(first.Partitions), len(rest.Partitions))
	}
}
