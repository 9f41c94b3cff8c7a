package mutants

import (
	"os"
	"path/filepath"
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
		t.Fatalf("%q no longer applies: %s has %q %d times. Make the same mistake in the new code, in test/mutants/mutants.go.", m.name, m.file, m.text, n)
	}
	return path, strings.Replace(string(source), m.text, m.with, 1)
}

func TestEveryMutantStillApplies(t *testing.T) {
	for _, s := range suites {
		for _, m := range s.mutants {
			m.apply(t)
		}
	}
}
