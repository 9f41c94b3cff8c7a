package api

import (
	"slices"
	"testing"

	"driftlog/internal/kafka/compat"
	"driftlog/test/known"
)

// Releases before 1.20.7 give a batch up after either code. These have a client.id of their own, and never tell this node that they are franz-go.
func TestTheOldestFranzGoIsProtectedWhereNothingTellsWhatItIs(t *testing.T) {
	for name, client := range map[string]likeFranzGo{
		"with a name of its own":        {greeting: 3, software: "checkout", version: "1", clientID: "checkout", produce: 11},
		"capped too low to name itself": {greeting: 2, clientID: "checkout", produce: 7},
		"it greeted an earlier process, which left no word and gave it no id": {clientID: "checkout", produce: 11},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			client.producerEpoch = s.firstEpochOf(client)
			if got := s.refusalsOf(client); slices.Equal(got, []int16{compat.CodeInDoubt, compat.CodeRetry}) {
				known.Shows(t, "unrecognised-franz-go", "%s: it is told of a batch that it must send again", name)
			} else if len(got) > 0 {
				t.Errorf("%s: it is told %v", name, got)
			}
		})
	}
}
