package api

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
)

func (s *testServer) dialNamed(software string) *rawClient {
	c := s.dial()
	ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: "1"})
	return c
}

func (s *testServer) senderOf(c *rawClient, acks int16) (sender lane.Sender) {
	req := produceRequest(13, "events", eventOf(1))
	req.Acks = acks
	s.fake.change(func() { s.fake.holding = true })
	c.send(req)
	s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
	s.fake.change(func() { sender = s.fake.held[0].Sender })
	s.fake.stopHolding()
	return sender
}

func TestOnlyAClientThatIsKnownToNeedItIsSparedTheFence(t *testing.T) {
	type treatment struct{ spared, numbered bool }
	for software, want := range map[string]treatment{"mine": {}, "librdkafka": {true, true}} {
		inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
			got := s.senderOf(s.dialNamed(software), -1)
			if (treatment{got.Spared, got.Numbered}) != want {
				t.Errorf("%s is %+v", software, got)
			}
			if got := s.senderOf(s.dialNamed(software), 0); !got.Spared || got.Numbered || !got.Unacked {
				t.Errorf("without acks %s may be refused: %+v", software, got)
			}
		})
	}
}

// A node's death ends Sarama's connections to the living nodes too. With the fence, the next owner would refuse those that it makes meanwhile.
func TestOldSaramaIsSparedTheFenceWhenItConnectsAgain(t *testing.T) {
	draft := batchtest.Draft(batchtest.Events([]byte("x"))...)
	draft.PartitionLeaderEpoch, draft.ProducerEpoch, draft.FirstSequence = 0, -1, 0
	for _, correlationID := range []int32{0, 1, 57} {
		inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.holding = true })
			s.dial().write(new(kmsg.RequestFormatter).AppendRequest(nil, produceRequest(3, "events", batchtest.Seal(draft)), correlationID))
			s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
			s.fake.change(func() {
				if !s.fake.held[0].Sender.Spared {
					t.Errorf("a connection that begins with request %d has the fence", correlationID)
				}
			})
			s.fake.stopHolding()
		})
	}
}

func TestTheNumbersOfTwoProducersWithOneIDCountForNothing(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		one, other := s.dialNamed("apache-kafka-java"), s.dialNamed("apache-kafka-java")
		if first, second := s.senderOf(one, -1), s.senderOf(one, -1); !second.Numbered || second.Number != first.Number+1 {
			t.Errorf("one producer is %+v, and then %+v", first, second)
		}
		if s.senderOf(other, -1).Numbered || s.senderOf(one, -1).Numbered {
			t.Error("two producers are taken for one")
		}
	})
}

// The client goes on sending while the node has stopped reading, and reads late. A reset would take its ack away.
func TestAConnectionThatIsFencedLosesNoAnswer(t *testing.T) {
	lingering := make(chan func(), 1)
	onBothSockets(t, Config{linger: func(close func()) { lingering <- close }}, func(t *testing.T, s *testServer) {
		c, req := s.dialNamed("librdkafka"), produceRequest(13, "events", eventOf(1))
		s.fake.change(func() { s.fake.holding = true })
		c.send(req)
		c.send(req)
		s.eventually("both are with the lanes", func() bool { return s.fake.heldAppends() == 2 })
		var refused *lane.Append
		s.fake.change(func() { refused, s.fake.held = s.fake.held[0], s.fake.held[1:] })
		refused.Err = lane.ErrOldRoute
		refused.Waiter.Done()
		for range 100 {
			c.write(frameOf(produceRequest(13, "events", eventOf(200)), 0))
		}
		s.fake.stopHolding()
		for _, want := range []*kerr.Error{kerr.NotLeaderForPartition, nil} {
			expectCode(t, "an append", receive[*kmsg.ProduceResponse](c, req).Topics[0].Partitions[0].ErrorCode, want)
		}
		if _, err := readFrame(c.Conn); err != io.EOF {
			t.Errorf("the connection ended with %v", err)
		}
		select {
		case close := <-lingering:
			close()
		case <-time.After(patience):
			t.Error("it was closed without lingering")
		}
	})
}

// fenceNext has the lanes refuse the next batch for its route.
func (s *testServer) fenceNext() {
	s.fake.change(func() {
		s.fake.appendWith = func(appends []lane.Append) {
			appends[0].Err = lane.ErrOldRoute
			appends[0].Waiter.Done()
		}
	})
}

// After a planned stop the next owner fences an old connection. Its client has sent another batch before it hears of that.
func TestABatchThatFollowsAFencedOneIsAnswered(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		c, req := s.dial(), produceRequest(13, "events", eventOf(1))
		s.fenceNext()
		for range 2 {
			c.send(req)
			resp := receive[*kmsg.ProduceResponse](c, req)
			expectCode(t, "an append", resp.Topics[0].Partitions[0].ErrorCode, kerr.NotLeaderForPartition)
			if pause := time.Duration(resp.ThrottleMillis) * time.Millisecond; pause <= compat.FenceGrace {
				t.Errorf("the client is to pause for %v, so it would send more as the connection ends", pause)
			}
			s.fake.change(func() { s.fake.appendWith = takeUnlessBarred })
			time.Sleep(compat.FenceGrace - time.Millisecond)
		}
		c.expectClosed()
		s.dial().append(eventOf(1))
	})
}

// The client ignores the pause and never stops, and reads late. It has its ack, then only refusals, and then an end that is no reset.
func TestAClientWithTheFenceThatGoesOnSendingLosesNoAnswer(t *testing.T) {
	lingering := make(chan func(), 1)
	onBothSockets(t, Config{linger: func(close func()) { lingering <- close }}, func(t *testing.T, s *testServer) {
		c, req := s.dial(), produceRequest(13, "events", eventOf(1))
		s.fake.change(func() { s.fake.holding = true })
		c.send(req)
		c.send(req)
		s.eventually("both are with the lanes", func() bool { return s.fake.heldAppends() == 2 })
		var refused *lane.Append
		s.fake.change(func() { refused, s.fake.held = s.fake.held[0], s.fake.held[1:] })
		refused.Err = lane.ErrOldRoute
		refused.Waiter.Done()
		s.fake.stopHolding()
		sent := 0
		s.eventually("the node has stopped reading", func() bool {
			ended := len(lingering) > 0
			c.send(req)
			sent++
			return ended
		})
		for _, want := range []*kerr.Error{kerr.NotLeaderForPartition, nil} {
			expectCode(t, "an append", c.produced(req)[0].ErrorCode, want)
		}
		for range sent {
			frame, err := readFrame(c.Conn)
			if err == io.EOF {
				(<-lingering)()
				return
			} else if err != nil || !bytes.Contains(frame, []byte(compat.ErrFenced.Error())) {
				t.Fatalf("got %q and %v", frame, err)
			}
		}
		t.Error("the connection did not end")
	})
}

func TestANodeThatIsToStopPausesJavaWithTheFenceToo(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		c := s.dialNamed("apache-kafka-java")
		s.fake.change(func() { s.fake.holding = true })
		c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("checkout,"+compat.FenceMark)).AppendRequest(nil, produceRequest(13, "events", eventOf(1)), 9))
		s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
		hushed := make(chan func(), 1)
		go func() { hushed <- s.PauseProducers(t.Context()) }()
		if time.Sleep(10 * compat.WireGap); len(hushed) > 0 {
			t.Error("the node would go on to stop while Java has an append in flight")
		}
		s.fake.stopHolding()
		(<-hushed)()
	})
}

// A pipe cannot end one direction alone, so its client sees the close itself.
func TestAConnectionThatIsFencedLingersForASecond(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		c, req := s.dial(), produceRequest(13, "events", eventOf(1))
		s.fake.change(func() { s.fake.holding = true })
		c.send(req)
		s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
		var refused *lane.Append
		s.fake.change(func() { refused, s.fake.held = s.fake.held[0], nil })
		refused.Err = lane.ErrOldRoute
		refused.Waiter.Done()
		receive[*kmsg.ProduceResponse](c, req)
		answered := time.Now()
		if _, err := readFrame(c.Conn); err != io.EOF || time.Since(answered) != compat.FenceGrace+time.Second {
			t.Errorf("the connection ended with %v after %v", err, time.Since(answered))
		}
	})
}

func TestTwoConnectionsAreTwoProducersOnlyIfTheOlderGoesOnMakingBatches(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		now := func() int64 {
			time.Sleep(time.Second)
			return time.Now().UnixMilli()
		}
		shared := func(c *rawClient, made int64) (shared bool) {
			draft := batchtest.Draft(batchtest.Events([]byte("x"))...)
			draft.FirstTimestamp, draft.MaxTimestamp = made, made
			s.fake.change(func() { s.fake.holding = true })
			c.send(produceRequest(13, "events", batchtest.Seal(draft)))
			s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
			s.fake.change(func() { shared = s.fake.held[0].Sender.Shared })
			s.fake.stopHolding()
			return shared
		}
		older, first, straggler := s.dialNamed("librdkafka"), now(), now()
		newer := s.dialNamed("librdkafka")
		if shared(older, first) || shared(newer, now()) || shared(older, straggler) || shared(older, now()+time.Hour.Milliseconds()) {
			t.Error("a producer that has connected again is taken for two")
		}
		if !shared(older, now()) || !shared(newer, now()) {
			t.Error("two producers are taken for one")
		}
	})
}

func TestABatchArrivedWhenItsRequestBeganTo(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c := s.dial()
		frame, began := c.frame(produceRequest(13, "events", batchtest.Seal(batchtest.Draft(batchtest.Events([]byte("x"))...)))), time.Now()
		c.write(frame[:len(frame)-1])
		time.Sleep(time.Second)
		c.write(frame[len(frame)-1:])
		s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
		s.fake.change(func() {
			if after := s.fake.held[0].Sender.Arrived.Sub(began); after != 0 {
				t.Errorf("it arrived %v after its first byte", after)
			}
		})
		s.fake.stopHolding()
	})
}

// Its key chooses its map, and names it to the owner.
func TestAClientThatAsksForTheFenceIsOneClientAtAnyAddress(t *testing.T) {
	for id, want := range map[string]bool{"checkout," + compat.FenceMark: true, compat.FenceMark + ",zone=a": true, "checkout": false} {
		if same := compat.ClientOf("10.0.0.1", id) == compat.ClientOf("10.0.0.2", id); same != want {
			t.Errorf("%q at two addresses is one client: %v", id, same)
		}
	}
}

func TestAnyClientMayAskForTheFence(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		c := s.dialNamed("librdkafka")
		s.fake.change(func() { s.fake.holding = true })
		c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("checkout,"+compat.FenceMark)).AppendRequest(nil, produceRequest(13, "events", eventOf(1)), 9))
		s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
		s.fake.change(func() {
			if sender := s.fake.held[0].Sender; sender.Spared {
				t.Errorf("it is %+v", sender)
			}
		})
		s.fake.stopHolding()
	})
}

// An owner ends a client's route for all its partitions at once. So whoever could pass for another client could keep it
// out for good, by writing to a topic of their own through two nodes in turn.
func TestOneUserCannotFenceAnotherByTakingItsID(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		s.grant(auth.Write, auth.Topic("events"))
		s.fake.change(func() { s.fake.holding = true })
		for i, user := range []string{"root", "root", "clerk"} {
			s.loginAs(user).write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("checkout,"+compat.FenceMark)).AppendRequest(nil, produceRequest(13, "events", eventOf(1)), 9))
			s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == i+1 })
		}
		s.fake.change(func() {
			if first, again, other := s.fake.held[0].Sender.Client, s.fake.held[1].Sender.Client, s.fake.held[2].Sender.Client; again != first || other == first {
				t.Errorf("the owner is told of one user as %x and %x, and of the other as %x", first, again, other)
			}
		})
		s.fake.stopHolding()
	})
}
