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
	"sync"
	"testing"
)

// maxSeeds is what `make sim` runs. A mutant's run ends at its first failure, whichever seed that is.
const maxSeeds = "10000"

// Most mutants die in their first few seeds, and every seed that has begun is finished. So only one that outlives those gets all the cores.
const firstSeeds, seedsAtOnce = "100", "4"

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

// TestEveryMutantIsCaught prints the table in README.md.
func TestEveryMutantIsCaught(t *testing.T) {
	var all []mutant
	var simulations []string
	changed := changedFiles(t)
	for _, s := range suites {
		for _, m := range s.mutants {
			if *since == "" || slices.Contains(changed, "internal/"+m.file) {
				all, simulations = append(all, m), append(simulations, s.simulation)
			}
		}
	}
	rows := make([]string, len(all))
	t.Cleanup(func() {
		fmt.Print("| the mistake | first seed | the simulator says | the first unit test that fails |\n|---|--:|---|---|\n", strings.Join(rows, ""))
	})
	twins := make([]*twin, len(all))
	for i, m := range all {
		twins[i] = m.twin(t, i+1)
	}
	shared := newBuild(t, together(t, slices.DeleteFunc(slices.Clone(twins), func(twin *twin) bool { return twin == nil })))
	for i, m := range all {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			sound, mutated := program{shared, 0}, program{shared, i + 1}
			if twins[i] == nil {
				path, content := m.apply(t)
				mutated = program{newBuild(t, map[string]string{path: content}), 0}
			}
			test := m.firstFailingTest(t, mutated, sound)
			if test == "" {
				t.Error("no unit test catches it")
			}
			if simulations[i] == "" {
				rows[i] = fmt.Sprintf("| %s | | | `%s` |\n", m.name, test)
				return
			}
			seed, verdict := firstFailure(mutated.test(t, "./test/sim", simulations[i], "-test.cpu", seedsAtOnce, "-seeds", firstSeeds, "-failures", "1"))
			if verdict == "" {
				seed, verdict = firstFailure(mutated.test(t, "./test/sim", simulations[i], "-seeds", maxSeeds, "-failures", "1"))
			}
			if verdict == "" {
				t.Errorf("none of %s seeds catches it", maxSeeds)
			} else if _, anyway := firstFailure(sound.test(t, "./test/sim", simulations[i], "-first", strconv.Itoa(seed), "-seeds", "1")); anyway != "" {
				t.Errorf("no earlier seed catches it, and seed %d fails without it too: %s", seed, anyway)
			}
			rows[i] = fmt.Sprintf("| %s | %d | %s | `%s` |\n", m.name, seed, verdict, test)
		})
	}
}

// A build is the tree with some files replaced. It compiles a package's tests once, when they are first wanted.
type build struct {
	folder, overlay string
	compiled        sync.Map // a func() error for each package
}

func newBuild(t *testing.T, files map[string]string) *build {
	folder := t.TempDir()
	write := func(name string, content []byte) string {
		if err := os.WriteFile(filepath.Join(folder, name), content, 0o644); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(folder, name)
	}
	replace := map[string]string{}
	for original, content := range files {
		replace[original] = write(fmt.Sprint(len(replace), "-", filepath.Base(original)), []byte(content))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	return &build{folder: folder, overlay: write("overlay.json", overlay)}
}

// testsOf fails the test if a mutant does not compile, since it has then shown nothing.
func (b *build) testsOf(t *testing.T, pkg string) (binary string) {
	binary = filepath.Join(b.folder, strings.ReplaceAll(pkg, "/", "-"))
	compile, _ := b.compiled.LoadOrStore(pkg, sync.OnceValue(func() error {
		command := exec.Command("go", "test", "-c", "-o", binary, "-overlay", b.overlay, "-vet", "off")
		if pkg == virtualTests {
			command.Args = append(command.Args, "-tags", "synctests")
		}
		command.Args, command.Dir = append(command.Args, pkg), root
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %v\n%s", command, err, output)
		}
		return nil
	}))
	if err := compile.(func() error)(); err != nil {
		t.Fatal(err)
	}
	return binary
}

// A program is a build, and the number of the twin that is active in it, or 0.
type program struct {
	*build
	twin int
}

// test returns what the tests print.
func (p program) test(t *testing.T, pkg, tests string, args ...string) string {
	command := exec.CommandContext(t.Context(), p.testsOf(t, pkg), append([]string{"-test.timeout", "1h", "-test.run", tests}, args...)...)
	command.Dir, command.Env = filepath.Join(root, pkg), append(os.Environ(), fmt.Sprint(mutantVariable, "=", p.twin))
	output, err := command.CombinedOutput()
	if err != nil && !failedTest.Match(output) && !strings.Contains("\n"+string(output), "\npanic: ") {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return string(output)
}

// firstFailingTest builds and runs nothing past that test. It begins with the one that last caught the mutant, and then with the mutated package.
func (m mutant) firstFailingTest(t *testing.T, mutated, sound program) string {
	packages, first, tests := slices.Clone(unitTests), m.firstPackage(), ""
	if m.caughtBy != "" {
		packages, tests = []string{first}, "^"+m.caughtBy+"$"
	} else if i := slices.Index(packages, first); i > 0 {
		packages = slices.Insert(slices.Delete(packages, i, i+1), 0, first)
	}
	try := func(name, tests string) string {
		match := failedTest.FindStringSubmatch(mutated.test(t, name, tests, "-test.failfast"))
		if match == nil {
			return ""
		}
		// This asks only whether the test can pass in this build and on this busy machine. Other targets ask that it always does.
		for range 3 {
			if !failedTest.MatchString(sound.test(t, name, "^"+match[1]+"$")) {
				return match[1]
			}
		}
		t.Fatalf("%s fails without it too", match[1])
		return ""
	}
	if last := m.lastCaughtBy(t); last != "" && m.caughtBy == "" {
		if i := slices.IndexFunc(packages, func(name string) bool { return hasTest(name, last) }); i >= 0 && try(packages[i], "^"+last+"$") != "" {
			return last
		}
	}
	for _, name := range packages {
		if test := try(name, tests); test != "" {
			return test
		}
	}
	return ""
}

// lastCaughtBy is the unit test in the mutant's row of the documented table, if it has one. That only saves a search, so it may be out of date.
func (m mutant) lastCaughtBy(t *testing.T) string {
	page, err := os.ReadFile(filepath.Join(root, "test", "mutants", "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	if row := regexp.MustCompile(`(?m)^\| ` + regexp.QuoteMeta(m.name) + ` \|.*\| .(Test\w+). \|$`).FindSubmatch(page); row != nil {
		return string(row[1])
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
