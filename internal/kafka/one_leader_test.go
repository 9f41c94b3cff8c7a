package kafka

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

// dialUnlikeKafkaJS is for a client that gets its usual map in every version of Metadata.
func (s *testServer) dialUnlikeKafkaJS() *rawClient {
	c := s.dial()
	ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
	return c
}

func TestKafkaJSIsToldOfOneLeaderForEverything(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() {
		s.fake.crew, s.fake.idle = []Broker{otherBroker}, []Broker{otherBroker}
		s.fake.ownerless = map[format.Partition]bool{events(2): true}
	})
	const none = -1
	for greeting, want := range map[int16]int{none: 1, 2: 1, 0: 2, 3: 2} {
		c, leaders := s.dial(), map[int32]bool{}
		if greeting != none {
			ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: greeting, NodeID: -1})
		}
		resp := ask[*kmsg.MetadataResponse](c, metadataRequest(6, "events"))
		for _, p := range resp.Topics[0].Partitions {
			leaders[p.Leader] = true
			if !slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == p.Leader }) {
				t.Errorf("the leader of %+v is not listed", p)
			}
		}
		if len(leaders) != want {
			t.Errorf("after ApiVersions v%d the leaders are %v, want %d of them", greeting, leaders, want)
		}
	}
}

func TestANodeThatIsStoppingTakesAllOfARequestOfKafkaJSOrNone(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.stopping, s.fake.ownerless = true, map[format.Partition]bool{events(2): true} })
	for _, p := range s.dial().produce(produceRequest(7, "events", eventOf(1), eventOf(1), eventOf(1))) {
		expectCode(t, "with a partition that is elsewhere", p.ErrorCode, kerr.NotLeaderForPartition)
	}
	for _, p := range s.dial().produce(produceRequest(7, "events", eventOf(1), eventOf(1))) {
		if p.ErrorCode != 0 || p.BaseOffset != 0 {
			t.Errorf("with its own partitions alone: %+v", p)
		}
	}
}
