// Command seeded makes an overlay of the installed Go's runtime, with which a bubble of testing/synctest repeats from a seed.
// It runs in the repository's root, and prints the flag for go test. Go's own files stay as they are. See journal/seeded-runtime.md.
package main

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/version"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// release is the one whose scheduler the edits were made for. To move to another, change this and see that TestOneSeedGivesOneRun passes.
const release = "go1.26"

const folder = ".cache/seeded"

var (
	//go:embed runtime.go.txt
	runtimeAdditions []byte
	//go:embed maps.go.txt
	mapsAdditions []byte
)

// An edit replaces a text in one function, or in every file of a pattern. With no text it adds a first statement to the function.
type edit struct{ files, function, text, with string }

var edits = []edit{
	{"runtime/mgc.go", "gcinit", "", "seededInit()"},

	// Whose turn it is.
	{"runtime/synctest.go", "synctestRun", "", "seededBegin()"},
	{"runtime/proc.go", "runqput", "", "if seededHold(gp) { return }"},
	{"runtime/proc.go", "schedule", "", "seededPassTurn()"},
	{"runtime/proc.go", "Gosched", "", "if seededYield() { return }"},
	{"runtime/coro.go", "coroswitch_m", "", "seededSwitch(gp)"},
	{"runtime/sema.go", "internal_sync_nanotime", "", "if seededInBubble() { return getg().bubble.now }"},

	// Random numbers.
	{"runtime/rand.go", "rand", "", "if stream := seededStream(); stream != nil { return seededDraw(stream) }"},
	{"runtime/select.go", "selectgo", "cheaprandn(", "randn("},
	{"runtime/time.go", "maybeAdd", "cheaprand(", "rand32("},

	// The order of timers and of maps.
	{"runtime/select.go", "selectgo", "blockTimerChan(c)", "seededStartTimers(scases, lockorder, casi)"},
	{"runtime/alg.go", "alginit", "bootstrapRand(", "seededHashKey("},
	{"runtime/alg.go", "initAlgAES", "bootstrapRand(", "seededHashKey("},
	{"internal/runtime/maps/*.go", "", "typ.Hasher(", "seededHash(typ, "},

	// What a pool or a weak pointer holds would depend on when the collector ran.
	{"runtime/mheap.go", "internal_weak_runtime_registerWeakPointer", "", "if seeded.on { seededNumber(p) }"},
	{"runtime/mgc.go", "clearpools", "", "if seeded.on { return }"},
}

func main() {
	path, err := writeOverlay()
	if err != nil {
		fmt.Fprintf(os.Stderr, "test/virtual/seeded: %v\nTo run the tests without seeds, use: make test-virtual SEED=none\n", err)
		os.Exit(1)
	}
	fmt.Println("-overlay=" + path)
}

func writeOverlay() (path string, _ error) {
	var env struct{ GOROOT, GOVERSION, GOMODCACHE string }
	output, err := exec.Command("go", "env", "-json", "GOROOT", "GOVERSION", "GOMODCACHE").Output()
	if err := errors.Join(err, json.Unmarshal(output, &env)); err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	if strings.HasPrefix(env.GOROOT, env.GOMODCACHE) {
		return "", fmt.Errorf("go overlays nothing in a toolchain that it has downloaded, so install %s", release)
	}
	files, err := overlay(filepath.Join(env.GOROOT, "src"), env.GOVERSION)
	if err != nil {
		return "", err
	}
	here, err := os.Getwd()
	if err != nil {
		return "", err
	}
	files[filepath.Join(here, "test/virtual/seeded.go")] = []byte("package virtual\n\nfunc init() { hasSeededRuntime = true }\n")

	replace := map[string]string{}
	for original, content := range files {
		replace[original] = filepath.Join(here, folder, filepath.Base(filepath.Dir(original))+"-"+filepath.Base(original)+".txt")
		if err := write(replace[original], content); err != nil {
			return "", err
		}
	}
	list, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	path = filepath.Join(here, folder, "overlay.json")
	return path, write(path, list)
}

// overlay returns the new content of each file that is changed or added below a release's source folder.
func overlay(source, goVersion string) (map[string][]byte, error) {
	if goVersion, _, _ = strings.Cut(goVersion, " "); version.Lang(goVersion) != release {
		return nil, fmt.Errorf("the overlay of the runtime was made for %s, and this is %s", release, goVersion)
	}
	files := map[string][]byte{
		filepath.Join(source, "runtime/seeded.go"):               runtimeAdditions,
		filepath.Join(source, "internal/runtime/maps/seeded.go"): mapsAdditions,
	}
	for _, e := range edits {
		paths, _ := filepath.Glob(filepath.Join(source, e.files)) // the patterns are sound
		fits := false
		for _, path := range paths {
			content, edited := files[path]
			if !edited {
				var err error
				if content, err = os.ReadFile(path); err != nil {
					return nil, err
				}
			}
			if changed := e.apply(content); changed != nil && !strings.HasSuffix(path, "_test.go") {
				files[path], fits = changed, true
			}
		}
		if !fits {
			return nil, fmt.Errorf("the overlay of the runtime does not fit %s: there is no place in %s %s for %q", goVersion, e.files, e.function, e.with)
		}
	}
	return files, nil
}

// apply returns nil if the edit finds no place. It adds no line, so stack traces still match Go's own files.
func (e edit) apply(content []byte) []byte {
	from, to := 0, len(content)
	if e.function != "" {
		if from, to = bodyOf(e.function, content); from == 0 {
			return nil
		}
	}
	body := content[from:to]
	switch {
	case e.text == "":
		body = append([]byte(e.with+";"), body...)
	case bytes.Contains(body, []byte(e.text)):
		body = bytes.ReplaceAll(body, []byte(e.text), []byte(e.with))
	default:
		return nil
	}
	return bytes.Join([][]byte{content[:from], body, content[to:]}, nil)
}

// bodyOf returns the offsets of what is between a function's braces, or zeros.
func bodyOf(name string, content []byte) (from, to int) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, "", content, parser.SkipObjectResolution)
	if err != nil {
		return 0, 0
	}
	for _, declaration := range file.Decls {
		if f, is := declaration.(*ast.FuncDecl); is && f.Name.Name == name && f.Body != nil {
			return positions.Position(f.Body.Lbrace).Offset + 1, positions.Position(f.Body.Rbrace).Offset
		}
	}
	return 0, 0
}

// write replaces a file in one step, since another make target may be compiling from it.
func write(path string, content []byte) error {
	partial := fmt.Sprint(path, ".", os.Getpid())
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(partial, content, 0o644)); err != nil {
		return err
	}
	return os.Rename(partial, path)
}
