package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/lane"
)

// refuseHeld does what a forwarder does when it gives up on all that it has.
func (s *testServer) refuseHeld(count int) (refusals *lane.Refusals) {
	s.eventually("the batches are held", func() bool { return s.fake.heldAppends() == count })
	var held []*lane.Append
	s.fake.change(func() { held, s.fake.held = s.fake.held, nil })
	for _, a := range held {
		refusals, a.Err = a.Refusals, lane.ErrExpired
		refusals.Add(a.Partition)
		a.Waiter.Done()
	}
	return refusals
}

func TestARefusalClosesAConnectionOnlyIfBatchesMayBeBehindIt(t *testing.T) {
	for _, inFlight := range []int{1, 2} {
		s := startTCP(t)
		s.fake.change(func() { s.fake.holding = true })
		c, req := s.dial(), produceRequest(13, "events", eventOf(1))
		for range inFlight {
			c.send(req)
		}
		refusals := s.refuseHeld(inFlight)
		for range inFlight {
			expectCode(t, "a refused batch", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
		}
		if barred := refusals.Has(events(0)); barred != (inFlight > 1) {
			t.Errorf("with %d in flight, the partition is barred: %v", inFlight, barred)
		}
		if s.fake.stopHolding(); inFlight > 1 {
			c.expectClosed()
			c = s.dial()
		}
		c.append(eventOf(1))
	}
}
