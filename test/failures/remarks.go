package main

import (
	"fmt"
	"io/fs"
	"regexp"
	"strings"
)

var logCall, failCall = regexp.MustCompile(`\.Logf?\(`), regexp.MustCompile(`\.(Error|Fatal)f?\([^)]`)

// findRemarks returns the places that only log, named as the testing package does: "file.go:12".
// That leaves out the folder, so a place counts only if no file of its name fails a test there.
func findRemarks(source fs.FS) (map[string]bool, error) {
	remarks := map[string]bool{}
	return remarks, fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case entry.IsDir() || !strings.HasSuffix(name, ".go"):
			return nil
		}
		text, err := fs.ReadFile(source, name)
		for i, line := range strings.Split(string(text), "\n") {
			place := fmt.Sprint(entry.Name(), ":", i+1)
			if _, judged := remarks[place]; failCall.MatchString(line) {
				remarks[place] = false
			} else if !judged && logCall.MatchString(line) {
				remarks[place] = true
			}
		}
		return err
	})
}
