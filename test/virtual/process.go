package virtual

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	// childVariable names the test that a process was started for. Set it by hand to run that test under a debugger or a profiler.
	childVariable = "DRIFTLOG_VIRTUAL_TEST"
	// seedVariable is read by the runtime that test/virtual/seeded makes. By hand it is the test's name, "@" and the seed.
	seedVariable = "DRIFTLOG_RUNTIME_SEED"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the seed of each test's first run; with -count, later runs take the next ones")
	seedCount = flag.Uint64("seeds", 0, "how many seeds to give each test that draws its faults, if not its own few")
	twice     = flag.Bool("twice", false, "run each seed twice, and fail if the two runs differ")

	// hasSeededRuntime is set by a file of the overlay.
	hasSeededRuntime bool
	runsOf           sync.Map // an *atomic.Uint64 for each test's name
)

func nextSeed(t *testing.T) uint64 {
	runs, _ := runsOf.LoadOrStore(t.Name(), new(atomic.Uint64))
	return *firstSeed + runs.(*atomic.Uint64).Add(1) - 1
}

func runInChild(t *testing.T, seed uint64, twice bool) {
	t.Helper()
	replay := "It had no seed. To look for one that fails: " + command(t, "RUNS=100")
	if hasSeededRuntime {
		replay = "To repeat it exactly: " + command(t, fmt.Sprint("SEED=", seed))
	}
	output, err := outputOfChild(t, seed)
	if err != nil || testing.Verbose() {
		fmt.Fprint(t.Output(), output)
	}
	switch {
	case err != nil:
		t.Errorf("the test's process: %v. %s", err, replay)
	case !strings.Contains(output, "--- PASS: "+t.Name()):
		t.Error("the test's process did not run it")
	case twice && hasSeededRuntime:
		again, _ := outputOfChild(t, seed) // a failure is a difference
		if first, second := firstDifference(output, again); first != second {
			t.Errorf("seed %d gave two runs, which part here:\n%s%s", seed, first, second)
		}
	}
}

func patternOf(t *testing.T) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
}

func command(t *testing.T, seeds string) string {
	return fmt.Sprintf("make test-virtual %s RUN='%s'", seeds, strings.ReplaceAll(patternOf(t), "'", "."))
}

func outputOfChild(t *testing.T, seed uint64) (string, error) {
	args := []string{"-test.v", "-test.run", patternOf(t), "-seed", fmt.Sprint(seed)}
	if deadline, has := t.Deadline(); has {
		args = append(args, "-test.timeout", (time.Until(deadline) * 9 / 10).String()) // its stacks are the ones that matter
	}
	child, temporary := exec.Command(os.Args[0], args...), t.TempDir()
	// Nodes size some queues by GOMAXPROCS, so it is the same on every machine. Two runs of a seed would draw the same temporary names.
	child.Env = append(os.Environ(), childVariable+"="+t.Name(), "GOMAXPROCS=1", "TMPDIR="+temporary)
	if hasSeededRuntime {
		child.Env = append(child.Env, fmt.Sprint(seedVariable, "=", t.Name(), "@", seed))
	}
	output, err := child.CombinedOutput()
	return strings.ReplaceAll(string(output), temporary, "$TMPDIR"), err
}

var realDuration = regexp.MustCompile(`(?m)^( *--- .*) \(\d+\.\d+s\)$`)

func firstDifference(a, b string) (inA, inB string) {
	lines := func(output string) []string {
		return append(strings.SplitAfter(realDuration.ReplaceAllString(output, "$1"), "\n"), "(the end)\n")
	}
	as, bs := lines(a), lines(b)
	for i := range min(len(as), len(bs)) {
		if as[i] != bs[i] {
			return as[i], bs[i]
		}
	}
	return "", ""
}
