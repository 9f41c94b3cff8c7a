package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// pure are the packages that have no clock, socket, file, goroutine or randomness of their own, so that
// the simulator can run them from a seed. Whatever they import from internal/ is held to the same.
var pure = []string{"kafka/wire", "kafka/compat", "kafka/steer", "admission", "quota", "log/chain", "log/order", "log/producers", "log/fold", "log/chores", "log/budget", "cluster/fitness", "log/lane", "cluster/links", "pause", "cluster/placement", "cluster/presence"}

// pureFiles are the cores of packages that have their shells in them too.
var pureFiles = []string{
	"door/keeper/keeper.go", "door/keeper/judge.go", "door/keeper/choose.go", "door/keeper/balance.go",
	"serve/forward/core.go", "serve/forward/link.go", "serve/forward/routes.go", "serve/forward/intake.go", "serve/forward/wire.go",
	"cluster/routing/view.go", "cluster/routing/map.go", "cluster/routing/readers.go", "cluster/routing/deputy.go", "cluster/routing/role.go",
	"serve/feed/supply.go", "serve/feed/wire.go",
	"serve/replica/replica.go", "serve/replica/feed.go", "serve/replica/store.go", "serve/replica/read.go", "serve/replica/set.go", "serve/replica/zones.go",
}

// harmless is all that they may import from outside internal/.
var harmless = []string{
	"bufio", "bytes", "cmp", "container/list", "context", "encoding/binary", "errors", "fmt", "hash/crc32", "hash/crc64", "hash/fnv", "io",
	"iter", "maps", "math", "math/bits", "net/netip", "slices", "sort", "strconv", "strings", "sync", "sync/atomic", "time", "unsafe",
	"github.com/cespare/xxhash/v2", "github.com/twmb/franz-go/pkg/kerr", "github.com/twmb/franz-go/pkg/kmsg",
}

// impure are the names in those packages, and in ours, that they may not use.
var impure = map[string][]string{
	"time":    {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"},
	"context": {"WithTimeout", "WithTimeoutCause", "WithDeadline", "WithDeadlineCause", "AfterFunc"},
	"fmt":     {"Print", "Printf", "Println", "Scan", "Scanf", "Scanln"},
	"format":  {"NewNonce"},
	"archive": {"Reader", "NewReader"},
}

// excused are the other imports that a file may have, by their beginnings.
var excused = map[string][]string{
	"kafka/compat/produce_answers.go": {"hash/maphash"}, // these three hash what clients choose, and the seed only decides what collides
	"kafka/compat/produce_runs.go":    {"hash/maphash"},
	"kafka/compat/offset_fetch.go":    {"hash/maphash"},

	"format/names.go":        {"crypto/rand"},  // for NewNonce
	"log/producers/table.go": {"hash/maphash"}, // nothing that can be seen depends on its seed
	"log/archive/keys.go":    {"crypto/sha256"},
	"batch/level.go":         {"github.com/klauspost/compress/", "github.com/pierrec/lz4/"},
	"batch/zstd.go":          {"github.com/klauspost/compress/"},
	"batch/inflate.go":       {"runtime", "github.com/klauspost/compress/", "github.com/pierrec/lz4/"},
	"batch/deflate.go":       {"github.com/klauspost/compress/", "github.com/pierrec/lz4/"},
}

// coldReader is the one file with a clock that a pure package can reach. Package chain cannot.
const coldReader = "log/archive/reader.go"

func TestPurePackagesHaveNoClockSocketOrGoroutine(t *testing.T) {
	names := slices.Clone(pureFiles)
	for _, pkg := range reachable(internalImports(t), pure...) {
		files, err := filepath.Glob(filepath.Join(internalDir, pkg, "*.go"))
		if err != nil || len(files) == 0 {
			t.Fatalf("internal/%s has no files: %v", pkg, err)
		}
		for _, file := range files {
			if name := path.Join(pkg, filepath.Base(file)); !strings.HasSuffix(name, "_test.go") && name != coldReader {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		for _, fault := range impurities(t, name, nil) {
			t.Errorf("internal/%s must be pure, and %s", name, fault)
		}
	}
}

func TestTheProtocolImportsOnlyRequestsAndFormats(t *testing.T) {
	if got, want := reachable(internalImports(t), "log/chain"), []string{"format", "log/chain", "store"}; !slices.Equal(got, want) {
		t.Errorf("package chain reaches %v, want %v", got, want)
	}
}

func TestEveryKindOfImpurityIsFound(t *testing.T) {
	const source = `package p; import (clock "time"; "net"; "math/rand/v2"; . "context"); func f() { go f(); _ = clock.Now }`
	if got := impurities(t, "p/p.go", source); len(got) != 5 {
		t.Errorf("found only %q", got)
	}
}

// reachable is some packages and all that they import, in order.
func reachable(imports map[string][]string, from ...string) (all []string) {
	for _, pkg := range from {
		all = append(append(all, pkg), reachable(imports, imports[pkg]...)...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// impurities reads a file below internal/, unless it is given its source.
func impurities(t *testing.T, name string, source any) (faults []string) {
	file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(internalDir, name), source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	packages := map[string]string{} // by the names that the file knows them by
	for _, spec := range file.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value)
		known := path.Base(imported)
		if spec.Name != nil {
			known = spec.Name.Name
		}
		packages[known] = path.Base(imported)
		begins := func(prefix string) bool { return strings.HasPrefix(imported, prefix) }
		if known == "." || !begins(internalPrefix) && !slices.Contains(harmless, imported) && !slices.ContainsFunc(excused[name], begins) {
			faults = append(faults, "imports "+imported)
		}
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt:
			faults = append(faults, "starts a goroutine")
		case *ast.SelectorExpr:
			if pkg, ok := node.X.(*ast.Ident); ok && slices.Contains(impure[packages[pkg.Name]], node.Sel.Name) {
				faults = append(faults, "uses "+pkg.Name+"."+node.Sel.Name)
			} else if node.Sel.Name == "Go" { // as of a sync.WaitGroup
				faults = append(faults, "starts a goroutine")
			}
		}
		return true
	})
	return faults
}
