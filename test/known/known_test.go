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
	root = "../.."
	page = root + "/docs/known-issues.md"

	readme, readmeHeading = root + "/README.md", "## Known issues\n"
)

const pageOpening = `# Known issues

<!-- Generated from test/known/bugs by "go test ./test/known -rewrite-page". -->

These bugs are open, worst first. Each has a test that is expected to fail, or a longer run outside CI that shows it.
Its file in [test/known/bugs](../test/known/bugs) names those.
`

var rewrite = flag.Bool("rewrite-page", false, "write the page of known issues, and the README's list, from bugs/")

var sections = []struct {
	harm  Harm
	title string
}{{Data, "Lost, repeated or reordered data"}, {Answer, "Wrong answers"}, {Access, "Access"}, {Service, "Stalls, errors and limits"}}

func TestThePageHasTheSameKnownIssues(t *testing.T) {
	want := pageOpening
	for _, section := range sections {
		want += "\n## " + section.title + "\n"
		for _, bug := range All() {
			if bug.Harm == section.harm {
				want += fmt.Sprintf("\n### %s\n\n%s\n", bug.Name, bug.Issue)
			}
		}
	}
	wantFile(t, page, want)
}

func TestTheReadmeEndsWithALineForEachKnownIssue(t *testing.T) {
	text, err := os.ReadFile(readme)
	if err != nil {
		t.Fatal(err)
	}
	want, _, _ := strings.Cut(string(text), readmeHeading)
	want += readmeHeading + "\nThese bugs are open, worst first. Each name leads to when it happens, and what to do about it.\n"
	for _, section := range sections {
		want += "\n**" + section.title + "**\n\n"
		for _, bug := range All() {
			if bug.Harm == section.harm {
				want += fmt.Sprintf("- [%s](docs/known-issues.md#%[1]s): %s\n", bug.Name, firstSentence(bug.Issue))
			}
		}
	}
	wantFile(t, readme, want)
}

var markup, sentence = regexp.MustCompile(`\*\*|\[|\]\([^)]*\)`), regexp.MustCompile(`^.*?\.(\s|$)`)

func firstSentence(markdown string) string {
	return strings.TrimSpace(sentence.FindString(markup.ReplaceAllString(markdown, "")))
}

func wantFile(t *testing.T, name, want string) {
	t.Helper()
	if *rewrite {
		if err := os.WriteFile(name, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(name); string(got) != want {
		t.Error(name, "is out of date: run go test ./test/known -rewrite-page", err)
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
