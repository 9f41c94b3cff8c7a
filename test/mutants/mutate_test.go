package mutants

import (
	"cmp"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const root = "../.."

// apply returns the absolute path of the mutant's file, and its content with the edit made.
func (m mutant) apply(t *testing.T) (path, mutated string) {
	t.Helper()
	path, err := filepath.Abs(filepath.Join(root, "internal", m.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if n := strings.Count(string(source), m.text); n != 1 {
		t.Fatalf("%q no longer applies: %s has %q %d times. Make the same mistake in the new code, in test/mutants.", m.name, m.file, m.text, n)
	}
	return path, strings.Replace(string(source), m.text, m.with, 1)
}

func (m mutant) firstPackage() string { return cmp.Or(m.likeliest, "./internal/"+path.Dir(m.file)) }

func hasTest(pkg, test string) bool {
	files, _ := filepath.Glob(filepath.Join(root, pkg, "*_test.go")) // the pattern is sound
	return slices.ContainsFunc(files, func(name string) bool {
		source, err := os.ReadFile(name)
		return err == nil && strings.Contains(string(source), "\nfunc "+test+"(")
	})
}

func TestTheTestThatAMutantNamesIsInItsPackage(t *testing.T) {
	for _, m := range slices.Concat(lossMutants, virtualMutants, mergingMutants) {
		if !hasTest(m.firstPackage(), m.caughtBy) {
			t.Errorf("%q is caught by %q, which %s does not have", m.name, m.caughtBy, m.firstPackage())
		}
	}
}

func TestEveryMutantStillApplies(t *testing.T) {
	for _, s := range suites {
		for _, m := range s.mutants {
			m.apply(t)
		}
	}
}
