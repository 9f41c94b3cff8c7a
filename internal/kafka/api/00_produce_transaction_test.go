package api

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
)

func transactionalProduce(version int16, id string) *kmsg.ProduceRequest {
	draft := batchtest.Draft(batchtest.Events([]byte("event"))...)
	draft.Attributes, draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 0x10, 7, 0, 0
	req := produceRequest(version, "events", batchtest.Seal(draft))
	req.TransactionID = &id
	return req
}

func TestALaneLearnsATransactionalBatchsIDProtocolAndConnection(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		for version := int16(3); version <= 13; version++ {
			c, req := s.dial(), transactionalProduce(version, "ledger")
			time.Sleep(time.Second)
			c.send(req)
			synctest.Wait()
			s.fake.commit(func(a *lane.Append) bool {
				if a.TransactionalID != "ledger" || a.RaisesEpochs != (version >= 12) || a.Sender.Client != 0 || a.Sender.Connected.IsZero() || time.Since(a.Sender.Connected) < time.Second {
					t.Errorf("v%d gave the lane %+v", version, a)
				}
				return true
			})
			expectCode(t, version, c.produced(req)[0].ErrorCode, nil)
		}
	})
}

func TestATransactionalBatchNeedsAnIDThatItsClientMayWrite(t *testing.T) {
	guarded(t, func(t *testing.T, s *testServer) {
		s.grant(auth.Write, auth.Topic("events"))
		s.grant(auth.Write, auth.TransactionalID("ledger"))
		c := s.loginAs("clerk")
		for id, want := range map[string]*kerr.Error{
			"ledger": nil, "other": kerr.TransactionalIDAuthorizationFailed, "": kerr.InvalidRecord, strings.Repeat("x", part.MaxIDBytes+1): kerr.InvalidRecord,
		} {
			expectCode(t, len(id), c.produce(transactionalProduce(13, id))[0].ErrorCode, want)
		}
	})
}

func TestOnlyAProducerThatKeepsItsEpochAndWatchesIdleConnectionsIsHungUpOn(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		watching, second, raising, other := s.dialNamed("librdkafka"), s.dialNamed("librdkafka"), s.dialNamed("apache-kafka-java"), s.dialNamed("sarama")
		for c, version := range map[*rawClient]int16{watching: 9, second: 9, raising: 12, other: 9} {
			c.produce(transactionalProduce(version, "ledger"))
		}
		s.HangUpOn(8)
		synctest.Wait()
		watching.append(eventOf(1))
		s.HangUpOn(7)
		watching.expectClosed()
		second.expectClosed()
		raising.append(eventOf(1))
		other.append(eventOf(1))
	})
}

func TestEachClientHearsOfAClosedPartInAWayThatMakesItAbort(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.faults[events(0)] = lane.ErrPartClosed })
	for software, want := range map[string]*kerr.Error{"apache-kafka-java": kerr.InvalidProducerEpoch, "librdkafka": kerr.UnknownProducerID, "kgo": kerr.UnknownProducerID} {
		expectCode(t, software, s.dialNamed(software).produce(transactionalProduce(9, "ledger"))[0].ErrorCode, want)
	}
}

func TestAProducerHearsThatItHasTimedOutThoughItsCoordinatorIsOutOfReach(t *testing.T) {
	for refusal, want := range map[error]*kerr.Error{
		lane.ErrOldProducerEpoch: kerr.InvalidProducerEpoch,
		lane.ErrPartClosed:       kerr.UnknownProducerID,
		lane.ErrNotAdded:         kerr.RequestTimedOut, // its transaction is open, and must be doomed first
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.groups.closeAll()
			s.fake.change(func() { s.fake.faults[events(0)] = refusal })
			expectCode(t, refusal, s.dialAs("kgo", "v1.22.4").produce(transactionalProduce(9, "ledger"))[0].ErrorCode, want)
		})
	}
}

func TestReadCommittedStopsAtTheStableOffsetAndHearsOfAbortsInEveryVersion(t *testing.T) {
	s := startTCP(t)
	c, event := s.dial(), eventOf(10)
	c.append(event)
	c.append(event)
	s.fake.change(func() { s.fake.unstable, s.fake.aborts = 1, []format.Abort{{Producer: 7, First: 3, Marker: 9}} })
	for version := int16(4); version <= 18; version++ {
		for level, batches := range []int{2, 1} {
			req := fetchRequestAt(version, 0)
			req.IsolationLevel = int8(level)
			got := c.fetch(req)[0]
			aborts := got.AbortedTransactions
			if len(got.RecordBatches) != batches*len(event) || got.LastStableOffset != 1 || got.HighWatermark != 2 ||
				len(aborts) != level || level > 0 && (aborts[0].ProducerID != 7 || aborts[0].FirstOffset != 3) {
				t.Errorf("v%d at level %d gets %+v", version, level, got)
			}
		}
	}
}

func TestASessionTellsOfANewStableOffsetAndALongPollWaitsForOne(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		for range 3 {
			c.append(eventOf(10))
		}
		s.fake.change(func() { s.fake.unstable = 3 })
		id := ask[*kmsg.FetchResponse](c, incremental(0, 0, map[int32]int64{0: 3})).SessionID
		s.fake.change(func() { s.fake.unstable = 2 })
		if got := c.fetch(incremental(id, 1, nil)); got[0].LastStableOffset != 1 {
			t.Errorf("the session says %+v", got)
		}

		poll, asked := longPoll(1), time.Now()
		poll.IsolationLevel = wire.ReadCommitted
		c.send(poll)
		time.Sleep(time.Second)
		s.fake.change(func() { s.fake.unstable = 0 })
		if got := c.fetched(poll)[0]; got.LastStableOffset != 3 || len(got.RecordBatches) == 0 || time.Since(asked) > 2*time.Second {
			t.Errorf("after %v the poll gets %+v", time.Since(asked), got)
		}
	})
}

func TestDescribeProducersListsEachPartitionOnce(t *testing.T) {
	req := &kmsg.DescribeProducersRequest{Topics: []kmsg.DescribeProducersRequestTopic{{Topic: "events", Partitions: []int32{2, 2, 99}}}}
	got := ask[*kmsg.DescribeProducersResponse](startTCP(t).dial(), req).Topics[0].Partitions
	if len(got) != 2 || len(got[0].ActiveProducers) != 1 || got[0].ActiveProducers[0].CurrentTxnStartOffset != 2 || got[1].ErrorCode != kerr.UnknownTopicOrPartition.Code {
		t.Fatalf("%+v", got)
	}
}

func TestASequenceThatAnAbortedBatchHasTakenIsNotFatal(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.faults[events(0)] = lane.ErrOutOfOrder })
	expectCode(t, "reuse", s.dialNamed("kgo").produce(transactionalProduce(9, "ledger"))[0].ErrorCode, kerr.UnknownProducerID)
}

func TestAbortsAreListedAsAReaderMeetsThem(t *testing.T) {
	var data []byte
	for i, producer := range []int64{3, -1, 2, 1, 2, 2, 2, 1, 3} {
		draft := batchtest.Draft(batchtest.Events(nil)...)
		draft.FirstOffset, draft.ProducerID = 10+int64(i), producer
		data = append(data, batchtest.Seal(draft)...)
	}
	aborts := []format.Abort{{Producer: 2, First: 12, Marker: 14}, {Producer: 2, First: 15, Marker: 16}, {Producer: 1, First: 0, Marker: 17},
		{Producer: 3, First: 5, Marker: 18}, {Producer: 4, First: 1, Marker: 30}}
	want := []format.Abort{aborts[3], aborts[0], aborts[2], aborts[1], aborts[4]}
	if got := compat.AbortsInOrderMet(aborts, [][]byte{data}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestABatchThatIsStoredInARefusedPartIsLeftInDoubt(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding, s.fake.faults[events(0)] = true, lane.ErrPartClosed })
		c, req := s.dial(), transactionalProduce(9, "ledger")
		c.send(req)
		synctest.Wait()
		s.fake.commit(func(a *lane.Append) bool {
			a.InDoubt = true
			return true
		})
		expectCode(t, "the batch", c.produced(req)[0].ErrorCode, kerr.RequestTimedOut)
	})
}
