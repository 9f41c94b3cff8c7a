package api

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/test/known"
)

func metadataAt(version int16, topic string) *kmsg.MetadataRequest {
	return &kmsg.MetadataRequest{Version: version, Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}}
}

func TestAiokafkaIsNeverToldThatAPartitionHasNoLeader(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.ownerless = map[format.Partition]bool{events(0): true} })
		for software, leader := range map[string]int32{"": s.fake.self.ID, "librdkafka": -1, "another": -1} {
			p := ask[*kmsg.MetadataResponse](s.dialAs(software, "2.0.2"), metadataAt(compat.AiokafkaMetadataVersion, "events")).Topics[0].Partitions[0]
			if p.Leader != leader || leader >= 0 && (p.ErrorCode != 0 || !slices.Contains(p.Replicas, leader)) {
				t.Errorf("%q is told %+v", software, p)
			}
		}
	})
}

// The topic may have been created through another node. aiokafka forgets the leaders of a topic that has an error.
func TestAiokafkaKeepsTheLeadersOfATopicThatANodeHasNotHeardOf(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.storeDown = true })
		if topic := ask[*kmsg.MetadataResponse](s.dialAs("", ""), metadataAt(compat.AiokafkaMetadataVersion, "new")).Topics[0]; topic.ErrorCode != 0 {
			expectCode(t, "the topic", topic.ErrorCode, kerr.LeaderNotAvailable)
			known.Shows(t, "aiokafka-gap", "it is told of no partition")
		}
	})
}

// For a topic that it is not assigned, it would keep that reply for 15 minutes, and fail each question about the partition's offsets unasked.
func TestALibrdkafkaConsumerIsNotToldThatAPartitionHasNoLeader(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.ownerless = map[format.Partition]bool{events(0): true} })
		for isProducer, leader := range map[bool]int32{false: s.fake.self.ID, true: -1} {
			req := metadataAt(12, "events")
			req.AllowAutoTopicCreation = isProducer
			if p := ask[*kmsg.MetadataResponse](s.dialAs("librdkafka", "2.16.1"), req).Topics[0].Partitions[0]; p.Leader != leader || (p.ErrorCode == 0) == isProducer {
				t.Errorf("a client that creates topics (%t) is told %+v", isProducer, p)
			}
		}
	})
}

// standIns are the leaders that a consumer is told of, partition by partition, while nobody serves any.
func (s *testServer) standIns(librdkafka string) (leaders []int32) {
	s.fake.change(func() {
		s.fake.ownerless = map[format.Partition]bool{events(0): true, events(1): true, events(2): true, events(3): true}
	})
	time.Sleep(time.Second)
	resp := ask[*kmsg.MetadataResponse](s.dialAs("librdkafka", librdkafka), metadataAt(12, "events"))
	for _, p := range resp.Topics[0].Partitions {
		if p.Leader >= 0 && !slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == p.Leader }) {
			s.t.Errorf("node %d leads partition %d, and is not listed", p.Leader, p.Partition)
		}
		leaders = append(leaders, p.Leader)
	}
	return leaders
}

// With all its partitions at one node, or at none, it would hear from no other if that froze.
func TestALibrdkafkaConsumerFetchesFromSeveralLivingNodesInAnOutage(t *testing.T) {
	var told [][]int32
	for _, others := range [][]wire.Broker{{{ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}, {{ID: 5}, {ID: 4}, {ID: 3}, {ID: 2}}} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.idle = others })
			leaders := s.standIns("2.16.1")
			if different := slices.Compact(slices.Sorted(slices.Values(leaders))); len(different) != 3 || different[0] < 0 {
				t.Fatalf("the leaders are %v", leaders)
			}
			told = append(told, leaders)

			frozen := leaders[slices.IndexFunc(leaders, func(id int32) bool { return id != s.fake.self.ID })]
			s.fake.change(func() { s.fake.silent = []int32{frozen} })
			if leaders = s.standIns("2.16.1"); slices.Contains(leaders, frozen) || slices.Contains(leaders, -1) {
				t.Errorf("node %d is silent, and the leaders are %v", frozen, leaders)
			}
		})
	}
	if len(told) == 2 && !slices.Equal(told[0], told[1]) {
		t.Errorf("one node names %v, and another %v", told[0], told[1])
	}
}

func TestAStandInIsNoNodeThatClientsShouldAvoidUnlessItHasBeenAskedAndAllAre(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		self := s.fake.self.ID
		s.fake.change(func() { s.fake.idle = []wire.Broker{{ID: 2}, {ID: 3}} })
		time.Sleep(time.Second)
		s.fake.change(func() { s.fake.silent = []int32{2} })
		time.Sleep(steer.AbsenceMemory + time.Minute)
		if leaders := s.standIns("2.16.1"); slices.Contains(leaders, 2) || slices.Contains(leaders, -1) {
			t.Errorf("node 2 has long been silent, and the leaders are %v", leaders)
		}
		s.fake.change(func() { s.fake.silent = []int32{self, 2, 3} })
		if leaders := s.standIns("2.16.1"); !slices.Equal(leaders, []int32{self, self, self, self}) {
			t.Errorf("all nodes are silent, and the leaders are %v", leaders)
		}
	})
}

func TestAnOldLibrdkafkaConsumerFetchesFromSomeNodeInAnOutage(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		if slices.Max(s.standIns("2.0.2")) < 0 {
			known.Shows(t, "reader-at-frozen", "no partition has a leader")
		}
	})
}

// It does the same once a later reply, about any topic or none, has left out the leader that it has.
func TestALibrdkafkaConsumerIsNotLeftWithMetadataThatItWillNotRenew(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		time.Sleep(time.Second)
		s.fake.change(func() { s.fake.idle = nil })
		time.Sleep(time.Minute)
		listed := ask[*kmsg.MetadataResponse](s.dialAs("librdkafka", "2.16.1"), &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{}}).Brokers
		if !slices.ContainsFunc(listed, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == otherBroker.ID }) {
			known.Shows(t, "stale-watermarks", "a broker that went a minute ago is left out")
		}
	})
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		time.Sleep(time.Second)
		s.fake.change(func() {
			s.fake.idle, s.fake.storeless, s.fake.ownerless = nil, true, map[format.Partition]bool{events(0): true}
		})
		time.Sleep(time.Second)
		if p := ask[*kmsg.MetadataResponse](s.dialAs("librdkafka", "2.16.1"), metadataAt(12, "events")).Topics[0].Partitions[0]; p.Leader < 0 {
			expectCode(t, "the partition", p.ErrorCode, kerr.LeaderNotAvailable)
			known.Shows(t, "stale-watermarks", "a node that has lost the store and its peer names no leader")
		}
	})
}
