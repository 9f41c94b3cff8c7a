// Package docs holds the manual to its rules, and keeps every file from pointing at a page, test or target that is not there.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

var (
	link          = regexp.MustCompile(`\]\(([^()\s]+)\)`)
	heading       = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInAnchors  = regexp.MustCompile(`[^\p{L}\p{N} _-]`)
	citedTest     = regexp.MustCompile(`\b((?:Test|Benchmark|Fuzz)[A-Z]\w+)`)
	declaredTest  = regexp.MustCompile(`(?m)^func ((?:Test|Benchmark|Fuzz)\w+)\(`)
	citedTarget   = regexp.MustCompile("(?m)(?:`|^)make ([a-z][a-z0-9-]*)(?:`| +[A-Z#]|$)")
	definedTarget = regexp.MustCompile(`(?m)^\.PHONY: (\S+)`)
	sourceFile    = regexp.MustCompile(`^(Makefile$|deploy/|scripts/|spec/.*\.pml$)|\.(go|yaml|java|py|js|html|sh)$`)
	citedPage     = regexp.MustCompile(`(?:^|[^\w/])((?:(?:docs|journal|spec|test|deploy|examples|internal)/[\w/-]+|ARCHITECTURE|CHANGELOG|CONTRIBUTING)\.md(?:#[\w-]+)?)`)
)

func TestRelativeLinksLeadSomewhere(t *testing.T) {
	pages := filesEndingIn(t, ".md")
	check := func(name, text, page string) {
		for _, target := range matches(link, text) {
			if strings.HasPrefix(target, "#") {
				target = path.Base(page) + target
			}
			if !strings.Contains(target, "://") {
				wantTarget(t, pages, name, path.Join(path.Dir(page), target))
			}
		}
	}
	for name, text := range pages {
		check(name, text, name)
	}
	for name, text := range filesEndingIn(t, ".txt") {
		if path.Dir(name) == "test/known/bugs" {
			check(name, text, "docs/known-issues.md")
		}
	}
}

// Comments, help texts, log lines, alerts and the chart name pages from the repository's root.
func TestPagesThatOtherFilesCiteExist(t *testing.T) {
	pages := filesEndingIn(t, ".md")
	for name, text := range filesWhere(t, sourceFile.MatchString) {
		for _, target := range matches(citedPage, text) {
			wantTarget(t, pages, name, target)
		}
	}
}

func wantTarget(t *testing.T, pages map[string]string, from, target string) {
	t.Helper()
	file, anchor, _ := strings.Cut(target, "#")
	if _, err := fs.Stat(repository, file); err != nil {
		t.Errorf("%s links to %s, which does not exist", from, target)
	} else if anchor != "" && !slices.Contains(anchors(pages[file]), anchor) {
		t.Errorf("%s links to %s, which has no such heading", from, target)
	}
}

func TestCitedTestsExist(t *testing.T) {
	wantDefined(t, citedTest, declaredTest, "_test.go")
}

func TestCitedMakeTargetsExist(t *testing.T) {
	wantDefined(t, citedTarget, definedTarget, "Makefile")
}

// wantDefined checks each name that a page cites against those in the files with a suffix.
func wantDefined(t *testing.T, citation, definition *regexp.Regexp, suffix string) {
	t.Helper()
	var defined []string
	for _, text := range filesEndingIn(t, suffix) {
		defined = append(defined, matches(definition, text)...)
	}
	for name, text := range filesEndingIn(t, ".md") {
		for _, cited := range matches(citation, text) {
			if !slices.Contains(defined, cited) {
				t.Errorf("%s cites %s, which does not exist", name, cited)
			}
		}
	}
}

// anchors are made from headings as GitHub makes them.
func anchors(page string) []string {
	all := matches(heading, page)
	for i, title := range all {
		all[i] = strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(link.ReplaceAllString(title, "")), ""), " ", "-")
	}
	return all
}

// matches returns what the pattern's one group matched, each time.
func matches(pattern *regexp.Regexp, text string) (all []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		all = append(all, match[1])
	}
	return all
}

func filesEndingIn(t *testing.T, suffix string) map[string]string {
	t.Helper()
	return filesWhere(t, func(name string) bool { return strings.HasSuffix(name, suffix) })
}

// filesWhere maps names to texts. It leaves out the folders where other people's software is installed.
func filesWhere(t *testing.T, wanted func(name string) bool) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules" || name == "driftlog-data"):
			return fs.SkipDir
		case entry.Type().IsRegular() && wanted(name):
			text, err := fs.ReadFile(repository, name)
			files[name] = string(text)
			return err
		}
		return nil
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d files: %v", len(files), err)
	}
	return files
}
