package main

import (
	"slices"
	"testing"

	"driftlog/internal/tools/bench"
)

func TestReadersAreBehindByTheAgeOfWhatTheyHaveNotRead(t *testing.T) {
	seconds := slices.Repeat([]bench.Second{{AckedPerSecond: 100, ReadPerSecond: 400}}, calmSeconds)
	if got := secondsBehind(seconds, 0); got != 0 {
		t.Errorf("four groups that keep up are %v s behind", got)
	}
	seconds = append(seconds, slices.Repeat([]bench.Second{{AckedPerSecond: 1000, ReadPerSecond: 2000}}, 5)...)
	if got := secondsBehind(seconds, 0); got != 2.5 {
		t.Errorf("after five seconds at half of the rate they are %v s behind", got)
	}
}
