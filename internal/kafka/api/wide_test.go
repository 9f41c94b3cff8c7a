package api

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/log/lane"
)

const storeTrip = 130 * time.Millisecond

// withTopics makes the store take its time, and lets the fake's maps follow the server's wishes.
func (s *testServer) withTopics(partitions int32, names ...string) {
	for _, name := range names {
		if _, err := s.fake.CreateTopic(s.t.Context(), name, partitions, nil, false); err != nil {
			s.t.Fatal(err)
		}
	}
	s.fake.change(func() {
		s.fake.appendWith = func(appends []lane.Append) {
			time.AfterFunc(storeTrip, func() {
				for i := range appends {
					appends[i].Waiter.Done()
				}
			})
		}
	})
}

// batchFor has so many events of 1 KB, the first of which is so old.
func batchFor(topic string, index int32, events int, age time.Duration) *kmsg.ProduceRequest {
	draft := batchtest.Draft(batchtest.Events(slices.Repeat([][]byte{make([]byte, 1000)}, events)...)...)
	shift := time.Now().Add(-age).UnixMilli() - draft.FirstTimestamp
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 0
	draft.FirstTimestamp, draft.MaxTimestamp = draft.FirstTimestamp+shift, draft.MaxTimestamp+shift
	req := produceRequest(9, topic, batchtest.Seal(draft))
	req.Topics[0].Partitions[0].Partition = index
	return req
}

// keepInFlight sends a request for each reply, and returns the topics of those that were refused.
func (c *rawClient) keepInFlight(window int, d time.Duration, next func(n int) *kmsg.ProduceRequest) (refused []string) {
	var sent []*kmsg.ProduceRequest
	for n, end := 0, time.Now().Add(d); time.Now().Before(end) || len(sent) > 0; sent = sent[1:] {
		for ; len(sent) < window && time.Now().Before(end); n++ {
			sent = append(sent, next(n))
			c.send(sent[len(sent)-1])
		}
		if code := c.produced(sent[0])[0].ErrorCode; code != 0 && code != compat.CodeLoneAck {
			expectCode(c.t, "a refusal", code, kerr.NotLeaderForPartition)
			refused = append(refused, sent[0].Topics[0].Topic)
		}
	}
	return refused
}

// shares counts the partitions that each broker leads.
func (s *testServer) shares(software string, producer bool, topics ...string) []int {
	c, req, shares := s.dialAs(software, "2.16.1"), metadataRequest(12, topics...), map[int32]int{}
	req.AllowAutoTopicCreation = producer
	resp := ask[*kmsg.MetadataResponse](c, req)
	for _, topic := range resp.Topics {
		for _, p := range topic.Partitions {
			listed := slices.ContainsFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == p.Leader && b.Port == s.fake.self.Port })
			if shares[p.Leader]++; !listed || p.Replicas[0] != p.Leader || !slices.Contains(p.ISR, p.Leader) {
				s.t.Fatalf("%+v, with brokers %+v", p, resp.Brokers)
			}
		}
	}
	return slices.Sorted(maps.Values(shares))
}

func wideConfig() Config {
	return Config{Wide: new(steer.WideClients), Metrics: prometheus.NewRegistry()}
}

func TestAProducerWhosePartitionsWaitInTurnSoonHasSixOrSevenAtEachBroker(t *testing.T) {
	for _, partitions := range []int32{12, 24, 64, 128, 400} {
		inVirtualTime(t, wideConfig(), func(t *testing.T, s *testServer) {
			s.withTopics(partitions, "wide")
			refused := s.dialAs("librdkafka", "2.16.1").keepInFlight(5, time.Second, func(n int) *kmsg.ProduceRequest { return batchFor("wide", int32(n)%partitions, 10, 0) })
			if len(refused) != 1 {
				t.Errorf("on %d partitions it was sent for Metadata %d times in its first second", partitions, len(refused))
			}
			if shares := s.shares("librdkafka", true, "wide"); shares[0] < 6 || slices.Max(shares) > 7 {
				t.Errorf("its brokers have %v partitions", shares)
			}
			if consumer, java := s.shares("librdkafka", false, "wide"), s.shares("apache-kafka-java", true, "wide"); len(consumer) != 1 || len(java) != 1 {
				t.Errorf("its namesakes have %v and %v", consumer, java)
			}
		})
	}
}

func TestAProducerOfManySmallTopicsIsSentForTheMetadataOfEach(t *testing.T) {
	inVirtualTime(t, wideConfig(), func(t *testing.T, s *testServer) {
		topics := strings.Split("abcdefghijklmnop", "")
		s.withTopics(3, topics...)
		refused := s.dialAs("librdkafka", "2.16.1").keepInFlight(5, 5*time.Second, func(n int) *kmsg.ProduceRequest {
			return batchFor(topics[n/3%len(topics)], int32(n%3), 10, 0)
		})
		if slices.Sort(refused); len(refused) > 3*len(topics) || !slices.Equal(slices.Compact(refused), topics) {
			t.Errorf("these were refused: %v", refused)
		}
		if shares := s.shares("librdkafka", true, topics...); shares[0] < 6 || slices.Max(shares) > compat.MaxPartitionsInTurn {
			t.Errorf("its brokers have %v partitions", shares)
		}
	})
}

func TestALightProducersBacklogDoesNotWidenItsMap(t *testing.T) {
	inVirtualTime(t, wideConfig(), func(t *testing.T, s *testServer) {
		s.withTopics(128, "wide")
		c := s.dialAs("librdkafka", "2.16.1")
		c.keepInFlight(5, 4*storeTrip, func(n int) *kmsg.ProduceRequest { return batchFor("wide", int32(n), 1, time.Second) })
		c.keepInFlight(2, 10*time.Second, func(n int) *kmsg.ProduceRequest { return batchFor("wide", int32(n%128), 1, 0) })
		if shares := s.shares("librdkafka", true, "wide"); len(shares) != 1 {
			t.Errorf("its brokers have %v partitions", shares)
		}
	})
}

func TestOnlyAProducerThatItsWindowHoldsBackIsShownWithItsCure(t *testing.T) {
	const old = 3 * time.Second
	for name, c := range map[string]struct {
		software, version  string
		window, partitions int
		events             []int
		age                time.Duration
		want               compat.Cure
	}{
		"full batches":                 {"apache-kafka-java", "4.1.0", 5, 1, []int{16}, old, compat.LargerBatches},
		"one very busy partition":      {"librdkafka", "2.16.1", 1, 1, []int{600}, old, compat.MorePartitions},
		"a release with no wide maps":  {"librdkafka", "2.3.0", 5, 100, []int{20}, old, compat.MoreBrokers},
		"full batches that keep up":    {"apache-kafka-java", "4.1.0", 5, 1, []int{16}, storeTrip, compat.Cure{}},
		"old timestamps, uneven sizes": {"apache-kafka-java", "4.1.0", 5, 1, []int{16, 5, 9, 12}, time.Hour, compat.Cure{}},
	} {
		config := wideConfig()
		inVirtualTime(t, config, func(t *testing.T, s *testServer) {
			s.withTopics(100, "payments")
			shown := func() (all []map[string]string) {
				families, err := config.Metrics.(prometheus.Gatherer).Gather()
				if err != nil {
					t.Fatal(err)
				}
				for _, family := range families {
					for _, metric := range family.Metric {
						if family.GetName() == "driftlog_producer_held_back_seconds" && metric.GetGauge().GetValue() >= old.Seconds() {
							all = append(all, map[string]string{})
							for _, label := range metric.Label {
								all[len(all)-1][label.GetName()] = label.GetValue()
							}
						}
					}
				}
				return all
			}
			producer := s.dialAs(c.software, c.version)
			producer.clientID = "check\xffout"
			producer.keepInFlight(c.window, 8*time.Second, func(n int) *kmsg.ProduceRequest {
				return batchFor("payments", int32(99-n%c.partitions), c.events[n%len(c.events)], c.age)
			})
			if got := shown(); c.want == (compat.Cure{}) && len(got) > 0 {
				t.Errorf("%s: %v", name, got)
			} else if c.want != (compat.Cure{}) && (len(got) != 1 || got[0]["client_id"] != "check?out" || got[0]["topic"] != "payments" ||
				c.partitions == 1 && got[0]["partition"] != "99" || got[0]["setting"] != c.want.Setting || got[0]["advice"] != c.want.Advice) {
				t.Errorf("%s: %v", name, got)
			}
			if time.Sleep(heldShown); len(shown()) > 0 {
				t.Errorf("%s: it is still shown after it has stopped", name)
			}
		})
	}
}

func TestProducersThatAreHeldBackAreBoundedLoggedOnceAndGiveWayWhenTheyRecover(t *testing.T) {
	var h heldBack
	began := time.Now()
	news := func(clients uint64, after time.Duration) (count int) {
		for client := range clients {
			if h.note(clients+client, heldProducer{Hindrance: compat.Hindrance{Cure: compat.LargerBatches}, at: began.Add(after)}) {
				count++
			}
		}
		return count
	}
	if first, again, other := news(2*maxHeldBack, 0), news(2*maxHeldBack, compat.HeldFor), news(1, heldShown+2*compat.HeldFor); first != maxHeldBack || again != 0 || other != 1 {
		t.Errorf("%d were news at first, %d of them again, and %d when they had recovered", first, again, other)
	}
}
