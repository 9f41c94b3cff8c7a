package known

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const root = "../.."

func TestEachOpenBugHasATestThatCanShowIt(t *testing.T) {
	var sources strings.Builder
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != root && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case strings.HasSuffix(path, ".go") || entry.Name() == "Makefile":
			text, err := os.ReadFile(path)
			sources.Write(text)
			return err
		case filepath.Dir(path) == filepath.Join(root, "test/cases"): // a script is named for its bug
			fmt.Fprintf(&sources, "%q", strings.ReplaceAll(strings.TrimSuffix(entry.Name(), ".py"), "_", "-"))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{}
	for _, bug := range All() {
		if listed[bug.Name] || !strings.Contains(sources.String(), `"`+bug.Name+`"`) {
			t.Errorf("%s is listed twice, or no test names it", bug.Name)
		}
		listed[bug.Name] = true
		for _, test := range slices.Concat(bug.Tests, bug.Door) {
			declaration := "\nfunc " + test + "("
			if target, isTarget := strings.CutPrefix(test, "make "); isTarget {
				declaration = "\n.PHONY: " + target + "\n"
			}
			if !strings.Contains(sources.String(), declaration) {
				t.Errorf("%s lists %s, which does not exist", bug.Name, test)
			}
		}
	}
}

// A failures stands for a test, and counts what would fail it.
type failures struct {
	testing.TB
	name  string
	count int
}

func (f *failures) Name() string          { return f.name }
func (f *failures) Errorf(string, ...any) { f.count++ }

func TestAnExpectedFailureThatDoesNotComeFailsItsTest(t *testing.T) {
	defer func(was []Bug) { bugs = was }(bugs)
	bugs = []Bug{{Name: "an-example", Tests: []string{"TestListed"}}}
	for shows, want := range map[bool]int{true: 0, false: 1} {
		f := &failures{name: "TestListed"}
		t.Run("", func(t *testing.T) {
			f.TB = t
			if Expect(f, "an-example"); shows {
				Shows(f, "an-example", "seen")
			}
		})
		if f.count != want {
			t.Errorf("with the symptom shown %v, the test fails %d times", shows, f.count)
		}
	}
}

func TestOnlyAListedTestIsExcusedAndOnlyForItsBug(t *testing.T) {
	defer func(was []Bug) { bugs = was }(bugs)
	bugs = []Bug{{Name: "an-example", Tests: []string{"TestListed"}}}
	for _, c := range []struct {
		test, bug string
		failures  int
	}{{"TestListed/a_case", "an-example", 0}, {"TestUnlisted", "an-example", 1}, {"TestListed", "one-that-was-fixed", 1}} {
		f := &failures{TB: t, name: c.test}
		if Shows(f, c.bug, "seen"); f.count != c.failures {
			t.Errorf("%s fails %d times for %s", c.test, f.count, c.bug)
		}
	}
}
