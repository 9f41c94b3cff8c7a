//go:build mutants

package mutants

import (
	"encoding/json"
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

const (
	// maxSeeds is what `make sim` runs. A mutant's run ends at its first failure.
	maxSeeds = "10000"
	// maxTestsNamed keeps a row of the table short.
	maxTestsNamed = 2
)

// unitTests are the quick ones of the packages that are mutated.
var unitTests = []string{"./internal/chain", "./internal/lane", "./internal/forward", "./internal/feed", "./internal/archive", "./internal/catalog", "./test/history"}

var (
	failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	failedSeed = regexp.MustCompile(`seed (\d+), at [^:]+: ([^:\n]+)`)
)

// TestEveryMutantIsCaught prints the table in docs/testing.md.
func TestEveryMutantIsCaught(t *testing.T) {
	table := "| the mistake | first seed | the simulator says | unit tests that fail |\n|---|--:|---|---|\n"
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			overlay := m.overlay(t)
			tests := failingTests(goTest(t, overlay, unitTests...))
			seed, verdict := firstFailure(goTest(t, overlay, "./test/sim", "-run", "Promises", "-seeds", maxSeeds, "-failures", "1"))
			if tests == "" {
				t.Error("no unit test catches it")
			}
			if verdict == "" {
				t.Errorf("none of %s seeds catches it", maxSeeds)
			}
			table += fmt.Sprintf("| %s | %d | %s | %s |\n", m.name, seed, verdict, tests)
		})
	}
	fmt.Print(table)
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
	command := exec.CommandContext(t.Context(), "go", append([]string{"test", "-overlay", overlay, "-vet", "off", "-timeout", "1h"}, args...)...)
	command.Dir = root
	output, err := command.CombinedOutput()
	if err != nil && !failedTest.Match(output) && !strings.Contains(string(output), "\npanic: ") {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return string(output)
}

func failingTests(output string) string {
	var names []string
	for _, match := range failedTest.FindAllStringSubmatch(output, -1) {
		names = append(names, "`"+match[1]+"`")
	}
	slices.Sort(names)
	if more := len(names) - maxTestsNamed; more > 0 {
		names = append(names[:maxTestsNamed], fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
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
