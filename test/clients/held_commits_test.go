//go:build clients

package clients

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A commit in the member's name, on a new connection, is what a node sees when a member goes back to an older one.
func TestAMemberWhoseConnectionIsTooOldForItsCommitKeepsItsPartitions(t *testing.T) {
	// kafka-go has one connection for each generation. KafkaJS repeats no refused commit until it has more events.
	repeats := func(c Client) bool { return c.Name != "kafka-go" && c.Name != "kafkajs" }
	forEachClient(t, repeats, func(t *testing.T, client Client) {
		r := newRig(t, 1, func(r *rig) { r.firstNodes = 1 })
		consumer, gzip := r.startConsumer(client, nil), Settings{"compression.type": "gzip"} // which every client reads
		r.waitForEqualShares(consumer)
		r.waitToRead(r.produce(FranzGo, loadOf("early", 10), gzip), consumer)
		r.waitFor("the group to commit everything", r.committedToEnd)
		changesBefore := len(consumer.all(Assigned, Revoked))

		r.commitAsItsMember(10)
		r.waitToRead(r.produce(FranzGo, loadOf("later", 10), gzip), consumer)
		r.waitFor("the group to commit everything", r.committedToEnd)
		r.waitToRead(r.produce(FranzGo, loadOf("last", 10), gzip), consumer)
		if changes := consumer.all(Assigned, Revoked)[changesBefore:]; len(changes) > 0 {
			t.Errorf("the member saw a rebalance: %+v", changes)
		}
		if !strings.Contains(string(r.page(r.cluster.Running()[0], "/metrics")), `reason="too old`) {
			t.Error("the node has not ended the member's connection")
		}
		r.stop(consumer)
	})
}

// commitAsItsMember tries each generation, since no answer names the group's.
func (r *rig) commitAsItsMember(offset int64) {
	r.Helper()
	groups, err := r.admin.DescribeGroups(r.ctx, r.name)
	r.must(err)
	topics, err := r.admin.ListTopics(r.ctx, r.name)
	r.must(err)
	other, request := r.connect(), &kmsg.OffsetCommitRequest{Group: r.name, MemberID: groups[r.name].Members[0].MemberID, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: r.name, TopicID: topics[r.name].ID, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1}}},
	}}
	for err = kerr.IllegalGeneration; err == kerr.IllegalGeneration && r.ctx.Err() == nil; request.Generation++ {
		response, failure := request.RequestWith(r.ctx, other)
		r.must(failure)
		err = kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	r.must(err)
}
