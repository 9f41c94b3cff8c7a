package fold

import (
	"slices"
	"sync"
	"testing"

	"driftlog/internal/format"
)

// The tables pass through one buffer, which a table that is most of them keeps.
func TestNoTableInACheckpointOverwritesAnother(t *testing.T) {
	for _, sizes := range [][]int64{{9, 2, 1}, {2, 9, 1}, {1, 2, 9}, {3, 3, 3}} {
		state := NewState(0)
		for i, size := range sizes {
			p := &Partition{PartitionState: &format.PartitionState{Partition: format.Partition{Topic: 1, Index: int32(i)}}}
			for offset := range size {
				p.Producers.Record(format.Sequence{Producer: 100*int64(i) + offset, Count: 1, Offset: offset}, 0)
			}
			state.partitions[p.Partition] = p
		}
		state.sortPartitions()
		root, entries := state.checkpoint(), state.ProducerEntries()
		_, err := writeProducers(t.Context(), nil, format.Bounds{RootProducers: entries}, new(sync.Mutex), state, root, entries, PartSeries{})
		if err != nil || len(root.Producers) != len(sizes) {
			t.Fatalf("of tables of %v, it has %d: %v", sizes, len(root.Producers), err)
		}
		for _, got := range root.Producers {
			if want := state.Held(got.Partition).Producers.Since(got.Partition, 0); !slices.Equal(got.Producers, want.Producers) {
				t.Errorf("of tables of %v, that of %v has other producers", sizes, got.Partition)
			}
		}
	}
}
