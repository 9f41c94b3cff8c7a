package mutants

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// To compile a mutant and all that imports it costs far more than to catch it. So most share one build: a mutant's function is
// added under another name, and the real one calls it if this variable has the mutant's number.
const mutantVariable = "DRIFTLOG_MUTANT"

// A twin is a mutant's function, and the statement with which the real one begins.
type twin struct {
	path, function, call string
	// at is the offset in the real file just past the function's opening brace.
	at int
}

// twin is nil unless the edit is inside the body of one function that another can call with the same arguments.
func (m mutant) twin(t *testing.T, number int) *twin {
	path, mutated := m.apply(t)
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	from := strings.Index(string(source), m.text)
	original, changed := declarations(t, string(source)), declarations(t, mutated)
	for i, declaration := range original {
		f, _ := declaration.(*ast.FuncDecl)
		if f == nil || f.Body == nil || from <= offset(f.Body.Lbrace) || from+len(m.text) > offset(f.Body.Rbrace) || len(changed) != len(original) {
			continue
		}
		suffix := fmt.Sprint("Mutant", number)
		call := callOf(f, f.Name.Name+suffix)
		if call == "" {
			return nil
		}
		return &twin{
			path:     path,
			function: mutated[offset(f.Pos()):offset(f.Name.End())] + suffix + mutated[offset(f.Name.End()):offset(changed[i].End())],
			call:     fmt.Sprintf("if activeMutant == %d { %s };", number, call),
			at:       offset(f.Body.Lbrace) + 1,
		}
	}
	return nil
}

func declarations(t *testing.T, source string) []ast.Decl {
	file, err := parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	return file.Decls
}

// offset is for the only file of a [token.FileSet].
func offset(at token.Pos) int { return int(at) - 1 }

// callOf passes a function's arguments on to another, and returns what that does. It is empty if an argument has no name.
func callOf(f *ast.FuncDecl, name string) string {
	named := true
	names := func(fields *ast.FieldList) string {
		var all []string
		for _, field := range fields.List {
			named = named && len(field.Names) > 0
			for _, name := range field.Names {
				all, named = append(all, name.Name), named && name.Name != "_"
			}
			if _, variadic := field.Type.(*ast.Ellipsis); variadic && named {
				all[len(all)-1] += "..."
			}
		}
		return strings.Join(all, ", ")
	}
	if f.Recv != nil {
		name = names(f.Recv) + "." + name
	}
	if f.Type.TypeParams != nil {
		name += "[" + names(f.Type.TypeParams) + "]"
	}
	switch call := name + "(" + names(f.Type.Params) + ")"; {
	case !named:
		return ""
	case f.Type.Results == nil:
		return call + "; return"
	default:
		return "return " + call
	}
}

// together returns the content of each file that has twins, and of one that tells their package which is active.
func together(t *testing.T, twins []*twin) map[string]string {
	calls, functions := map[string]map[int]string{}, map[string]string{}
	for _, twin := range twins {
		if calls[twin.path] == nil {
			calls[twin.path] = map[int]string{}
		}
		calls[twin.path][twin.at] += twin.call
		functions[twin.path] += "\n" + twin.function + "\n"
	}
	files := map[string]string{}
	for path := range calls {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		var content strings.Builder
		for at, b := range source {
			content.WriteString(calls[path][at])
			content.WriteByte(b)
		}
		files[path] = content.String() + functions[path]
		folder := filepath.Dir(path)
		files[filepath.Join(folder, "active_mutant.go")] = fmt.Sprintf(
			"package %s\nimport (\"os\"; \"strconv\")\nvar activeMutant, _ = strconv.Atoi(os.Getenv(%q))\n", filepath.Base(folder), mutantVariable)
	}
	return files
}

func TestATwinIsCalledAsItsFunctionIs(t *testing.T) {
	for function, want := range map[string]string{
		"func f(a, b int, c ...string) {}":        "g(a, b, c...); return",
		"func (r *R[T]) f() (n int) { return }":   "return r.g()",
		"func f[K, V any](k K) V { panic(\"\") }": "return g[K, V](k)",
		"func (R) f() {}":                         "",
		"func f(_ int) {}":                        "",
	} {
		if got := callOf(declarations(t, "package p\n"+function)[0].(*ast.FuncDecl), "g"); got != want {
			t.Errorf("%s: %q", function, got)
		}
	}
}
