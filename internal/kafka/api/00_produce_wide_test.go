package api

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/catalog"
	"driftlog/internal/log/lane"
)

func TestAProduceOfAllTheClustersPartitionsIsAnswered(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		got := s.dial().produce(produceRequest(13, "events", slices.Repeat([][]byte{eventOf(1)}, catalog.MaxPartitions)...))
		if len(got) != catalog.MaxPartitions || got[0].ErrorCode != 0 {
			t.Errorf("%d partitions are answered, the first with %d", len(got), got[0].ErrorCode)
		}
	})
}

// wideRequest has so many topics, each with so many batches, and ends with one more in partition 1 of "events".
func wideRequest(version int16, topics, partitions int, b, last []byte) *kmsg.ProduceRequest {
	req := produceRequest(version, "events", slices.Repeat([][]byte{b}, partitions)...)
	req.Topics = append(slices.Repeat(req.Topics, topics), produceRequest(version, "events", last).Topics...)
	req.Topics[topics].Partitions[0].Partition = 1
	return req
}

func TestASmallNodeAnswersAProduceOfVeryManyPartitions(t *testing.T) {
	for name, req := range map[string]*kmsg.ProduceRequest{
		"one topic too many":        wideRequest(13, 1, maxProduceEntries-1, sequenced(0), sequenced(0)),
		"one partition too many":    wideRequest(13, 1, maxProduceEntries-2, sequenced(0), sequenced(0)),
		"many topics":               wideRequest(7, 20_000, 1, sequenced(0), sequenced(0)),
		"larger than all of memory": wideRequest(12, 1, catalog.MaxPartitions-1, eventOf(150), eventOf(150)),
	} {
		inVirtualTime(t, Config{MemoryBytes: 16 << 20}, func(t *testing.T, s *testServer) {
			c := s.dial()
			got := ask[*kmsg.ProduceResponse](c, req).Topics
			if !slices.EqualFunc(got, req.Topics, func(a kmsg.ProduceResponseTopic, b kmsg.ProduceRequestTopic) bool {
				return slices.EqualFunc(a.Partitions, b.Partitions, func(a kmsg.ProduceResponseTopicPartition, b kmsg.ProduceRequestTopicPartition) bool {
					return a.Partition == b.Partition
				})
			}) {
				t.Fatalf("%s: the reply has other partitions than the request", name)
			}
			expectCode(t, name+", the first", got[0].Partitions[0].ErrorCode, nil)
			expectCode(t, name+", the last", got[len(got)-1].Partitions[0].ErrorCode, kerr.RequestTimedOut)
		})
	}
}

func TestNoBatchPassesOneThatAWideProduceHadNoRoomFor(t *testing.T) {
	inVirtualTime(t, Config{MemoryBytes: 16 << 20}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c, wide, next := s.dial(), wideRequest(13, 1, maxProduceEntries, sequenced(0), eventOf(1)), wideRequest(13, 0, 0, nil, eventOf(1))
		c.send(wide)
		c.send(next)
		s.eventually("the next is with the lanes", func() bool { return s.fake.heldAppends() == 5 })
		s.fake.change(func() {
			if !s.fake.held[4].Refusals.Has(events(1)) {
				t.Error("the lane may store it")
			}
		})
		s.fake.stopHolding()
		c.produced(wide)
		c.produced(next)
		if _, err := readFrame(c); err == nil {
			t.Error("the connection is still open")
		}
	})
}

func TestABatchDoesNotRepeatBehindOneThatAWideProduceHadNoRoomFor(t *testing.T) {
	inVirtualTime(t, Config{MemoryBytes: 16 << 20}, func(t *testing.T, s *testServer) {
		c, second := s.dial(), wideRequest(13, 0, 0, nil, sequenced(5))
		s.fake.change(func() { s.fake.faults[events(1)] = lane.ErrMidstream })
		c.produce(second)
		wide := wideRequest(13, 20_000, 1, sequenced(0), sequenced(4))
		c.produce(wide)
		s.fake.change(func() { s.fake.holding = true })
		c.send(second)
		s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
		s.fake.change(func() {
			if s.fake.held[0].Repeated {
				t.Error("it counts as its producer's oldest")
			}
		})
	})
}

func TestOldFranzGoHearsNothingOfWhatAWideProduceHadNoRoomFor(t *testing.T) {
	inVirtualTime(t, Config{MemoryBytes: 16 << 20}, func(t *testing.T, s *testServer) {
		got := ask[*kmsg.ProduceResponse](s.dialAs("kgo", "v1.18.1"), wideRequest(11, 1, maxProduceEntries, sequenced(0), sequenced(0))).Topics
		if len(got) != 1 || len(got[0].Partitions) != maxProduceEntries-1 {
			t.Errorf("it hears of %d topics, the first with %d partitions", len(got), len(got[0].Partitions))
		}
	})
}
