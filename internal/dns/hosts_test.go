package dns

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestTheHostsFileIsReadAnewEachTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hosts")
	for text, want := range map[string][]string{
		"127.0.0.2 other nodes\n::1\tNodes # two\n":               {"127.0.0.2", "::1"},
		"# 127.0.0.2 nodes\n127.0.0.3 nodes\nnodes\nwhat nodes\n": {"127.0.0.3"},
		"127.0.0.2 nodes2 # nodes\n":                              nil,
	} {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		if got := inHostsFile(path, "nodes"); !slices.Equal(got, want) {
			t.Errorf("found %q in %q", got, text)
		}
	}
}
