package api

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// dialUnlikeKafkaJS is for a client that gets its usual map in every version of Metadata.
func (s *testServer) dialUnlikeKafkaJS() *rawClient {
	c := s.dial()
	ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
	return c
}

func TestKafkaJSIsToldOfOneLeaderForEverything(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() {
		s.fake.crew, s.fake.idle = []Broker{otherBroker}, []Broker{otherBroker}
		s.fake.ownerless = map[format.Partition]bool{events(2): true}
	})
	const none = -1
	for greeting, want := range map[int16]int{none: 1, 2: 1, 0: 2, 3: 2} {
		c, leaders := s.dial(), map[int32]bool{}
		if greeting != none {
			ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: greeting, NodeID: -1})
		}
		resp := ask[*kmsg.MetadataResponse](c, metadataRequest(6, "events"))
		for _, p := range resp.Topics[0].Partitions {
			leaders[p.Leader] = true
			if !slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == p.Leader }) {
				t.Errorf("the leader of %+v is not listed", p)
			}
		}
		if len(leaders) != want {
			t.Errorf("after ApiVersions v%d the leaders are %v, want %d of them", greeting, leaders, want)
		}
	}
}

func TestANodeThatIsStoppingTakesAllOfARequestOfKafkaJSOrNone(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.stopping, s.fake.ownerless = true, map[format.Partition]bool{events(2): true} })
	for _, p := range s.dial().produce(produceRequest(7, "events", eventOf(1), eventOf(1), eventOf(1))) {
		expectCode(t, "with a partition that is elsewhere", p.ErrorCode, kerr.NotLeaderForPartition)
	}
	for _, p := range s.dial().produce(produceRequest(7, "events", eventOf(1), eventOf(1))) {
		if p.ErrorCode != 0 || p.BaseOffset != 0 {
			t.Errorf("with its own partitions alone: %+v", p)
		}
	}
}

func TestANodeThatIsAboutToStopRefusesNoWholeRequestForNothing(t *testing.T) {
	made := func(leaderEpoch int32, producer int64, blank int16) []byte {
		draft := batchtest.Draft(batchtest.Events([]byte("event"))...)
		draft.PartitionLeaderEpoch, draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = leaderEpoch, producer, blank, max(int32(blank), leaderEpoch)
		return batchtest.Seal(draft)
	}
	for name, test := range map[string]struct {
		greets bool
		acks   int16
		batch  []byte
		stored bool
	}{
		"KafkaJS":                   {false, -1, made(0, -1, 0), false},
		"KafkaJS with idempotence":  {true, -1, made(0, 9, 0), false},
		"KafkaJS with acks=0":       {false, 0, made(0, -1, 0), true},
		"Java 2.3":                  {true, -1, made(-1, -1, -1), true},
		"Java 2.3 with idempotence": {true, -1, made(-1, 9, 0), true},
		"Sarama for Kafka 2.1":      {false, 1, made(0, -1, -1), true},
	} {
		check := func(t *testing.T, s *testServer) {
			s.Hush(t.Context())
			s.fake.change(func() { s.fake.holding = true })
			defer s.fake.stopHolding()
			c, req, id := s.dial(), produceRequest(7, "events", test.batch, test.batch), int32(0)
			if req.Acks = test.acks; test.greets {
				ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 2})
				id = 100
			}
			c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("till")).AppendRequest(nil, req, id))
			if time.Sleep(hushGap); (s.fake.heldAppends() == 2) != test.stored {
				t.Errorf("%d of its two batches are taken", s.fake.heldAppends())
			}
		}
		t.Run(name, func(t *testing.T) { inVirtualTime(t, Config{}, check) })
	}
}

// Java 2.0 is given one leader too. Its fetches are v8, and KafkaJS's are v11.
func TestNoReaderIsSentAwayFromItsOneLeader(t *testing.T) {
	for version, spared := range map[int16]bool{8: true, 11: true, 12: false} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.moved, s.fake.settled = map[format.Partition]bool{events(1): true}, true })
			c, nudges := s.dial(), s.metrics.nudged
			ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 2})
			if leader := ask[*kmsg.MetadataResponse](c, metadataRequest(6, "events")).Topics[0].Partitions[1].Leader; leader != s.fake.self.ID {
				t.Fatalf("its one leader is %d", leader)
			}
			for range 3 * strayGraceOfReader / strayLookInterval {
				c.fetch(fetchRequestAt(version, 0, 0))
				time.Sleep(strayLookInterval)
			}
			if got := testutil.ToFloat64(nudges); (got == 0) != spared {
				t.Errorf("Fetch v%d was nudged %v times", version, got)
			}
		})
	}
}

func beforeTheRaise(allUpgraded bool) Config {
	return Config{WriteVersion: func() format.Version { return format.Oldest }, AllUpgraded: func() bool { return allUpgraded }}
}

func TestKafkaJSIsToldOfOneLeaderBeforeTheWriteVersionIsRaised(t *testing.T) {
	inVirtualTime(t, beforeTheRaise(true), func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.moved, s.fake.settled = map[format.Partition]bool{events(2): true}, true })
		for c, want := range map[*rawClient]int{s.dial(): 1, s.dialUnlikeKafkaJS(): 2} {
			leaders := map[int32]bool{}
			for _, p := range ask[*kmsg.MetadataResponse](c, metadataRequest(6, "events")).Topics[0].Partitions {
				leaders[p.Leader] = true
			}
			if len(leaders) != want {
				t.Errorf("the leaders are %v, want %d of them", leaders, want)
			}
		}
	})
}

// A client of Kafka 2.0 is told of one leader too, and has other versions.
func TestBeforeTheRaiseOnlyAClientThatMayHaveOneLeaderIsServedAnywhere(t *testing.T) {
	for name, test := range map[string]struct {
		config                   Config
		greets                   bool
		produce, fetch, listings int16
		anywhere                 bool
	}{
		"KafkaJS":            {beforeTheRaise(true), false, 7, 11, 3, true},
		"Kafka 2.0":          {beforeTheRaise(true), false, 6, 8, 3, true},
		"another greeting":   {beforeTheRaise(true), true, 7, 11, 3, false},
		"a later client":     {beforeTheRaise(true), false, 9, 12, 6, false},
		"beside an old node": {beforeTheRaise(false), false, 7, 11, 3, false},
		"after the raise":    {Config{AllUpgraded: func() bool { return true }}, false, 7, 11, 3, false},
	} {
		check := func(t *testing.T, s *testServer) {
			c := s.dial()
			if test.greets {
				c = s.dialUnlikeKafkaJS()
			}
			c.produce(produceRequest(test.produce, "events", blankBatch(0, 0, 0)))
			c.fetch(fetchRequestAt(test.fetch, 0))
			latest := []kmsg.ListOffsetsRequestTopicPartition{{CurrentLeaderEpoch: lane.AnyLeaderEpoch, Timestamp: -1}}
			ask[*kmsg.ListOffsetsResponse](c, &kmsg.ListOffsetsRequest{Version: test.listings, Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "events", Partitions: latest}}})
			nothing := []kmsg.DeleteRecordsRequestTopic{{Topic: "events", Partitions: make([]kmsg.DeleteRecordsRequestTopicPartition, 1)}}
			ask[*kmsg.DeleteRecordsResponse](c, &kmsg.DeleteRecordsRequest{Version: test.listings / 3, Topics: nothing})
			s.fake.change(func() {
				for _, kind := range []string{"append", "read", "lookup", "deletion"} {
					if got, came := s.fake.anywhere[kind]; !came || got != test.anywhere {
						t.Errorf("its %s came: %v, and may be served anywhere: %v", kind, came, got)
					}
				}
			})
		}
		t.Run(name, func(t *testing.T) { inVirtualTime(t, test.config, check) })
	}
}

func TestAfterARollbackTheOneLeaderTakesAllOfARequestOrNone(t *testing.T) {
	inVirtualTime(t, beforeTheRaise(false), func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.stopping, s.fake.ownerless = true, map[format.Partition]bool{events(2): true} })
		event := blankBatch(0, 0, 0)
		for _, p := range s.dial().produce(produceRequest(7, "events", event, event, event)) {
			expectCode(t, "with a partition that is elsewhere", p.ErrorCode, kerr.NotLeaderForPartition)
		}
	})
}

// kafka-python 2.0 does not retry by default, and may reorder what it does.
func TestBeforeTheRaiseAClientThatKnowsTheOwnersIsRefusedOnlyThePartitionThatHasLeft(t *testing.T) {
	inVirtualTime(t, beforeTheRaise(false), func(t *testing.T, s *testServer) {
		s.fake.noCrews.Store(true)
		s.fake.change(func() { s.fake.moved, s.fake.settled = map[format.Partition]bool{events(1): true}, true })
		event := blankBatch(0, -1, -1)
		expectCode(t, "the one that is here", s.dial().produce(produceRequest(7, "events", event, event))[0].ErrorCode, nil)
	})
}

// blankBatch has what a client without idempotence puts into the fields that it does not use.
func blankBatch(leaderEpoch int32, producerEpoch int16, sequence int32) []byte {
	draft := batchtest.Draft(batchtest.Events([]byte("event"))...)
	draft.PartitionLeaderEpoch, draft.ProducerEpoch, draft.FirstSequence = leaderEpoch, producerEpoch, sequence
	return batchtest.Seal(draft)
}

// Its client has no other node to take the partition to, so on that connection it would be refused for good.
func TestBeforeTheRaiseTheOneLeaderEndsAConnectionOnWhichAPartitionIsBarred(t *testing.T) {
	inVirtualTime(t, beforeTheRaise(true), func(t *testing.T, s *testServer) {
		s.fake.noCrews.Store(true)
		s.fake.change(func() {
			s.fake.holding, s.fake.moved, s.fake.settled = true, map[format.Partition]bool{events(0): true}, true
		})
		c, req := s.dial(), produceRequest(7, "events", blankBatch(0, 0, 0))
		c.send(req)
		c.send(req)
		s.refuseHeld(2)
		for range 2 {
			expectCode(t, "a refused batch", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
		}
		c.expectClosed()
	})
}

func TestBeforeTheRaiseTheOneLeaderTakesARequestForOtherNodesPartitions(t *testing.T) {
	inVirtualTime(t, beforeTheRaise(true), func(t *testing.T, s *testServer) {
		s.fake.noCrews.Store(true)
		s.fake.change(func() {
			s.fake.appendWith, s.fake.moved, s.fake.settled = takeUnlessBarred, map[format.Partition]bool{events(1): true}, true
		})
		for _, p := range s.dial().produce(produceRequest(7, "events", blankBatch(0, 0, 0), blankBatch(0, 0, 0))) {
			expectCode(t, "a batch of KafkaJS's", p.ErrorCode, nil)
		}
	})
}

func TestBeforeTheRaiseNoBatchThatCouldBeLateIsPassedOnForAClientThatKnowsTheOwners(t *testing.T) {
	for name, test := range map[string]struct {
		metadata, produce int16
		batch             []byte
		anywhere          bool
	}{
		"Java 2.3":                    {8, 7, blankBatch(-1, -1, -1), false},
		"Sarama for Kafka 2.1":        {7, 7, blankBatch(0, -1, 0), false},
		"kafka-python 2.0":            {1, 7, blankBatch(0, -1, -1), false},
		"KafkaJS":                     {-1, 7, blankBatch(0, 0, 0), true},
		"Java 2.0":                    {-1, 6, blankBatch(-1, -1, -1), true},
		"any that is told of one too": {6, 7, blankBatch(-1, -1, -1), true},
	} {
		check := func(t *testing.T, s *testServer) {
			c := s.dial()
			if test.metadata >= 0 { // or else it has asked another node
				ask[*kmsg.MetadataResponse](c, metadataRequest(test.metadata, "events"))
			}
			c.produce(produceRequest(test.produce, "events", test.batch))
			s.fake.change(func() {
				if got, came := s.fake.anywhere["append"]; !came || got != test.anywhere {
					t.Errorf("its append came: %v, and may be passed on: %v", came, got)
				}
			})
		}
		t.Run(name, func(t *testing.T) { inVirtualTime(t, beforeTheRaise(true), check) })
	}
}

func TestJustAfterTheLastOldNodeHasGoneANodeServesAsTheOneLeaderAndNamesTheOwners(t *testing.T) {
	config := beforeTheRaise(true)
	config.LatelyMixed = func() bool { return true }
	inVirtualTime(t, config, func(t *testing.T, s *testServer) {
		s.fake.noCrews.Store(true)
		s.fake.change(func() {
			s.fake.appendWith, s.fake.moved, s.fake.settled = takeUnlessBarred, map[format.Partition]bool{events(1): true}, true
		})
		c := s.dial()
		for _, p := range c.produce(produceRequest(7, "events", blankBatch(0, 0, 0), blankBatch(0, 0, 0))) {
			expectCode(t, "with another node's map", p.ErrorCode, nil)
		}
		if p := ask[*kmsg.MetadataResponse](c, metadataRequest(6, "events")).Topics[0].Partitions; p[0].Leader == p[1].Leader {
			t.Error("it names one leader")
		}
	})
}
