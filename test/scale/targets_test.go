package main

import (
	"strings"
	"testing"
)

func TestAMissedTargetFailsTheRun(t *testing.T) {
	r := rig{scenario: "hot", misses: new(misses)}
	if r.target(true, "30 s", "apart after %d s", 18); r.verdict() != nil {
		t.Fatal(r.verdict())
	}
	r.target(false, "30 s", "apart after %d s", 31)
	r.target(true, "85%", "all of linear")
	if err := r.verdict(); err == nil || !strings.Contains(err.Error(), "hot: apart after 31 s (target: 30 s)") {
		t.Errorf("the verdict is %v", err)
	}
}

func TestAKnownMissIsCountedAndExcusesNoOther(t *testing.T) {
	for miss := range knownMisses {
		r := rig{scenario: miss.scenario, misses: new(misses)}
		if r.target(false, miss.target, "late"); r.verdict() != nil || len(r.misses.known) != 1 {
			t.Errorf("%v: got %+v", miss, r.misses)
		}
		r.target(false, "another", "late")
		r.scenario = "another"
		if r.target(false, miss.target, "late"); r.verdict() == nil || len(r.misses.others) != 2 {
			t.Errorf("%v: got %+v", miss, r.misses)
		}
	}
}

func TestAMissOfAnOpenBugIsNamedAndStillFailsTheRun(t *testing.T) {
	for scenario, named := range map[string]bool{"overload-stock": true, "kestrel": true, "hot": false} {
		r := rig{scenario: scenario, misses: new(misses)}
		r.target(false, "80%", "it kept half")
		if err := r.verdict(); err == nil || strings.Contains(err.Error(), "open bug") != named {
			t.Errorf("for %s the verdict is %v", scenario, err)
		}
	}
}
