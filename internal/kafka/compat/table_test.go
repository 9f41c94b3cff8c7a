package compat

import "testing"

// mostWorkarounds only falls, and the aim is 65.
const mostWorkarounds = 83

func TestTheTableGainsNoRowWithoutLosingOne(t *testing.T) {
	const slack = 2
	if len(table) > mostWorkarounds {
		t.Errorf("there are %d workarounds, and may be %d: look for one rule that serves all clients, or remove a row", len(table), mostWorkarounds)
	} else if len(table) < mostWorkarounds-slack {
		t.Errorf("there are only %d workarounds now: lower mostWorkarounds to that", len(table))
	}
}
