package api

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

func (c *rawClient) introduce(software, version string) {
	req := kmsg.NewPtrApiVersionsRequest()
	req.Version, req.ClientSoftwareName, req.ClientSoftwareVersion = 3, software, version
	c.send(req)
	receive[*kmsg.ApiVersionsResponse](c, req)
}

func TestNoClientIsSteeredThatMightNotComeBack(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.steered = map[format.Partition]bool{events(0): true} })
	for _, client := range []struct {
		software, version, rack string
		steered                 bool
	}{
		{"apache-kafka-java", "4.4.0", "", false},
		{"apache-kafka-java", "4.4.0", "b", true},
		{"apache-kafka-java", "2.8.2", "b", false},
		{"kgo", "v1.22.3", "b", false},
		{"kgo", "v1.100.0", "b", true},
		{"kgo", "unknown", "b", false},
		{"confluent-kafka-python", "2.12.0-rdkafka-2.12.0", "b", true},
		{"sarama", "v1.46.0", "", false},
		{"sarama", "v1.46.0", "b", true},
	} {
		c, req := s.dial(), fetchRequestAt(12, 0)
		c.introduce(client.software, client.version)
		req.Rack = client.rack
		if steered := c.fetch(req)[0].PreferredReadReplica >= 0; steered != client.steered {
			t.Errorf("%+v: steered is %v", client, steered)
		}
	}
}

func TestASteeredReaderIsToldAtOnceAndFindsTheNodeInMetadata(t *testing.T) {
	s := startTCP(t)
	c := s.dial()
	s.fake.change(func() { s.fake.steered = map[format.Partition]bool{events(0): true} })
	s.fake.Append([]lane.Append{{Partition: events(0), Batch: eventOf(100), Waiter: ignored{}}})

	c.introduce("kgo", "v1.22.4")
	poll, old := longPoll(0, 0), fetchRequestAt(wire.FetchRackVersion-1, 0)
	poll.Rack, old.Rack = "b", "b"
	got := c.fetch(poll)
	if p := got[0]; p.ErrorCode != 0 || p.PreferredReadReplica != otherBroker.ID || len(p.RecordBatches) > 0 || got[1].PreferredReadReplica != -1 {
		t.Errorf("got %+v", got)
	}
	if back := c.fetch(poll)[0]; len(back.RecordBatches) == 0 {
		t.Errorf("a reader that came straight back got %+v", back)
	}
	if old := s.dial().fetch(old)[0]; len(old.RecordBatches) == 0 {
		t.Errorf("a client that cannot be steered got %+v", old)
	}

	req := &kmsg.MetadataRequest{Version: 12}
	c.send(req)
	partitions := receive[*kmsg.MetadataResponse](c, req).Topics[0].Partitions
	if p := partitions[0]; !slices.Equal(p.Replicas, []int32{p.Leader, otherBroker.ID}) || !slices.Equal(p.ISR, p.Replicas) || len(partitions[1].Replicas) != 1 {
		t.Errorf("got %+v", partitions)
	}
}

func TestAReaderThatGotNothingWhereItWasSteeredIsServedHere(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.steered = map[format.Partition]bool{events(0): true} })
		c := s.dial()
		c.introduce("kgo", "v1.22.4")
		steeredAfter := func(absence time.Duration, offset int64) bool {
			time.Sleep(absence)
			req := fetchRequestAt(12, offset)
			req.Rack = "b"
			return c.fetch(req)[0].PreferredReadReplica >= 0
		}
		const timeout = 15 * time.Second
		if !steeredAfter(0, 0) || !steeredAfter(timeout, 0) {
			t.Fatal("the reader of an idle partition is not steered")
		}
		for range 3 {
			s.fake.Append([]lane.Append{{Partition: events(0), Batch: eventOf(100), Waiter: ignored{}}})
		}
		if !steeredAfter(timeout, 1) {
			t.Fatal("a reader that was served in its zone is not steered again")
		}
		if steeredAfter(timeout, 1) || steeredAfter(timeout, 2) {
			t.Error("a reader that has timed out in its zone is sent straight back there")
		}
		if !steeredAfter(steer.RestPerAbsence*timeout, 2) {
			t.Error("its zone is never tried again")
		}
	})
}

func TestARefusedReaderIsSentBackBothWays(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() {
		s.fake.crew = []wire.Broker{otherBroker}
		s.fake.faults[events(0)], s.fake.faults[events(1)] = lane.ErrNotOwner, lane.ErrNotOwner
	})
	req := longPoll(0, 0)
	req.Rack = "b"
	got := s.dial().fetch(req)
	expectCode(t, 18, got[1].ErrorCode, kerr.NotLeaderForPartition)
	if got[0].PreferredReadReplica != -1 || got[1].PreferredReadReplica != otherBroker.ID {
		t.Errorf("got %+v", got)
	}
}

// Its address for the other broker may be an alias that leads here. Only a bare error makes franz-go ask for Metadata.
func TestAReaderThatComesStraightBackIsNotSentBackAgainAtOnce(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() {
		s.fake.crew = []wire.Broker{otherBroker}
		s.fake.faults[events(0)], s.fake.faults[events(1)] = lane.ErrNotOwner, lane.ErrNotOwner
	})
	c, req := s.dial(), longPoll(0, 0)
	req.Rack = "b"
	for i, want := range []int32{otherBroker.ID, -1, otherBroker.ID, -1} {
		got := c.fetch(req)[1]
		if expectCode(t, 18, got.ErrorCode, kerr.NotLeaderForPartition); got.PreferredReadReplica != want {
			t.Errorf("fetch %d is sent to broker %d, want %d", i+1, got.PreferredReadReplica, want)
		}
	}
}

func TestAReaderThatItsMapSendsElsewhereIsNudgedEverMoreSeldom(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.crew = []wire.Broker{otherBroker} }) // for all but partition 0
		_, leaderEpoch, _ := s.fake.Leader(events(0))
		for rack, want := range map[string][]int{"": {1, 2, 2}, "here": nil} {
			c, req := s.dial(), fetchRequestAt(12, 0, 0, 0)
			req.Rack = rack
			for i := range req.Topics[0].Partitions {
				req.Topics[0].Partitions[i].CurrentLeaderEpoch = leaderEpoch
			}
			var refusals []int
			var at []time.Duration
			for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second / 2) {
				got := c.fetch(req)
				if maps.DeleteFunc(got, func(_ int32, p kmsg.FetchResponseTopicPartition) bool { return p.ErrorCode == 0 }); len(got) == 0 {
					continue
				}
				if got[1].ErrorCode != compat.CodeRetry || (got[1].PreferredReadReplica == otherBroker.ID) != (len(got) > 1) {
					t.Errorf("with rack %q, nudge %d refuses %+v", rack, len(at)+1, got)
				}
				refusals, at = append(refusals, len(got)), append(at, time.Since(began))
			}
			if !slices.Equal(refusals, want) || len(at) > 0 && (at[0] < steer.StrayGraceOfReader || at[0] > 2*steer.StrayGraceOfReader || at[1]-at[0] < steer.StrayRest || at[2]-at[1] < 4*steer.StrayRest) {
				t.Errorf("with rack %q, %v partitions are refused at %v", rack, refusals, at)
			}
		}
	})
}
