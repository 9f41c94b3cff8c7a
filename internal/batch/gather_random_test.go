package batch_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"driftlog/internal/batch"
)

// Each pass reads what the last one made, with its gaps, copies and empty batches, and may end a pack after any event.
func TestRepeatedCleaningKeepsTheSurvivorsAndTheTopicsLimit(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var batches []batch.Batch
		var end int64
		var limit int
		for range 8 {
			sizes, largest := make([]int, 1+random.IntN(1<<random.IntN(7))), 1<<random.IntN(11)
			for i := range sizes {
				sizes[i] = random.IntN(largest) - 1
			}
			b := placed(end, batch.Codec(random.IntN(int(batch.Zstd)+1)), sizes...)
			batches, end, limit = append(batches, b), b.NextOffset(), max(limit, len(b))
		}
		for pass := range 4 {
			all, _ := consumed(t, batches...)
			g := batch.Gatherer{MaxBytes: limit}
			var want []string
			var cleaned []batch.Batch
			for _, b := range batches {
				kept := []float64{0, 0.5, 1, 1}[random.IntN(4)]
				_ = b.Each(0, func(r *batch.Record) bool {
					if random.Float64() < kept {
						g.Add(b, r)
						want = append(want, all[0])
					}
					if all = all[1:]; random.IntN(50) == 0 {
						cleaned = append(cleaned, g.Finish()...)
					}
					return true
				})
			}
			batches = append(cleaned, g.Finish()...)
			var next int64
			for _, b := range batches {
				if len(b) > limit && b.Count() > 1 || b.BaseOffset() != next {
					t.Fatalf("seed %d, pass %d: a batch from %d after one up to %d has %d bytes of %d", seed, pass, b.BaseOffset(), next, len(b), limit)
				}
				next = b.NextOffset()
			}
			if got, _ := consumed(t, batches...); !slices.Equal(got, want) {
				t.Fatalf("seed %d, pass %d: %d events of %d are given", seed, pass, len(got), len(want))
			}
		}
	}
}
