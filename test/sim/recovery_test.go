package sim

import (
	"fmt"
	"sync"
	"testing"
)

// There is one run whose bucket is copied for every recoveryShare seeds, and each path is reached by recoveriesToReachAll.
const recoveryShare, recoveriesToReachAll = 100, 100

func TestALaggingCopyRecoversToAWholeState(t *testing.T) {
	var mu sync.Mutex
	times, runs := RecoveryCoverage{}, max(2, *seeds/recoveryShare)
	eachSeed(t, runs, func(seed uint64) error {
		reached, err := RunRecovery(seed, false)
		mu.Lock()
		defer mu.Unlock()
		for path, count := range reached {
			times[path] += count
		}
		if err != nil {
			return fmt.Errorf("%w\n\twith SIM_TEST=LaggingCopy", err)
		}
		return nil
	})
	// A refusal is never wrong, but a recovery that refused all would be of no use. About one copy in 100 is, and they come by the run.
	if t.Logf("%9d times: %s", times[copyRefused], copyRefused); times[copyRefused] > CopiesPerSeed+times[copiesMade]/25 {
		t.Errorf("%d copies are refused, and %d recovered", times[copyRefused], times[copiesMade])
	}
	for _, path := range RecoveryPaths {
		if t.Logf("%9d times: %s", times[path], path); times[path] == 0 && runs >= recoveriesToReachAll && !t.Failed() {
			t.Errorf("no seed reached this path: %s", path)
		}
	}
}
