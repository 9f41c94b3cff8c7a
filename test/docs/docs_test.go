// Package docs keeps the Markdown files from pointing at things that are not there.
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
)

func TestRelativeLinksLeadSomewhere(t *testing.T) {
	pages := filesEndingIn(t, ".md")
	for name, text := range pages {
		for _, target := range matches(link, text) {
			if strings.Contains(target, "://") {
				continue
			}
			file, anchor, _ := strings.Cut(target, "#")
			if file == "" {
				file = path.Base(name)
			}
			file = path.Join(path.Dir(name), file)
			if _, err := fs.Stat(repository, file); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, target)
			} else if anchor != "" && !slices.Contains(anchors(pages[file]), anchor) {
				t.Errorf("%s links to %s, which has no such heading", name, target)
			}
		}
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
		if strings.HasPrefix(name, "journal/set-aside/") { // which describes another tree
			continue
		}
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
		all[i] = strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(title), ""), " ", "-")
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

// filesEndingIn maps names to texts. It leaves out hidden folders, where other people's software is installed.
func filesEndingIn(t *testing.T, suffix string) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (strings.HasPrefix(entry.Name(), ".") || name == "driftlog-data"):
			return fs.SkipDir
		case strings.HasSuffix(name, suffix):
			text, err := fs.ReadFile(repository, name)
			files[name] = string(text)
			return err
		}
		return nil
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d files that end in %s: %v", len(files), suffix, err)
	}
	return files
}
