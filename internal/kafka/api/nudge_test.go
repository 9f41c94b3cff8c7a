package api

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

func TestASilentNodeCostsAKnownConsumerOnePartitionOfOneFetch(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.Append([]lane.Append{{Partition: events(1), Batch: eventOf(100), Waiter: ignored{}}})
		known, unknown := s.dial(), s.dial()
		known.introduce("librdkafka", "2.16.1")
		unknown.introduce("sarama", "v1.46.0")
		s.silence(otherBroker)

		got := known.fetch(longPoll(0, 0))
		expectCode(t, "the nudge", got[0].ErrorCode, kerr.NotLeaderForPartition)
		if got[1].ErrorCode != 0 || len(got[1].RecordBatches) == 0 {
			t.Errorf("the other partition got %+v", got[1])
		}
		time.Sleep(10 * time.Second)
		for _, c := range []*rawClient{known, unknown} {
			if got := c.fetch(longPoll(0, 0)); got[0].ErrorCode != 0 || got[1].ErrorCode != 0 {
				t.Errorf("got %+v", got)
			}
		}
	})
}

func TestAFetchThatIsWaitingIsNudgedAsSoonAsThatIsDue(t *testing.T) {
	const raiseTime = 2 * steer.ObserveInterval
	for name, test := range map[string]struct {
		shunned []int32
		want    time.Duration
	}{"a node that may have stalled": {nil, steer.SilenceDelay}, "a node that has said so": {[]int32{otherBroker.ID}, raiseTime}} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
			c, req := s.dialAs("kgo", "v1.22.4"), longPoll(0, 0)
			time.Sleep(time.Second + steer.ObserveInterval/2)
			c.send(req)
			time.Sleep(time.Second)
			s.fake.change(func() { s.fake.idle, s.fake.silent, s.fake.shunned = nil, []int32{otherBroker.ID}, test.shunned })
			began := time.Now()
			time.AfterFunc(raiseTime, func() { s.fake.change(func() { s.fake.raises++ }) })
			expectCode(t, name, c.fetched(req)[0].ErrorCode, kerr.NotLeaderForPartition)
			if took := time.Since(began); took < test.want || took > test.want+steer.ObserveInterval {
				t.Errorf("%s: the nudge came after %v, want %v", name, took, test.want)
			}
		})
	}
}

// franz-go would take a hint for the whole answer, and go on waiting at the silent nodes.
func TestAReaderGetsNoHintFromANodeThatCanNameNoAlias(t *testing.T) {
	for want, silent := range map[bool][]wire.Broker{true: {otherBroker}, false: {otherBroker, {ID: 3}}} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dialAs("kgo", "v1.22.4")
			s.silence(silent...)
			got := c.fetch(fetchRequestAt(18, 0))[0]
			if expectCode(t, "the nudge", got.ErrorCode, kerr.NotLeaderForPartition); got.CurrentLeader.LeaderID >= 0 != want {
				t.Errorf("with %d silent, the hint is %+v", len(silent), got.CurrentLeader)
			}
		})
	}
}

func TestEachAbsenceCallsForOneNudge(t *testing.T) {
	type spell struct {
		broker      int32
		from, until time.Duration
	}
	const second, soon = time.Second, steer.RelapseTime / 2
	for name, test := range map[string]struct {
		silences, departures []spell
		want                 []time.Duration
	}{
		"a short pause": {silences: []spell{{2, 0, steer.SilenceDelay - steer.ObserveInterval}}},
		"a long pause":  {silences: []spell{{2, 0, time.Hour}}, want: []time.Duration{steer.SilenceDelay}},
		"two nodes":     {silences: []spell{{2, 0, time.Hour}, {3, second, time.Hour}}, want: []time.Duration{steer.SilenceDelay, second + steer.SilenceDelay}},
		"a node that flaps": {
			silences: []spell{{2, 0, 2 * second}, {2, 4 * second, 6 * second}, {2, 8 * second, 10 * second}},
			want:     []time.Duration{steer.SilenceDelay, 4*second + steer.SilenceDelay, 8*second + steer.SilenceDelay},
		},
		"a node that relapses": {
			silences: []spell{{2, 0, 2 * second}, {2, 2*second + soon, 5 * second}, {2, 5*second + soon, 8 * second}},
			want:     []time.Duration{steer.SilenceDelay, 2*second + soon, 5*second + soon},
		},
		"two departures": {departures: []spell{{3, 0, time.Hour}, {2, second, time.Hour}}, want: []time.Duration{steer.SilenceDelay, second + steer.SilenceDelay}},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dialAs("kgo", "v1.22.4")
			var got []time.Duration
			time.Sleep(steer.ObserveInterval / 2) // each step is between two rolls
			for now := -second; now < time.Minute; now += steer.ObserveInterval {
				s.fake.change(func() {
					s.fake.idle, s.fake.silent = nil, nil
					for _, id := range []int32{2, 3} {
						holds := func(p spell) bool { return p.broker == id && p.from <= now && now < p.until }
						if slices.ContainsFunc(test.silences, holds) {
							s.fake.silent = append(s.fake.silent, id)
						} else if !slices.ContainsFunc(test.departures, holds) {
							s.fake.idle = append(s.fake.idle, wire.Broker{ID: id})
						}
					}
					if slices.ContainsFunc(slices.Concat(test.silences, test.departures), func(p spell) bool { return p.from == now }) {
						s.fake.raises++
					}
				})
				time.Sleep(steer.ObserveInterval)
				if c.fetch(fetchRequestAt(12, 0))[0].ErrorCode != 0 {
					got = append(got, now)
				}
			}
			if !slices.Equal(got, test.want) {
				t.Errorf("%s: nudges at %v, want %v", name, got, test.want)
			}
			time.Sleep(steer.AbsenceMemory)
			if absences := s.nodes.Absences(); absences > 0 {
				t.Errorf("%s: %d absences are remembered", name, absences)
			}
		})
	}
}

func TestANodeThatHasGoneLingersInMetadataOnlyForClientsThatNeedIt(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		listed := func(clientID string) int {
			c, req := s.dial(), &kmsg.MetadataRequest{Version: 1, Topics: []kmsg.MetadataRequestTopic{}}
			c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, req, 1))
			return len(receive[*kmsg.MetadataResponse](c, req).Brokers)
		}
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		time.Sleep(time.Second)
		s.fake.change(func() { s.fake.idle = nil })
		const kafkaGoAsksWithin = 6 * time.Second
		time.Sleep(kafkaGoAsksWithin)
		if nameless, named := listed(""), listed("till"); nameless != 2 || named != 1 {
			t.Errorf("a nameless client is told of %d nodes, and another of %d", nameless, named)
		}
		joining := s.dial()
		joining.introduce("librdkafka", "2.16.1")
		for want, topics := range map[int][]kmsg.MetadataRequestTopic{2: {}, 1: {{Topic: new("events")}}} {
			if got := ask[*kmsg.MetadataResponse](joining, &kmsg.MetadataRequest{Version: 1, Topics: topics}).Brokers; len(got) != want {
				t.Errorf("librdkafka asks about %d topics, and is told of %v", len(topics), got)
			}
		}
		if time.Sleep(steer.LingerTime); listed("") != 1 {
			t.Error("it lingers for good")
		}
	})
}

// It asks the moment that its connection breaks, which is before this node has heard.
func TestALibrdkafkaConsumerIsNotToldOfANodeThatHasJustDied(t *testing.T) {
	const heardAfter = 2 * steer.ObserveInterval
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.Append([]lane.Append{{Partition: events(1), Batch: eventOf(100), Waiter: ignored{}}})
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		reading, joining, java := s.dialAs("librdkafka", "2.16.1"), s.dialAs("librdkafka", "2.16.1"), s.dialAs("apache-kafka-java", "4.4.0")
		reading.fetch(longPoll(0, 0))
		java.fetch(longPoll(0, 0))
		time.Sleep(time.Second)
		req := metadataRequest(12, "events")
		req.AllowAutoTopicCreation = false
		answersAtOnce := func(who string, c *rawClient) {
			began := time.Now()
			if ask[*kmsg.MetadataResponse](c, req); time.Since(began) != 0 {
				t.Errorf("%s waited for %v", who, time.Since(began))
			}
		}
		answersAtOnce("a consumer that has yet to fetch", joining)
		answersAtOnce("Java", java)

		time.AfterFunc(heardAfter, func() { s.fake.change(func() { s.fake.idle = nil }) })
		if got := ask[*kmsg.MetadataResponse](reading, req).Brokers; len(got) != 1 {
			t.Errorf("it is told of %v", got)
		}
		answersAtOnce("a consumer that asks again", reading)
	})
}

func TestANamelessClientIsNotSentToTheNodeThatItAsks(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		leader := func(clientID string) int32 {
			c, req := s.dial(), &kmsg.MetadataRequest{Version: 8}
			c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, req, 1))
			p := receive[*kmsg.MetadataResponse](c, req).Topics[0].Partitions[0]
			if p.ISR[0] != s.fake.self.ID || p.Replicas[0] != p.Leader {
				t.Errorf("%q is told of leader %d and replicas %v", clientID, p.Leader, p.Replicas)
			}
			return p.Leader
		}
		if alone := leader(""); alone != s.fake.self.ID {
			t.Errorf("a node with no deputy names %d", alone)
		}
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		if nameless, named := leader(""), leader("till"); nameless != otherBroker.ID || named != s.fake.self.ID {
			t.Errorf("a nameless client is sent to %d, and another to %d", nameless, named)
		}
	})
}
