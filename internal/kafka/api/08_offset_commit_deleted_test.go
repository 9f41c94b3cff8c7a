package api

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAJavaMembersCommitForADeletedTopicGetsAnErrorThatItDoesNotRepeat(t *testing.T) {
	s := startTCP(t)
	for name, test := range map[string]struct {
		software string
		classic  bool
		want     *kerr.Error
	}{
		"classic":        {"apache-kafka-java", true, kerr.RebalanceInProgress},
		"KIP-848":        {"apache-kafka-java", false, kerr.UnknownTopicOrPartition},
		"another client": {"kgo", true, kerr.UnknownTopicID},
	} {
		c, commit := s.dialNamed(test.software), commitRequest(commitsByIDVersion, "missing", 1)
		if commit.MemberID, commit.Generation = "a", 1; test.classic {
			ask[*kmsg.HeartbeatResponse](c, &kmsg.HeartbeatRequest{Group: commit.Group, MemberID: "a", Generation: 1})
		} else {
			ask[*kmsg.ConsumerGroupHeartbeatResponse](c, &kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: commit.Group, MemberID: "a", MemberEpoch: 1})
		}
		expectCode(t, name, c.commitCode(commit), test.want)
	}
}
