package known

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const (
	root   = "../.."
	readme = root + "/README.md"
)

var rewrite = flag.Bool("rewrite-readme", false, "write the README's known issues from bugs.txt")

// knownIssues matches the README's list, from after its heading and one paragraph up to the next heading.
var knownIssues = regexp.MustCompile(`(?s)\n## Known issues\n\n.*?\n\n(.*?)\n## `)

func TestTheReadmeHasTheSameKnownIssues(t *testing.T) {
	var want strings.Builder
	for _, bug := range All() {
		fmt.Fprintf(&want, "- %s (`%s`)\n", bug.Issue, bug.Name)
	}
	page, err := os.ReadFile(readme)
	at := knownIssues.FindSubmatchIndex(page)
	switch {
	case at == nil:
		t.Fatal("the README has no known issues:", err)
	case *rewrite:
		if err := os.WriteFile(readme, fmt.Appendf(nil, "%s%s%s", page[:at[2]], &want, page[at[3]:]), 0o644); err != nil {
			t.Fatal(err)
		}
	case string(page[at[2]:at[3]]) != want.String():
		t.Error("the README's known issues are not those of bugs.txt: run go test ./test/known -rewrite-readme")
	}
}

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
		for _, test := range bug.Tests {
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

func TestOnlyAListedTestIsExcusedAndOnlyForItsBug(t *testing.T) {
	defer func(was string) { list = was }(list)
	list = "an-example | TestListed | its symptom | its issue\n"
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
