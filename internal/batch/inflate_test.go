package batch

import "testing"

func TestLittleMemoryMeansFewTurnsToDecompressButNeverNone(t *testing.T) {
	defer func(turns chan struct{}) { usualTier.turns = turns }(usualTier.turns)
	defer func() { largeTier.maxBytes = MaxInflatedBytes }()
	for _, memoryBytes := range []int64{0, 2*usualInflatedBytes - 1} {
		if LimitInflation(memoryBytes); cap(usualTier.turns) != 1 {
			t.Errorf("%d turns in %d bytes", cap(usualTier.turns), memoryBytes)
		}
		if largeTier.maxBytes < usualInflatedBytes || largeTier.maxBytes > 4*usualInflatedBytes {
			t.Errorf("a batch may take %d of %d bytes", largeTier.maxBytes, memoryBytes)
		}
	}
}
