package generated

import (
	"os"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestAStalePageFailsUntilItIsRewritten(t *testing.T) {
	t.Chdir(t.TempDir())
	pageWith := func(text string) string { return "above\n" + opening + "\n" + text + "\n\n" + closing + "below\n" }
	for name, content := range map[string]string{"go.mod": "", "page.md": pageWith("old"), "unmarked.md": "new"} {
		if err := os.WriteFile(name, []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	for _, step := range []struct {
		page, rewrite, want string
		fails               bool
	}{
		{"page.md", "", pageWith("old"), true},
		{"page.md", "1", pageWith("new"), false},
		{"page.md", "", pageWith("new"), false},
		{"unmarked.md", "1", "new", true},
	} {
		t.Setenv("REWRITE_DOCS", step.rewrite)
		test := &recorder{TB: t}
		Check(test, step.page, "new")
		if got, _ := os.ReadFile(step.page); string(got) != step.want || test.failed != step.fails {
			t.Errorf("%+v: failed is %v, and the page is %q", step, test.failed, got)
		}
	}
}
