package api

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAMemberFromBeforeARecoveryCannotCommitFromOutsideItsGroup(t *testing.T) {
	commit := func(group, member string, generation int32) *kmsg.OffsetCommitRequest {
		return &kmsg.OffsetCommitRequest{Version: 3, Group: group, MemberID: member, Generation: generation, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: "events", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 200}}},
		}}
	}
	for recovered, want := range map[bool]*kerr.Error{true: kerr.UnknownMemberID, false: nil} {
		for _, first := range []kmsg.Request{&kmsg.HeartbeatRequest{Version: 1, Group: "ledger", MemberID: "old", Generation: 7}, commit("ledger", "old", 7)} {
			t.Run(fmt.Sprint(kmsg.NameForKey(first.Key()), ",recovered=", recovered), func(t *testing.T) {
				inVirtualTime(t, Config{Recovered: recovered}, func(t *testing.T, s *testServer) {
					fromOutside := func(c *rawClient, group string) int16 {
						return ask[*kmsg.OffsetCommitResponse](c, commit(group, "", -1)).Topics[0].Partitions[0].ErrorCode
					}
					member := s.dial()
					ask[kmsg.Response](member, first)
					expectCode(t, "its last commit", fromOutside(member, "ledger"), want)
					expectCode(t, "its commit for another group", fromOutside(member, "other"), nil)
					expectCode(t, "an operator's", fromOutside(s.dial(), "ledger"), nil)
				})
			})
		}
	}
}
