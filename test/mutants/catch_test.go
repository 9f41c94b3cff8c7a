//go:build mutants

package mutants

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// maxSeeds is what `make sim` runs. A mutant's run ends at its first failure, whichever seed that is.
const maxSeeds = "10000"

// noOverlay builds the code as it is.
const noOverlay = ""

// unitTests are those of the packages that are mutated, the quickest first.
var unitTests = []string{
	"./internal/log/chain", "./internal/serve/feed", "./internal/serve/replica", "./internal/catalog", "./internal/serve/forward", "./internal/log/lane", "./internal/log/archive", "./test/history",
	"./internal/coordinator/transaction", "./internal/coordinator/group",
}

var (
	failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	failedSeed = regexp.MustCompile(`seed (\d+), at [^:]+: ([^:\n]+)`)
)

var since = flag.String("since", "", "try only the mutants of files that differ from this commit's")

func changedFiles(t *testing.T) []string {
	if *since == "" {
		return nil
	}
	output, err := exec.CommandContext(t.Context(), "git", "-C", root, "diff", "--name-only", "--relative", *since, "--").CombinedOutput()
	if err != nil {
		t.Fatalf("git diff: %v\n%s", err, output)
	}
	return strings.Fields(string(output))
}

// TestEveryMutantIsCaught prints the table in docs/testing.md.
func TestEveryMutantIsCaught(t *testing.T) {
	var all []mutant
	var simulations []string
	for _, s := range suites {
		all, simulations = append(all, s.mutants...), append(simulations, slices.Repeat([]string{s.simulation}, len(s.mutants))...)
	}
	rows := make([]string, len(all))
	t.Cleanup(func() {
		fmt.Print("| the mistake | first seed | the simulator says | the first unit test that fails |\n|---|--:|---|---|\n", strings.Join(rows, ""))
	})
	changed := changedFiles(t)
	for i, m := range all {
		if *since != "" && !slices.Contains(changed, "internal/"+m.file) {
			continue
		}
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlay := m.overlay(t)
			test := m.firstFailingTest(t, overlay)
			if test == "" {
				t.Error("no unit test catches it")
			}
			if simulations[i] == "" {
				rows[i] = fmt.Sprintf("| %s | | | `%s` |\n", m.name, test)
				return
			}
			seed, verdict := firstFailure(goTest(t, overlay, "./test/sim", "-run", simulations[i], "-seeds", maxSeeds, "-failures", "1"))
			if verdict == "" {
				t.Errorf("none of %s seeds catches it", maxSeeds)
			} else if _, anyway := firstFailure(goTest(t, noOverlay, "./test/sim", "-run", simulations[i], "-first", strconv.Itoa(seed), "-seeds", "1")); anyway != "" {
				t.Errorf("no earlier seed catches it, and seed %d fails without it too: %s", seed, anyway)
			}
			rows[i] = fmt.Sprintf("| %s | %d | %s | `%s` |\n", m.name, seed, verdict, test)
		})
	}
}

// overlay returns the path of a file for go's -overlay.
func (m mutant) overlay(t *testing.T) string {
	dir := t.TempDir()
	write := func(name string, content []byte) string {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o644); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	original, mutated := m.apply(t)
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{original: write("mutant.go", []byte(mutated))}})
	if err != nil {
		t.Fatal(err)
	}
	return write("overlay.json", overlay)
}

// goTest returns what the tests print. A mutant that does not compile has shown nothing.
func goTest(t *testing.T, overlay string, args ...string) string {
	if slices.Contains(args, virtualTests) {
		args = append([]string{"-tags", "synctests"}, args...)
	}
	command := exec.CommandContext(t.Context(), "go", append([]string{"test", "-overlay", overlay, "-vet", "off", "-timeout", "1h"}, args...)...)
	command.Dir = root
	output, err := command.CombinedOutput()
	if err != nil && !failedTest.Match(output) && !strings.Contains(string(output), "\npanic: ") {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return string(output)
}

// firstFailingTest builds and runs nothing past that test. It begins with the mutated package, as the likeliest.
func (m mutant) firstFailingTest(t *testing.T, overlay string) string {
	packages, mutated, tests := slices.Clone(unitTests), m.firstPackage(), ""
	if m.caughtBy != "" {
		packages, tests = []string{mutated}, "^"+m.caughtBy+"$"
	} else if i := slices.Index(packages, mutated); i > 0 {
		packages = slices.Insert(slices.Delete(packages, i, i+1), 0, mutated)
	}
	for _, name := range packages {
		if match := failedTest.FindStringSubmatch(goTest(t, overlay, "-failfast", "-run="+tests, name)); match != nil {
			return match[1]
		}
	}
	return ""
}

// firstFailure is the same on any machine, because seeds start in order and all that start are finished.
func firstFailure(output string) (first int, verdict string) {
	for _, match := range failedSeed.FindAllStringSubmatch(output, -1) {
		if seed, _ := strconv.Atoi(match[1]); verdict == "" || seed < first {
			first, verdict = seed, match[2]
		}
	}
	return first, verdict
}
