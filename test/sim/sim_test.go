package sim

import (
	"bufio"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"driftlog/test/known"
)

var (
	seeds       = flag.Uint64("seeds", 24, "how many seeds to run")
	firstSeed   = flag.Uint64("first", 1, "the first seed")
	traceTo     = flag.String("trace", "", "write the first seed's trace to this file")
	maxFailures = flag.Int64("failures", 5, "stop after so many seeds have failed")
	safetyOnly  = flag.Bool("safety-only", false, "only report a seed that ends for lack of progress")
)

const (
	// seedsToReachAll is how many seeds must between them reach every rare path. The rarest is in one of 700.
	seedsToReachAll = 10_000
	// One seed in replayShare is run twice.
	replayShare = 100
	minReplays  = 3
	// No more than plannedSeeds are run without failures.
	plannedSeeds = 300
	// Worlds share the pools of the code under test, and through what they once took from those keep one another
	// from being collected. So after seedsAtAStretch all of them are left to end.
	seedsAtAStretch = 500
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // a world is small, and makes garbage fast
	m.Run()
}

var noProgress = regexp.MustCompile(`^seed \d+, at [^:]+: no progress: `)

// lacksProgress reports whether a run missed a bound on time. Any other failure counts as one of safety.
func lacksProgress(err error) bool { return err != nil && noProgress.MatchString(err.Error()) }

// eachSeed runs seeds on every core, until they are done or too many have failed.
func eachSeed(t *testing.T, count uint64, run func(seed uint64) error) {
	var failures atomic.Int64
	for from := uint64(0); from < count; from += seedsAtAStretch {
		var started atomic.Uint64
		var workers sync.WaitGroup
		next, end := func() uint64 { return from + started.Add(1) - 1 }, min(from+seedsAtAStretch, count)
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() {
				for i := next(); i < end && failures.Load() < *maxFailures; i = next() {
					if err := run(*firstSeed + i); *safetyOnly && lacksProgress(err) {
						t.Logf("%v\n\tfor its trace: make sim-trace SEED=%d", known.Beside(err.Error(), "stalled-seeds"), *firstSeed+i)
					} else if err != nil {
						failures.Add(1)
						t.Errorf("%v\n\tfor its trace: make sim-trace SEED=%d", err, *firstSeed+i)
					}
				}
			})
		}
		workers.Wait()
	}
}

func TestPromisesHoldThroughFaults(t *testing.T) {
	if *traceTo != "" {
		writeTrace(t, func(trace io.Writer) error {
			_, err := Run(*firstSeed, trace)
			return err
		})
		return
	}
	var mu sync.Mutex
	var times, inSeeds Coverage
	eachSeed(t, *seeds, func(seed uint64) error {
		reached, err := Run(seed, nil)
		mu.Lock()
		defer mu.Unlock()
		for path, count := range reached {
			times[path] += count
			inSeeds[path] += min(1, count)
		}
		return err
	})
	if t.Failed() {
		return
	}
	for path, name := range PathNames {
		t.Logf("%9d times in %6d seeds: %s", times[path], inSeeds[path], name)
		if times[path] == 0 && *seeds >= seedsToReachAll {
			t.Errorf("no seed reached this path: %s", name)
		}
	}
}

func TestAPlannedChangeLeavesNoBatchInDoubt(t *testing.T) {
	if *traceTo != "" {
		writeTrace(t, func(trace io.Writer) error { return RunPlanned(*firstSeed, trace) })
		return
	}
	eachSeed(t, min(*seeds, plannedSeeds), func(seed uint64) error {
		if err := RunPlanned(seed, nil); err != nil {
			return fmt.Errorf("%w\n\twith SIM_TEST=Planned", err)
		}
		return nil
	})
}

func writeTrace(t *testing.T, run func(io.Writer) error) {
	file, err := os.Create(*traceTo)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	trace := bufio.NewWriter(file)
	defer trace.Flush()
	if err := run(trace); err != nil {
		t.Error(err)
	}
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	hashOfTrace := func(seed uint64) string {
		hash := sha256.New()
		_, _ = Run(seed, hash) // a failure is part of the trace
		return string(hash.Sum(nil))
	}
	eachSeed(t, max(minReplays, *seeds/replayShare), func(seed uint64) error {
		if first, second := hashOfTrace(seed), hashOfTrace(seed); first != second {
			return fmt.Errorf("seed %d gave two traces: something depends on map order, a real clock or global randomness", seed)
		}
		return nil
	})
}

func TestOverloadMovesNoLaneAndNoClient(t *testing.T) { testFloods(t, false, Link, Processor) }

func TestOverloadOfEveryLinkMovesNoLane(t *testing.T) { testFloods(t, true, Link) }

func testFloods(t *testing.T, everyNode bool, limits ...Limit) {
	for _, limit := range limits {
		for _, times := range []float64{2, 5} {
			t.Run(fmt.Sprintf("%v/%v", limit, times), func(t *testing.T) {
				if *traceTo != "" {
					writeTrace(t, func(trace io.Writer) error { return Flood(limit, times, everyNode, *firstSeed, trace) })
					return
				}
				eachSeed(t, max(minReplays, *seeds/replayShare), func(seed uint64) error { return Flood(limit, times, everyNode, seed, nil) })
			})
		}
	}
}
