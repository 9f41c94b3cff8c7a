package api

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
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
			if got := s.refusalsOf(client); slices.Equal(got, []int16{codeInDoubt, codeRetry}) {
				known.Shows(t, "unrecognised-franz-go", "%s: it is told of a batch that it must send again", name)
			} else if len(got) > 0 {
				t.Errorf("%s: it is told %v", name, got)
			}
		})
	}
}

// No answer of this node's would help: see journal/bugs/l9-kafkajs-one-leader.md.
func TestKafkaJSIsToldOfOneLeaderBesideANodeOfTheFirstRelease(t *testing.T) {
	inVirtualTime(t, beforeTheRaise(false), func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.moved, s.fake.settled = map[format.Partition]bool{events(2): true}, true })
		leaders := map[int32]bool{}
		for _, p := range ask[*kmsg.MetadataResponse](s.dial(), metadataRequest(6, "events")).Topics[0].Partitions {
			leaders[p.Leader] = true
		}
		if len(leaders) == 2 {
			known.Shows(t, "kafkajs-before-upgrade", "its partitions have two leaders")
		} else if len(leaders) != 1 {
			t.Errorf("the leaders are %v", leaders)
		}
	})
}
