package api

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/timing"
)

func TestLibrdkafkaIsToldToAskAgainAboutEachPartitionOfAFailedOffsetFetch(t *testing.T) {
	s := startWithGroups(t)
	s.groups.closeAll()
	c := s.dial()
	c.introduce("librdkafka", "2.16.1")
	old := ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{
		Version: 7, Group: "readers", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "events", Partitions: []int32{0}}},
	})
	recent := ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{Version: 9, Groups: []askedGroup{{
		Group: "readers", MemberEpoch: -1, Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: "events", Partitions: []int32{0}}},
	}}}).Groups[0]
	if len(old.Topics) != 1 || len(recent.Topics) != 1 {
		t.Fatalf("no partition is named: %+v, %+v", old, recent)
	}
	expectCode(t, 7, old.ErrorCode, kerr.KafkaStorageError)
	expectCode(t, 9, recent.ErrorCode, kerr.KafkaStorageError)
	for _, p := range []fetchedPartition{fetchedPartition(old.Topics[0].Partitions[0]), recent.Topics[0].Partitions[0]} {
		if p.ErrorCode != kerr.UnstableOffsetCommit.Code || p.Offset != compat.StoredOffset {
			t.Errorf("it would not ask again after %+v", p)
		}
	}
}

func TestLibrdkafkaWaitsLongerForAHeartbeatThanThatWaitsForTheStore(t *testing.T) {
	s := startWithGroups(t)
	for software, want := range map[string]bool{"librdkafka": true, "apache-kafka-java": false} {
		c := s.dial()
		c.introduce(software, "2.16.1")
		resp := ask[*kmsg.ConsumerGroupHeartbeatResponse](c, &kmsg.ConsumerGroupHeartbeatRequest{
			Version: 1, Group: "readers", MemberID: software, RebalanceTimeoutMillis: 60_000,
			SubscribedTopicNames: []string{"events"}, Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{},
		})
		if interval := fromMillis(resp.HeartbeatIntervalMillis); resp.ErrorCode != 0 || (interval > timing.Request) != want {
			t.Errorf("%s got code %d and an interval of %v", software, resp.ErrorCode, interval)
		}
	}
}

func TestMetadataThatIsNotTextIsReplacedOnlyForClientsThatWouldFailOnIt(t *testing.T) {
	const latin1, replaced = "caf\xe9", "caf\uFFFD"
	s := startWithGroups(t)
	ask[*kmsg.OffsetCommitResponse](s.dial(), &kmsg.OffsetCommitRequest{Version: 7, Group: ledger, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: "events", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 7, Metadata: new(latin1)}}},
	}})
	for software, want := range map[string]string{"confluent-kafka-python": replaced, "kafka-python": replaced, "": replaced, "librdkafka": latin1, "kgo": latin1, "sarama": latin1} {
		p := ask[*kmsg.OffsetFetchResponse](s.dialGreeting(software), &kmsg.OffsetFetchRequest{Version: 3, Group: ledger}).Topics[0].Partitions[0]
		if *p.Metadata != want || p.Offset != 7 {
			t.Errorf("%q gets offset %d with %q", software, p.Offset, *p.Metadata)
		}
	}
}
