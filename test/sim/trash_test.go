package sim

import (
	"fmt"
	"io"
	"sync"
	"testing"
)

// There is one run with a trash for every trashShare seeds, and each path is reached by trashRunsToReachAll.
const trashShare, trashRunsToReachAll = 25, 200

func TestATopicComesBackWholeFromTheTrash(t *testing.T) {
	if *traceTo != "" {
		writeTrace(t, func(trace io.Writer) error {
			_, err := RunTrash(*firstSeed, trace)
			return err
		})
		return
	}
	var mu sync.Mutex
	times, runs := TrashCoverage{}, max(4, *seeds/trashShare)
	eachSeed(t, runs, func(seed uint64) error {
		reached, err := RunTrash(seed, nil)
		mu.Lock()
		defer mu.Unlock()
		for path, count := range reached {
			times[path] += count
		}
		if err != nil {
			return fmt.Errorf("%w\n\twith SIM_TEST=FromTheTrash", err)
		}
		return nil
	})
	for _, path := range TrashPaths {
		if t.Logf("%9d times: %s", times[path], path); times[path] == 0 && runs >= trashRunsToReachAll && !t.Failed() {
			t.Errorf("no seed reached this path: %s", path)
		}
	}
}

func TestARecoveryKeepsWhatIsInTheTrash(t *testing.T) {
	eachSeed(t, max(1, *seeds/recoveryShare/5), func(seed uint64) error {
		_, err := RunRecovery(seed, true)
		return err
	})
}
