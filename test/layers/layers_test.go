// Package layers keeps the imports between Driftlog's packages pointing one way.
package layers

import (
	"go/build"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	internalDir    = "../../internal"
	internalPrefix = "driftlog/internal/"
)

// layers lists the packages of internal/. Each may import only those after it. Tests may import anything.
var layers = []string{
	// Only the program links the clouds' libraries for credentials.
	"store/identity",

	// Tools, which look at a cluster or a bucket from outside.
	"tools/cli",
	"tools/demo",
	"tools/doctor",
	"tools/importer",
	"tools/exporter",
	"tools/schemas",
	"tools/recovery",
	"tools/verify",
	"tools/bench",
	"tools/trash",
	"tools/localcluster",
	"tools/localstore",

	// A door.
	"door",
	"door/keeper",
	"door/relay",

	// A node.
	"console",
	"node",
	"monitor",
	"kafka/api",
	"kafka/routes",
	"kafka/greeters",
	"kafka/traffic",
	"kafka/steer",
	"kafka/compat",
	"kafka/wire",
	"kafka/transport",
	"serve/lanes",
	"serve/metadata",
	"serve/forward",
	"serve/audittopic",
	"serve/reading",
	"serve/replica",
	"serve/feed",
	"cluster/roles",
	"cluster/storecheck",
	"cluster/racing",
	"cluster",
	"cluster/vetting",
	"cluster/roster",
	"cluster/routing",
	"cluster/presence",
	"cluster/placement",
	"coordinator/courier",
	"coordinator/transaction",
	"coordinator/group",
	"coordinator/deputy",
	"coordinator/shard",
	"cluster/mesh",
	"cluster/links",
	"cluster/fitness",
	"catalog",
	"httpio",
	"auth",
	"audit",
	"quota",
	"oidc",
	"log/laneio",
	"log/tail",
	"log/lane",
	"log/order",
	"log/budget",
	"log/chores",
	"log/fold",
	"log/producers",
	"log/chain",
	"log/archive",
	"door/doorway",
	"door/protocol",
	"store/driver",
	"store/race",
	"store/s3",
	"store/azure",
	"store/gcs",
	"store/file",
	"store/remote",
	"dns",
	"tlsio",
	"store",
	"log/part",
	"pause",
	"admission",
	"processor",
	"sleep",
	"keyed",
	"textio",
	"timing",
	"format",
	"batch",
}

// strangers lists imports that point down and would still blur the design.
var strangers = map[string][]string{
	"kafka/steer":   {"kafka/transport", "catalog", "cluster", "cluster/routing"},
	"kafka/compat":  {"kafka/transport", "catalog", "cluster", "cluster/routing"},
	"kafka/wire":    {"kafka/transport"},
	"kafka/api":     {"store", "store/driver"},
	"cluster":       {"coordinator/group", "coordinator/shard"},
	"cluster/roles": {"coordinator/group"},
	"serve/forward": {"cluster"},
	"cluster/mesh":  {"cluster/presence"},
	"tools/bench":   {"node", "kafka/api", "cluster", "coordinator/group", "coordinator/shard", "catalog", "log/laneio", "log/tail", "log/lane", "log/chores", "log/fold", "log/producers", "log/chain", "log/archive"},
}

// loners import nothing of ours: they know nothing of topics, lanes or groups.
var loners = []string{"tools/cli", "admission"}

func TestSocketsKnowOnlyOfAdmission(t *testing.T) {
	if got := internalImports(t)["kafka/transport"]; !slices.Equal(got, []string{"admission"}) {
		t.Errorf("internal/kafka/transport imports %v", got)
	}
}

// Package node only wires the others together, so none of them has a use for it.
func TestOnlyCommandsAndToolsImportNode(t *testing.T) {
	for pkg, imports := range internalImports(t) {
		if slices.Contains(imports, "node") && !strings.HasPrefix(pkg, "tools/") {
			t.Errorf("internal/%s imports internal/node", pkg)
		}
	}
}

func TestImportsPointDown(t *testing.T) {
	for pkg, imports := range internalImports(t) {
		from := layerOf(pkg)
		if !slices.Contains(layers, from) {
			t.Errorf("internal/%s has no place in the list of layers in this file", from)
			continue
		}
		for _, imported := range imports {
			to := layerOf(imported)
			if slices.Index(layers, to) < slices.Index(layers, from) {
				t.Errorf("internal/%s imports internal/%s, which is above it", pkg, imported)
			}
			if slices.Contains(strangers[from], to) || slices.Contains(loners, from) {
				t.Errorf("internal/%s imports internal/%s, of which it should know nothing", pkg, imported)
			}
		}
	}
}

// The tests of a package may use a rig, since they are not built into the binary.
func TestNoRigIsInTheBinary(t *testing.T) {
	for _, dir := range []string{"../../cmd", internalDir} {
		for pkg, imports := range importsBelow(t, dir, "driftlog/test/") {
			for _, rig := range imports {
				t.Errorf("%s/%s imports test/%s", path.Base(dir), pkg, rig)
			}
		}
	}
}

// helpers share the layer of the package that they are in.
var helpers = []string{"auth/localca", "oidc/localoidc", "batch/batchtest"}

func layerOf(pkg string) string {
	if slices.Contains(helpers, pkg) {
		return path.Dir(pkg)
	}
	return pkg
}

// internalImports maps each package to those that it imports, all named by their paths within internal/.
func internalImports(t *testing.T) map[string][]string {
	t.Helper()
	return importsBelow(t, internalDir, internalPrefix)
}

// importsBelow maps each package below a folder to its imports that have a prefix, less that prefix.
// It reads the files itself, instead of asking `go list`, so that the test cache sees them change.
func importsBelow(t *testing.T, root, prefix string) map[string][]string {
	t.Helper()
	imports := map[string][]string{}
	sources := os.DirFS(root)
	err := fs.WalkDir(sources, ".", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		if entry.Name() == "testdata" {
			return fs.SkipDir
		}
		if files, _ := fs.Glob(sources, path.Join(dir, "*.go")); len(files) == 0 {
			return nil
		}
		pkg, err := build.ImportDir(filepath.Join(root, dir), 0)
		imports[dir] = nil
		for _, imported := range pkg.Imports {
			if name, ok := strings.CutPrefix(imported, prefix); ok {
				imports[dir] = append(imports[dir], name)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return imports
}
