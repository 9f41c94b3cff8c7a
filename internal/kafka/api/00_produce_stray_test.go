package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
)

func TestAnIdempotentProducerThatItsMapSendsElsewhereIsNudgedEverMoreSeldom(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.crew = []wire.Broker{otherBroker} }) // for all but partition 0
		nudges := func(partition int32, batch []byte) (at []time.Duration) {
			c, req := s.dialAs("kgo", "v1.22.4"), produceRequest(11, "events", batch)
			req.Topics[0].Partitions[0].Partition = partition
			for began := time.Now(); time.Since(began) < 90*time.Second; time.Sleep(time.Second / 2) {
				if got := c.produce(req)[0]; got.ErrorCode == compat.CodeRetry && isOnlyTheFirstHinted(len(at), got.CurrentLeader) {
					at = append(at, time.Since(began))
				} else if got.ErrorCode != 0 {
					t.Fatalf("got %+v", got)
				}
			}
			return at
		}
		draft := batchtest.Draft(batchtest.Events(nil)...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 1
		idempotent := batchtest.Seal(draft)
		if at := nudges(1, idempotent); len(at) != 3 || at[0] < steer.StrayGrace || at[0] > 2*steer.StrayGrace || at[2]-at[1] < 4*steer.StrayRest {
			t.Errorf("a stray was nudged at %v", at)
		}
		if inPlace, plain := nudges(0, idempotent), nudges(1, eventOf(10)); len(inPlace)+len(plain) > 0 {
			t.Errorf("one in its place was nudged at %v, and a plain one at %v", inPlace, plain)
		}
	})
}

// isOnlyTheFirstHinted wants a hint that moves nothing, after which franz-go does not wait for Metadata. Older releases do not ask for it then.
func isOnlyTheFirstHinted(earlier int, hint kmsg.ProduceResponseTopicPartitionCurrentLeader) bool {
	return earlier == 0 && hint.LeaderID == otherBroker.ID && hint.LeaderEpoch == 0 || earlier > 0 && hint.LeaderID <= 0
}

func TestAStrayIsFoundBehindBatchesThatAreInTheirPlace(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.crew = []wire.Broker{otherBroker} })
		draft := batchtest.Draft(batchtest.Events(nil)...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 1
		c, req := s.dialAs("kgo", "v1.22.4"), produceRequest(11, "events", batchtest.Seal(draft), batchtest.Seal(draft))
		for began := time.Now(); c.produce(req)[1].ErrorCode == 0; time.Sleep(time.Second / 10) {
			if time.Since(began) > 2*steer.StrayGrace {
				t.Fatal("it was not nudged")
			}
		}
	})
}

func TestAProducerThatKnowsOnlyThisNodeIsNudgedOnceAnotherJoins(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		draft := batchtest.Draft(batchtest.Events(nil)...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 1
		nudges := func(c *rawClient) (count int) {
			for range 20 {
				if time.Sleep(time.Second / 2); c.produce(produceRequest(11, "events", batchtest.Seal(draft)))[0].ErrorCode != 0 {
					count++
				}
			}
			return count
		}
		time.Sleep(time.Minute)
		ask[*kmsg.MetadataResponse](s.dial(), &kmsg.MetadataRequest{Version: 1, Topics: []kmsg.MetadataRequestTopic{}})
		early := s.dialAs("kgo", "v1.22.4")
		before := nudges(early)
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		if after, late := nudges(early), nudges(s.dialAs("kgo", "v1.22.4")); before != 0 || after != 1 || late != 0 {
			t.Errorf("it was nudged %d times before and %d after, and a later producer %d", before, after, late)
		}
		third := wire.Broker{ID: 77}
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker, third} })
		joined := nudges(early)
		s.fake.change(func() { s.fake.idle = []wire.Broker{third} })
		if replaced := nudges(early); joined != 0 || replaced != 1 {
			t.Errorf("it was nudged %d times when a third node joined, and %d when the second had gone", joined, replaced)
		}
	})
}

func TestLibrdkafkaWithoutIdempotenceThatKnowsOnlyThisNodeHearsOfAnotherOnAnAck(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("librdkafka", "2.16.1")
		introductions := func() (count int) {
			for range 20 {
				time.Sleep(time.Second / 2)
				resp := ask[*kmsg.ProduceResponse](c, produceRequest(10, "events", eventOf(10)))
				got := resp.Topics[0].Partitions[0]
				if got.ErrorCode != 0 || got.CurrentLeader.LeaderEpoch > 0 {
					t.Fatalf("it was refused, or moved: %+v", got)
				}
				if got.CurrentLeader.LeaderID == s.fake.self.ID && len(resp.Brokers) == 2 {
					count++
				}
			}
			return count
		}
		ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12})
		before := introductions()
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		if after := introductions(); before != 0 || after != 1 {
			t.Errorf("it was told of the nodes %d times before the second came, and %d after", before, after)
		}
	})
}

func TestAClientThatIsNotKnownToRetrySafelyIsNeverRefusedAGoodBatch(t *testing.T) {
	for _, software := range []string{"", "sarama", "kafka-python"} {
		inVirtualTime(t, Config{HealthyBootstrap: true}, func(t *testing.T, s *testServer) {
			draft := batchtest.Draft(batchtest.Events(nil)...)
			draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 1
			c, req := s.dialAs(software, "1.0.0"), produceRequest(11, "events", batchtest.Seal(draft), batchtest.Seal(draft))
			for _, cause := range []func(){
				func() { s.fake.idle = []wire.Broker{otherBroker} },
				func() { s.fake.idle, s.fake.crew = nil, []wire.Broker{otherBroker} },
				func() { s.fake.crew, s.fake.silent = nil, []int32{otherBroker.ID} },
			} {
				s.fake.change(cause)
				for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second / 2) {
					if got := c.produce(req); got[0].ErrorCode != 0 || got[1].ErrorCode != 0 {
						t.Fatalf("%q got %+v", software, got)
					}
				}
			}
		})
	}
}

func (s *testServer) dialAs(software, version string) *rawClient {
	c := s.dial()
	c.introduce(software, version)
	return c
}
