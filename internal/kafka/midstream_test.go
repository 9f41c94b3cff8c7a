package kafka

import (
	"slices"
	"testing"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/transport"
)

func sequenced(first int32) batch.Batch {
	draft := batchtest.Draft(batchtest.Events([]byte("x"))...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, first
	return batchtest.Seal(draft)
}

func TestOnlyTheEarliestRefusedBatchOfAConnectionRepeats(t *testing.T) {
	var conn midstreamBatches
	var p format.Partition
	conn.refused(p, sequenced(5), 0)
	conn.refused(p, sequenced(6), 0)
	if conn.repeats(p, sequenced(6)) || !conn.repeats(p, sequenced(5)) {
		t.Error("of 5 and 6, it is 5 that repeats")
	}
	conn.refused(p, sequenced(5), 0)
	if conn.repeats(p, sequenced(4)) || conn.repeats(p, sequenced(5)) {
		t.Error("5 repeats, although 4 has come since")
	}
}

func TestAConnectionRemembersFewRefusedBatches(t *testing.T) {
	var conn midstreamBatches
	for index := range int32(10 * maxMidstreamBatches) {
		conn.refused(format.Partition{Index: index}, sequenced(5), 0)
	}
	if len(conn.first) != maxMidstreamBatches {
		t.Errorf("it has %d", len(conn.first))
	}
}

func TestAProducerThatIsMidstreamInThousandsOfPartitionsGetsIntoThemAll(t *testing.T) {
	const rounds = 16
	var conn midstreamBatches
	var waiting []format.Partition
	for index := range int32(rounds * maxMidstreamBatches) {
		conn.refused(format.Partition{Topic: 1, Index: index}, sequenced(5), 0) // and never sent again
		waiting = append(waiting, format.Partition{Topic: 2, Index: index})
	}
	for range rounds + 1 {
		waiting = slices.DeleteFunc(waiting, func(p format.Partition) bool {
			if conn.repeats(p, sequenced(5)) {
				return true
			}
			conn.refused(p, sequenced(5), midstreamPatience)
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
