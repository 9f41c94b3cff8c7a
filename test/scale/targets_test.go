package main

import (
	"strings"
	"testing"
)

func TestAMissedTargetFailsTheRun(t *testing.T) {
	r := rig{scenario: "hot", missed: new([]string)}
	if r.target(true, "30 s", "apart after %d s", 18); r.verdict() != nil {
		t.Fatal(r.verdict())
	}
	r.target(false, "30 s", "apart after %d s", 31)
	r.target(true, "85%", "all of linear")
	if err := r.verdict(); err == nil || !strings.Contains(err.Error(), "hot: apart after 31 s (target: 30 s)") {
		t.Errorf("the verdict is %v", err)
	}
}
