package e2e

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/localstore"
)

// As in memory_test.go, but the crowds come to a node that does not own their groups. That one cannot know how large an answer
// will be, and the owner has none of their connections to make them wait on. They may be sent to the owner, but both nodes must hold.
func TestMemoryHoldsWhenCrowdsAskADeputyAboutLargeGroups(t *testing.T) {
	s := besiege(t)
	s.createTopics("wide", 1, 20_000)
	commit := func(group string, first, count int32, metadata string) kmsg.Request {
		req := &kmsg.OffsetCommitRequest{Version: 8, Group: group, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "wide-0"}}}
		for i := range count {
			req.Topics[0].Partitions = append(req.Topics[0].Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: first + i, Offset: 1, Metadata: &metadata})
		}
		return req
	}
	var setUp []kmsg.Request
	for i := range int32(10) {
		setUp = append(setUp, commit("wide", i*2000, 2000, ""), commit("wordy", i*32, 32, strings.Repeat("m", 4096)))
	}
	s.askAll(setUp)
	joined := s.ask(joinWith("classic", 1_000_000)).(*kmsg.JoinGroupResponse)
	sync := &kmsg.SyncGroupRequest{Version: 3, Group: "classic", Generation: joined.Generation, MemberID: joined.MemberID}
	first := *sync
	first.GroupAssignment = []kmsg.SyncGroupRequestGroupAssignment{{MemberID: joined.MemberID, MemberAssignment: make([]byte, 1_000_000)}}
	s.ask(&first)
	rejoin := s.leaderOfMany("crowded", 8000)
	beat := &kmsg.ConsumerGroupHeartbeatRequest{
		Version: 1, Group: "consumers", MemberID: "one", RebalanceTimeoutMillis: 1000,
		SubscribedTopicNames: []string{"wide-0"}, Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{},
	}
	s.ask(beat)

	served := func() { // by the first node that runs
		s.admin = s.dial("")
		s.ask(&kmsg.OffsetFetchRequest{Version: 7, Group: "any"})
	}
	added, err := s.cluster.AddNodes(s.ctx, 1)
	must(t, err)
	deputy, owner := s.node(), added[0]
	deputy.Kill()
	served()
	must(t, deputy.Start())
	waitToMeet(s.ctx, t, s.cluster)
	served()

	repeats := &kmsg.OffsetFetchRequest{Version: 7, Group: "wordy", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "wide-0", Partitions: make([]int32, 40_000)}}}
	for _, a := range []attack{
		{name: "SyncGroup", request: sync, clients: 200, each: 15},
		{name: "JoinGroup", request: rejoin, clients: 50, each: 20, slowStore: true},
		{name: "ConsumerGroupHeartbeat", request: beat, clients: 200, each: 15},
		{name: "ConsumerGroupDescribe", request: &kmsg.ConsumerGroupDescribeRequest{Groups: []string{"consumers"}}, clients: 400},
		{name: "DescribeGroups", request: &kmsg.DescribeGroupsRequest{Version: 5, Groups: []string{"classic"}}, clients: 600},
		{name: "OffsetFetch of many", request: &kmsg.OffsetFetchRequest{Version: 7, Group: "wide"}, clients: 200, each: 5, slowStore: true},
		{name: "OffsetFetch of long", request: &kmsg.OffsetFetchRequest{Version: 7, Group: "wordy"}, clients: 150},
		{name: "OffsetFetch of one partition, many times", request: repeats, clients: 1},
	} {
		a.mayFail = true
		s.withstand(a)
		peak := peakResidentBytes(owner)
		if t.Logf("%s: %d MiB at the owner", a.name, peak>>20); peak > besiegedBytes {
			t.Errorf("%s: the owner took %d MiB", a.name, peak>>20)
		}
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", owner.Pid()), []byte("5"), 0) // as in [siege.within]
	}
}

func TestMemoryHoldsWhenTheLeaderOfALargeGroupRepeatsItsJoin(t *testing.T) {
	s := besiege(t)
	s.createTopics("any", 1, 1)
	rejoin := s.leaderOfMany("crowded", 8000)
	const roundTrip = 1500 * time.Millisecond
	must(t, s.cluster.Admin.SetFaults(s.ctx, localstore.Everyone, localstore.Faults{Delay: localstore.Span{Min: roundTrip, Max: roundTrip}}))
	s.within("JoinGroup", func() error {
		crowd := s.gather(attack{clients: 20}, slices.Repeat(frameOf(rejoin), 60))
		answered := make(chan error, len(crowd))
		for _, c := range crowd {
			go func() { answered <- c.discard() }()
		}
		return errors.Join(<-answered, <-answered) // the rest would take a round trip each
	})
}

func joinWith(group string, metadataBytes int) *kmsg.JoinGroupRequest {
	return &kmsg.JoinGroupRequest{
		Version: 3, Group: group, SessionTimeoutMillis: 600_000, RebalanceTimeoutMillis: 600_000, ProtocolType: "connect",
		Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "any", Metadata: make([]byte, metadataBytes)}},
	}
}

// leaderOfMany makes a group that waits for its assignments. It returns its leader's join, which is answered with all the members.
func (s *siege) leaderOfMany(group string, members int) *kmsg.JoinGroupRequest {
	const joinsInFlight = 50
	join := joinWith(group, 1)
	rejoin := *join
	rejoin.MemberID = s.ask(join).(*kmsg.JoinGroupResponse).MemberID
	for range members / joinsInFlight {
		c := s.dial("")
		defer c.Close()
		_, err := c.Write(slices.Repeat(frameOf(join), joinsInFlight))
		must(s.t, err)
	}
	eventually(s.ctx, s.t, func() error {
		described := s.ask(&kmsg.DescribeGroupsRequest{Groups: []string{group}}).(*kmsg.DescribeGroupsResponse)
		if joined := len(described.Groups[0].Members); joined <= members {
			return fmt.Errorf("%d have joined", joined)
		}
		return nil
	})
	if joined := s.ask(&rejoin).(*kmsg.JoinGroupResponse); len(joined.Members) <= members {
		s.t.Fatalf("the leader was given %d members", len(joined.Members))
	}
	return &rejoin
}
