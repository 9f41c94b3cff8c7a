package sim

import (
	"crypto/sha256"
	"fmt"
	"io"
	"sync"
	"testing"
)

// There is one run with compacted topics for every compactionShare seeds.
const compactionShare = 5

func TestCompactionKeepsEachKeysLastValueThroughFaults(t *testing.T) {
	if *traceTo != "" {
		writeTrace(t, func(trace io.Writer) error {
			_, err := RunCompaction(*firstSeed, trace)
			return err
		})
		return
	}
	var mu sync.Mutex
	times, inSeeds := CompactionCoverage{}, CompactionCoverage{}
	eachSeed(t, max(1, *seeds/compactionShare), func(seed uint64) error {
		reached, err := RunCompaction(seed, nil)
		mu.Lock()
		defer mu.Unlock()
		for path, count := range reached {
			times[path] += count
			inSeeds[path]++
		}
		if err != nil {
			return fmt.Errorf("%w\n\twith SIM_TEST=LastValue", err)
		}
		return nil
	})
	if t.Failed() {
		return
	}
	for _, path := range CompactionPaths {
		t.Logf("%9d times in %6d seeds: %s", times[path], inSeeds[path], path)
		if times[path] == 0 && *seeds >= seedsToReachAll {
			t.Errorf("no seed reached this path: %s", path)
		}
	}
}

func TestOneSeedGivesOneTraceOfCompaction(t *testing.T) {
	hashOfTrace := func(seed uint64) string {
		hash := sha256.New()
		_, _ = RunCompaction(seed, hash)
		return string(hash.Sum(nil))
	}
	eachSeed(t, max(minReplays, *seeds/compactionShare/replayShare), func(seed uint64) error {
		if first, second := hashOfTrace(seed), hashOfTrace(seed); first != second {
			return fmt.Errorf("seed %d gave two traces: something depends on map order, a real clock or global randomness", seed)
		}
		return nil
	})
}
