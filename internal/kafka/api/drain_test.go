package api

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/log/lane"
)

func TestANodeThatIsToStopPausesJavaWithoutIdempotenceAndAnswersItFirst(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		java, other, req := s.dial(), s.dial(), produceRequest(13, "events", eventOf(1))
		ask[*kmsg.ApiVersionsResponse](java, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "apache-kafka-java", ClientSoftwareVersion: "4.0.0"})
		s.fake.change(func() { s.fake.holding = true })
		java.send(req)
		other.send(req)
		synctest.Wait()
		hushed := make(chan func(), 1)
		go func() { hushed <- s.PauseProducers(t.Context()) }()
		if time.Sleep(10 * compat.WireGap); len(hushed) > 0 {
			t.Fatal("the node would go on to refuse appends while Java has one in flight")
		}
		s.fake.stopHolding()
		for c, want := range map[*rawClient]time.Duration{java: steer.DrainThrottle, other: 0} {
			resp := receive[*kmsg.ProduceResponse](c, req)
			if resp.Topics[0].Partitions[0].ErrorCode != 0 || int64(resp.ThrottleMillis) != want.Milliseconds() {
				t.Errorf("got %+v, want an ack and a pause of %v", resp, want)
			}
		}
		(<-hushed)()
		java.expectClosed()
		other.append(eventOf(1))
	})
}

func TestANodeThatIsToStopPausesKafkaPythonAndLeavesItsConnectionOpen(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c, req := s.dialNamed("kafka-python"), produceRequest(9, "events", eventOf(1))
		s.fake.change(func() { s.fake.holding = true })
		c.send(req)
		synctest.Wait()
		hushed := make(chan func(), 1)
		go func() { hushed <- s.PauseProducers(t.Context()) }()
		if time.Sleep(10 * compat.WireGap); len(hushed) > 0 {
			t.Fatal("the node would go on to refuse appends while kafka-python has one in flight")
		}
		s.fake.stopHolding()
		resp := receive[*kmsg.ProduceResponse](c, req)
		if resp.Topics[0].Partitions[0].ErrorCode != 0 || int64(resp.ThrottleMillis) != steer.DrainThrottle.Milliseconds() {
			t.Errorf("got %+v, want an ack and a pause of %v", resp, steer.DrainThrottle)
		}
		(<-hushed)()
		synctest.Wait()
		ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
	})
}

// A refusal that waited behind the ack, or for the hand-over, would come after Metadata had sent later batches elsewhere.
func TestANodeThatIsToStopAnswersLibrdkafkaFirstAndRefusesItsNextBatchesAtOnce(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c, req := s.dialNamed("librdkafka"), produceRequest(13, "events", eventOf(1))
		s.fake.change(func() { s.fake.holding = true })
		c.send(req)
		synctest.Wait()
		hushed := make(chan func(), 1)
		go func() { hushed <- s.PauseProducers(t.Context()) }()
		if time.Sleep(10 * compat.WireGap); len(hushed) > 0 {
			t.Fatal("Metadata would name another node while librdkafka has an append in flight")
		}
		c.send(req)
		if synctest.Wait(); s.fake.heldAppends() != 1 {
			t.Fatal("its next batch went to the lanes")
		}
		s.fake.stopHolding()
		expectCode(t, "the batch in flight", c.produced(req)[0].ErrorCode, nil)
		expectCode(t, "the next", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
		(<-hushed)()

		began := time.Now()
		expectCode(t, "its retry, on the same connection", c.produce(req)[0].ErrorCode, kerr.NotLeaderForPartition)
		if took := time.Since(began); took > 0 || s.RefusedEarly() != 2 {
			t.Errorf("that took %v, and %d refusals are counted", took, s.RefusedEarly())
		}
		stored := s.dialNamed("librdkafka").produce(produceRequest(13, "events", idempotentEvent()))[0]
		expectCode(t, "an idempotent batch's lone ack", stored.ErrorCode, kerr.DuplicateSequenceNumber)
	})
}

func TestANodeThatIsToStopAnswersKafkaJSFirstAndTakesNoMoreOfItsRequests(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		early, req := s.dial(), produceRequest(7, "events", eventOf(1), eventOf(1))
		s.fake.change(func() { s.fake.holding = true })
		early.send(req)
		synctest.Wait()
		hushed := make(chan func(), 1)
		go func() { hushed <- s.PauseProducers(t.Context()) }()
		if time.Sleep(10 * compat.WireGap); len(hushed) > 0 {
			t.Fatal("the node would go on to hand its lanes over in the middle of a request")
		}
		for _, p := range s.dial().produce(req) {
			expectCode(t, "a later request", p.ErrorCode, kerr.NotLeaderForPartition)
		}
		s.fake.stopHolding()
		for _, p := range early.produced(req) {
			expectCode(t, "the one in flight", p.ErrorCode, nil)
		}
		<-hushed
	})
}

func TestANodeThatIsToStopWaitsForNoClientThatHasGone(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c := s.dial()
		c.send(produceRequest(7, "events", eventOf(1), eventOf(1)))
		synctest.Wait()
		c.Close()
		synctest.Wait()
		s.fake.stopHolding()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if s.PauseProducers(ctx); ctx.Err() != nil {
			t.Error("it waits for a reply that will never be sent")
		}
	})
}

// A refusal that waited for the ack beside it would pause the producer only after it had sent more, to be refused too.
func TestAStoppingNodePausesAProducerThatWasIdleWithItsFirstRefusalAndAtOnce(t *testing.T) {
	for _, software := range []string{"apache-kafka-java", "kafka-python"} {
		check := func(t *testing.T, s *testServer) {
			c, req := s.dialNamed(software), produceRequest(9, "events", eventOf(1), eventOf(1))
			s.PauseProducers(t.Context())
			s.fake.change(func() {
				s.fake.stopping, s.fake.holding, s.fake.ownerless = true, true, map[format.Partition]bool{events(1): true}
			})
			defer s.fake.stopHolding()
			for _, req := range []*kmsg.ProduceRequest{req, produceRequest(9, "events", eventOf(1))} {
				c.send(req)
				if synctest.Wait(); s.fake.heldAppends() != 0 {
					t.Fatal("the reply waits for the store")
				}
				resp := receive[*kmsg.ProduceResponse](c, req)
				if int64(resp.ThrottleMillis) != steer.DrainThrottle.Milliseconds() {
					t.Errorf("got a pause of %d ms, want %v", resp.ThrottleMillis, steer.DrainThrottle)
				}
				for _, p := range resp.Topics[0].Partitions {
					expectCode(t, "its batch", p.ErrorCode, kerr.NotLeaderForPartition)
				}
			}
			s.fake.stopHolding()
			s.dialNamed(software).append(eventOf(1)) // which needs no refusal
		}
		t.Run(software, func(t *testing.T) { inVirtualTime(t, Config{}, check) })
	}
}

// It sends two batches within a round trip, once the lanes have gone. No refusal could pause it in time.
func TestAStoppingNodeThatLingersTakesTheBatchesOfAProducerThatWasIdle(t *testing.T) {
	for _, software := range []string{"apache-kafka-java", "kafka-python"} {
		check := func(t *testing.T, s *testServer) {
			c, req := s.dialNamed(software), produceRequest(9, "events", eventOf(1), eventOf(1))
			s.fake.lingers.Store(true)
			s.PauseProducers(t.Context())
			s.fake.change(func() {
				s.fake.stopping, s.fake.holding, s.fake.ownerless = true, true, map[format.Partition]bool{events(1): true}
			})
			defer s.fake.stopHolding()
			c.send(req)
			synctest.Wait()
			s.fake.lingers.Store(false) // which ends no burst that has begun
			c.send(req)
			synctest.Wait()
			var held []*lane.Append
			s.fake.change(func() { held, s.fake.ownerless = s.fake.held, nil })
			if len(held) != 4 || slices.ContainsFunc(held, func(a *lane.Append) bool { return !a.Lingers }) {
				t.Fatalf("%d of 4 batches are taken, or not all are to be passed on", len(held))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if s.AwaitProducers(ctx); ctx.Err() == nil {
				t.Error("the node would exit with them unanswered")
			}
			s.fake.stopHolding()
			for range 2 {
				resp := receive[*kmsg.ProduceResponse](c, req)
				if resp.Topics[0].Partitions[1].ErrorCode != 0 || int64(resp.ThrottleMillis) != steer.DrainThrottle.Milliseconds() {
					t.Errorf("got %+v, want an ack and a pause of %v", resp, steer.DrainThrottle)
				}
			}
		}
		t.Run(software, func(t *testing.T) { inVirtualTime(t, Config{}, check) })
	}
}

// pauseOnGreeting connects, and returns the pause that the reply to ApiVersions asks for.
func (s *testServer) pauseOnGreeting(software, clientID string) (*rawClient, time.Duration) {
	c, req := s.dial(), &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: "1"}
	c.clientID = clientID
	return c, time.Duration(ask[*kmsg.ApiVersionsResponse](c, req).ThrottleMillis) * time.Millisecond
}

// Only a reply can ask for a pause, and by its first ack such a producer would have sent a whole burst.
func TestANodeThatIsToStopClosesAnIdleProducersConnectionAndPausesItsNextOne(t *testing.T) {
	const java = "apache-kafka-java"
	inVirtualTime(t, endsAtOnce, func(t *testing.T, s *testServer) {
		c, pause := s.pauseOnGreeting(java, "till")
		if pause != 0 {
			t.Errorf("it is paused for %v by a node that is not stopping", pause)
		}
		c.append(eventOf(1))
		acked := time.Now()
		go s.PauseProducers(t.Context())
		c.expectClosed()
		if after := time.Since(acked); after < compat.WireGap || after > 2*compat.WireGap {
			t.Errorf("it is closed %v after its last ack, want %v to read that", after, compat.WireGap)
		}
		if _, pause := s.pauseOnGreeting(java, "till"); pause != steer.DrainThrottle {
			t.Errorf("its next connection is paused for %v, want %v", pause, steer.DrainThrottle)
		}
		for _, other := range [][2]string{{java, "reader"}, {"librdkafka", "till"}, {"kafka-python", "till"}} {
			if _, pause := s.pauseOnGreeting(other[0], other[1]); pause != 0 {
				t.Errorf("%v is paused for %v", other, pause)
			}
		}
		time.Sleep(time.Second) // for the hush
	})
}

// It may only have stood still. It would then read its last acks together with the end, drop them, and send their batches again.
func TestANodeThatIsToStopLeavesOpenTheConnectionOfKafkaPythonThatSeemsIdle(t *testing.T) {
	inVirtualTime(t, endsAtOnce, func(t *testing.T, s *testServer) {
		c := s.dialNamed("kafka-python")
		c.append(eventOf(1))
		time.Sleep(time.Second)
		s.PauseProducers(t.Context())()
		time.Sleep(time.Second)
		c.append(eventOf(1))
	})
}

// endsAtOnce is for a pipe, which cannot be closed in one direction.
var endsAtOnce = Config{linger: func(close func()) { close() }}

// Java that has stood still looks idle. It wakes to read one ack and send one request at a time.
// If a write fails it drops the acks that it has yet to read, and their batches are stored twice.
func TestAStoppingNodeFailsNoWriteOfAProducerThatSeemedIdleAndStoresNone(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialNamed("apache-kafka-java")
		c.append(eventOf(1))
		time.Sleep(time.Second)
		s.fake.change(func() { s.fake.holding = true })
		s.PauseProducers(t.Context())
		if _, err := c.Write(c.frame(produceRequest(13, "events", eventOf(1)))); err != nil {
			t.Errorf("its write fails: %v", err)
		}
		if c.expectClosed(); s.fake.heldAppends() != 0 {
			t.Error("a batch that can have no answer went to the lanes")
		}
	})
}

// A request that crossed the close would be lost with acks=0, and would fail without retries.
func TestANodeThatIsToStopClosesNoIdleConnectionOfAClientThatReversesNothing(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		java := func(clientID string) *rawClient {
			c, _ := s.pauseOnGreeting("apache-kafka-java", clientID)
			return c
		}
		idempotent, fenced, unacked, librdkafka := java("idempotent"), java(compat.FenceMark), java("unacked"), s.dialNamed("librdkafka")
		idempotent.append(idempotentEvent())
		fenced.append(eventOf(1))
		librdkafka.append(eventOf(1))
		req := produceRequest(13, "events", eventOf(1))
		req.Acks = 0
		unacked.send(req)
		unacked.received++
		time.Sleep(time.Second)
		s.PauseProducers(t.Context())()
		time.Sleep(time.Second)
		for _, c := range []*rawClient{idempotent, fenced, unacked, librdkafka} {
			ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{})
		}
	})
}
