package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

func TestAnotherReleaseOfGoIsRefused(t *testing.T) {
	if _, err := overlay(t.TempDir(), "go1.99.1"); err == nil || !strings.Contains(err.Error(), "was made for "+release) {
		t.Errorf("got %v", err)
	}
}

func TestARuntimeThatAnEditDoesNotFitIsRefused(t *testing.T) {
	source := t.TempDir()
	if err := os.CopyFS(filepath.Join(source, "runtime"), fstest.MapFS{"mgc.go": {Data: []byte("package runtime\n\nfunc another() {}\n")}}); err != nil {
		t.Fatal(err)
	}
	if _, err := overlay(source, release+".1"); err == nil || !strings.Contains(err.Error(), "no place in runtime/mgc.go gcinit") {
		t.Errorf("got %v", err)
	}
}

func TestAnEditKeepsToItsFunctionAndAddsNoLine(t *testing.T) {
	const before = "package p\nfunc a() {\nx()\n}\nfunc b() {\nx()\n}\n"
	for e, want := range map[edit]string{
		{function: "b", with: "y()"}:            "package p\nfunc a() {\nx()\n}\nfunc b() {y();\nx()\n}\n",
		{function: "a", text: "x(", with: "y("}: "package p\nfunc a() {\ny()\n}\nfunc b() {\nx()\n}\n",
		{function: "a", text: "z(", with: "y("}: "",
	} {
		if got := string(e.apply([]byte(before))); got != want {
			t.Errorf("%+v gives %q", e, got)
		}
	}
}
