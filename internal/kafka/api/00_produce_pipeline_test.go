package api

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/log/lane"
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

// Its owner has died. Until the connection ends, Sarama would send the dead node's partitions there, and spend an attempt on each.
func TestAConnectionThatIsToEndDoesNotWaitForTheNextOwner(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		waited := make(chan error, 2)
		s.fake.change(func() { s.fake.holding, s.fake.stuck = true, waited })
		c, req := s.dial(), produceRequest(3, "events", eventOf(1))
		c.send(req)
		c.send(req)
		synctest.Wait()
		var held []*lane.Append
		s.fake.change(func() { held, s.fake.held = s.fake.held, nil })
		for _, a := range held {
			a.Err, a.InDoubt = lane.ErrNotOwner, true
			a.Refusals.Add(a.Partition)
			a.Waiter.Done()
		}
		for range 2 {
			expectCode(t, "a batch in doubt", c.produced(req)[0].ErrorCode, kerr.RequestTimedOut)
		}
		if c.expectClosed(); len(waited) > 0 {
			t.Error("its answers waited for an owner")
		}
	})
}

// refuseAtOnce refuses each batch before the next request is read.
func refuseAtOnce(appends []lane.Append) {
	for i := range appends {
		a := &appends[i]
		if a.Err = lane.ErrExpired; a.Refusals.Has(a.Partition) {
			a.Err = lane.ErrNotOwner
		}
		a.Refusals.Add(a.Partition)
		a.Waiter.Done()
	}
}

func TestRequestsThatCameWithARefusedOneAreRefusedAndAnswered(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.appendWith = refuseAtOnce })
		c, req := s.dial(), produceRequest(13, "events", eventOf(1))
		c.write(slices.Concat(c.frame(req), c.frame(req), c.frame(req)))
		for _, want := range []error{lane.ErrExpired, lane.ErrNotOwner, lane.ErrNotOwner} {
			if got := orEmpty(c.produced(req)[0].ErrorMessage); got != want.Error() {
				t.Errorf("got %q, want %q", got, want)
			}
		}
		c.expectClosed()
	})
}

// takeUnlessBarred does what a forwarder does when its owner is well.
func takeUnlessBarred(appends []lane.Append) {
	for i := range appends {
		a := &appends[i]
		if a.Refusals.Has(a.Partition) {
			a.Err = lane.ErrNotOwner
		}
		a.Waiter.Done()
	}
}

func TestNoBatchIsStoredPastOneThatANodeInDoubtRefused(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.appendWith = takeUnlessBarred })
		c, req := s.dial(), produceRequest(13, "events", eventOf(1))
		first, second := c.frame(req), c.frame(req)
		s.fake.inDoubt.Store(true)
		c.write(slices.Concat(first, second[:2]))
		expectCode(t, "in doubt", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
		s.fake.inDoubt.Store(false)
		c.write(second[2:])
		expectCode(t, "behind that", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
		c.expectClosed()
		s.dial().append(eventOf(1))
	})
}

func TestNoBatchIsStoredPastOneWhoseTopicCouldNotBeLookedUp(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() {
			s.fake.appendWith, s.fake.unseen, s.fake.storeDown = takeUnlessBarred, map[string]bool{"events": true}, true
		})
		c, req := s.dial(), produceRequest(9, "events", eventOf(1))
		first, second := c.frame(req), c.frame(req)
		c.write(slices.Concat(first, second[:2]))
		expectCode(t, "with no store", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
		s.fake.change(func() { s.fake.storeDown = false })
		c.write(second[2:])
		expectCode(t, "behind that", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
		c.expectClosed()
		s.dial().append(eventOf(1))
	})
}

// A producer with idempotence needs no bar, and keeps its connection.
func TestNoBatchIsStoredPastOneThatWasLeftOutOfItsRequest(t *testing.T) {
	for _, idempotent := range []bool{false, true} {
		inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
			s.allowLargeBatches()
			s.fake.change(func() { s.fake.holding = true })
			c, leftOut := s.dial(), eventOf(3<<20)
			if idempotent {
				clear(leftOut[43:51]) // the producer id
			}
			first, second := produceRequest(13, "large", eventOf(3<<20), leftOut), produceRequest(13, "large", eventOf(1), eventOf(1))
			go c.Write(slices.Concat(c.frame(first), c.frame(second)))
			synctest.Wait()
			s.fake.stopHolding()
			expectCode(t, "the batch that was left out", c.produced(first)[1].ErrorCode, kerr.NotLeaderForPartition)
			if idempotent {
				expectCode(t, "behind it", c.produced(second)[1].ErrorCode, nil)
			} else {
				c.expectClosed()
			}
		})
	}
}

// The first request is larger than one read, so nothing of the second comes with it. Only a real socket shows what is unread.
func TestNoBatchIsStoredPastARefusedOneAfterWaitingInTheSocket(t *testing.T) {
	for name, trouble := range map[string]func(*fakeBackend){
		"by its lane":   func(b *fakeBackend) { b.appendWith = refuseAtOnce },
		"for its topic": func(b *fakeBackend) { b.unseen, b.storeDown = map[string]bool{"events": true}, true },
	} {
		t.Run(name, func(t *testing.T) {
			s := startTCP(t)
			s.fake.change(func() { trouble(s.fake) })
			c, first, second := s.dial(), produceRequest(9, "events", eventOf(transport.InboxBytes)), produceRequest(9, "events", eventOf(1))
			c.write(slices.Concat(c.frame(first), c.frame(second)))
			expectCode(t, "the first", c.produced(first)[0].ErrorCode, kerr.NotLeaderForPartition)
			s.fake.change(func() { s.fake.storeDown, s.fake.appendWith = false, takeUnlessBarred })
			if name == "for its topic" {
				expectCode(t, "behind that", c.produced(second)[0].ErrorCode, kerr.NotLeaderForPartition)
			} else {
				c.expectClosed()
			}
		})
	}
}

// The first request takes all the memory, so the second is not read until that is answered.
func TestNoBatchIsStoredPastARefusedOneAfterWaitingForMemory(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		s.fake.change(func() { s.fake.holding = true })
		c, req := s.dial(), produceRequest(13, "large", eventOf(3<<20))
		go c.Write(slices.Concat(c.frame(req), c.frame(req)))
		synctest.Wait()
		s.refuseHeld(1)
		expectCode(t, "the first", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
		c.expectClosed()
	})
}

// The owner takes one batch and refuses the next as a straggler, which ends the connection. kafka-python would send both again if the end came with the ack.
func TestKafkaPythonHasTimeToReadItsLastAcksBeforeItsConnectionEnds(t *testing.T) {
	var parted atomic.Bool
	config := Config{linger: func(close func()) {
		parted.Store(true)
		close()
	}}
	inVirtualTime(t, config, func(t *testing.T, s *testServer) {
		c, req := s.dialNamed("kafka-python"), produceRequest(9, "events", eventOf(1), eventOf(1))
		s.fake.change(func() { s.fake.holding = true })
		c.send(req)
		synctest.Wait()
		var refused *lane.Append
		s.fake.change(func() { refused, s.fake.held = s.fake.held[1], s.fake.held[:1] })
		refused.Err = lane.ErrOldRoute
		refused.Waiter.Done()
		s.fake.stopHolding()
		resp := receive[*kmsg.ProduceResponse](c, req)
		expectCode(t, "the first batch", resp.Topics[0].Partitions[0].ErrorCode, nil)
		expectCode(t, "the second", resp.Topics[0].Partitions[1].ErrorCode, kerr.NotLeaderForPartition)
		if pause := time.Duration(resp.ThrottleMillis) * time.Millisecond; pause <= compat.EndGap {
			t.Errorf("the client is to pause for %v, so it would send what nobody reads", pause)
		}
		time.Sleep(compat.EndGap - time.Millisecond)
		if synctest.Wait(); parted.Load() {
			t.Error("the stream ended with the ack")
		}
		c.expectClosed()
	})
}

func TestKafkaPythonHasTimeToReadAnAckThatLeavesAsItsNodeExits(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c, req := s.dialNamed("kafka-python"), produceRequest(9, "events", eventOf(1))
		s.fake.change(func() { s.fake.holding = true })
		c.send(req)
		synctest.Wait()
		go s.Shutdown(t.Context())
		synctest.Wait()
		s.fake.stopHolding()
		expectCode(t, "its batch", c.produced(req)[0].ErrorCode, nil)
		acked := time.Now()
		if c.expectClosed(); time.Since(acked) != compat.EndGap {
			t.Errorf("the connection ended %v after the ack", time.Since(acked))
		}
	})
}
