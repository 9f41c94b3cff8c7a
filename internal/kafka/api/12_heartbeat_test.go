package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/known"
)

// dialGreeting takes no name for a client whose ApiVersions is too old to have one.
func (s *testServer) dialGreeting(software string) *rawClient {
	if software != "" {
		return s.dialAs(software, "2.16.1")
	}
	c := s.dial()
	ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
	return c
}

// heartbeatAfterAsking is the answer to a member that has, for two sessions, only asked for its commits now and then.
func heartbeatAfterAsking(t *testing.T, software string, interval time.Duration) (code int16) {
	const session = 10 * time.Second
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		go s.groups.Run(t.Context())
		c := s.dialGreeting(software)
		joined := ask[*kmsg.JoinGroupResponse](c, &kmsg.JoinGroupRequest{
			Group: ledger, SessionTimeoutMillis: int32(session.Milliseconds()),
			ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
		})
		ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{Group: ledger, MemberID: joined.MemberID, Generation: joined.Generation})
		beat := &kmsg.HeartbeatRequest{Group: ledger, MemberID: joined.MemberID, Generation: joined.Generation}
		expectCode(t, software, ask[*kmsg.HeartbeatResponse](c, beat).ErrorCode, nil)
		for range 2 * session / interval {
			c.committed(9, "events")
			time.Sleep(interval)
		}
		code = ask[*kmsg.HeartbeatResponse](c, beat).ErrorCode
	})
	return code
}

func TestQuestionsKeepAliveOnlyAMemberWhoseHeartbeatsWaitBehindThem(t *testing.T) {
	for software, want := range map[string]*kerr.Error{"sarama": nil, "librdkafka": kerr.UnknownMemberID, "apache-kafka-java": kerr.UnknownMemberID, "": kerr.UnknownMemberID} {
		expectCode(t, software, heartbeatAfterAsking(t, software, time.Second), want)
	}
}

func TestASaramaMemberThatHasStoppedIsGoneThoughItsClientAsksForCommits(t *testing.T) {
	for _, interval := range []time.Duration{2 * time.Second, 5 * time.Second} {
		expectCode(t, interval, heartbeatAfterAsking(t, "sarama", interval), kerr.UnknownMemberID)
	}
}

func TestASaramaMemberThatHasStoppedIsGoneThoughItsClientNeverStopsAsking(t *testing.T) {
	if code := heartbeatAfterAsking(t, "sarama", time.Second); code == 0 {
		known.Shows(t, "sarama-kept-alive", "it is a member two sessions after its last heartbeat")
	} else {
		expectCode(t, "its heartbeat", code, kerr.UnknownMemberID)
	}
}
