package api

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
)

// silence lists some nodes for a while, has them fall silent, and waits for the nudge.
func (s *testServer) silence(brokers ...wire.Broker) {
	s.fake.change(func() { s.fake.idle = brokers })
	time.Sleep(time.Second)
	s.fake.change(func() {
		for _, b := range brokers {
			s.fake.idle, s.fake.silent = nil, append(s.fake.silent, b.ID)
		}
	})
	time.Sleep(steer.SilenceDelay / 2)
	s.fake.change(func() { s.fake.raises++ })
	time.Sleep(steer.RebootstrapDelay)
}

func idempotentEvent() []byte {
	draft := batchtest.Draft(batchtest.Events(nil)...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 0
	return batchtest.Seal(draft)
}

func TestEachProducerHearsOfASilentNodeInItsOwnWayAndOnce(t *testing.T) {
	for name, test := range map[string]struct {
		software, version                  string
		healthyBootstrap, plain, cutOff    bool
		refused, hasAlias, mustRebootstrap bool
	}{
		"franz-go":                       {software: "kgo", version: "v1.22.4", refused: true, hasAlias: true},
		"franz-go without idempotence":   {software: "kgo", version: "v1.22.4", plain: true},
		"librdkafka":                     {software: "librdkafka", version: "2.16.1", hasAlias: true},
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
					s.silence(otherBroker, wire.Broker{ID: 3})
				} else {
					s.silence(otherBroker)
				}
				for _, first := range []bool{true, false} {
					resp := ask[*kmsg.ProduceResponse](c, produceRequest(11, "events", event))
					refused := resp.Topics[0].Partitions[0].ErrorCode == compat.CodeRetry
					hasAlias := slices.ContainsFunc(resp.Brokers, func(b kmsg.ProduceResponseBroker) bool { return b.NodeID == otherBroker.ID && b.Host == "self" })
					mustRebootstrap := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 13}).ErrorCode == kerr.RebootstrapRequired.Code
					if refused != (first && test.refused) || hasAlias != (first && test.hasAlias) || mustRebootstrap != (first && test.mustRebootstrap) {
						t.Errorf("first %v: refused %v, an alias %v, told to rebootstrap %v", first, refused, hasAlias, mustRebootstrap)
					}
				}
			})
		})
	}
}

func TestOnlyANodeThatIsCutOffFromAllResetsItsProducers(t *testing.T) {
	for name, test := range map[string]struct {
		lost         []wire.Broker
		heard, reset bool
	}{
		"cut off":               {lost: []wire.Broker{otherBroker, {ID: 3}}, reset: true},
		"clients still call":    {lost: []wire.Broker{otherBroker, {ID: 3}}, heard: true},
		"one other node frozen": {lost: []wire.Broker{otherBroker}},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			producer, consumer := s.dialAs("kgo", "v1.22.4"), s.dialAs("kgo", "v1.22.4")
			producer.hintOf()
			s.fake.change(func() { s.fake.idle = test.lost })
			time.Sleep(time.Second)
			s.fake.change(func() {
				for _, b := range test.lost {
					s.fake.idle, s.fake.silent = nil, append(s.fake.silent, b.ID)
				}
			})
			if time.Sleep(steer.SilenceDelay / 2); test.heard {
				s.dialAs("kgo", "v1.22.4")
			}
			for c, want := range map[*rawClient]bool{producer: test.reset, consumer: false} {
				c.SetReadDeadline(time.Now().Add(3 * time.Second))
				if _, err := c.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) == want {
					t.Errorf("%s: a read gave %v; it is the producer's: %v", name, err, c == producer)
				}
			}
		})
	}
}

func TestAnyNodeOfTheClusterAnswersForAnyBroker(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		req := &kmsg.ApiVersionsRequest{Version: 5, ClientSoftwareName: "kgo", ClientSoftwareVersion: "v1.22.4", ClusterID: new(s.fake.ClusterID()), NodeID: 99}
		if code := ask[*kmsg.ApiVersionsResponse](s.dial(), req).ErrorCode; code != 0 {
			t.Errorf("code %d", code)
		}
	})
}

// hintOf appends one event, and returns whether it was refused, and the host that the reply gives for each broker.
func (c *rawClient) hintOf() (refused bool, hosts map[int32]string) {
	resp, hosts := ask[*kmsg.ProduceResponse](c, produceRequest(11, "events", idempotentEvent())), map[int32]string{}
	for _, b := range resp.Brokers {
		hosts[b.NodeID] = b.Host
	}
	code := resp.Topics[0].Partitions[0].ErrorCode
	return code != 0 && code != compat.CodeLoneAck, hosts
}

func TestAClientWhoseMapHasNotLedToASilentNodeSeesNothing(t *testing.T) {
	for software, version := range map[string]string{"kgo": "v1.22.4", "librdkafka": "2.16.1", "apache-kafka-java": "4.4.0"} {
		inVirtualTime(t, Config{HealthyBootstrap: true}, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.spared = []int32{otherBroker.ID} })
			c, consumer := s.dialAs(software, version), s.dialAs(software, version)
			s.silence(otherBroker)
			refused, hosts := c.hintOf()
			if code := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 13}).ErrorCode; refused || len(hosts) > 0 || code != 0 {
				t.Errorf("%s: refused %v, with hints %v, and code %d for Metadata", software, refused, hosts, code)
			}
			if nudged := consumer.fetch(fetchRequestAt(12, 0))[0].ErrorCode != 0; nudged != (software == "kgo") {
				t.Errorf("%s: its consumer was nudged: %v", software, nudged)
			}
		})
	}
}

func TestAClientIsToldOfANodeThatLeftItsMapShortlyBeforeItFellSilent(t *testing.T) {
	for before, want := range map[time.Duration]bool{steer.MapMemory / 2: true, 2 * steer.MapMemory: false} {
		inVirtualTime(t, Config{IdleTimeout: time.Hour}, func(t *testing.T, s *testServer) {
			c, third := s.dialAs("kgo", "v1.22.4"), wire.Broker{ID: 3}
			s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
			time.Sleep(time.Second)
			s.fake.change(func() { s.fake.idle, s.fake.spared = []wire.Broker{otherBroker, third}, []int32{otherBroker.ID} })
			time.Sleep(before)
			s.fake.change(func() { s.fake.idle, s.fake.silent = []wire.Broker{third}, []int32{otherBroker.ID} })
			time.Sleep(steer.SilenceDelay)
			s.fake.change(func() { s.fake.raises++ })
			time.Sleep(steer.SilenceDelay)
			if refused, _ := c.hintOf(); refused != want {
				t.Errorf("%v later: refused %v", before, refused)
			}
		})
	}
}

func TestEachFailureIsToldOnceItsLeaderEpochHasComeHoweverSoonAfterTheLast(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		living := []wire.Broker{{ID: 2, Host: "b"}, {ID: 3, Host: "c"}, {ID: 4, Host: "d"}, {ID: 5, Host: "e"}, {ID: 6, Host: "f"}, {ID: 7, Host: "g"}}
		s.fake.change(func() { s.fake.idle = living })
		c := s.dialAs("kgo", "v1.22.4")
		for i, frozen := range []bool{true, false, true} {
			time.Sleep(2 * steer.ObserveInterval)
			s.fake.change(func() {
				if s.fake.idle = living[i+1:]; frozen {
					s.fake.silent = append(slices.Clip(s.fake.silent), living[i].ID)
				}
			})
			time.Sleep(steer.SilenceDelay + 2*steer.ObserveInterval)
			if refused, _ := c.hintOf(); refused {
				t.Errorf("failure %d: refused at the old leader epoch", i)
			}
			s.fake.change(func() { s.fake.raises++ })
			refused, hosts := c.hintOf()
			for _, failed := range living[:i+1] { // an earlier alias may be the node that has failed now
				if alias := hosts[failed.ID]; !refused || alias != "self" && alias <= living[i].Host {
					t.Errorf("failure %d: refused %v, with hints %v", i, refused, hosts)
				}
			}
			if again, _ := c.hintOf(); again {
				t.Errorf("failure %d: refused twice", i)
			}
		}
	})
}

func TestANodeThatOnlyStallsLosesNoClient(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("kgo", "v1.22.4")
		for _, stalled := range []bool{false, true, false, false, false} {
			s.fake.change(func() {
				if s.fake.idle, s.fake.silent = []wire.Broker{otherBroker}, nil; stalled {
					s.fake.idle, s.fake.silent = nil, []int32{otherBroker.ID}
				}
			})
			time.Sleep(steer.SilenceDelay - 2*steer.ObserveInterval)
			s.fake.change(func() { s.fake.raises++ })
			if refused, _ := c.hintOf(); refused {
				t.Error("it was refused")
			}
		}
	})
}

func TestProducersLeaveASilentOwnerAsSoonAsItsLaneIsTaken(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.idle, s.fake.crewOwner = []wire.Broker{otherBroker}, otherBroker.ID })
		c := s.dialAs("kgo", "v1.22.4")
		time.Sleep(2 * steer.ObserveInterval)
		s.fake.change(func() { s.fake.idle, s.fake.silent, s.fake.crewOwner = nil, []int32{otherBroker.ID}, -1 })
		for _, taken := range []bool{false, true} {
			time.Sleep(2 * steer.ObserveInterval)
			s.fake.change(func() { s.fake.raises++ })
			if refused, _ := c.hintOf(); refused != taken {
				t.Errorf("with the lane taken (%v), it was refused: %v", taken, refused)
			}
			s.fake.change(func() { s.fake.crewOwner = 0 })
		}
	})
}

func TestJavaIsToldOfASilentNodeUntilItIsToldToRebootstrap(t *testing.T) {
	inVirtualTime(t, Config{HealthyBootstrap: true}, func(t *testing.T, s *testServer) {
		c := s.dial()
		c.introduce("apache-kafka-java", "4.4.0")
		c.append(eventOf(10))
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		time.Sleep(time.Second)
		s.fake.change(func() { s.fake.idle, s.fake.silent = nil, []int32{otherBroker.ID} })
		for began := time.Now(); ; {
			time.Sleep(2 * steer.ObserveInterval)
			resp := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 13})
			if resp.ErrorCode == kerr.RebootstrapRequired.Code {
				return
			} else if len(resp.Brokers) != 2 || time.Since(began) > 2*steer.RebootstrapDelay {
				t.Fatalf("after %v it is told of %d nodes, and not to rebootstrap", time.Since(began), len(resp.Brokers))
			}
		}
	})
}

func (s *testServer) greet(software, version string, discovered bool) *rawClient {
	c, req := s.dial(), &kmsg.ApiVersionsRequest{Version: 5, ClientSoftwareName: software, ClientSoftwareVersion: version, NodeID: -1}
	if discovered {
		req.ClusterID, req.NodeID = new(s.fake.ClusterID()), s.fake.self.ID
	}
	ask[*kmsg.ApiVersionsResponse](c, req)
	return c
}

func TestFranzGoIsNotGivenTheAddressOfAnOwnerThatClientsCannotReach(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		listed := func(software string, topics ...kmsg.MetadataRequestTopic) bool {
			resp := ask[*kmsg.MetadataResponse](s.greet(software, "v1.22.4", true), &kmsg.MetadataRequest{Version: 13, Topics: topics})
			return slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.Host == otherBroker.Host })
		}
		s.fake.change(func() {
			s.fake.moved[events(1)], s.fake.settled = true, true
			s.fake.crew, s.fake.shunned = []wire.Broker{s.fake.self}, []int32{otherBroker.ID}
		})
		s.silence(otherBroker)
		topic := kmsg.MetadataRequestTopic{Topic: new("events")}
		for range 2 {
			if consumer, tool, other := listed("kgo", topic), listed("kgo"), listed("sarama", topic); consumer || !tool || !other {
				t.Errorf("it is listed for a consumer: %v, with all topics: %v, for another client: %v", consumer, tool, other)
			}
			time.Sleep(steer.LingerTime)
		}
		s.fake.change(func() { s.fake.idle, s.fake.silent, s.fake.shunned = []wire.Broker{otherBroker}, nil, nil })
		if time.Sleep(2 * steer.ObserveInterval); !listed("kgo", topic) {
			t.Error("it is not listed once it is back")
		}
	})
}

func TestFranzGosMetadataKeepsAnAliasForAWhile(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		aliased := func(software string, topics ...kmsg.MetadataRequestTopic) bool {
			resp := ask[*kmsg.MetadataResponse](s.greet(software, "v1.22.4", true), &kmsg.MetadataRequest{Version: 13, Topics: topics})
			return slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == otherBroker.ID && b.Host == "self" })
		}
		s.silence(otherBroker)
		topic := kmsg.MetadataRequestTopic{Topic: new("events")}
		if producer, tool, other := aliased("kgo", topic), aliased("kgo"), aliased("sarama", topic); !producer || tool || other {
			t.Errorf("it is kept for a producer: %v, for a list of all topics: %v, for another client: %v", producer, tool, other)
		}
		if time.Sleep(steer.LingerTime); aliased("kgo", topic) {
			t.Error("it is kept for good")
		}
	})
}

func TestOnlyTheConnectionThatJavaBootstrappedOnIsClosed(t *testing.T) {
	for _, discovered := range []bool{false, true} {
		inVirtualTime(t, Config{HealthyBootstrap: true}, func(t *testing.T, s *testServer) {
			c := s.greet("apache-kafka-java", "4.4.0", discovered)
			ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 13})
			c.SetReadDeadline(time.Now().Add(2 * steer.SeedTime))
			if _, err := c.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) != discovered {
				t.Errorf("discovered %v: %v", discovered, err)
			}
		})
	}
}

func TestJavaStaysForAWhileAtANodeThatAnswersIfAnotherIsFrozen(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		member := func(software string) *conn {
			client := s.clients.Open(nil, time.Now(), s.now())
			compat.Request{Conn: client, Version: 3}.Recognize(&kmsg.ApiVersionsRequest{ClientSoftwareName: software, ClientSoftwareVersion: "4.4.0"})
			return &conn{server: s.Server, route: s.steering.Open(client)}
		}
		stays := func(c *conn) bool { return c.coordinatorError(kerr.NotCoordinator) == kerr.CoordinatorLoadInProgress }
		before := stays(member("apache-kafka-java"))
		s.silence(otherBroker)
		java := member("apache-kafka-java")
		during, other := stays(java), stays(member("other"))
		if time.Sleep(steer.StayPatience); before || !during || other || stays(java) {
			t.Errorf("it stays before: %v, during: %v, and for good: %v; another client stays: %v", before, during, stays(java), other)
		}
	})
}

func TestLibrdkafkaWithoutIdempotenceGetsAnAliasOnlyForASilentNode(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		frozen := wire.Broker{ID: 3, Host: "frozen"}
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker, frozen, {ID: 4, Host: "living"}} })
		c := s.dialAs("librdkafka", "2.16.1")
		aliased := func() (ids []int32) {
			time.Sleep(time.Second)
			for _, b := range ask[*kmsg.ProduceResponse](c, produceRequest(11, "events", eventOf(10))).Brokers {
				if b.NodeID == otherBroker.ID || b.NodeID == frozen.ID {
					ids = append(ids, b.NodeID)
				}
			}
			return ids
		}
		aliased()
		s.fake.change(func() { s.fake.idle = s.fake.idle[1:] })
		if ids := aliased(); ids != nil {
			t.Errorf("after a stop: %v", ids)
		}
		s.fake.change(func() { s.fake.idle, s.fake.silent = s.fake.idle[1:], []int32{frozen.ID} })
		if ids := aliased(); !slices.Equal(ids, []int32{frozen.ID}) {
			t.Errorf("after a freeze: %v", ids)
		}
	})
}

func TestALibrdkafkaProducersMetadataKeepsTheBrokersAtWhichItMayHaveRequests(t *testing.T) {
	for frozen, want := range map[bool]string{false: otherBroker.Host, true: "self"} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			hostFor := func(req kmsg.MetadataRequest) string {
				req.Version = 12
				for _, b := range ask[*kmsg.MetadataResponse](s.dialAs("librdkafka", "2.16.1"), &req).Brokers {
					if b.NodeID == otherBroker.ID {
						return b.Host
					}
				}
				return ""
			}
			consumer := kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("events")}}}
			producer, newConnection := consumer, kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{}}
			producer.AllowAutoTopicCreation = true
			s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
			time.Sleep(time.Second)
			s.fake.change(func() {
				if s.fake.idle = nil; frozen {
					s.fake.silent = []int32{otherBroker.ID}
				}
			})
			time.Sleep(time.Second)
			if p, n, c := hostFor(producer), hostFor(newConnection), hostFor(consumer); p != want || n != want || c != "" {
				t.Errorf("frozen %v: it is at %q for a producer, %q on a new connection, and %q for a consumer", frozen, p, n, c)
			}
			if time.Sleep(steer.LingerTime); hostFor(producer) != "" {
				t.Error("it is kept for good")
			}
		})
	}
}

// librdkafka fails a transaction whose offsets are on their way to a broker that Metadata leaves out.
func TestALibrdkafkaProducersMetadataKeepsASilentBrokerThatHasNoAlias(t *testing.T) {
	for name, test := range map[string]struct {
		silent []wire.Broker
		ago    time.Duration
	}{
		"it has only just fallen silent":   {[]wire.Broker{otherBroker}, 0},
		"this node may be the one cut off": {[]wire.Broker{otherBroker, {ID: 3}}, time.Second},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.idle = test.silent })
			time.Sleep(time.Second + steer.ObserveInterval/2)
			s.fake.change(func() {
				for _, b := range test.silent {
					s.fake.idle, s.fake.silent = nil, append(s.fake.silent, b.ID)
				}
			})
			time.Sleep(test.ago)
			req := &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new("events")}}, AllowAutoTopicCreation: true}
			listed := ask[*kmsg.MetadataResponse](s.dialAs("librdkafka", "2.16.1"), req).Brokers
			if !slices.ContainsFunc(listed, func(b kmsg.MetadataResponseBroker) bool {
				return b.NodeID == otherBroker.ID && b.Host == otherBroker.Host
			}) {
				t.Errorf("%s, and the brokers are %+v", name, listed)
			}
		})
	}
}
