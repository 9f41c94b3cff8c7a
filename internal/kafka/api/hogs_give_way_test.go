package api

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/batch/batchtest"
	"driftlog/test/known"
)

// Slow clients give way to quick ones, and still get through. On a modestNode, no two requests of hugeBytes fit together.
const hugeBytes = 3 << 20

type pipeFrom struct {
	net.Conn
	host byte
}

func (p pipeFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(198, 51, 100, p.host)} }

// dialFrom may be called by any goroutine. The connection ends with the test.
func (s *testServer) dialFrom(host byte) *rawClient {
	client, server := net.Pipe()
	context.AfterFunc(s.t.Context(), func() { client.Close() })
	select {
	case s.pipes.accepted <- pipeFrom{server, host}:
	case <-s.t.Context().Done():
	}
	return &rawClient{Conn: client, t: s.t}
}

func (s *testServer) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.t.Context().Done():
	}
}

// writeSlowly goes at the pace of [testServer.trickle].
func (s *testServer) writeSlowly(c *rawClient, frame []byte) error {
	for part := range slices.Chunk(frame, 6000) {
		if _, err := c.Write(part); err != nil {
			return err
		}
		s.sleep(25 * time.Millisecond)
	}
	return nil
}

type slowProducers struct{ through, hungUpOn atomic.Int32 }

// start sends one request slowly, on new connections until it is through.
func (p *slowProducers) start(s *testServer, host byte, bytes int, acks int16) {
	req := produceRequest(13, "large", eventOf(bytes))
	req.Acks = acks
	frame := frameOf(req, 1)
	go func() {
		for ; s.t.Context().Err() == nil; s.sleep(100 * time.Millisecond) {
			c := s.dialFrom(host)
			err := s.writeSlowly(c, frame)
			if err == nil && acks != 0 {
				_, err = readFrame(c)
			}
			if c.Close(); err == nil {
				p.through.Add(1)
				return
			}
			p.hungUpOn.Add(1)
		}
	}()
}

func (c *rawClient) waitForAck(bytes int) time.Duration {
	began := time.Now()
	expectCode(c.t, "a quick append", c.produce(produceRequest(13, "large", eventOf(bytes)))[0].ErrorCode, nil)
	return time.Since(began)
}

func withSlowProducers(t *testing.T, test func(*testing.T, *testServer, *slowProducers)) {
	inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		test(t, s, new(slowProducers))
	})
}

// The requests are larger than what a connection is trusted with, so that they meet the slow one each time.
func TestASlowUploadGivesWayEachTimeAndGetsThroughWhenNobodyWaits(t *testing.T) {
	for name, bytes := range map[string]int{"held whole": 10 << 20, "abridged": 25 << 20} {
		t.Run(name, func(t *testing.T) {
			withSlowProducers(t, func(t *testing.T, s *testServer, slow *slowProducers) {
				slow.start(s, 1, bytes, -1)
				quick := s.dialFrom(1)
				for range 3 {
					time.Sleep(3 * time.Second)
					if waited := quick.waitForAck(2 * hugeBytes); waited > time.Second {
						t.Errorf("the quick one waited %v", waited)
					}
				}
				if time.Sleep(2 * time.Minute); slow.through.Load() != 1 {
					t.Errorf("the slow one is not through, and was hung up on %d times", slow.hungUpOn.Load())
				}
			})
		})
	}
}

// amongQuickOnes goes on until a slow upload of 13 s is through, and returns the longest that a quick one waited.
func amongQuickOnes(t *testing.T, s *testServer, slow *slowProducers, acks int16) (longest time.Duration) {
	slow.start(s, 1, hugeBytes, acks)
	for began := time.Now(); slow.through.Load() == 0; {
		if time.Sleep(5 * time.Second); time.Since(began) > time.Minute {
			t.Fatalf("the slow one is not through, and was hung up on %d times", slow.hungUpOn.Load())
		}
		longest = max(longest, s.dialFrom(2).waitForAck(hugeBytes))
	}
	return longest
}

func TestASlowUploadGetsItsTurnAmongEndlessQuickOnes(t *testing.T) {
	withSlowProducers(t, func(t *testing.T, s *testServer, slow *slowProducers) { amongQuickOnes(t, s, slow, -1) })
}

func TestASlowUploadThatWantsNoAckIsNeverHungUpOn(t *testing.T) {
	withSlowProducers(t, func(t *testing.T, s *testServer, slow *slowProducers) {
		if amongQuickOnes(t, s, slow, 0); slow.hungUpOn.Load() > 0 {
			t.Error("its event was lost")
		}
	})
}

func TestNoSlowUploadEverStopsAHugeOne(t *testing.T) {
	for name, acks := range map[string]int16{"in its turn": -1, "that wants no ack": 0} {
		withSlowProducers(t, func(t *testing.T, s *testServer, slow *slowProducers) {
			if waited := amongQuickOnes(t, s, slow, acks); waited > time.Second {
				known.Shows(t, "slow-upload", "it waited %v for one %s", waited, name)
			}
		})
	}
}

// The limits on time are a fifth over what it takes if none is hung up on.
func TestClientsThatAreAllSlowAreSeldomHungUpOn(t *testing.T) {
	for name, c := range map[string]struct {
		clients, hosts, bytes int
		within                time.Duration
	}{
		"huge ones":             {8, 8, hugeBytes, 126 * time.Second},
		"huge ones of one host": {8, 1, hugeBytes, 126 * time.Second},
		"a crowd":               {100, 100, 1_000_000, 100 * time.Second},
		"a crowd of one host":   {100, 1, 1_000_000, 100 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			withSlowProducers(t, func(t *testing.T, s *testServer, slow *slowProducers) {
				began := time.Now()
				for i := range c.clients {
					slow.start(s, byte(i%c.hosts), c.bytes, -1)
					time.Sleep(100 * time.Millisecond)
				}
				for int(slow.through.Load()) < c.clients && time.Since(began) < c.within {
					time.Sleep(time.Second)
				}
				t.Logf("%d hang-ups in %v", slow.hungUpOn.Load(), time.Since(began))
				if int(slow.through.Load()) < c.clients || slow.hungUpOn.Load() > 10 {
					t.Errorf("%d are through, after %d hang-ups", slow.through.Load(), slow.hungUpOn.Load())
				}
			})
		})
	}
}

func TestNobodyIsHungUpOnWhileTheNodeIsWhatIsSlow(t *testing.T) {
	withSlowProducers(t, func(t *testing.T, s *testServer, slow *slowProducers) {
		s.fake.change(func() { s.fake.holding = true })
		slow.start(s, 1, 10<<20, -1)
		time.Sleep(time.Second)
		for _, bytes := range append(slices.Repeat([]int{1_000_000}, 20), hugeBytes) {
			go s.dialFrom(2).Write(frameOf(produceRequest(13, "large", eventOf(bytes)), 1))
		}
		if time.Sleep(3 * time.Second); slow.hungUpOn.Load() > 0 || s.transport.Usage().AwaitingMemory == 0 {
			t.Errorf("%d hang-ups, with %+v", slow.hungUpOn.Load(), s.transport.Usage())
		}
	})
}

// Without idempotence, a client that missed that ack would have the batch stored twice.
func TestAClientThatIsHungUpOnGetsItsEarlierAcks(t *testing.T) {
	withSlowProducers(t, func(t *testing.T, s *testServer, _ *slowProducers) {
		s.fake.change(func() { s.fake.holding = true })
		slow, first := s.dialFrom(1), produceRequest(13, "events", eventOf(10))
		slow.send(first)
		go s.writeSlowly(slow, slow.frame(produceRequest(13, "large", eventOf(hugeBytes))))
		time.Sleep(200 * time.Millisecond)
		go s.dialFrom(2).Write(frameOf(produceRequest(13, "large", eventOf(hugeBytes)), 1))
		if time.Sleep(2500 * time.Millisecond); s.fake.heldAppends() != 2 {
			t.Errorf("the lanes have %d appends", s.fake.heldAppends())
		}
		s.fake.stopHolding()
		expectCode(t, "the earlier append", slow.produced(first)[0].ErrorCode, nil)
		slow.expectClosed()
	})
}

func TestASlowReaderGivesWayUnlessItAlsoAppends(t *testing.T) {
	for _, appends := range []bool{false, true} {
		withSlowProducers(t, func(t *testing.T, s *testServer, _ *slowProducers) {
			const size = 2 * hugeBytes
			s.waitOfNewcomer(size)
			reader, req, read := s.dialFrom(1), fetchRequestAt(12, 0), make(chan error, 1)
			if req.Topics[0].Topic = "large"; appends {
				reader.append(eventOf(10))
			}
			reader.send(req)
			go func() {
				var err error
				for got := 6000; got < size && err == nil; got += 6000 {
					_, err = io.CopyN(io.Discard, reader, 6000)
					s.sleep(25 * time.Millisecond)
				}
				read <- err
			}()
			time.Sleep(3 * time.Second)
			if waited, err := s.dialFrom(2).waitForAck(hugeBytes), <-read; appends && err != nil || !appends && waited > time.Second {
				t.Errorf("appends: %v. The producer waited %v, and the reader got %v", appends, waited, err)
			}
		})
	}
}

func TestARequestThatFitsPassesOneThatWaitsForSlowUploads(t *testing.T) {
	withSlowProducers(t, func(t *testing.T, s *testServer, slow *slowProducers) {
		for _, bytes := range []int{10 << 20, 1_300_000, 2_500_000} {
			slow.start(s, 1, bytes, 0)
			time.Sleep(300 * time.Millisecond)
		}
		if waited := s.dialFrom(2).waitForAck(1_000_000); waited > time.Second {
			t.Errorf("it waited %v", waited)
		}
	})
}

// behindLastingCrowd has new slow uploads come from one host for so long that the node has stopped hanging up for their sake.
func behindLastingCrowd(t *testing.T, test func(*testing.T, *testServer)) {
	withSlowProducers(t, func(t *testing.T, s *testServer, slow *slowProducers) {
		for range 24 {
			slow.start(s, 1, 2_500_000, -1)
			time.Sleep(500 * time.Millisecond)
		}
		test(t, s)
	})
}

func TestALastingSlowCrowdDoesNotStopOtherHosts(t *testing.T) {
	behindLastingCrowd(t, func(t *testing.T, s *testServer) {
		for host := range byte(3) {
			if waited := s.dialFrom(2 + host).waitForAck(2 << 20); waited > time.Second {
				t.Errorf("it waited %v", waited)
			}
		}
	})
}

func TestALastingSlowCrowdDoesNotStopANewcomerAtItsAddress(t *testing.T) {
	behindLastingCrowd(t, func(t *testing.T, s *testServer) {
		if waited := s.dialFrom(1).waitForAck(2 << 20); waited > time.Second {
			known.Shows(t, "slow-crowd", "it waited %v", waited)
		}
	})
}

// Sarama tries four times, and KafkaJS six. Without idempotence, Java also reverses what it sends again.
func TestOnlyAProducerThatRetriesSafelyAndWithoutEndIsHungUpOn(t *testing.T) {
	for _, c := range []struct {
		software             string
		version              int16
		idempotent, givesWay bool
	}{
		{"sarama", 9, false, false}, {"sarama", 9, true, false}, {"", 7, false, false}, {"", 7, true, false},
		{"apache-kafka-java", 13, false, false}, {"apache-kafka-java", 13, true, true}, {"apache-kafka-java", 8, true, true},
		{"librdkafka", 10, false, false}, {"librdkafka", 7, true, true}, {"kgo", 13, true, true},
	} {
		withSlowProducers(t, func(t *testing.T, s *testServer, _ *slowProducers) {
			slow, draft, sent := s.dialFrom(1), batchtest.Draft(batchtest.Events(make([]byte, hugeBytes))...), make(chan error, 1)
			if c.software != "" {
				slow.introduce(c.software, "4.0.0")
			}
			if c.idempotent {
				draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 0
			}
			frame := slow.frame(produceRequest(c.version, "large", batchtest.Seal(draft)))
			go func() { sent <- s.writeSlowly(slow, frame) }()
			time.Sleep(time.Second)
			if waited, err := s.dialFrom(2).waitForAck(hugeBytes), <-sent; (err != nil) != c.givesWay || c.givesWay && waited > time.Second {
				t.Errorf("%+v: its upload ended with %v, and the quick one waited %v", c, err, waited)
			}
		})
	}
}
