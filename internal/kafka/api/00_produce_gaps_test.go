package api

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/log/lane"
)

func sequenced(first int32) batch.Batch {
	draft := batchtest.Draft(batchtest.Events([]byte("x"))...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, first
	return batchtest.Seal(draft)
}

func isRepeat(conn *gaps, p format.Partition, b batch.Batch) bool {
	_, repeats := conn.repeats(p, b)
	return repeats
}

func TestAClientInsistsByRepeatingItsOldestBatchAndNoEarlierOne(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		c := s.dial()
		insists := func(sequence int32) (insisted bool) {
			s.fake.change(func() { s.fake.holding, s.fake.faults[events(0)] = true, lane.ErrOvertaking })
			req := produceRequest(13, "events", sequenced(sequence))
			c.send(req)
			s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
			s.fake.change(func() { insisted = s.fake.held[0].Insisted })
			s.fake.stopHolding()
			receive[*kmsg.ProduceResponse](c, req)
			time.Sleep(gapPatience * 2 / 3)
			return insisted
		}
		for i, step := range []struct {
			sequence int32
			insists  bool
		}{{5, false}, {5, false}, {4, false}, {5, false}, {4, true}, {4, true}, {6, false}, {7, false}, {7, true}} {
			if insists(step.sequence) != step.insists {
				t.Errorf("step %d: batch %d insists: %t", i, step.sequence, !step.insists)
			}
		}
		s.fake.change(func() { delete(s.fake.faults, events(0)) })
		c.produce(produceRequest(13, "events", sequenced(8)))
		if first, again := insists(20), insists(20); first || again {
			t.Error("a gap after an ack is as old as one before it")
		}
	})
}

func TestOnlyTheEarliestRefusedBatchOfAConnectionRepeats(t *testing.T) {
	var conn gaps
	var p format.Partition
	conn.refused(p, sequenced(5), 0, 0)
	conn.refused(p, sequenced(6), 0, 0)
	if isRepeat(&conn, p, sequenced(6)) || !isRepeat(&conn, p, sequenced(5)) {
		t.Error("of 5 and 6, it is 5 that repeats")
	}
	conn.refused(p, sequenced(5), 0, 0)
	if isRepeat(&conn, p, sequenced(4)) || isRepeat(&conn, p, sequenced(5)) {
		t.Error("5 repeats, although 4 has come since")
	}
}

func TestAConnectionRemembersFewRefusedBatches(t *testing.T) {
	var conn gaps
	for index := range int32(10 * maxGaps) {
		conn.refused(format.Partition{Index: index}, sequenced(5), 0, 0)
	}
	if len(conn.streams) != maxGaps {
		t.Errorf("it has %d", len(conn.streams))
	}
}

func TestAProducerThatIsMidstreamInThousandsOfPartitionsGetsIntoThemAll(t *testing.T) {
	const rounds = 16
	var conn gaps
	var waiting []format.Partition
	for index := range int32(rounds * maxGaps) {
		conn.refused(format.Partition{Topic: 1, Index: index}, sequenced(5), 0, 0) // and never sent again
		waiting = append(waiting, format.Partition{Topic: 2, Index: index})
	}
	for range rounds + 1 {
		waiting = slices.DeleteFunc(waiting, func(p format.Partition) bool {
			if isRepeat(&conn, p, sequenced(5)) {
				return true
			}
			conn.refused(p, sequenced(5), 0, gapPatience)
			return false
		})
	}
	if len(waiting) > 0 {
		t.Errorf("%d partitions still refuse it", len(waiting))
	}
}

// If it did, it would be stored first, and the one before it refused for good.
func TestABatchDoesNotRepeatBehindOneThatTheNodeHadNoRoomFor(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		c, large := s.dial(), eventOf(transport.MinMemoryBytes*3/4)
		second := format.Partition{Topic: s.fake.TopicByName("large").ID, Index: 1}
		s.fake.change(func() { s.fake.faults[second] = lane.ErrMidstream })
		c.produce(produceRequest(13, "large", large, large)) // the second is left out
		c.produce(produceRequest(13, "large", eventOf(10), sequenced(1)))
		c.produce(produceRequest(13, "large", large, large))
		s.fake.change(func() { s.fake.holding = true })
		c.send(produceRequest(13, "large", eventOf(10), sequenced(1)))
		s.eventually("both are with the lanes", func() bool { return s.fake.heldAppends() == 2 })
		s.fake.change(func() {
			if s.fake.held[1].Repeated {
				t.Error("it is taken for its producer's oldest")
			}
		})
	})
}
