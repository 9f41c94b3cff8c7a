package api

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/kafka/wire"
	"driftlog/test/known"
)

// A failingPath leads to otherBroker, for which the one server stands too. Once it has failed it still takes connections,
// and what is written gets err, or is lost if that is nil.
type failingPath struct {
	failed atomic.Bool
	err    error
}

type pathConn struct {
	net.Conn
	path *failingPath
}

func (c pathConn) Write(p []byte) (int, error) {
	if c.path.failed.Load() {
		return len(p), c.path.err
	}
	return c.Conn.Write(p)
}

func (p *failingPath) dialer(s *testServer) kgo.Opt {
	return kgo.Dialer(func(_ context.Context, _, address string) (net.Conn, error) {
		conn, err := s.connect()
		if host, _, _ := net.SplitHostPort(address); host == otherBroker.Host {
			conn = pathConn{conn, p}
		}
		return conn, err
	})
}

// Partition 0 is at the living node, and partition 1 at the one that freezes. The client writes to some before, and to others too from then on.
func TestStockFranzGoLeavesAFrozenNodeWithinThreeSeconds(t *testing.T) {
	const promised = 3 * time.Second
	for name, c := range map[string]struct{ before, meanwhile []int32 }{
		"it has nothing for another node": {[]int32{0, 1}, nil},
		"it connects after the freeze":    {[]int32{0}, []int32{0}},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
				s.fake.change(func() { s.fake.idle, s.fake.crew = []wire.Broker{otherBroker}, []wire.Broker{otherBroker} })
				var path failingPath
				client := s.franz(path.dialer(s), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.DefaultProduceTopic("events"))
				send := func(partitions ...int32) {
					for _, p := range partitions {
						client.Produce(t.Context(), &kgo.Record{Partition: p}, nil)
					}
					time.Sleep(100 * time.Millisecond)
				}
				for range 100 {
					send(c.before...)
				}

				path.failed.Store(true)
				began, acked := time.Now(), make(chan error, 1)
				client.Produce(t.Context(), &kgo.Record{Partition: 1}, func(_ *kgo.Record, err error) { acked <- err })
				time.Sleep(steer.SilenceDelay)
				s.fake.change(func() { s.fake.idle, s.fake.crew, s.fake.silent = nil, nil, []int32{otherBroker.ID} })
				time.Sleep(steer.SilenceDelay / 2)
				s.fake.change(func() { s.fake.raises++ })
				for len(acked) == 0 {
					if send(c.meanwhile...); time.Since(began) > time.Hour {
						t.Fatal("it never leaves")
					}
				}
				if took := time.Since(began); took > promised {
					known.Shows(t, "stays-at-frozen", "it waited %v", took)
				}
				if err := <-acked; err != nil {
					t.Error(err)
				}
				client.Close()
				time.Sleep(time.Minute) // for its last requests
			})
		})
	}
}

// The coordinator's calls to its own address get through, so it stays among the brokers. FindCoordinator names another node at once.
func TestFranzGoLeavesACoordinatorWhoseConnectionsAreResetWithinTenSeconds(t *testing.T) {
	const promised = 10 * time.Second
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		go s.groups.Run(t.Context())
		s.fake.change(func() { s.fake.idle = []wire.Broker{otherBroker} })
		s.fake.coordinator.Store(&otherBroker)
		path := failingPath{err: &net.OpError{Op: "write", Err: syscall.ECONNRESET}}
		member := s.franzMember(path.dialer(s))
		s.awaitShares(4, member)
		commit := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return member.CommitRecords(ctx, &kgo.Record{Topic: "events"})
		}
		if err := commit(); err != nil {
			t.Fatal(err)
		}

		path.failed.Store(true)
		s.fake.coordinator.Store(nil)
		for began := time.Now(); commit() != nil; time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > promised {
				known.Shows(t, "reset-coordinator", "no commit was answered for %v", time.Since(began))
				break
			}
		}
		path.failed.Store(false)
		member.Close()
		time.Sleep(time.Minute) // for its last requests
	})
}

// After a planned stop the next owner fences an old connection. Its client ignores the pause, or is far away, and a batch comes as the connection ends.
func TestABatchThatComesAsAFencedConnectionEndsIsAnswered(t *testing.T) {
	inVirtualTime(t, smallNode, func(t *testing.T, s *testServer) {
		c, req := s.dial(), produceRequest(13, "events", eventOf(1))
		s.fenceNext()
		c.produce(req)
		time.Sleep(compat.FenceGrace + time.Millisecond)
		go func() { _, _ = c.Conn.Write(frameOf(req, 0)) }() // a pipe has no buffer, so this waits for the node
		if _, err := readFrame(c.Conn); err == io.EOF {
			known.Shows(t, "fenced-in-doubt", "the connection ended")
		} else if err != nil {
			t.Error(err)
		}
	})
}

// Only a reply can ask for a pause. Java has appended nothing here as the node begins to stop, and sends two batches once the node lingers no more.
func TestAStoppingNodeRefusesNoTwoBatchesOfAJavaProducerThatWasIdle(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c, req := s.dialNamed("apache-kafka-java"), produceRequest(13, "events", eventOf(1))
		s.PauseProducers(t.Context())
		s.fake.change(func() { s.fake.stopping, s.fake.appendWith = true, refuseAtOnce })
		c.write(slices.Concat(c.frame(req), c.frame(req)))
		if first, second := c.produced(req)[0].ErrorCode, c.produced(req)[0].ErrorCode; first != 0 && second != 0 {
			known.Shows(t, "late-batch", "they get the codes %d and %d, and Java puts each at the head of its queue", first, second)
		}
	})
}

// Java is idle as the node begins to stop, and two of its batches are on their way when the connection is closed.
func TestAStoppingNodeAnswersTheBatchesThatCrossItsClose(t *testing.T) {
	inVirtualTime(t, endsAtOnce, func(t *testing.T, s *testServer) {
		c, req := s.dialNamed("apache-kafka-java"), produceRequest(13, "events", eventOf(1))
		c.append(eventOf(1))
		time.Sleep(time.Second)
		s.PauseProducers(t.Context())
		if _, err := c.Write(slices.Concat(c.frame(req), c.frame(req))); err == io.ErrClosedPipe {
			known.Shows(t, "late-batch", "they get no answer, and Java puts each at the head of its queue")
			return
		}
		for range 2 {
			expectCode(t, "its batch", c.produced(req)[0].ErrorCode, nil)
		}
	})
}

// Its connection ends for a straggler, and it stands still just then. It drops the replies that it reads with the end, acks too.
func TestKafkaPythonThatStandsStillReadsItsLastRepliesApartFromTheEnd(t *testing.T) {
	var ended atomic.Bool
	config := Config{linger: func(close func()) {
		ended.Store(true)
		close()
	}}
	inVirtualTime(t, config, func(t *testing.T, s *testServer) {
		c := s.dialNamed("kafka-python")
		s.fenceNext()
		c.produce(produceRequest(9, "events", eventOf(1))) // a pipe has no buffer, so this stands for its socket
		if time.Sleep(2 * compat.EndGap); ended.Load() {
			known.Shows(t, "late-batch", "the end is there too when it wakes")
		}
	})
}

// The node has handed over in time, and passes a batch on. Only then does the store turn slow.
func TestANodeThatLingersAnswersAllThatItHasPassedOn(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialNamed("apache-kafka-java")
		s.fake.lingers.Store(true)
		s.PauseProducers(t.Context())
		s.fake.change(func() { s.fake.stopping, s.fake.holding = true, true })
		defer s.fake.stopHolding()
		c.send(produceRequest(9, "events", eventOf(1)))
		synctest.Wait()
		exit, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		go s.Shutdown(exit)
		if _, err := readFrame(c.Conn); err == io.EOF {
			known.Shows(t, "late-batch", "the connection ends with the batch at its owner, so the retry stores it twice")
		} else if err != nil {
			t.Error(err)
		}
	})
}

// Its connection is to end for a straggler, and a request crosses that refusal. Once it has backed off, it sends later batches wherever Metadata says.
func TestKafkaPythonLearnsTheFateOfItsLastRequestBeforeItGoesElsewhere(t *testing.T) {
	const retryBackoff = 100 * time.Millisecond
	inVirtualTime(t, Config{linger: func(close func()) { close() }}, func(t *testing.T, s *testServer) {
		c, req := s.dialNamed("kafka-python"), produceRequest(9, "events", eventOf(1))
		s.fenceNext()
		c.produce(req)
		sent := time.Now()
		go func() { _, _ = c.Conn.Write(frameOf(req, 0)) }() // a pipe has no buffer, so this waits for the node
		if _, err := readFrame(c.Conn); err != nil && err != io.EOF {
			t.Error(err)
		} else if waited := time.Since(sent); waited > compat.EndGap {
			t.Errorf("it waits for %v", waited)
		} else if waited > retryBackoff {
			known.Shows(t, "late-batch", "the request is unanswered for %v", waited)
		}
	})
}
