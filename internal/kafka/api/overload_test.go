package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/transport"
)

func TestAFrameThatCannotBeAnsweredClosesOnlyItsConnection(t *testing.T) {
	withSize := func(size uint32, frame []byte) []byte {
		return append(binary.BigEndian.AppendUint32(nil, size), frame[transport.SizeBytes:]...)
	}
	cutShort := func(req kmsg.Request) []byte {
		frame := frameOf(req, 2)
		return withSize(uint32(len(frame)-transport.SizeBytes-5), frame[:len(frame)-5])
	}
	metadata := frameOf(kmsg.NewPtrMetadataRequest(), 2)
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		bystander := s.dial()
		for name, frame := range map[string][]byte{
			"HTTP":                      []byte("GET / HTTP/1.1\r\n\r\n"),
			"negative size":             withSize(1<<31, metadata),
			"no size":                   withSize(0, metadata),
			"oversized":                 withSize(transport.MaxFrameBytes+1, frameOf(produceRequest(13, "events"), 2)),
			"too large to decode":       withSize(50<<20, metadata),
			"unknown API":               []byte("\x00\x00\x00\x0a\x7f\x00\x00\x00\x00\x00\x00\x02\xff\xff"),
			"API that is not served":    frameOf(kmsg.NewPtrWriteTxnMarkersRequest(), 2),
			"version that is too old":   frameOf(fetchRequestAt(3, 0), 2),
			"version that is too new":   frameOf(produceRequest(14, "events"), 2),
			"produce that is cut short": cutShort(produceRequest(13, "events", eventOf(10))),
			"fetch that is cut short":   cutShort(fetchRequestAt(18, 0)),
			"other that is cut short":   cutShort(&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("events")}}}),
		} {
			t.Log(name)
			c, good := s.dial(), produceRequest(13, "events", eventOf(10))
			c.write(append(c.frame(good), frame...))
			expectCode(t, "the request before", c.produced(good)[0].ErrorCode, nil)
			c.expectClosed()
			bystander.append(eventOf(10))
		}
	})
}

func TestARequestMayArriveAByteAtATime(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		c, req := s.dial(), produceRequest(13, "events", eventOf(10))
		for _, b := range c.frame(req) {
			c.write([]byte{b})
			time.Sleep(100 * time.Microsecond)
		}
		expectCode(t, "produce", c.produced(req)[0].ErrorCode, nil)
	})
}

func TestOverloadStopsReadingAndLosesNothing(t *testing.T) {
	onBothSockets(t, Config{MemoryBytes: transport.MinMemoryBytes}, func(t *testing.T, s *testServer) {
		const producers, each = 8, 20
		s.fake.change(func() { s.fake.holding = true })
		req := produceRequest(13, "events", eventOf(100_000))
		var clients []*rawClient
		for range producers {
			c := s.dial()
			var frames []byte
			for range each {
				frames = append(frames, c.frame(req)...)
			}
			clients = append(clients, c)
			go c.Write(frames)
		}
		s.eventually("the server stops reading", func() bool { return s.transport.Usage().AwaitingMemory > 0 })
		if held := s.fake.heldAppends() * 100_000; held > transport.MinMemoryBytes {
			t.Errorf("the lanes were given %d bytes", held)
		}
		if ask[*kmsg.MetadataResponse](s.dial(), kmsg.NewPtrMetadataRequest()); s.transport.Usage().AwaitingMemory == 0 {
			t.Error("a reader was answered only once the appends had room")
		}
		s.fake.stopHolding()
		for _, c := range clients {
			for range each {
				expectCode(t, "produce", c.produced(req)[0].ErrorCode, nil)
			}
		}
	})
}

func TestAFrameLargerThanAnyShareOfMemoryIsReadAlone(t *testing.T) {
	onBothSockets(t, Config{MemoryBytes: transport.MinMemoryBytes}, func(t *testing.T, s *testServer) {
		c := s.dial()
		for range 3 {
			c.append(eventOf(1_000_000), eventOf(1_000_000), eventOf(1_000_000))
		}
	})
}

func TestAConnectionHasABoundedNumberOfRequestsInFlight(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c := s.dial()
		go c.Write(bytes.Repeat(frameOf(produceRequest(13, "events", eventOf(10)), 1), 2*transport.MaxPlaces))
		if synctest.Wait(); s.fake.heldAppends() != transport.MaxPlaces {
			t.Errorf("%d in flight, want %d", s.fake.heldAppends(), transport.MaxPlaces)
		}
	})
}

func TestThousandsOfStalledClientsDoNotStarveTheOthers(t *testing.T) {
	const stalled, memoryBytes = 2000, 16 << 20
	large := frameOf(produceRequest(13, "events", eventOf(1_000_000)), 1)
	for name, sent := range map[string][]byte{
		"announce a large frame":  large[:100],
		"send part of a huge one": frameOf(produceRequest(13, "events", eventOf(5_000_000)), 1)[:2*transport.InboxBytes],
		"send part of it":         large[:2*transport.InboxBytes],
		"never read":              frameOf(fetchRequestAt(18, 0), 1),
		"poll for a minute":       frameOf(&kmsg.FetchRequest{Version: 18, MaxWaitMillis: 60_000, MinBytes: 1, MaxBytes: 1, SessionEpoch: -1}, 1),
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, Config{MemoryBytes: memoryBytes}, func(t *testing.T, s *testServer) {
				honest := s.dial()
				honest.append(eventOf(200_000))
				for range stalled {
					go s.dial().Write(sent)
				}
				for range 3 {
					time.Sleep(300 * time.Millisecond)
					for _, c := range []*rawClient{honest, s.dial()} {
						began := time.Now()
						for range 10 {
							c.append(eventOf(1000))
							c.append(eventOf(1_000_000))
						}
						if waited := time.Since(began); waited > 2*time.Second || s.transport.Usage().InFlightBytes > memoryBytes {
							t.Fatalf("20 requests waited %v, with %d bytes in use", waited, s.transport.Usage().InFlightBytes)
						}
					}
				}
			})
		})
	}
}

func TestAClientThatStallsOrIdlesIsDroppedInTheEnd(t *testing.T) {
	inVirtualTime(t, Config{IdleTimeout: 45 * time.Second}, func(t *testing.T, s *testServer) {
		idle, halfSent, notReading, polling := s.dial(), s.dial(), s.dial(), s.dial()
		idle.append(eventOf(1_000_000))
		halfSent.write(frameOf(produceRequest(13, "events", eventOf(1_000_000)), 1)[:500_000])
		notReading.send(fetchRequestAt(18, 0))
		poll := longPoll(1)
		poll.MaxWaitMillis = 60_000
		polling.send(poll)

		time.Sleep(transport.StallTimeout + 2*transport.CheckInterval)
		if s.transport.Usage().Connections != 2 || s.transport.Usage().PacedBytes != 0 {
			t.Errorf("%d connections are left, with %d bytes", s.transport.Usage().Connections, s.transport.Usage().PacedBytes)
		}
		idle.expectClosed()
		polling.fetched(poll)
	})
}

func TestAConnectionThatWasJustUsedDoesNotGiveWayToANewcomer(t *testing.T) {
	inVirtualTime(t, Config{MaxConnections: 1}, func(t *testing.T, s *testServer) {
		first := s.dial()
		first.append(eventOf(10))
		s.dial().expectClosed()
		first.append(eventOf(10))
	})
}

func TestClientsBeyondTheLimitAreTurnedAway(t *testing.T) {
	onBothSockets(t, Config{MaxConnections: 1}, func(t *testing.T, s *testServer) {
		first, req := s.dial(), produceRequest(13, "events", eventOf(10))
		first.append(eventOf(10))
		poll := longPoll(1)
		poll.MaxWaitMillis = int32(patience.Milliseconds())
		first.send(poll) // so that it is in use, however slow the test is
		s.eventually("the poll waits", func() bool { return s.config.Visits.polls.Load() == 1 })
		if second, err := s.connect(); err == nil { // or it was reset already
			(&rawClient{Conn: second, t: t}).expectClosed()
			second.Close()
		}
		first.send(req)
		first.fetched(poll)
		expectCode(t, "append", first.produced(req)[0].ErrorCode, nil)
		first.Close()
		s.eventually("the place is free", func() bool { return s.transport.Usage().Connections == 0 })
		s.dial().append(eventOf(10))
	})
}

func TestShutdownAnswersWhatIsInFlightAndEndsLongPolls(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		idle, consumer, producer := s.dial(), s.dial(), s.dial()
		poll, req := longPoll(0), produceRequest(13, "events", eventOf(10))
		poll.MaxWaitMillis = 60_000
		consumer.send(poll)
		consumer.send(req)
		producer.send(req)
		s.eventually("all are in flight", func() bool { return s.fake.heldAppends() == 2 })

		done := make(chan error)
		go func() { done <- s.Shutdown(t.Context()) }()
		idle.expectClosed()
		consumer.fetched(poll)
		s.fake.stopHolding()
		expectCode(t, "produce", producer.produced(req)[0].ErrorCode, nil)
		producer.expectClosed()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
}

func TestShutdownGivesUpWhenItsTimeIsOver(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c := s.dial()
		c.send(produceRequest(13, "events", eventOf(10)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if synctest.Wait(); !errors.Is(s.Shutdown(ctx), context.DeadlineExceeded) {
			t.Error("Shutdown did not report what it cut off")
		}
		c.expectClosed()
	})
}

func TestEveryRequestGetsARetriableErrorWithinFiveSecondsWhenTheStoreIsDown(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.storeDown = true })
		c := s.dial()
		for name, codeOf := range map[string]func() int16{
			"produce": func() int16 { return c.produce(produceRequest(13, "unknown", eventOf(10)))[0].ErrorCode },
			"fetch":   func() int16 { return c.fetch(fetchRequestAt(18, 0, 0, 0, 0, 0))[4].ErrorCode },
			"metadata": func() int16 {
				return ask[*kmsg.MetadataResponse](c, metadataRequest(13, "unknown")).Topics[0].ErrorCode
			},
			"list offsets": func() int16 { return c.listOffset(11, latestTimestamp).ErrorCode },
			"producer id": func() int16 {
				return ask[*kmsg.InitProducerIDResponse](c, kmsg.NewPtrInitProducerIDRequest()).ErrorCode
			},
		} {
			began := time.Now()
			err := kerr.ErrorForCode(codeOf())
			if !kerr.IsRetriable(err) || err == kerr.UnknownTopicOrPartition || err == kerr.UnknownTopicID || time.Since(began) >= 5*time.Second {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
		}
	})
}

func TestDecodingTakesNoMoreThanIsCharged(t *testing.T) {
	var oneTag kmsg.Tags
	oneTag.Set(1, nil)
	const n = 10_000
	metadata := &kmsg.MetadataRequest{Version: 9, Topics: make([]kmsg.MetadataRequestTopic, n)}
	describe := &kmsg.DescribeTopicPartitionsRequest{Topics: make([]kmsg.DescribeTopicPartitionsRequestTopic, n)}
	for i := range n {
		metadata.Topics[i].UnknownTags, describe.Topics[i].UnknownTags = oneTag, oneTag
	}
	for _, req := range []kmsg.Request{metadata, describe, &kmsg.FindCoordinatorRequest{Version: 4, CoordinatorKeys: make([]string, n)}} {
		body, decoded := req.AppendTo(nil), kmsg.RequestForKey(req.Key())
		decoded.SetVersion(req.GetVersion())
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if err := decoded.ReadFrom(body); err != nil {
			t.Fatal(err)
		}
		runtime.ReadMemStats(&after)
		allocated := int(after.TotalAlloc - before.TotalAlloc)
		if t.Logf("%T: %d bytes for each one sent", req, allocated/len(body)); allocated > decodedCost(len(body)) {
			t.Errorf("%T: %d bytes took %d", req, len(body), allocated)
		}
	}
}
