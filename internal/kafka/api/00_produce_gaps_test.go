package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/log/lane"
)

func sequenced(first int32) batch.Batch {
	draft := batchtest.Draft(batchtest.Events([]byte("x"))...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, first
	return batchtest.Seal(draft)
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
			time.Sleep(compat.GapPatience * 2 / 3)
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
