package api

import (
	"bytes"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/kafka/compat"
)

func TestOnlyLibrdkafkaIsGivenPositionsWithNoLeaderEpoch(t *testing.T) {
	s := startWithGroups(t)
	s.readOne(s.franzMember())
	s.dial().append(eventOf(100))
	for _, client := range []struct {
		software, version string
		want              int32
	}{
		{"librdkafka", "2.10.0", compat.NoLeaderEpoch},
		{"confluent-kafka-go", "2.12.0", compat.NoLeaderEpoch},
		{"some-wrapper", "v2.5.0-librdkafka-v2.11.0", compat.NoLeaderEpoch},
		{"apache-kafka-java", "4.4.0", fakeLeaderEpoch},
		{"kgo", "v1.22.4", fakeLeaderEpoch},
	} {
		c := s.dial()
		c.introduce(client.software, client.version)
		var want []byte
		s.fake.change(func() { want = bytes.Join(s.fake.logs[events(0)], nil) })
		for rest := want; len(rest) > 0; rest = rest[len(batch.First(rest)):] {
			batch.First(rest).Place(batch.First(rest).BaseOffset(), client.want)
		}
		if got := c.fetch(fetchRequestAt(16, 0))[0].RecordBatches; !bytes.Equal(got, want) {
			t.Errorf("%+v fetched\n%x, want\n%x", client, got, want)
		}
		listed := c.listOffset(7, earliestTimestamp)
		committed := c.firstCommit(true)
		if got := []int32{listed.LeaderEpoch, committed.LeaderEpoch}; !slices.Equal(got, []int32{client.want, client.want}) {
			t.Errorf("%+v: ListOffsets and OffsetFetch gave leader epochs %v", client, got)
		}
		if routed := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12}).Topics[0].Partitions[0]; routed.LeaderEpoch != fakeLeaderEpoch {
			t.Errorf("%+v cannot tell stale routes by leader epoch %d", client, routed.LeaderEpoch)
		}
	}
}

func (c *rawClient) firstCommit(requireStable bool) kmsg.OffsetFetchResponseTopicPartition {
	asked := []kmsg.OffsetFetchRequestTopic{{Topic: "events", Partitions: []int32{0}}}
	req := &kmsg.OffsetFetchRequest{Version: 7, Group: ledger, Topics: asked, RequireStable: requireStable}
	return ask[*kmsg.OffsetFetchResponse](c, req).Topics[0].Partitions[0]
}

func TestLibrdkafkaReadsACommittedEpochBackUnlessAConsumerWouldStartFromAnothers(t *testing.T) {
	s := startWithGroups(t)
	dial := func() *rawClient {
		c := s.dial()
		c.introduce("librdkafka", "2.16.1")
		return c
	}
	committer, member := dial(), dial()
	partitions := []kmsg.OffsetCommitRequestTopicPartition{{Offset: 3, LeaderEpoch: fakeLeaderEpoch}}
	ask[*kmsg.OffsetCommitResponse](committer, &kmsg.OffsetCommitRequest{
		Version: 8, Group: ledger, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "events", Partitions: partitions}},
	})
	ask[*kmsg.HeartbeatResponse](member, &kmsg.HeartbeatRequest{Version: 3, Group: ledger, MemberID: "gone"})
	for who, epochs := range map[string][2]int32{
		"the committer":                   {committer.firstCommit(true).LeaderEpoch, fakeLeaderEpoch},
		"an admin client":                 {dial().firstCommit(false).LeaderEpoch, fakeLeaderEpoch},
		"a consumer":                      {dial().firstCommit(true).LeaderEpoch, compat.NoLeaderEpoch},
		"a member that reads uncommitted": {member.firstCommit(false).LeaderEpoch, compat.NoLeaderEpoch},
	} {
		if epochs[0] != epochs[1] {
			t.Errorf("%s got epoch %d, want %d", who, epochs[0], epochs[1])
		}
	}
}
