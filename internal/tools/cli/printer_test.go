package cli

import (
	"strings"
	"testing"
)

func TestNoCellMakesARowOrActsOnATerminal(t *testing.T) {
	for cell, want := range map[string]string{
		"ledger": "ledger", `kassa å "1"`: `kassa å "1"`, `"already\nquoted"`: `"already\nquoted"`,
		"a\nfraud": `"a\nfraud"`, "a\tb": `"a\tb"`, "\x1b[2K\r": `"\x1b[2K\r"`, "\x9b2K": `"\x9b2K"`, "a\u202eb": `"a\u202eb"`,
	} {
		var table strings.Builder
		WriteTable(&table, "GROUP\tLAG", []string{cell}, func(name string) []any { return []any{name, 7} })
		if got := table.String(); got != "GROUP\tLAG\n"+want+"\t7\n" {
			t.Errorf("%q makes the table %q", cell, got)
		}
	}
}
