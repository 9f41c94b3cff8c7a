package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
)

func TestTheClientsLeaderIsTheFirstReplicaAndTheOwnerIsFirstInSync(t *testing.T) {
	s := startTCP(t)
	owner, member := s.fake.Self().ID, otherBroker.ID
	s.fake.change(func() {
		s.fake.crew, s.fake.ownerless = []wire.Broker{otherBroker}, map[format.Partition]bool{events(2): true}
		s.fake.idle = []wire.Broker{otherBroker}
	})
	want := []struct{ replicas, inSync []int32 }{
		{[]int32{owner, member}, []int32{owner, member}},
		{[]int32{member, owner}, []int32{owner, member}},
		{[]int32{member, owner}, []int32{member, owner}}, // the member stands in
	}
	check := func(api string, index, leader int32, replicas, inSync []int32) {
		if w := want[index]; leader != w.replicas[0] || !slices.Equal(replicas, w.replicas) || !slices.Equal(inSync, w.inSync) {
			t.Errorf("%s, partition %d: leader %d, replicas %v, in sync %v", api, index, leader, replicas, inSync)
		}
	}
	for version := range int16(14) {
		resp := ask[*kmsg.MetadataResponse](s.dialUnlikeKafkaJS(), metadataRequest(version, "events"))
		for _, p := range resp.Topics[0].Partitions[:len(want)] {
			if p.ErrorCode != 0 {
				t.Errorf("v%d: %+v", version, p)
			}
			check(fmt.Sprint("Metadata v", version), p.Partition, p.Leader, p.Replicas, p.ISR)
		}
		if !slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == member }) {
			t.Errorf("v%d does not list the member: %+v", version, resp.Brokers)
		}
	}
	page := &kmsg.DescribeTopicPartitionsRequest{Topics: []kmsg.DescribeTopicPartitionsRequestTopic{{Topic: "events"}}, ResponsePartitionLimit: int32(len(want))}
	for _, p := range ask[*kmsg.DescribeTopicPartitionsResponse](s.dial(), page).Topics[0].Partitions {
		check("DescribeTopicPartitions", p.Partition, p.LeaderID, p.Replicas, p.ISR)
	}
}
