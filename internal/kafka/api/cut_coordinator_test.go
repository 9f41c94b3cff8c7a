package api

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/wire"
	"driftlog/test/known"
)

// librdkafka has a connection of its own to its coordinator, which no alias moves. It looks for another once Metadata leaves that one out.
// A node that clients cannot reach is silent, and stays among the brokers.
func TestLibrdkafkaIsTakenOffACoordinatorThatOnlyClientsCannotReach(t *testing.T) {
	const promised = 10 * time.Second
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		s.fake.coordinator.Store(&otherBroker)
		consumer := s.dialAs("librdkafka", "2.16.1")
		listed := func() bool {
			brokers := ask[*kmsg.MetadataResponse](consumer, metadataAt(12, "events")).Brokers
			return slices.ContainsFunc(brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == otherBroker.ID })
		}
		if !listed() {
			t.Fatal("the coordinator is not listed while it is well")
		}

		s.fake.change(func() { s.fake.silent, s.fake.shunned = []int32{otherBroker.ID}, []int32{otherBroker.ID} })
		s.fake.coordinator.Store(nil)
		time.Sleep(promised)
		if listed() {
			known.Shows(t, "cut-coordinator", "it is listed after %v", promised)
		}
	})
}

// Such a node has left the brokers, but is still a replica of the partitions that it owns.
func TestLibrdkafkaIsTakenOffACoordinatorThatIsSureThatClientsCannotReachIt(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() {
			s.fake.moved[events(1)], s.fake.settled = true, true
			s.fake.crew, s.fake.shunned = []wire.Broker{s.fake.self}, []int32{otherBroker.ID}
		})
		s.silence(otherBroker)
		brokers := ask[*kmsg.MetadataResponse](s.dialAs("librdkafka", "2.16.1"), metadataAt(12, "events")).Brokers
		if slices.ContainsFunc(brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == otherBroker.ID }) {
			t.Errorf("it is among %v", brokers)
		}
	})
}
