// Command durations lists the named durations of a node, which journal/tuning.md counts.
//
// That is each constant, and each variable of a package, whose type is [time.Duration] or store.Wait, in internal/node and
// what it imports of ours. One is derived if its value is given by others of them, with no time of its own.
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A listed package is as `go list` describes it.
type listed struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

func main() {
	counts, err := count(os.Stdout)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d named durations: %d chosen, and %d derived\n", counts["chosen"]+counts["derived"], counts["chosen"], counts["derived"])
}

// count prints each duration, and returns how many there are of each kind.
func count(to io.Writer) (map[string]int, error) {
	out, err := exec.Command("go", "list", "-deps", "-export", "-json", "driftlog/internal/node").Output()
	if err != nil {
		return nil, err
	}
	exports, files := map[string]string{}, token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	counts := map[string]int{}
	for decoder := json.NewDecoder(strings.NewReader(string(out))); decoder.More(); {
		var pkg listed
		if err := decoder.Decode(&pkg); err != nil {
			return nil, err
		}
		if exports[pkg.ImportPath] = pkg.Export; !strings.HasPrefix(pkg.ImportPath, "driftlog/") {
			continue
		}
		if err := list(to, pkg, files, &config, counts); err != nil {
			return nil, err
		}
	}
	return counts, nil
}

func list(to io.Writer, pkg listed, files *token.FileSet, config *types.Config, counts map[string]int) error {
	var parsed []*ast.File
	for _, name := range pkg.GoFiles {
		file, err := parser.ParseFile(files, filepath.Join(pkg.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		parsed = append(parsed, file)
	}
	info := &types.Info{Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}}
	if _, err := config.Check(pkg.ImportPath, files, parsed, info); err != nil {
		return err
	}
	for _, file := range parsed {
		for node := range ast.Preorder(file) {
			spec, _ := node.(*ast.ValueSpec)
			for i := 0; spec != nil && i < len(spec.Values); i++ {
				if object := info.Defs[spec.Names[i]]; isDuration(object) {
					kind := kindOf(spec.Values[i], info)
					counts[kind]++
					fmt.Fprintf(to, "%s\t%s.%s\t%s\n", kind, object.Pkg().Name(), object.Name(), types.ExprString(spec.Values[i]))
				}
			}
		}
	}
	return nil
}

func isDuration(object types.Object) bool {
	if object == nil || object.Pkg() == nil {
		return false
	}
	_, constant := object.(*types.Const)
	name := types.Unalias(object.Type()).String()
	return (constant || object.Parent() == object.Pkg().Scope()) && (name == "time.Duration" || name == "driftlog/internal/store.Wait")
}

func kindOf(value ast.Expr, info *types.Info) (kind string) {
	for node := range ast.Preorder(value) {
		if name, _ := node.(*ast.Ident); isDuration(info.Uses[name]) {
			if info.Uses[name].Pkg().Path() == "time" {
				return "chosen"
			}
			kind = "derived"
		}
	}
	return cmp.Or(kind, "chosen")
}
