// Package known is the one list of Driftlog's open bugs, and of the tests that are expected to fail because of them.
//
// The list is bugs.txt, worst first, with a line for each bug:
//
//	name | tests | the one symptom | what the README tells a user: what happens, when, and what to do about it
//
// A listed test asserts the right behaviour, as any other does. Where it meets exactly the listed symptom, it calls Shows
// in place of t.Error. So it may pass or show that symptom, and whatever else goes wrong still fails it.
// The fault rig is no Go test: its lines name the make target, and it prints Bug.Shown itself.
// A target that is not in CI excuses nothing: it puts the bug's name beside the miss, with Beside.
package known

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"testing"
)

//go:embed bugs.txt
var list string

// A Bug is one line of the list.
type Bug struct {
	Name string
	// Tests are the top-level tests that may show the symptom, or "make TARGET". The list parts them with commas.
	Tests   []string
	Symptom string
	Issue   string
}

// All returns the open bugs, worst first.
func All() (bugs []Bug) {
	for line := range strings.Lines(list) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		fields := strings.Split(line, " | ")
		if len(fields) != 4 {
			panic("bugs.txt: this line does not have four fields: " + line)
		}
		bugs = append(bugs, Bug{fields[0], strings.Split(fields[1], ", "), fields[2], fields[3]})
	}
	return bugs
}

// Find returns the open bug of that name. A bug that has left the list excuses nothing.
func Find(name string) (_ Bug, open bool) {
	for _, bug := range All() {
		if bug.Name == name {
			return bug, true
		}
	}
	return Bug{}, false
}

// Shown is the line that reports the bug's symptom, with what was seen of it.
func (b Bug) Shown(seen string) string {
	return fmt.Sprintf("expected failure %s (%s): %s", b.Name, b.Symptom, seen)
}

// Beside adds to a miss the name of the bug that has such misses, while that is open.
func Beside(miss, name string) string {
	if _, open := Find(name); !open {
		return miss
	}
	return miss + " [see the open bug " + name + "]"
}

// Shows reports that a test has met the named bug's symptom. It fails the test unless the list has that test for that bug.
func Shows(t testing.TB, name, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	test, _, _ := strings.Cut(t.Name(), "/")
	bug, open := Find(name)
	if !open || !slices.Contains(bug.Tests, test) {
		t.Errorf("%s (and test/known/bugs.txt does not list %s for %s)", seen, test, name)
		return
	}
	fmt.Println(bug.Shown(t.Name() + ": " + seen)) // t.Log would be hidden, since the test passes
}
