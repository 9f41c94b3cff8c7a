package api

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAJavaMembersCommitForADeletedTopicGetsAnErrorThatItDoesNotRepeat(t *testing.T) {
	for name, test := range map[string]struct {
		software string
		assigned string // to a classic member
		want     *kerr.Error
	}{
		"classic":                         {"apache-kafka-java", "missing", kerr.RebalanceInProgress},
		"classic, once it has rebalanced": {"apache-kafka-java", "events", kerr.UnknownTopicOrPartition},
		"KIP-848":                         {"apache-kafka-java", "", kerr.UnknownTopicOrPartition},
		"another client":                  {"kgo", "missing", kerr.UnknownTopicID},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			go s.groups.Run(t.Context())
			c, commit := s.dialNamed(test.software), commitRequest(commitsByIDVersion, "missing", 1)
			if commit.MemberID, commit.Generation = "a", 1; test.assigned != "" {
				commit.MemberID = ask[*kmsg.JoinGroupResponse](c, &kmsg.JoinGroupRequest{
					Group: commit.Group, SessionTimeoutMillis: 10_000, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
				}).MemberID
				assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: test.assigned, Partitions: []int32{0}}}}
				ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{
					Group: commit.Group, MemberID: commit.MemberID, Generation: 1,
					GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: commit.MemberID, MemberAssignment: assignment.AppendTo(nil)}},
				})
			}
			expectCode(t, name, c.commitCode(commit), test.want)
		})
	}
}

func TestACooperativeJavaMemberIsOutdatedUntilItHasGivenUpADeletedTopic(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		go s.groups.Run(t.Context())
		c, commit := s.dialNamed("apache-kafka-java"), commitRequest(commitsByIDVersion, "missing", 1)
		commitOwning := func(topic string) int16 {
			subscription := kmsg.ConsumerMemberMetadata{
				Version: 1, Topics: []string{"events", "missing"}, OwnedPartitions: []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: topic, Partitions: []int32{0}}},
			}
			joined := ask[*kmsg.JoinGroupResponse](c, &kmsg.JoinGroupRequest{
				Group: commit.Group, MemberID: commit.MemberID, SessionTimeoutMillis: 10_000, ProtocolType: "consumer",
				Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "cooperative-sticky", Metadata: subscription.AppendTo(nil)}},
			})
			commit.MemberID, commit.Generation = joined.MemberID, joined.Generation
			assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "events", Partitions: []int32{0}}}}
			ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{
				Group: commit.Group, MemberID: commit.MemberID, Generation: commit.Generation,
				GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: commit.MemberID, MemberAssignment: assignment.AppendTo(nil)}},
			})
			return c.commitCode(commit)
		}
		expectCode(t, "while it revokes", commitOwning("missing"), kerr.RebalanceInProgress)
		expectCode(t, "once it has joined again", commitOwning("events"), kerr.UnknownTopicOrPartition)
	})
}
