package main

import (
	"fmt"
	"strings"

	"driftlog/test/known"
)

// sameWithin is how much higher a figure may be, and still count as no higher.
const sameWithin = 1 + allowedRise

// A knownMiss is a target of time that one scenario does not meet yet. It is judged and printed as any other, but does not
// fail the run. No wrong answer, failed append or crash is a target, so none can be excused.
type knownMiss struct{ scenario, target string }

var knownMisses = map[knownMiss]string{
	{"grow-default", "1.3"}:                 "clients spread slowly over new members",
	{"grow-default", "as before, in 300 s"}: "a lane that opened as it grew stays open",
	{"pairs-default", "1.5 s"}:              "a takeover with full producer tables is slow",
	{"heirs", "500ms"}:                      "a takeover and its backlog take five trips to the store",
	{"heirs", "700ms"}:                      "a takeover and its backlog take five trips to the store",
}

// openBugs are by the first word of a scenario's name. They excuse no miss, and are only named beside it.
var openBugs = map[string]string{"overload": "overload", "reconnect": "overload", "kestrel": "late-under-load"}

type misses struct{ known, others []string }

// target prints a figure beside its target, and remembers a miss.
func (r *rig) target(met bool, target, format string, args ...any) {
	line := fmt.Sprintf(format+" (target: %s)", append(args, target)...)
	switch name := knownMisses[knownMiss{r.scenario, target}]; {
	case met:
	case name != "":
		line += " KNOWN MISS: " + name
		r.misses.known = append(r.misses.known, r.scenario+": "+line)
	default:
		family, _, _ := strings.Cut(r.scenario, "-")
		line = known.Beside(line, openBugs[family])
		r.misses.others = append(r.misses.others, r.scenario+": "+line)
		line += " MISSED"
	}
	r.printf("%s", line)
}

func (r *rig) verdict() error {
	if excused := r.misses.known; len(excused) > 0 {
		fmt.Printf("%d known misses:\n  %s\n", len(excused), strings.Join(excused, "\n  "))
	}
	if len(r.misses.others) == 0 {
		return nil
	}
	return fmt.Errorf("targets were missed:\n  %s", strings.Join(r.misses.others, "\n  "))
}
