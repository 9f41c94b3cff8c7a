package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/kafka/compat"
	"driftlog/test/known"
)

// An unsettledMember has joined under KIP-848, and never says that it has its assignment. So any answer may bring that.
type unsettledMember struct {
	*rawClient
	s     *testServer
	epoch int32
}

func (s *testServer) joinUnsettled(t *testing.T, software, version string) *unsettledMember {
	go s.groups.Run(t.Context())
	m := &unsettledMember{rawClient: s.dialAs(software, version), s: s}
	m.epoch = ask[*kmsg.ConsumerGroupHeartbeatResponse](m.rawClient, &kmsg.ConsumerGroupHeartbeatRequest{
		Version: 1, Group: "readers", MemberID: "member", RebalanceTimeoutMillis: 60_000,
		SubscribedTopicNames: []string{"events"}, Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{},
	}).MemberEpoch
	return m
}

func (m *unsettledMember) isToldItsAssignment(t *testing.T) bool {
	t.Helper()
	resp := ask[*kmsg.ConsumerGroupHeartbeatResponse](m.rawClient, &kmsg.ConsumerGroupHeartbeatRequest{
		Version: 1, Group: "readers", MemberID: "member", MemberEpoch: m.epoch, RebalanceTimeoutMillis: -1,
	})
	expectCode(t, "the heartbeat", resp.ErrorCode, nil)
	return resp.Assignment != nil
}

func (m *unsettledMember) askForCommits(storeDown bool) {
	m.s.fake.change(func() { m.s.fake.storeDown = storeDown })
	ask[*kmsg.OffsetFetchResponse](m.rawClient, &kmsg.OffsetFetchRequest{
		Version: 9, Groups: []askedGroup{{Group: "readers", MemberID: new("member"), MemberEpoch: m.epoch}},
	})
	m.s.fake.change(func() { m.s.fake.storeDown = false })
}

func TestLibrdkafkaIsToldOfNoAssignmentWhileItIsRefusedItsCommits(t *testing.T) {
	for software, isSpared := range map[string]bool{"librdkafka": true, "apache-kafka-java": false} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			m := s.joinUnsettled(t, software, "2.16.1")
			if m.askForCommits(true); m.isToldItsAssignment(t) == isSpared {
				t.Errorf("after a refusal, it is %t that %s is told", isSpared, software)
			}
			if m.askForCommits(false); !m.isToldItsAssignment(t) {
				t.Errorf("%s has its commits, and is not told", software)
			}
			m.askForCommits(true)
			if time.Sleep(compat.OffsetFetchBackoff); !m.isToldItsAssignment(t) {
				t.Errorf("%s has stopped asking, and is not told", software)
			}
		})
	}
}

// Its first connection has broken, and it is about to repeat its OffsetFetch on the second. If that breaks too, it stops.
func TestLibrdkafkaIsToldOfNoAssignmentBeforeItHasRepeatedItsOffsetFetchOnANewConnection(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		m := s.joinUnsettled(t, "librdkafka", "2.16.1")
		m.askForCommits(true)
		if m.rawClient = s.dialAs("librdkafka", "2.16.1"); m.isToldItsAssignment(t) {
			known.Shows(t, "offset-fetch-lost", "its first heartbeat there brought one")
		}
	})
}

func TestLibrdkafkasAssignmentDoesNotChangeJustAsItMayRepeatItsOffsetFetchOnANewConnection(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		m := s.joinUnsettled(t, "librdkafka", "2.16.1")
		isRevoked := m.wantsRevocation(t)
		m.askForCommits(true)
		time.Sleep(5 * time.Second)
		if m.rawClient = s.dialAs("librdkafka", "2.16.1"); isRevoked() {
			t.Error("its first heartbeat there changed it")
		}
		if time.Sleep(group.PatientHeartbeatInterval); !isRevoked() {
			t.Error("its second heartbeat there did not change it")
		}
	})
}

// That is why a new connection's first heartbeat cannot just be left without the assignment.
func TestLibrdkafkaIsToldOfAChangeThoughEachHeartbeatComesOnANewConnection(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		m := s.joinUnsettled(t, "librdkafka", "2.16.1")
		isRevoked := m.wantsRevocation(t)
		for range 10 {
			time.Sleep(group.PatientHeartbeatInterval)
			if m.rawClient = s.dialAs("librdkafka", "2.16.1"); isRevoked() {
				return
			}
		}
		t.Error("its group waits for it")
	})
}
