package api

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

type fetched = map[int32]kmsg.FetchResponseTopicPartition

func partitionsOf(resp *kmsg.FetchResponse) fetched {
	partitions := fetched{}
	for _, topic := range resp.Topics {
		for _, p := range topic.Partitions {
			partitions[p.Partition] = p
		}
	}
	return partitions
}

func (c *rawClient) fetched(req *kmsg.FetchRequest) fetched {
	c.t.Helper()
	return partitionsOf(receive[*kmsg.FetchResponse](c, req))
}

func (c *rawClient) fetch(req *kmsg.FetchRequest) fetched {
	c.t.Helper()
	c.send(req)
	return c.fetched(req)
}

func longPoll(offsets ...int64) *kmsg.FetchRequest {
	req := fetchRequestAt(18, offsets...)
	req.MaxWaitMillis = 20_000
	return req
}

func TestFetchAnswersInEveryVersion(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		for range 2 * 1024 { // more pieces than one writev takes
			s.fake.Append([]lane.Append{{Partition: events(0), Batch: eventOf(100), Waiter: ignored{}}})
		}
		for version := int16(4); version <= 18; version++ {
			got := c.fetch(fetchRequestAt(version, 1, 0, 5, 0, 0))
			if want := bytes.Join(s.fake.logs[events(0)][1:], nil); !bytes.Equal(got[0].RecordBatches, want) || got[0].HighWatermark != 2048 {
				t.Errorf("v%d: %d bytes up to %d, want %d", version, len(got[0].RecordBatches), got[0].HighWatermark, len(want))
			}
			expectCode(t, version, got[1].ErrorCode, nil)
			expectCode(t, version, got[2].ErrorCode, kerr.OffsetOutOfRange)
			expectCode(t, version, got[4].ErrorCode, kerr.UnknownTopicOrPartition)
		}
	})
}

type ignored struct{}

func (ignored) Done() {}

func TestNoFaultMakesAConsumerResetItsPosition(t *testing.T) {
	s := startTCP(t)
	c := s.dial()
	for fault, want := range map[error]*kerr.Error{
		lane.ErrNotOwner:         kerr.NotLeaderForPartition,
		lane.ErrNewLeaderEpoch:   kerr.UnknownLeaderEpoch,
		context.DeadlineExceeded: kerr.NotLeaderForPartition,
		format.Damaged("a pack"): kerr.KafkaStorageError,
	} {
		s.fake.change(func() { s.fake.faults[events(0)] = fault })
		expectCode(t, fault, c.fetch(longPoll(0))[0].ErrorCode, want)
	}
}

func TestAFetchFromALaneThatMovedNamesTheNewOwner(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.moved[events(0)] = true })
	resp := ask[*kmsg.FetchResponse](s.dial(), longPoll(0))
	if hint := partitionsOf(resp)[0].CurrentLeader; hint.LeaderID != otherBroker.ID || len(resp.Brokers) != 1 {
		t.Errorf("hint %+v, brokers %+v", hint, resp.Brokers)
	}
}

func TestALongPollWaitsForMinBytesOrItsTime(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		consumer, producer, began := s.dial(), s.dial(), time.Now()
		req := longPoll(0)
		req.MinBytes = 1500
		consumer.send(req)
		for range 2 {
			time.Sleep(time.Second)
			producer.append(eventOf(1000))
		}
		if got := consumer.fetched(req)[0]; len(got.RecordBatches) < 2000 || time.Since(began) != 2*time.Second {
			t.Errorf("%d bytes after %v", len(got.RecordBatches), time.Since(began))
		}

		req.Topics[0].Partitions[0].FetchOffset, began = 1, time.Now()
		if got := consumer.fetch(req)[0]; len(got.RecordBatches) < 1000 || time.Since(began) != 20*time.Second {
			t.Errorf("%d bytes after %v", len(got.RecordBatches), time.Since(began))
		}

		req.Topics[0].Partitions[0].FetchOffset, req.Topics[0].Partitions[0].PartitionMaxBytes, began = 0, 1, time.Now()
		if got := consumer.fetch(req)[0]; len(got.RecordBatches) == 0 || time.Since(began) != 0 {
			t.Errorf("a read that cannot grow gave %d bytes after %v", len(got.RecordBatches), time.Since(began))
		}
	})
}

func TestALongPollHoldsBackNoOtherAnswer(t *testing.T) {
	for _, question := range []kmsg.Request{&kmsg.MetadataRequest{Version: 12}, &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: "ledger"}} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c, req, began := s.dial(), longPoll(0), time.Now()
			c.send(req)
			time.Sleep(time.Second)
			c.send(question)
			if got := c.fetched(req)[0]; got.ErrorCode != 0 || time.Since(began) != time.Second {
				t.Errorf("before %T, the fetch got code %d after %v", question, got.ErrorCode, time.Since(began))
			}
			receive[kmsg.Response](c, question)
			if c.fetch(req); time.Since(began) != 21*time.Second {
				t.Errorf("after %T, the next fetch ended at %v", question, time.Since(began))
			}
		})
	}
}

func TestLoadingIsWaitedForOnlyWhenNothingElseIsReady(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c, began := s.dial(), time.Now()
		c.append(eventOf(10), eventOf(10))
		s.fake.change(func() { s.fake.loading[events(0)] = true })
		if got := c.fetch(longPoll(0, 0)); len(got[1].RecordBatches) == 0 || time.Since(began) != 0 {
			t.Errorf("the ready partition waited %v", time.Since(began))
		}
		time.AfterFunc(150*time.Millisecond, func() { s.fake.change(func() { clear(s.fake.loading) }) })
		if got := c.fetch(fetchRequestAt(18, 0)); len(got[0].RecordBatches) == 0 {
			t.Error("the fetch did not wait for the load")
		}
	})
}

// After each error franz-go leaves the partition out for longer, up to 5 s, and so is late for its next event.
func TestAQuietPartitionWhoseEndIsUndecidedDelaysNoEvent(t *testing.T) {
	for software, want := range map[string]*kerr.Error{"kgo": nil, "apache-kafka-java": nil, "librdkafka": nil, "another": kerr.NotLeaderForPartition} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c, began := s.dial(), time.Now()
			c.introduce(software, "1.22.4")
			c.append(eventOf(10), eventOf(10))
			s.fake.change(func() { s.fake.undecided = map[format.Partition]bool{events(0): true} })
			expectNoEnd := func(what string, got fetched, want *kerr.Error) {
				t.Helper()
				if expectCode(t, software+", "+what, got[0].ErrorCode, want); got[0].HighWatermark != -1 {
					t.Errorf("%s, %s: it is told of an end at %d", software, what, got[0].HighWatermark)
				}
			}
			got := c.fetch(longPoll(1, 0))
			if expectNoEnd("beside an event", got, want); len(got[1].RecordBatches) == 0 || want == nil && time.Since(began) != 0 {
				t.Errorf("%s got %d bytes after %v", software, len(got[1].RecordBatches), time.Since(began))
			}
			expectNoEnd("in a session", c.fetch(incremental(0, 0, map[int32]int64{0: 1})), want)
			expectNoEnd("alone", c.fetch(fetchRequestAt(18, 1)), kerr.NotLeaderForPartition)
		})
	}
}

// It would hand the partition to the application, with no error and a high watermark that any reader has passed.
func TestOldFranzGoHearsNothingOfAPartitionWhoseEndIsUndecided(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c, began := s.dialAs("kgo", "v1.21.7"), time.Now()
		c.append(eventOf(10), eventOf(10))
		s.fake.change(func() { s.fake.undecided = map[format.Partition]bool{events(0): true} })
		opened := ask[*kmsg.FetchResponse](c, incremental(0, 0, map[int32]int64{0: 1, 1: 0}))
		for _, got := range []fetched{partitionsOf(opened), c.fetch(longPoll(1, 0))} {
			if len(got) != 1 || len(got[1].RecordBatches) == 0 {
				t.Errorf("it is told %+v", got)
			}
		}
		if waited := time.Since(began); waited != 0 {
			t.Errorf("the event came after %v", waited)
		}
		expectCode(t, "alone", c.fetch(fetchRequestAt(18, 1))[0].ErrorCode, kerr.NotLeaderForPartition)
		s.fake.change(func() { s.fake.undecided = nil })
		if got := c.fetch(incremental(opened.SessionID, 1, nil)); got[0].HighWatermark != 1 {
			t.Errorf("once the end is known it is told %+v", got)
		}
	})
}

// An error for one partition would cost it the events of all, at each attempt. Java before 2.4 differs from it only in asking for a session.
func TestKafkaJSGetsItsEventsBesideAPartitionWhoseEndIsUndecided(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.dial().append(eventOf(10), eventOf(10))
		s.fake.change(func() { s.fake.undecided = map[format.Partition]bool{events(0): true} })
		kafkaJS, began := s.dial(), time.Now()
		if got := kafkaJS.fetch(fetchRequestAt(11, 1, 0)); len(got) != 1 || len(got[1].RecordBatches) == 0 || time.Since(began) != 0 {
			t.Errorf("after %v it is told %+v", time.Since(began), got)
		}
		expectCode(t, "alone", kafkaJS.fetch(fetchRequestAt(11, 1))[0].ErrorCode, kerr.NotLeaderForPartition)

		inSession := fetchRequestAt(11, 1, 0)
		inSession.SessionEpoch = 0
		expectCode(t, "old Java", s.dial().fetch(inSession)[0].ErrorCode, kerr.NotLeaderForPartition)
	})
}

// incremental is a session's next request, which moves some partitions.
func incremental(session, epoch int32, offsets map[int32]int64) *kmsg.FetchRequest {
	req := fetchRequestAt(18, make([]int64, len(offsets))...)
	req.SessionID, req.SessionEpoch = session, epoch
	for i, index := range slices.Sorted(maps.Keys(offsets)) {
		req.Topics[0].Partitions[i].Partition, req.Topics[0].Partitions[i].FetchOffset = index, offsets[index]
	}
	return req
}

func TestASessionNamesOnlyWhatChanged(t *testing.T) {
	c := startTCP(t).dial()
	opened := ask[*kmsg.FetchResponse](c, incremental(0, 0, map[int32]int64{0: 0, 1: 0, 2: 0}))
	id := opened.SessionID
	if id == 0 || len(partitionsOf(opened)) != 3 {
		t.Fatalf("session %d of %d partitions", id, len(partitionsOf(opened)))
	}
	expect := func(req *kmsg.FetchRequest, want ...int32) {
		t.Helper()
		if got := slices.Sorted(maps.Keys(c.fetch(req))); !slices.Equal(got, want) {
			t.Errorf("epoch %d names %v, want %v", req.SessionEpoch, got, want)
		}
	}
	expect(incremental(id, 1, nil))
	c.append(eventOf(10), eventOf(10))
	expect(incremental(id, 2, nil), 0, 1)
	expect(incremental(id, 3, map[int32]int64{0: 1, 3: 0}), 1, 3)
	forget := incremental(id, 4, nil)
	forget.ForgottenTopics = []kmsg.FetchRequestForgottenTopic{{TopicID: fakeUUID("events"), Partitions: []int32{1}}}
	expect(forget)

	expectCode(t, "old epoch", ask[*kmsg.FetchResponse](c, incremental(id, 4, nil)).ErrorCode, kerr.InvalidFetchSessionEpoch)
	expect(incremental(id, -1, nil))
	expectCode(t, "closed", ask[*kmsg.FetchResponse](c, incremental(id, 5, nil)).ErrorCode, kerr.FetchSessionIDNotFound)
}

// Java fetches by name while it knows no topic id, as after it starts again from its seeds, and keeps its session.
func TestASessionDoesNotSwitchBetweenTopicNamesAndIDs(t *testing.T) {
	const byName, byID = wire.FetchTopicIDVersion - 1, 18
	for first, second := range map[int16]int16{byName: byID, byID: byName} {
		c := startTCP(t).dial()
		fetch := func(version int16, session, epoch int32) *kmsg.FetchResponse {
			req := fetchRequestAt(version, 0)
			req.SessionID, req.SessionEpoch = session, epoch
			return ask[*kmsg.FetchResponse](c, req)
		}
		id := fetch(first, 0, 0).SessionID
		c.append(eventOf(10))
		expectCode(t, second, fetch(second, id, 1).ErrorCode, kerr.FetchSessionTopicIDError)

		reopened := fetch(second, id, 0)
		if len(partitionsOf(reopened)[0].RecordBatches) == 0 {
			t.Errorf("a new session in v%d has no events", second)
		}
		expectCode(t, second, fetch(second, reopened.SessionID, 1).ErrorCode, nil)
	}
}

func TestASessionsPartitionsTakeTurnsWhenTheReplyIsFull(t *testing.T) {
	c := startTCP(t).dial()
	c.append(eventOf(10), eventOf(10), eventOf(10))
	var served []int32
	req := incremental(0, 0, map[int32]int64{0: 0, 1: 0, 2: 0})
	for epoch := range int32(6) {
		req.MaxBytes = 1
		resp := ask[*kmsg.FetchResponse](c, req)
		for index, p := range partitionsOf(resp) {
			if len(p.RecordBatches) > 0 {
				served = append(served, index)
			}
		}
		req = incremental(resp.SessionID, epoch+1, nil)
	}
	if want := []int32{0, 1, 2, 0, 1, 2}; !slices.Equal(served, want) {
		t.Errorf("served %v, want %v", served, want)
	}
}

func TestALargeBatchIsServedWhileTheSessionsOtherPartitionsAlwaysHaveSomething(t *testing.T) {
	c := startTCP(t).dial()
	c.append(eventOf(10), eventOf(2000), eventOf(10))
	req := incremental(0, 0, map[int32]int64{0: 0, 1: 0, 2: 0})
	for i := range req.Topics[0].Partitions {
		req.Topics[0].Partitions[i].PartitionMaxBytes = 1000
	}
	for epoch := range int32(3) {
		resp := ask[*kmsg.FetchResponse](c, req)
		if len(partitionsOf(resp)[1].RecordBatches) > 2000 {
			return
		}
		req = incremental(resp.SessionID, epoch+1, nil)
	}
	t.Error("each of three partitions has had time to come first, and the large batch has not been served")
}

func TestAFetchGoesWithoutASessionWhenSessionsAreFull(t *testing.T) {
	s := startOn(t, Config{MemoryBytes: transport.MinMemoryBytes}, listenTCP(t))
	req := fetchRequestAt(18, make([]int64, 1000)...)
	req.SessionEpoch = 0
	if resp := ask[*kmsg.FetchResponse](s.dial(), req); resp.SessionID != 0 || resp.ErrorCode != 0 || len(partitionsOf(resp)) != 1000 {
		t.Errorf("session %d, error %d, %d partitions", resp.SessionID, resp.ErrorCode, len(partitionsOf(resp)))
	}
}

func TestASlowReaderGetsACopyAndLetsGoOfTheLanesMemory(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		c.append(eventOf(1_000_000))
		shared := s.fake.logs[events(0)][0]
		want := bytes.Clone(shared)
		req := fetchRequestAt(18, 0)
		c.send(req)
		time.Sleep(transport.MaxPinTime)
		synctest.Wait()
		if s.transport.Usage().InFlightBytes < len(want)/2 {
			t.Errorf("only %d bytes are charged for the copy", s.transport.Usage().InFlightBytes)
		}
		clear(shared)
		if !bytes.Equal(c.fetched(req)[0].RecordBatches, want) {
			t.Error("the reply still pointed into the lanes' memory")
		}
	})
}

func TestAReplyLargerThanTheSocketsBuffersArrivesWhole(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		for range 15 {
			c.append(eventOf(1_000_000))
		}
		req, after := fetchRequestAt(18, 0), produceRequest(13, "events", nil, eventOf(10))
		c.send(req)
		c.send(after)
		s.eventually("the rest of the reply is copied", func() bool { return s.transport.Usage().PacedBytes > 0 })
		if got := c.fetched(req)[0].RecordBatches; !bytes.Equal(got, bytes.Join(s.fake.logs[events(0)], nil)) {
			t.Errorf("fetched %d bytes that differ", len(got))
		}
		c.produced(after)
	})
}
