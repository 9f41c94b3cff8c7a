package kafka

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

func (c *rawClient) introduce(software, version string) {
	req := kmsg.NewPtrApiVersionsRequest()
	req.Version, req.ClientSoftwareName, req.ClientSoftwareVersion = 3, software, version
	c.send(req)
	receive[*kmsg.ApiVersionsResponse](c, req)
}

func TestNoClientIsSteeredThatMightNotComeBack(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.relayed = map[format.Partition]bool{events(0): true} })
	for _, client := range []struct {
		software, version, rack string
		steered                 bool
	}{
		{"apache-kafka-java", "4.4.0", "", true},
		{"apache-kafka-java", "2.8.2", "b", false},
		{"kgo", "v1.22.3", "b", false},
		{"kgo", "v1.100.0", "", true},
		{"kgo", "unknown", "b", true},
		{"confluent-kafka-python", "2.12.0-rdkafka-2.12.0", "", true},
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

func TestASteeredReaderIsToldAtOnceAndFindsTheRelayInMetadata(t *testing.T) {
	s := startTCP(t)
	c := s.dial()
	s.fake.change(func() { s.fake.relayed = map[format.Partition]bool{events(0): true} })
	s.fake.Append([]lane.Append{{Partition: events(0), Batch: eventOf(100), Waiter: ignored{}}})

	c.introduce("kgo", "v1.22.4")
	got := c.fetch(longPoll(0, 0))
	if p := got[0]; p.ErrorCode != 0 || p.PreferredReadReplica != otherBroker.ID || len(p.RecordBatches) > 0 || got[1].PreferredReadReplica != -1 {
		t.Errorf("got %+v", got)
	}
	if old := c.fetch(fetchRequestAt(fetchSteeringVersion-1, 0))[0]; len(old.RecordBatches) == 0 {
		t.Errorf("a client that cannot be steered got %+v", old)
	}

	req := &kmsg.MetadataRequest{Version: 12}
	c.send(req)
	partitions := receive[*kmsg.MetadataResponse](c, req).Topics[0].Partitions
	if p := partitions[0]; !slices.Equal(p.Replicas, []int32{p.Leader, otherBroker.ID}) || !slices.Equal(p.ISR, p.Replicas) || len(partitions[1].Replicas) != 1 {
		t.Errorf("got %+v", partitions)
	}
}

func TestARelaySendsAReaderBackBothWays(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() {
		s.fake.relaying = map[format.Partition]bool{events(0): true}
		s.fake.faults[events(0)], s.fake.faults[events(1)] = lane.ErrNotOwner, lane.ErrNotOwner
	})
	got := s.dial().fetch(longPoll(0, 0))
	expectCode(t, 18, got[0].ErrorCode, kerr.NotLeaderForPartition)
	if got[0].PreferredReadReplica != otherBroker.ID || got[1].PreferredReadReplica != -1 {
		t.Errorf("got %+v", got)
	}
}

func TestLibrdkafkaIsNotSentBackAlongItsLifelineToASilentOwner(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() {
		s.fake.relaying, s.fake.lifeline.holds, s.fake.lifeline.ownerSilent = map[format.Partition]bool{events(0): true}, true, true
		s.fake.faults[events(0)] = lane.ErrNotOwner
	})
	for software, want := range map[string]int{"librdkafka": 1, "apache-kafka-java": 2} {
		c, req := s.dial(), fetchRequestAt(12, 0, 0)
		c.introduce(software, "4.4.0")
		if got := c.fetch(req); len(got) != want || got[1].ErrorCode != 0 {
			t.Errorf("%s got %+v", software, got)
		}
	}
}

func TestLibrdkafkaMustAskForMetadataWhenItsLifelinesOwnerIsReplaced(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.faults[events(0)] = lane.ErrNotOwner })
	c := s.dial()
	c.introduce("librdkafka", "2.16.1")
	hinted := func() bool { return c.fetch(fetchRequestAt(fetchHintsVersion, 0))[0].CurrentLeader.LeaderID >= 0 }
	if !hinted() {
		t.Fatal("it gets no hint to begin with")
	}
	if s.fake.change(func() { s.fake.lifeline.ownerSilent = true }); hinted() {
		t.Error("it got a hint")
	}
}

func TestANudgeSparesALifeline(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.lifeline.holds = true })
	c := s.dial()
	c.introduce("librdkafka", "2.16.1")
	s.silences.Add(1)
	if got := c.fetch(fetchRequestAt(12, 0, 0)); got[0].ErrorCode != 0 || got[1].ErrorCode != codeRetry {
		t.Errorf("got %+v", got)
	}
}
