package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
)

// silence lists some nodes for a while, has them fall silent, and waits for the nudge.
func (s *testServer) silence(brokers ...Broker) {
	s.fake.change(func() { s.fake.idle = brokers })
	time.Sleep(time.Second)
	s.fake.change(func() {
		for _, b := range brokers {
			s.fake.idle, s.fake.silent = nil, append(s.fake.silent, b.ID)
		}
	})
	time.Sleep(nudgeDelay + time.Second)
}

func idempotentEvent() []byte {
	draft := batchtest.Draft(batchtest.Events(nil)...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 0
	return batchtest.Seal(draft)
}

func TestEachProducerHearsOfASilentNodeInItsOwnWayAndOnce(t *testing.T) {
	for name, test := range map[string]struct {
		software, version                    string
		healthyBootstrap, plain, cutOff      bool
		refused, hasStandIn, mustRebootstrap bool
	}{
		"franz-go":                       {software: "kgo", version: "v1.22.4", refused: true, hasStandIn: true},
		"franz-go without idempotence":   {software: "kgo", version: "v1.22.4", plain: true},
		"librdkafka":                     {software: "librdkafka", version: "2.16.1", hasStandIn: true},
		"from a node that hears no one":  {software: "librdkafka", version: "2.16.1", cutOff: true},
		"Java":                           {software: "apache-kafka-java", version: "4.4.0", healthyBootstrap: true, refused: true, mustRebootstrap: true},
		"Java whose seeds may be silent": {software: "apache-kafka-java", version: "4.4.0"},
		"Java 3.9":                       {software: "apache-kafka-java", version: "3.9.2", healthyBootstrap: true},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, Config{HealthyBootstrap: test.healthyBootstrap}, func(t *testing.T, s *testServer) {
				c, event := s.dial(), idempotentEvent()
				c.introduce(test.software, test.version)
				if test.plain {
					event = eventOf(10)
				}
				if test.cutOff {
					s.silence(otherBroker, Broker{ID: 3})
				} else {
					s.silence(otherBroker)
				}
				for _, first := range []bool{true, false} {
					resp := ask[*kmsg.ProduceResponse](c, produceRequest(11, "events", event))
					refused := resp.Topics[0].Partitions[0].ErrorCode == codeRetry
					hasStandIn := slices.ContainsFunc(resp.Brokers, func(b kmsg.ProduceResponseBroker) bool { return b.NodeID == otherBroker.ID && b.Host == "self" })
					mustRebootstrap := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 13}).ErrorCode == kerr.RebootstrapRequired.Code
					if refused != (first && test.refused) || hasStandIn != (first && test.hasStandIn) || mustRebootstrap != (first && test.mustRebootstrap) {
						t.Errorf("first %v: refused %v, a stand-in %v, told to rebootstrap %v", first, refused, hasStandIn, mustRebootstrap)
					}
				}
			})
		})
	}
}

func TestAStandInAnswersForABrokerOnlyWhileThatIsAbsent(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		greet := func(id int32) int16 {
			req := &kmsg.ApiVersionsRequest{Version: 5, ClientSoftwareName: "kgo", ClientSoftwareVersion: "v1.22.4", ClusterID: new(s.fake.ClusterID()), NodeID: id}
			return ask[*kmsg.ApiVersionsResponse](s.dial(), req).ErrorCode
		}
		s.silence(otherBroker)
		if code := greet(otherBroker.ID); code != 0 {
			t.Errorf("for the silent node: code %d", code)
		}
		expectCode(t, "for a stranger", greet(99), kerr.RebootstrapRequired)
		s.fake.change(func() { s.fake.idle, s.fake.silent = []Broker{otherBroker}, nil })
		expectCode(t, "once it is back", greet(otherBroker.ID), kerr.RebootstrapRequired)
	})
}

func TestJavaIsToldOfASilentNodeUntilItIsToldToRebootstrap(t *testing.T) {
	inVirtualTime(t, Config{HealthyBootstrap: true}, func(t *testing.T, s *testServer) {
		c := s.dial()
		c.introduce("apache-kafka-java", "4.4.0")
		c.append(eventOf(10))
		s.fake.change(func() { s.fake.idle = []Broker{otherBroker} })
		time.Sleep(time.Second)
		s.fake.change(func() { s.fake.idle, s.fake.silent = nil, []int32{otherBroker.ID} })
		for began := time.Now(); ; {
			time.Sleep(2 * silencePollInterval)
			resp := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 13})
			if resp.ErrorCode == kerr.RebootstrapRequired.Code {
				return
			} else if len(resp.Brokers) != 2 || time.Since(began) > 2*nudgeDelay {
				t.Fatalf("after %v it is told of %d nodes, and not to rebootstrap", time.Since(began), len(resp.Brokers))
			}
		}
	})
}
