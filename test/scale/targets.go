package main

import (
	"fmt"
	"strings"
)

// sameWithin is how much higher a figure may be, and still count as no higher.
const sameWithin = 1 + allowedRise

// target prints a figure beside its target, and remembers a miss.
func (r *rig) target(met bool, target, format string, args ...any) {
	line := fmt.Sprintf(format+" (target: %s)", append(args, target)...)
	if !met {
		*r.missed = append(*r.missed, r.scenario+": "+line)
		line += " MISSED"
	}
	r.printf("%s", line)
}

func (r *rig) verdict() error {
	if len(*r.missed) == 0 {
		return nil
	}
	return fmt.Errorf("targets were missed:\n  %s", strings.Join(*r.missed, "\n  "))
}
