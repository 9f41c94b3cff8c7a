package batch_test

import (
	"fmt"
	"testing"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

func TestEachCodecsLevelReachesItsEncoder(t *testing.T) {
	var values [][]byte
	for i := range 2000 {
		values = append(values, fmt.Appendf(nil, `{"merchant":"shop-%d","till":"number-%d","status":"authorised"}`, i*i%97, i*i*i%89))
	}
	for codec, extremes := range map[batch.Codec][2]int32{batch.Gzip: {1, 9}, batch.LZ4: {9, 17}, batch.Zstd: {-1 << 17, 22}} {
		var sizes [2]int
		for i, level := range extremes {
			var levels batch.Levels
			levels[codec] = level
			b, err := batch.Recompress(batchtest.Of(values...), codec, levels, noLimit)
			if err == nil {
				_, _, err = batch.Validate(b, noLimit)
			}
			if sizes[i] = len(b); err != nil {
				t.Errorf("codec %d at level %d: %v", codec, level, err)
			}
		}
		if sizes[1] == sizes[0] { // a higher level is not smaller for all data
			t.Errorf("codec %d at levels %v makes %v bytes", codec, extremes, sizes)
		}
	}
}
