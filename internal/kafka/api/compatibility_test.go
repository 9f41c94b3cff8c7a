package api

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

const compatibilityPage = "../../../docs/compatibility.md"

var rewritePage = flag.Bool("rewrite-page", false, "rewrite the table of APIs in "+compatibilityPage)

var generatedPart = regexp.MustCompile(`(?s)<!-- generated -->\n.*<!-- end of generated -->\n`)

func TestCompatibilityPageListsTheServedAPIs(t *testing.T) {
	page, err := os.ReadFile(compatibilityPage)
	if err != nil {
		t.Fatal(err)
	}
	want := "<!-- generated -->\n" + describeAPIs(servedAPIs()) + "<!-- end of generated -->\n"
	if *rewritePage {
		page = generatedPart.ReplaceAllLiteral(page, []byte(want))
		if err := os.WriteFile(compatibilityPage, page, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if string(generatedPart.Find(page)) != want {
		t.Error("docs/compatibility.md is out of date: run `go test ./internal/kafka/api -run Compatibility -rewrite-page`")
	}
}

func describeAPIs(apis []api) string {
	slices.SortFunc(apis, func(a, b api) int { return cmp.Compare(a.key, b.key) })
	table := "| API | key | versions |\n|---|---:|---|\n"
	for _, a := range apis {
		table += fmt.Sprintf("| %s | %d | %d to %d |\n", a.key.Name(), a.key, a.minVersion, a.maxVersion)
	}
	var others []string
	for key := range kmsg.Key(kmsg.MaxKey + 1) {
		if key.Request() != nil && !slices.ContainsFunc(apis, func(a api) bool { return a.key == key }) {
			others = append(others, key.Name())
		}
	}
	return table + "\n<details><summary>Every API that is not served</summary>\n\n" + strings.Join(others, ", ") + ".\n\n</details>\n"
}
