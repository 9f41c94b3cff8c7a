package kafka

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/lane"
)

func TestASteeredReaderIsToldAtOnceAndFindsTheRelayInMetadata(t *testing.T) {
	s := startTCP(t)
	c := s.dial()
	s.fake.change(func() { s.fake.relayed = map[format.Partition]bool{events(0): true} })
	s.fake.Append([]lane.Append{{Partition: events(0), Batch: eventOf(100), Waiter: ignored{}}})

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
