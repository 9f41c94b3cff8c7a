package sim

import (
	"fmt"
	"io"
	"testing"
)

// There is one such run for every unservedShare seeds.
const unservedShare = 100

func TestAnUnservedObjectIsNeverTakenForMissing(t *testing.T) {
	if *traceTo != "" {
		writeTrace(t, func(trace io.Writer) error { return RunUnserved(*firstSeed, trace) })
		return
	}
	eachSeed(t, max(minReplays, *seeds/unservedShare), func(seed uint64) error {
		if err := RunUnserved(seed, nil); err != nil {
			return fmt.Errorf("%w\n\twith SIM_TEST=Unserved", err)
		}
		return nil
	})
}
