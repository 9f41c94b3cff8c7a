package sim

import (
	"crypto/sha256"
	"fmt"
	"io"
	"sync"
	"testing"
)

const (
	// There is one run with transactions for every transactionShare seeds, and transactionsToReachAll must reach every rare path.
	transactionShare       = 4
	transactionsToReachAll = seedsToReachAll / transactionShare
)

func TestTransactionsAreAtomicThroughFaults(t *testing.T) {
	if *traceTo != "" {
		writeTrace(t, func(trace io.Writer) error {
			_, err := RunTransactions(*firstSeed, trace)
			return err
		})
		return
	}
	var mu sync.Mutex
	var times, inSeeds TransactionCoverage
	runs := max(1, *seeds/transactionShare)
	eachSeed(t, runs, func(seed uint64) error {
		reached, err := RunTransactions(seed, nil)
		mu.Lock()
		defer mu.Unlock()
		for path, count := range reached {
			times[path] += count
			inSeeds[path] += min(1, count)
		}
		if err != nil {
			return fmt.Errorf("%w\n\twith SIM_TEST=Atomic", err)
		}
		return nil
	})
	if t.Failed() {
		return
	}
	for path, name := range TransactionPathNames {
		t.Logf("%9d times in %6d seeds: %s", times[path], inSeeds[path], name)
		if times[path] == 0 && runs >= transactionsToReachAll {
			t.Errorf("no seed reached this path: %s", name)
		}
	}
}

func TestOneSeedGivesOneTraceOfTransactions(t *testing.T) {
	hashOfTrace := func(seed uint64) string {
		hash := sha256.New()
		_, _ = RunTransactions(seed, hash)
		return string(hash.Sum(nil))
	}
	eachSeed(t, max(minReplays, *seeds/transactionShare/replayShare), func(seed uint64) error {
		if first, second := hashOfTrace(seed), hashOfTrace(seed); first != second {
			return fmt.Errorf("seed %d gave two traces: something depends on map order, a real clock or global randomness", seed)
		}
		return nil
	})
}
