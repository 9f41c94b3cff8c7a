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
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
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
		s.fake.crew, s.fake.idle = []wire.Broker{otherBroker}, []wire.Broker{otherBroker}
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

func TestAProduceWithNoBatchesIsNoSuccessForKafkaJS(t *testing.T) {
	s := startTCP(t)
	kafkaJS := s.dial()
	kafkaJS.send(&kmsg.ProduceRequest{Version: 7, Acks: -1, TimeoutMillis: 30_000})
	kafkaJS.expectClosed()
	if response := ask[*kmsg.ProduceResponse](s.dial(), &kmsg.ProduceRequest{Version: 9, Acks: -1, TimeoutMillis: 30_000}); len(response.Topics) > 0 {
		t.Errorf("another client gets %+v", response)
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
			s.PauseProducers(t.Context())
			s.fake.change(func() { s.fake.holding = true })
			defer s.fake.stopHolding()
			c, req, id := s.dial(), produceRequest(7, "events", test.batch, test.batch), int32(0)
			if req.Acks = test.acks; test.greets {
				ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 2})
				id = 100
			}
			c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("till")).AppendRequest(nil, req, id))
			if time.Sleep(compat.WireGap); (s.fake.heldAppends() == 2) != test.stored {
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
			for range 3 * steer.StrayGraceOfReader / steer.StrayLookInterval {
				c.fetch(fetchRequestAt(version, 0, 0))
				time.Sleep(steer.StrayLookInterval)
			}
			if got := testutil.ToFloat64(nudges); (got == 0) != spared {
				t.Errorf("Fetch v%d was nudged %v times", version, got)
			}
		})
	}
}
