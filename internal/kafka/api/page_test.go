package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/docs/generated"
)

func TestTheAPIsPageIsCurrent(t *testing.T) {
	apis := servedAPIs()
	slices.SortFunc(apis, func(a, b api) int { return cmp.Compare(a.key, b.key) })
	table := generated.Header("API", "key", "versions")
	for _, a := range apis {
		table += generated.Row(a.key.Name(), fmt.Sprint(int(a.key)), fmt.Sprintf("%d to %d", a.minVersion, a.maxVersion))
	}
	var others []string
	for key := range kmsg.Key(kmsg.MaxKey + 1) {
		if key.Request() != nil && !slices.ContainsFunc(apis, func(a api) bool { return a.key == key }) {
			others = append(others, key.Name())
		}
	}
	generated.Check(t, "docs/apis.md", table+"\n## Not served\n\n"+strings.Join(others, ", ")+".")
}
