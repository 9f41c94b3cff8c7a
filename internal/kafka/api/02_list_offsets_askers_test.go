package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
)

// wantsRevocation has a second member join, and returns whether the first is then told to give some partition up.
func (m *unsettledMember) wantsRevocation(t *testing.T) func() bool {
	t.Helper()
	beat := func(owned []kmsg.ConsumerGroupHeartbeatRequestTopic) *kmsg.ConsumerGroupHeartbeatResponse {
		resp := ask[*kmsg.ConsumerGroupHeartbeatResponse](m.rawClient, &kmsg.ConsumerGroupHeartbeatRequest{
			Version: 1, Group: "readers", MemberID: "member", MemberEpoch: m.epoch, RebalanceTimeoutMillis: -1, Topics: owned,
		})
		expectCode(t, "the heartbeat", resp.ErrorCode, nil)
		return resp
	}
	given := beat(nil).Assignment.Topics[0]
	beat([]kmsg.ConsumerGroupHeartbeatRequestTopic{{TopicID: given.TopicID, Partitions: given.Partitions}})
	ask[*kmsg.ConsumerGroupHeartbeatResponse](m.s.dialAs("apache-kafka-java", "4.4.0"), &kmsg.ConsumerGroupHeartbeatRequest{
		Version: 1, Group: "readers", MemberID: "other", RebalanceTimeoutMillis: 60_000,
		SubscribedTopicNames: []string{"events"}, Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{},
	})
	return func() bool { return beat(nil).Assignment != nil }
}

// The coordinator's own store is quick all along.
func TestLibrdkafkaKeepsItsPartitionsWhileSomeNodeKeepsItWaitingForAnOffset(t *testing.T) {
	for software, waits := range map[string]bool{"librdkafka": true, "apache-kafka-java": false} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			isRevoked := s.joinUnsettled(t, "librdkafka", "2.16.1").wantsRevocation(t)
			asker := s.dialAs(software, "2.16.1")
			s.fake.change(func() { s.fake.storeDown = true })
			for range 3 {
				ask[*kmsg.ListOffsetsResponse](asker, &kmsg.ListOffsetsRequest{Version: 7, Topics: []kmsg.ListOffsetsRequestTopic{{
					Topic: "events", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{CurrentLeaderEpoch: compat.NoLeaderEpoch, Timestamp: earliestTimestamp}},
				}}})
			}
			s.fake.change(func() { s.fake.storeDown = false })
			if isRevoked() == waits {
				t.Errorf("while %s is asking, it is %t that partitions are revoked", software, waits)
			}
			if time.Sleep(6 * time.Second); !isRevoked() {
				t.Errorf("%s has stopped asking, and nothing is revoked", software)
			}
		})
	}
}
