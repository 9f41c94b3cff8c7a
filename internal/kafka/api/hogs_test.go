package api

import (
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/wire"
)

// What one client sends, or how slowly, must not stop the others. These servers have the memory for requests of a node with 256 MiB.
var modestNode = Config{MemoryBytes: 24 << 20}

// trickle sends a Produce request at 240 kB/s, which is too fast to count as a stall.
func (s *testServer) trickle(bytes int) {
	c, frame := s.dial(), frameOf(produceRequest(13, "events", eventOf(bytes)), 1)
	go func() {
		for part := range slices.Chunk(frame, 6000) {
			if _, err := c.Write(part); err != nil {
				return
			}
			select {
			case <-time.After(25 * time.Millisecond):
			case <-s.t.Context().Done():
			}
		}
	}()
}

// waitOfNewcomer is how long a new connection waits for the ack of one event.
func (s *testServer) waitOfNewcomer(bytes int) time.Duration {
	began := time.Now()
	expectCode(s.t, "a newcomer's append", s.dial().produce(produceRequest(13, "large", eventOf(bytes)))[0].ErrorCode, nil)
	return time.Since(began)
}

func TestSlowUploadsDoNotStopSmallerOnes(t *testing.T) {
	for name, c := range map[string]struct {
		slow     []int
		newcomer int
	}{
		"larger than a share":    {[]int{10 << 20}, 1_000_000},
		"larger than all memory": {[]int{30 << 20}, 1_000_000},
		"and more behind it":     {[]int{10 << 20, 10 << 20, 3 << 20}, 1_000_000},
		"a crowd of large ones":  {slices.Repeat([]int{1_300_000}, 8), 500_000},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
				s.allowLargeBatches()
				for _, bytes := range c.slow {
					s.trickle(bytes)
				}
				time.Sleep(time.Second)
				if waited := s.waitOfNewcomer(c.newcomer); waited > time.Second {
					t.Errorf("the newcomer waited %v", waited)
				}
				if open := s.transport.Usage().Connections; open != len(c.slow)+1 {
					t.Errorf("%d connections are left", open)
				}
			})
		})
	}
}

// On the smallest node, a request of most clients' default size takes nearly half a share.
func TestASlowUploadDoesNotStopAnotherOfTheUsualSize(t *testing.T) {
	inVirtualTime(t, Config{MemoryBytes: 9_500 << 10}, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		s.trickle(1_000_000)
		time.Sleep(time.Second)
		if waited := s.waitOfNewcomer(1_000_000); waited > time.Second {
			t.Errorf("the newcomer waited %v", waited)
		}
	})
}

func TestTwoSlowReadersBothGetRepliesOfTheLargestSize(t *testing.T) {
	const part = 20_000
	inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		size := s.transport.MaxReplyBytes() - 1000
		s.waitOfNewcomer(size)
		readers, req := []*rawClient{s.dial(), s.dial()}, fetchRequestAt(12, 0)
		req.Topics[0].Topic = "large"
		for _, reader := range readers {
			reader.send(req)
		}
		for got := 0; got+part < size; got += part {
			for _, reader := range readers {
				if _, err := io.CopyN(io.Discard, reader, part); err != nil {
					t.Fatalf("%v after %d bytes", err, got)
				}
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestASlowUploadDoesNotStopAnotherHugeOne(t *testing.T) {
	inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		s.trickle(10 << 20)
		time.Sleep(time.Second)
		if waited := s.waitOfNewcomer(3 << 20); waited > time.Second {
			t.Errorf("it waited %v", waited)
		}
	})
}

// A foreignPipe comes from another host than the other pipes.
type foreignPipe struct{ net.Conn }

func (foreignPipe) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func (s *testServer) waitOfForeigner(bytes int) time.Duration {
	client, server := net.Pipe()
	defer client.Close()
	s.pipes.accepted <- foreignPipe{server}
	c, began := &rawClient{Conn: client, t: s.t}, time.Now()
	expectCode(s.t, "a foreigner's append", c.produce(produceRequest(13, "large", eventOf(bytes)))[0].ErrorCode, nil)
	return time.Since(began)
}

// behindSlowCrowd has one host fill its share with uploads of two seconds each, which have only just begun.
func behindSlowCrowd(t *testing.T, test func(*testing.T, *testServer)) {
	inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		for range 50 {
			s.trickle(500_000)
		}
		time.Sleep(100 * time.Millisecond)
		test(t, s)
	})
}

func TestOneHostsManySlowUploadsDoNotStopAnothersSmallOne(t *testing.T) {
	behindSlowCrowd(t, func(t *testing.T, s *testServer) {
		if waited := s.waitOfForeigner(500_000); waited > 0 {
			t.Errorf("it waited %v", waited)
		}
	})
}

func TestManySlowUploadsStopNoOther(t *testing.T) {
	for name, wait := range map[string]func(*testServer) time.Duration{
		"a small one of the same host": func(s *testServer) time.Duration { return s.waitOfNewcomer(500_000) },
		"a large one of another":       func(s *testServer) time.Duration { return s.waitOfForeigner(2 << 20) },
	} {
		behindSlowCrowd(t, func(t *testing.T, s *testServer) {
			if waited := wait(s); waited > time.Second {
				t.Errorf("%s waited %v", name, waited)
			}
		})
	}
}

// An append that the lane holds stands for a JoinGroup.
func TestRequestsThatWaitOnManyConnectionsDoNotStopANewcomer(t *testing.T) {
	inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		s.fake.change(func() { s.fake.holding = true })
		for range 600 {
			c, wide := s.dial(), fetchRequestAt(12, make([]int64, 50)...)
			go c.Write(slices.Concat(c.frame(produceRequest(13, "events", eventOf(10))), c.frame(wide), c.frame(wide), c.frame(wide)))
			go io.Copy(io.Discard, c)
		}
		time.Sleep(time.Second)
		s.fake.change(func() { s.fake.holding = false })
		if waited := s.waitOfForeigner(500_000); waited > time.Second {
			t.Errorf("it waited %v", waited)
		}
	})
}

func TestABatchLargerThanAShareReachesASlowReader(t *testing.T) {
	const size, part = 15_000_000, 60_000
	inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
		s.allowLargeBatches()
		s.waitOfNewcomer(size)
		reader, req := s.dial(), fetchRequestAt(12, 0)
		req.Topics[0].Topic = "large"
		reader.send(req)
		for got := 0; got < size; got += part {
			if _, err := io.CopyN(io.Discard, reader, part); err != nil {
				t.Fatalf("%v after %d bytes", err, got)
			}
			if time.Sleep(20 * time.Millisecond); got == size/2 && s.waitOfNewcomer(1_000_000) > time.Second {
				t.Error("a producer waited for the reader")
			}
		}
	})
}

// An append that the lane holds stands for any request that waits, such as a JoinGroup.
func TestAWideFetchTakesNoMemoryUntilItsTurn(t *testing.T) {
	inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c, first, wide := s.dial(), produceRequest(13, "events", eventOf(10)), fetchRequestAt(12, make([]int64, 20_000)...)
		go c.Write(slices.Concat(c.frame(first), c.frame(wide)))
		if synctest.Wait(); s.transport.Heavy(s.transport.Usage().InFlightBytes) {
			t.Errorf("%d bytes are charged", s.transport.Usage().InFlightBytes)
		}
		s.fake.stopHolding()
		expectCode(t, "the append", c.produced(first)[0].ErrorCode, nil)
		if got := c.fetched(wide); len(got) != 20_000 || len(got[0].RecordBatches) == 0 {
			t.Errorf("%d partitions were answered, or the event is missing", len(got))
		}
	})
}

func TestAFetchIsChargedOnceForEachTopicsName(t *testing.T) {
	inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
		c, poll := s.dial(), longPoll(0)
		poll.Version, poll.ForgottenTopics = 12, []kmsg.FetchRequestForgottenTopic{{Topic: strings.Repeat("x", 32_000), Partitions: make([]int32, 17_000)}}
		c.send(poll)
		if synctest.Wait(); s.transport.Usage().InFlightBytes > 1<<20 {
			t.Errorf("%d bytes are charged", s.transport.Usage().InFlightBytes)
		}
		c.fetched(poll)
	})
}

func TestAFetchSessionThatShrinksFreesWhatItIsNoLongerChargedFor(t *testing.T) {
	const sessions, partitions, mostBytes = 100, 3000, 64 << 10 // a session that keeps its room has over 200 KB
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		req := fetchRequestAt(12, make([]int64, partitions)...)
		req.SessionEpoch, req.ForgottenTopics = wire.NewSessionEpoch, []kmsg.FetchRequestForgottenTopic{{Topic: "events"}}
		for p := int32(1); p < partitions; p++ {
			req.ForgottenTopics[0].Partitions = append(req.ForgottenTopics[0].Partitions, p)
		}
		before, c, next := int(liveBytes()), (*rawClient)(nil), fetchRequestAt(12, 0)
		for range sessions {
			c = s.dial()
			next.SessionID, next.SessionEpoch = ask[*kmsg.FetchResponse](c, req).SessionID, 1
		}
		if each := (int(liveBytes()) - before) / sessions; each > mostBytes {
			t.Errorf("a session of one partition takes %d bytes", each)
		}
		s.dial().append(eventOf(10))
		if got := c.fetch(next); len(got) != 1 || len(got[0].RecordBatches) == 0 {
			t.Errorf("the session's next fetch got %+v", got)
		}
	})
}

// Decompressing takes no virtual time, so a wait for the catalog stands for a slow first batch.
func TestASlowRequestsBatchesAreNotDecompressedOnceItsClientHasGone(t *testing.T) {
	zipped := batchtest.Seal(batchtest.Compress(batchtest.Draft(batchtest.Events(make([]byte, 1000))...), batch.Gzip))
	for _, c := range []struct {
		gone     bool
		acks     int16
		examined int
	}{{false, -1, 4}, {true, -1, 1}, {true, 0, 4}} {
		inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.holding, s.fake.storeDown = true, true })
			req := produceRequest(13, "events", zipped)
			req.Acks, req.Topics = c.acks, slices.Concat(req.Topics, produceRequest(13, "unknown", zipped).Topics, produceRequest(13, "events", zipped, zipped, zipped).Topics)
			s.dial().send(req)
			if synctest.Wait(); c.gone {
				s.transport.HangUp()
			}
			if time.Sleep(maxInflating); s.fake.heldAppends() != c.examined {
				t.Errorf("%+v: the lane got %d batches", c, s.fake.heldAppends())
			}
		})
	}
}

func TestNoRequestGoesOnDecompressingForLong(t *testing.T) {
	inVirtualTime(t, modestNode, func(t *testing.T, s *testServer) {
		p := &produce{conn: &conn{server: s.Server}}
		for began := time.Now(); time.Since(began) < 2*maxInflating; time.Sleep(time.Second) {
			if may := p.mayInflate(); may != (time.Since(began) < maxInflating) {
				t.Fatalf("after %v, it may: %v", time.Since(began), may)
			}
		}
	})
}
