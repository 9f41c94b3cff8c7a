package main

import (
	"io"
	"testing"
)

// mostChosen only falls, and the aim is 280. A duration that is derived from others is free.
const mostChosen = 400

func TestANodeGainsNoDurationWithoutLosingOne(t *testing.T) {
	counts, err := count(io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	const slack = 5
	if chosen := counts["chosen"]; chosen > mostChosen {
		t.Errorf("a node has %d chosen durations, and may have %d: derive the new one from another, or remove one. `go run ./test/durations` lists them", chosen, mostChosen)
	} else if chosen < mostChosen-slack {
		t.Errorf("a node has only %d chosen durations now: lower mostChosen to that", chosen)
	}
}
