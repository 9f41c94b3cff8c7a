// Package known is the one list of Driftlog's open bugs, and of the tests that are expected to fail because of them.
//
// Each bug has a file, bugs/RANK-NAME.txt, and the worst has the lowest rank:
//
//	Harm: data, answer, access or service
//	Tests: the tests that may show it, parted by commas
//	Symptom: the one symptom
//	Door: only if a door ends it, the tests that show so (the slow ones when they are given -door)
//	Whose: only if the fault is a client's or a store's own, a sentence on whose, and on whether Apache Kafka was tried
//
//	For a user: what happens, when, and what to do about it. docs/known-issues.md has the first sentence,
//	and the last one too unless the bug is a stall of Driftlog's own.
//	The first must stand alone, since the README may have it by itself, and the last says what to do.
//
// A listed test asserts the right behaviour, as any other does. Where it meets exactly the listed symptom, it calls Shows
// in place of t.Error. So it may pass or show that symptom, and whatever else goes wrong still fails it.
// A test that meets the symptom in every run also calls Expect, so that it fails once the bug has been cured and is still listed.
// The fault rig is no Go test: its lines name the make target, and it prints Bug.Shown itself.
// A target that is not in CI excuses nothing: it puts the bug's name beside the miss, with Beside.
package known

import (
	"embed"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

//go:embed bugs
var files embed.FS

var bugs = mustRead(files)

// Harm is the worst that a bug can do.
type Harm string

const (
	// Data is lost, repeated or reordered.
	Data Harm = "data"
	// An Answer is wrong, though what is stored is whole.
	Answer Harm = "answer"
	// Access is given to someone who should not have it.
	Access Harm = "access"
	// Service is late or refused, or a node passes a limit.
	Service Harm = "service"
)

// A Bug is one file of the list.
type Bug struct {
	Name string
	Harm Harm
	// Tests are the top-level tests that may show the symptom, or "make TARGET".
	Tests   []string
	Symptom string
	// Door is as Tests, and empty unless only direct clients meet the bug. No test excuses it through a door.
	Door []string
	// Whose is empty for a fault of Driftlog's. Otherwise it says whose the fault is, and how that is known.
	Whose string
	// Issue is Markdown, with links from docs/.
	Issue string

	path string
}

var (
	bugPath = regexp.MustCompile(`^bugs/\d{3}-(.+)\.txt$`)
	bugText = regexp.MustCompile(`^Harm: (data|answer|access|service)\nTests: (.+)\nSymptom: (.+)\n(?:Door: (.+)\n)?(?:Whose: (.+)\n)?\n((?s).+)\n$`)
)

func mustRead(files fs.FS) (bugs []Bug) {
	paths, _ := fs.Glob(files, "bugs/*") // the pattern is sound
	for _, path := range paths {
		text, err := fs.ReadFile(files, path)
		name, fields := bugPath.FindStringSubmatch(path), bugText.FindStringSubmatch(string(text))
		if err != nil || name == nil || fields == nil {
			panic("test/known/" + path + " is not named or laid out as known.go says")
		}
		bug := Bug{Name: name[1], Harm: Harm(fields[1]), Tests: strings.Split(fields[2], ", "), Symptom: fields[3], Whose: fields[5], Issue: fields[6], path: path}
		if fields[4] != "" {
			bug.Door = strings.Split(fields[4], ", ")
		}
		bugs = append(bugs, bug)
	}
	return bugs
}

// All returns the open bugs, worst first.
func All() []Bug { return slices.Clone(bugs) }

// Find returns the open bug of that name. A bug that has left the list excuses nothing.
func Find(name string) (_ Bug, open bool) {
	for _, bug := range bugs {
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
		t.Errorf("%s (and test/known/bugs does not list %s for %s)", seen, test, name)
		return
	}
	shown.Store(showing{t, name}, true)
	fmt.Println(bug.Shown(t.Name() + ": " + seen)) // t.Log would be hidden, since the test passes
}

type showing struct {
	test testing.TB
	bug  string
}

var shown sync.Map

// Expect fails a test that ends without having shown the named bug.
func Expect(t testing.TB, name string) {
	t.Cleanup(func() {
		if _, was := shown.LoadAndDelete(showing{t, name}); !was && !t.Failed() {
			t.Errorf("the symptom of %s has gone: if the bug is cured, take it off test/known/bugs, and let this test assert the cure", name)
		}
	})
}
