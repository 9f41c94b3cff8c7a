package lane

import (
	"slices"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

type oneBody []byte

func (b oneBody) Body(format.LaneSlot) []byte { return b }
func (oneBody) Load(fold.Load) error          { return nil }

// BenchmarkRead is a live reader's fetch of 512 partitions, each of which has two new runs.
func BenchmarkRead(b *testing.B) {
	state, reads := fold.NewState(0), make([]Read, 512)
	var placement format.Placement
	for i := range reads {
		reads[i] = Read{Partition: format.Partition{Topic: 1, Index: int32(i)}, LeaderEpoch: AnyLeaderEpoch, Offset: 6, MaxBytes: 1 << 20}
		placement.CatalogSlots, placement.Partitions = 1, append(placement.Partitions, reads[i].Partition)
	}
	body, err := oneBody(header(-1, 0, 0, 1)), state.Open(format.Open{})
	for offset := int64(-1); offset < 8 && err == nil; offset++ {
		segment := &format.Segment{At: state.Next, Placement: placement}
		for i := 0; i < len(reads) && offset >= 0; i++ {
			segment.Runs = append(segment.Runs, format.Run{Partition: reads[i].Partition, Base: offset, Count: 1, Bytes: int32(len(body))})
		}
		placement, err = format.Placement{}, state.Apply(segment)
	}
	if err != nil {
		b.Fatal(err)
	}
	log, memory := NewLog(state), Memory(oneBody(slices.Repeat(body, len(reads))))
	for b.Loop() {
		for i := range reads {
			reads[i].Batches = reads[i].Batches[:0]
		}
		if bytes := log.Read(memory, reads, 1<<30, true); bytes != 2*len(reads)*len(body) {
			b.Fatalf("it read %d bytes", bytes)
		}
	}
}
