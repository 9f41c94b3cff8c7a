package api

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

func TestClientsThatRejoinWhenRacksChangeAreGivenRoutesWithNone(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.self.Zone = "a" })
	for software, want := range map[string]bool{"apache-kafka-java": false, "librdkafka": false, "kgo": true} {
		c := s.dial()
		c.introduce(software, "4.4.0")
		brokers := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12}).Brokers
		if got := slices.ContainsFunc(brokers, func(b kmsg.MetadataResponseBroker) bool { return b.Rack != nil }); got != want {
			t.Errorf("%s is told racks: %v", software, got)
		}
		described := ask[*kmsg.DescribeClusterResponse](c, kmsg.NewPtrDescribeClusterRequest()).Brokers
		if !slices.ContainsFunc(described, func(b kmsg.DescribeClusterResponseBroker) bool { return b.Rack != nil }) {
			t.Errorf("%s cannot describe the zones", software)
		}
	}
}

func TestAPartitionWithNoOwnerStillHasAReplica(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.ownerless = map[format.Partition]bool{events(1): true} })
	resp := ask[*kmsg.MetadataResponse](s.dial(), metadataRequest(12, "events"))
	p := resp.Topics[0].Partitions[1]
	expectCode(t, "no owner", p.ErrorCode, kerr.LeaderNotAvailable)
	if p.Leader != -1 || !slices.Equal(p.Replicas, []int32{resp.Brokers[0].NodeID}) {
		t.Errorf("partition %+v, brokers %+v", p, resp.Brokers)
	}
}
