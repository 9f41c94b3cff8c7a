package api

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/timing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const ledger = "ledger"

// A franzMember is a member of the group ledger, which reads the topic events.
type franzMember struct {
	*kgo.Client
	holds, gaveUp atomic.Int32
}

func (s *testServer) franzMember(options ...kgo.Opt) *franzMember {
	m := &franzMember{}
	giveUp := func(_ context.Context, _ *kgo.Client, topics map[string][]int32) {
		m.gaveUp.Add(int32(len(topics["events"])))
		m.holds.Add(-int32(len(topics["events"])))
	}
	m.Client = s.franz(append(options,
		kgo.ConsumerGroup(ledger), kgo.ConsumeTopics("events"), kgo.DisableAutoCommit(), kgo.FetchMaxWait(100*time.Millisecond),
		kgo.HeartbeatInterval(100*time.Millisecond), kgo.OnPartitionsRevoked(giveUp), kgo.OnPartitionsLost(giveUp),
		kgo.OnPartitionsAssigned(func(_ context.Context, _ *kgo.Client, topics map[string][]int32) {
			m.holds.Add(int32(len(topics["events"])))
		}))...)
	return m
}

func (s *testServer) awaitShares(share int32, members ...*franzMember) {
	s.t.Helper()
	for _, m := range members {
		s.eventually(fmt.Sprint("a member holds ", share), func() bool { return m.holds.Load() == share })
	}
}

// readOne appends an event, and returns the offset of the first that the member then reads.
func (s *testServer) readOne(m *franzMember) int64 {
	s.t.Helper()
	s.dial().append(eventOf(1))
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	fetches := m.PollRecords(ctx, 1)
	if err := cmp.Or(fetches.Err(), m.CommitUncommittedOffsets(ctx)); err != nil {
		s.t.Fatal(err)
	}
	return fetches.Records()[0].Offset
}

func startWithGroups(t *testing.T) *testServer {
	t.Parallel()
	s := startTCP(t)
	go s.groups.Run(t.Context())
	return s
}

func TestConsumersShareATopicAndResumeAcrossTakeovers(t *testing.T) {
	for name, c := range map[string]struct {
		option kgo.Opt
		gaveUp int32 // by the first member, when a second came
	}{
		"eager":             {kgo.Balancers(kgo.RangeBalancer()), 4},
		"cooperative":       {kgo.Balancers(kgo.CooperativeStickyBalancer()), 2},
		"consumer protocol": {kgo.ServerSideBalancer(), 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithGroups(t)
			first := s.franzMember(c.option)
			s.readOne(first)
			s.groups.takeOver()
			s.readOne(first)

			second := s.franzMember(c.option)
			s.awaitShares(2, first, second)
			if got := first.gaveUp.Load(); got != c.gaveUp {
				t.Errorf("the first member gave up %d partitions, want %d", got, c.gaveUp)
			}
			s.groups.takeOver()
			first.Close()
			s.awaitShares(4, second)
			if offset := s.readOne(second); offset != 2 {
				t.Errorf("the second member resumed at %d, want 2", offset)
			}
		})
	}
}

func TestAStaticConsumerRestartsInItsGeneration(t *testing.T) {
	s := startWithGroups(t)
	leader := s.franzMember(kgo.InstanceID("a"))
	s.awaitShares(4, leader)
	other := s.franzMember(kgo.InstanceID("b"))
	s.awaitShares(2, leader, other)
	_, before := other.GroupMetadata()

	leader.Close()
	s.groups.takeOver()
	leader = s.franzMember(kgo.InstanceID("a"))
	s.awaitShares(2, leader)
	if _, after := leader.GroupMetadata(); after != before {
		t.Errorf("generation %d became %d", before, after)
	}
}

func TestAnAdministratorSeesAndDeletesGroups(t *testing.T) {
	s := startWithGroups(t)
	ctx, admin := t.Context(), kadm.NewClient(s.franz())
	member := s.franzMember(kgo.ClientID("till"))
	s.readOne(member)

	described, err := admin.DescribeGroups(ctx, ledger)
	if g := described[ledger]; err != nil || g.State != "Stable" || g.Members[0].ClientID != "till" || len(g.AssignedPartitions()["events"]) != 4 {
		t.Errorf("described %+v, %v", g, err)
	}
	for state, want := range map[string]int{"stable": 1, "Empty": 0} {
		if listed, err := admin.ListGroups(ctx, state); err != nil || len(listed) != want {
			t.Errorf("listed %v, %v as %s", listed, err, state)
		}
	}
	partition0 := kadm.TopicsSet{"events": {0: {}}}
	if deleted, _ := admin.DeleteOffsets(ctx, ledger, partition0); deleted.Error() != kerr.GroupSubscribedToTopic {
		t.Errorf("deleting a commit in use: %v", deleted)
	}
	if _, err := admin.DeleteGroup(ctx, ledger); err != kerr.NonEmptyGroup {
		t.Errorf("deleting a group in use: %v", err)
	}

	member.Close()
	deleted, err := admin.DeleteOffsets(ctx, ledger, partition0)
	if left, _ := admin.FetchOffsets(ctx, ledger); cmp.Or(err, deleted.Error()) != nil || len(left) > 0 {
		t.Errorf("deleting a commit: %v, %v, which left %v", deleted, err, left)
	}
	if _, err := admin.DeleteGroup(ctx, ledger); err != nil {
		t.Error(err)
	}
	for version, want := range map[int16]*kerr.Error{5: nil, 6: kerr.GroupIDNotFound} {
		resp := ask[*kmsg.DescribeGroupsResponse](s.dial(), &kmsg.DescribeGroupsRequest{Version: version, Groups: []string{ledger}})
		expectCode(t, "describing a deleted group", resp.Groups[0].ErrorCode, want)
	}
}

func TestAMemberJoinsAndLeavesAtEveryVersion(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		go s.groups.Run(t.Context())
		c := s.dial()
		for version := range int16(10) {
			join := &kmsg.JoinGroupRequest{
				Version: version, Group: ledger, SessionTimeoutMillis: 10_000,
				ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
			}
			joined := ask[*kmsg.JoinGroupResponse](c, join)
			if version >= memberIDRequiredVersion {
				expectCode(t, "the first join", joined.ErrorCode, kerr.MemberIDRequired)
				join.MemberID = joined.MemberID
				joined = ask[*kmsg.JoinGroupResponse](c, join)
			}
			id, generation := joined.MemberID, joined.Generation
			synced := ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{
				Version: min(version, 5), Group: ledger, MemberID: id, Generation: generation,
				GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: id, MemberAssignment: []byte("all")}},
			})
			if string(synced.MemberAssignment) != "all" {
				t.Fatalf("v%d: joined %+v, synced %+v", version, joined, synced)
			}
			beat := &kmsg.HeartbeatRequest{Version: min(version, 4), Group: ledger, MemberID: id, Generation: generation}
			expectCode(t, "a heartbeat", ask[*kmsg.HeartbeatResponse](c, beat).ErrorCode, nil)
			expectCode(t, "leaving", ask[*kmsg.LeaveGroupResponse](c, &kmsg.LeaveGroupRequest{
				Version: min(version, 5), Group: ledger, MemberID: id, Members: []kmsg.LeaveGroupRequestMember{{MemberID: id}},
			}).ErrorCode, nil)
			expectCode(t, "a heartbeat after leaving", ask[*kmsg.HeartbeatResponse](c, beat).ErrorCode, kerr.UnknownMemberID)
		}
	})
}

func commitRequest(version int16, topic string, offset int64) *kmsg.OffsetCommitRequest {
	return &kmsg.OffsetCommitRequest{Version: version, Group: ledger, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{
		Topic: topic, TopicID: fakeUUID(topic), Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}},
	}}}
}

func (c *rawClient) commitCode(req *kmsg.OffsetCommitRequest) int16 {
	return ask[*kmsg.OffsetCommitResponse](c, req).Topics[0].Partitions[0].ErrorCode
}

// committed asks for partition 0, and returns the first error code that a client would see.
func (c *rawClient) committed(version int16, topic string) (offset int64, code int16) {
	resp := ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{
		Version: version, Group: ledger, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: topic, Partitions: []int32{0}}},
		Groups: []askedGroup{{Group: ledger, MemberEpoch: -1, Topics: []kmsg.OffsetFetchRequestGroupTopic{
			{Topic: topic, TopicID: fakeUUID(topic), Partitions: []int32{0}},
		}}},
	})
	switch {
	case resp.ErrorCode != 0:
		return -1, resp.ErrorCode
	case version < manyGroupsVersion:
		return resp.Topics[0].Partitions[0].Offset, resp.Topics[0].Partitions[0].ErrorCode
	case resp.Groups[0].ErrorCode != 0:
		return -1, resp.Groups[0].ErrorCode
	}
	return resp.Groups[0].Topics[0].Partitions[0].Offset, resp.Groups[0].Topics[0].Partitions[0].ErrorCode
}

func TestCommitsWorkAtEveryVersion(t *testing.T) {
	s := startTCP(t)
	c := s.dial()
	for version := range int16(11) {
		expectCode(t, version, c.commitCode(commitRequest(version, "events", int64(version))), nil)
		if offset, code := c.committed(version, "events"); offset != int64(version) || code != 0 {
			t.Errorf("v%d: fetched %d with code %d", version, offset, code)
		}

		onCommit, onFetch := kerr.UnknownTopicOrPartition, (*kerr.Error)(nil)
		if version >= commitsByIDVersion {
			onCommit, onFetch = kerr.UnknownTopicID, kerr.UnknownTopicID
		}
		expectCode(t, version, c.commitCode(commitRequest(version, "missing", 1)), onCommit)
		_, code := c.committed(version, "missing")
		expectCode(t, version, code, onFetch)

		s.groups.closeAll()
		expectCode(t, version, c.commitCode(commitRequest(version, "events", 1)), kerr.NotCoordinator)
		_, code = c.committed(version, "events")
		expectCode(t, version, code, kerr.NotCoordinator)
		s.groups.takeOver()
	}
}

func TestACommitThatMustReadTheCatalogIsNotOvertaken(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.unseen["events"], s.fake.storeDown = true, true })
		c := s.dial()
		first, second := commitRequest(9, "events", 1), commitRequest(9, "events", 2)
		c.write(append(c.frame(first), c.frame(second)...))
		time.Sleep(timing.Request / 2)
		s.fake.change(func() { s.fake.storeDown = false })
		receive[*kmsg.OffsetCommitResponse](c, first)
		receive[*kmsg.OffsetCommitResponse](c, second)
		if offset, _ := c.committed(9, "events"); offset != 2 {
			t.Errorf("the commit that stands is %d", offset)
		}
	})
}

func TestATopicThatIsMadeAgainHasNoCommitsEvenOnANodeThatIsBehind(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		c.commitCode(commitRequest(9, "events", 7))
		s.fake.change(func() { s.fake.storeDown = true })
		again := *s.fake.TopicByName("events")
		again.ID++
		time.AfterFunc(timing.Request/2, func() {
			s.fake.change(func() { s.fake.topics["events"], s.fake.storeDown = &again, false })
		})
		if offset, code := c.committed(9, "events"); offset != -1 || code != 0 {
			t.Errorf("fetched %d with code %d", offset, code)
		}
	})
}

func TestASilentStoreIsNeverTakenForHavingNoCommits(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.unseen["events"], s.fake.storeDown = true, true })
		c := s.dial()
		for _, version := range []int16{1, 7, 10} {
			_, code := c.committed(version, "events")
			expectCode(t, version, code, kerr.CoordinatorNotAvailable)
			expectCode(t, version, c.commitCode(commitRequest(version, "events", 1)), kerr.CoordinatorNotAvailable)
		}
	})
}

func TestAClientThatReadsOnlyThePartitionsErrorsIsToldToAskAgain(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.storeDown = true })
		c := s.dial()
		for _, version := range []int16{2, 3} {
			resp := ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{
				Version: version, Group: ledger, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "events", Partitions: []int32{0}}},
			})
			if len(resp.Topics) != 1 || len(resp.Topics[0].Partitions) != 1 {
				t.Fatalf("v%d leaves the partition out: %+v", version, resp)
			}
			expectCode(t, version, resp.Topics[0].Partitions[0].ErrorCode, kerr.NotCoordinator)
		}
	})
}

func TestQuestionsStandInForHeartbeatsButNotForEver(t *testing.T) {
	const session = 10 * time.Second
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		go s.groups.Run(t.Context())
		c := s.dial()
		joined := ask[*kmsg.JoinGroupResponse](c, &kmsg.JoinGroupRequest{
			Group: ledger, SessionTimeoutMillis: int32(session.Milliseconds()),
			ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
		})
		ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{Group: ledger, MemberID: joined.MemberID, Generation: joined.Generation})
		heartbeatAfterQuestions := func(lasting time.Duration) int16 {
			for ; lasting > 0; lasting -= time.Second {
				ask[*kmsg.ListOffsetsResponse](c, &kmsg.ListOffsetsRequest{Version: 1})
				time.Sleep(time.Second)
			}
			beat := &kmsg.HeartbeatRequest{Group: ledger, MemberID: joined.MemberID, Generation: joined.Generation}
			return ask[*kmsg.HeartbeatResponse](c, beat).ErrorCode
		}
		expectCode(t, "the first heartbeat", heartbeatAfterQuestions(0), nil)
		expectCode(t, "a heartbeat three sessions late", heartbeatAfterQuestions(3*session), nil)
		expectCode(t, "a heartbeat far too late", heartbeatAfterQuestions(maxHeartbeatDelay+2*session), kerr.UnknownMemberID)
	})
}

func TestLibrdkafkaIsMadeToRepeatItselfToANewCoordinator(t *testing.T) {
	s := startWithGroups(t)
	s.groups.closeAll()
	for software, want := range map[string]*kerr.Error{"librdkafka": kerr.KafkaStorageError, "apache-kafka-java": kerr.NotCoordinator} {
		c := s.dial()
		c.introduce(software, "2.16.1")
		_, code := c.committed(9, "events")
		expectCode(t, 9, code, want)

		beat := &kmsg.HeartbeatRequest{Version: 3, Group: "readers", MemberID: "one"}
		c.send(beat)
		expectCode(t, 3, receive[*kmsg.HeartbeatResponse](c, beat).ErrorCode, want)
	}
}
