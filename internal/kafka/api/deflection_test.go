package api

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
)

// A takeover may outlast the time for which Metadata is held.
func TestKafkaGoIsToldOfALeaderForAPartitionWithNoOwner(t *testing.T) {
	for _, deputies := range [][]wire.Broker{nil, {otherBroker}} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.ownerless, s.fake.idle = map[format.Partition]bool{events(1): true}, deputies })
			c, req := s.dial(), &kmsg.MetadataRequest{Version: 8}
			c.write(new(kmsg.RequestFormatter).AppendRequest(nil, req, 1))
			resp := receive[*kmsg.MetadataResponse](c, req)
			topic := slices.IndexFunc(resp.Topics, func(t kmsg.MetadataResponseTopic) bool { return *t.Topic == "events" })
			p, want := resp.Topics[topic].Partitions[1], append(deputies, s.fake.self)[0].ID
			listed := slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == want })
			if p.ErrorCode != 0 || p.Leader != want || !listed {
				t.Errorf("partition %+v, brokers %+v", p, resp.Brokers)
			}
		})
	}
}
