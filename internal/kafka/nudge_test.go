package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/lane"
)

func TestASilentNodeCostsAKnownConsumerOnePartitionOfOneFetch(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.Append([]lane.Append{{Partition: events(1), Batch: eventOf(100), Waiter: ignored{}}})
		known, unknown := s.dial(), s.dial()
		known.introduce("librdkafka", "2.16.1")
		unknown.introduce("sarama", "v1.46.0")
		s.fake.change(func() { s.fake.silent = []int32{otherBroker.ID} })
		time.Sleep(nudgeDelay + time.Second)

		got := known.fetch(longPoll(0, 0))
		expectCode(t, "the nudge", got[0].ErrorCode, kerr.NotLeaderForPartition)
		if got[1].ErrorCode != 0 || len(got[1].RecordBatches) == 0 {
			t.Errorf("the other partition got %+v", got[1])
		}
		time.Sleep(2 * minNudgeInterval)
		for _, c := range []*rawClient{known, unknown} {
			if got := c.fetch(longPoll(0, 0)); got[0].ErrorCode != 0 || got[1].ErrorCode != 0 {
				t.Errorf("got %+v", got)
			}
		}
	})
}

func TestNudgesWaitForTheTakeoverAndAreSpacedOut(t *testing.T) {
	type silence struct {
		broker      int32
		from, until instant
	}
	const second = time.Second
	for name, test := range map[string]struct {
		silences []silence
		want     []instant
	}{
		"a short pause": {[]silence{{2, 0, second}}, nil},
		"a long pause":  {[]silence{{2, 0, time.Hour}}, []instant{nudgeDelay}},
		"two nodes":     {[]silence{{2, 0, time.Hour}, {3, second, time.Hour}}, []instant{nudgeDelay, nudgeDelay + minNudgeInterval}},
		"a node that flaps": {
			[]silence{{2, 0, 2 * second}, {2, 3 * second, 5 * second}, {2, 6 * second, 8 * second}},
			[]instant{nudgeDelay, 6*second + nudgeDelay},
		},
	} {
		var got []instant
		schedule := newNudgeSchedule()
		for now := instant(0); now < time.Minute; now += silencePollInterval {
			var silent []int32
			for _, s := range test.silences {
				if s.from <= now && now < s.until {
					silent = append(silent, s.broker)
				}
			}
			if schedule.due(silent, now) {
				got = append(got, now)
			}
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: nudges at %v, want %v", name, got, test.want)
		}
	}
}

func TestANodeThatHasGoneLingersInMetadataOnlyForClientsThatNeedIt(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		listed := func(clientID string) int {
			c, req := s.dial(), &kmsg.MetadataRequest{Version: 1, Topics: []kmsg.MetadataRequestTopic{}}
			c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, req, 1))
			return len(receive[*kmsg.MetadataResponse](c, req).Brokers)
		}
		s.fake.change(func() { s.fake.idle = []Broker{otherBroker} })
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
		if time.Sleep(departureMemory); listed("") != 1 {
			t.Error("it lingers for good")
		}
	})
}

func TestANamelessClientIsNotSentToTheNodeThatItAsks(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		leader := func(clientID string) int32 {
			c, req := s.dial(), &kmsg.MetadataRequest{Version: 8}
			c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, req, 1))
			p := receive[*kmsg.MetadataResponse](c, req).Topics[0].Partitions[0]
			if p.Replicas[0] != s.fake.self.ID || !slices.Contains(p.Replicas, p.Leader) {
				t.Errorf("%q is told of leader %d and replicas %v", clientID, p.Leader, p.Replicas)
			}
			return p.Leader
		}
		if alone := leader(""); alone != s.fake.self.ID {
			t.Errorf("a node with no deputy names %d", alone)
		}
		s.fake.change(func() { s.fake.idle = []Broker{otherBroker} })
		if nameless, named := leader(""), leader("till"); nameless != otherBroker.ID || named != s.fake.self.ID {
			t.Errorf("a nameless client is sent to %d, and another to %d", nameless, named)
		}
	})
}

func TestEachDepartureCallsForOneNudge(t *testing.T) {
	var got []instant
	schedule, listed := newNudgeSchedule(), lastListed{}
	for now := instant(0); now < time.Minute; now += silencePollInterval {
		brokers := []Broker{{ID: 1}, {ID: 2}, {ID: 3}}
		brokers = brokers[:max(1, 3-int(now/time.Second))]
		if schedule.due(listed.departed(brokers, now), now) {
			got = append(got, now)
		}
	}
	first := time.Second + nudgeDelay
	if want := []instant{first, first + minNudgeInterval}; !slices.Equal(got, want) || len(listed) != 1 {
		t.Errorf("nudges at %v, want %v; %d nodes are remembered", got, want, len(listed))
	}
}
