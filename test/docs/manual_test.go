package docs

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// namedCommits are the builds that a user may be upgrading from, and those that figures were measured on.
var namedCommits = []string{"e8c7b86", "7108f58", "5b3c11be", "5d572859", "b3a6dea9", "854446d", "7c342519"}

var hexWord = regexp.MustCompile(`\b((?:[Cc]ommit )?(?:[0-9a-f]{40}|[0-9a-f]{7,12}))\b`)

func manual(t *testing.T) map[string]string {
	return filesWhere(t, func(name string) bool {
		return path.Ext(name) == ".md" && (path.Dir(name) == "." || path.Dir(name) == "docs")
	})
}

// The manual says what holds now. What happened at which commit belongs in the journal.
func TestTheManualNamesOnlyCommitsThatAReaderNeeds(t *testing.T) {
	for name, text := range manual(t) {
		for _, commit := range commitsIn(text) {
			if !slices.Contains(namedCommits, commit) {
				t.Errorf("%s names the commit %s", name, commit)
			}
		}
	}
}

func TestCommitsAreToldFromNumbersAndWords(t *testing.T) {
	got := commitsIn("At 4149cb2, commit 8396291 and `5b3c11be`, 1048588 bytes were defaced.")
	if want := []string{"4149cb2", "8396291", "5b3c11be"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func commitsIn(text string) (commits []string) {
	for _, word := range matches(hexWord, text) {
		word, called := strings.CutPrefix(strings.ToLower(word), "commit ")
		if called || strings.ContainsAny(word, "abcdef") && strings.ContainsAny(word, "0123456789") {
			commits = append(commits, word)
		}
	}
	return commits
}
