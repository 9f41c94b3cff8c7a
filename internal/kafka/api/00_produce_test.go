package api

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/log/lane"
)

func TestAStockClientReadsBackWhatItProducedInEveryCodec(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		var want [][]byte
		for i, codec := range []kgo.CompressionCodec{
			kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression(),
		} {
			producer := s.franz(kgo.ProducerBatchCompression(codec), kgo.RecordPartitioner(kgo.ManualPartitioner()))
			for _, size := range []int{0, 1000, 900_000} {
				want = append(want, bytes.Repeat([]byte{byte(i)}, size))
				record := &kgo.Record{Topic: "events", Value: want[len(want)-1]}
				if err := producer.ProduceSync(t.Context(), record).FirstErr(); err != nil || record.Offset != int64(len(want)-1) {
					t.Fatalf("offset %d: %v", record.Offset, err)
				}
			}
		}
		consumer := s.franz(kgo.ConsumeTopics("events"))
		for len(want) > 0 {
			fetches := consumer.PollFetches(t.Context())
			if err := fetches.Err(); err != nil {
				t.Fatal(err)
			}
			for record := range fetches.RecordsAll() {
				if !bytes.Equal(record.Value, want[0]) {
					t.Fatalf("offset %d differs", record.Offset)
				}
				want = want[1:]
			}
		}
	})
}

func TestProduceAnswersInEveryVersion(t *testing.T) {
	c := startTCP(t).dial()
	for version := range int16(14) {
		got := c.produce(produceRequest(version, "events", eventOf(10), []byte("rubbish")))
		expectCode(t, version, got[0].ErrorCode, nil)
		expectCode(t, version, got[1].ErrorCode, kerr.CorruptMessage)
		if got[0].BaseOffset != int64(version) {
			t.Errorf("v%d: offset %d", version, got[0].BaseOffset)
		}
	}
}

func TestABadProduceGetsItsErrorAndStoresNothing(t *testing.T) {
	s := startTCP(t)
	c := s.dial()
	spoilt := func(spoil func(*kmsg.RecordBatch)) *kmsg.ProduceRequest {
		draft := batchtest.Draft(batchtest.Events(nil, nil)...)
		spoil(&draft)
		return produceRequest(12, "events", batchtest.Seal(draft))
	}
	changed := func(change func(*kmsg.ProduceRequest)) *kmsg.ProduceRequest {
		req := produceRequest(12, "events", eventOf(10))
		change(req)
		return req
	}
	zstd := func(size int) []byte {
		return batchtest.Seal(batchtest.Compress(batchtest.Draft(batchtest.Events(make([]byte, size))...), batch.Zstd))
	}
	for name, bad := range map[string]struct {
		req  *kmsg.ProduceRequest
		want *kerr.Error
	}{
		"wrong CRC":          {changed(func(r *kmsg.ProduceRequest) { r.Topics[0].Partitions[0].Records[70]++ }), kerr.CorruptMessage},
		"wrong count":        {spoilt(func(d *kmsg.RecordBatch) { d.NumRecords, d.LastOffsetDelta = 3, 2 }), kerr.InvalidRecord},
		"wrong offset delta": {spoilt(func(d *kmsg.RecordBatch) { d.LastOffsetDelta = 5 }), kerr.InvalidRecord},
		"old format":         {spoilt(func(d *kmsg.RecordBatch) { d.Magic = 1 }), kerr.UnsupportedForMessageFormat},
		"null batch":         {produceRequest(12, "events", nil), kerr.InvalidRecord},
		"oversized batch":    {produceRequest(12, "events", eventOf(2<<20)), kerr.MessageTooLarge},
		"bomb":               {produceRequest(12, "events", zstd(batch.MaxInflatedBytes)), kerr.MessageTooLarge},
		"zstd too early":     {produceRequest(6, "events", zstd(10)), kerr.UnsupportedCompressionType},
		"transaction":        {changed(func(r *kmsg.ProduceRequest) { r.TransactionID = new("t") }), kerr.InvalidRecord},
		"acks=2":             {changed(func(r *kmsg.ProduceRequest) { r.Acks = 2 }), kerr.InvalidRequiredAcks},
		"unknown topic":      {produceRequest(12, "no such", eventOf(10)), kerr.UnknownTopicOrPartition},
		"unknown topic id":   {produceRequest(13, "no such", eventOf(10)), kerr.UnknownTopicID},
		"unknown partition":  {changed(func(r *kmsg.ProduceRequest) { r.Topics[0].Partitions[0].Partition = -1 }), kerr.UnknownTopicOrPartition},
	} {
		expectCode(t, name, c.produce(bad.req)[0].ErrorCode, bad.want)
	}
	if offset := c.produce(produceRequest(12, "events", eventOf(10)))[0].BaseOffset; offset != 0 {
		t.Errorf("%d events were stored", offset)
	}
}

func TestNoFaultGivesAProducerAnErrorThatItWillNotRetry(t *testing.T) {
	s := startTCP(t)
	c := s.dial()
	for _, fault := range []error{lane.ErrNotOwner, lane.ErrOvertaking, context.DeadlineExceeded, fmt.Errorf("503 SlowDown")} {
		s.fake.change(func() { s.fake.faults[events(0)] = fmt.Errorf("lane 0: %w", fault) })
		expectCode(t, fault, c.produce(produceRequest(13, "events", eventOf(10)))[0].ErrorCode, kerr.NotLeaderForPartition)
	}
}

func TestAProduceToALaneThatMovedNamesTheNewOwner(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.moved[events(0)] = true })
	resp := ask[*kmsg.ProduceResponse](s.dial(), produceRequest(13, "events", eventOf(10)))
	moved := resp.Topics[0].Partitions[0]
	expectCode(t, "moved", moved.ErrorCode, kerr.NotLeaderForPartition)
	if moved.CurrentLeader.LeaderID != otherBroker.ID || moved.CurrentLeader.LeaderEpoch != fakeLeaderEpoch+1 ||
		len(resp.Brokers) != 1 || resp.Brokers[0].Host != otherBroker.Host {
		t.Errorf("hint %+v, brokers %+v", moved.CurrentLeader, resp.Brokers)
	}
}

func TestAnAckAndTheNewOwnerOfAnotherPartitionShareAReply(t *testing.T) {
	s := startTCP(t)
	s.fake.change(func() { s.fake.moved[events(1)], s.fake.settled = true, true })
	resp := ask[*kmsg.ProduceResponse](s.dial(), produceRequest(13, "events", eventOf(10), eventOf(10)))
	stayed, moved := resp.Topics[0].Partitions[0], resp.Topics[0].Partitions[1]
	expectCode(t, "stayed", stayed.ErrorCode, nil)
	expectCode(t, "moved", moved.ErrorCode, kerr.NotLeaderForPartition)
	if moved.CurrentLeader.LeaderID != otherBroker.ID || moved.CurrentLeader.LeaderEpoch != fakeLeaderEpoch+1 ||
		len(resp.Brokers) != 1 || resp.Brokers[0].Host != otherBroker.Host {
		t.Errorf("hint %+v, brokers %+v", moved.CurrentLeader, resp.Brokers)
	}
}

func TestWaitingForANewOwnerHoldsBackNoAck(t *testing.T) {
	s, ended := startTCP(t), make(chan error, 1)
	s.fake.change(func() { s.fake.moved[events(0)], s.fake.stuck = true, ended })
	c := s.dial()
	c.send(produceRequest(13, "events", eventOf(10)))
	c.send(produceRequest(13, "events", eventOf(10), eventOf(10)))
	if err := <-ended; err != context.Canceled {
		t.Fatalf("the wait ended with %v", err)
	}
}

func TestRequestsRunSideBySideAndAreAnsweredInOrder(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		const pipelined = 500
		s.fake.change(func() { s.fake.holding = true })
		c := s.dial()
		requests := make([]*kmsg.ProduceRequest, pipelined)
		for i := range requests {
			requests[i] = produceRequest(13, "events", eventOf(i*40))
			requests[i].Topics[0].Partitions[0].Partition = int32(i % 2)
			c.send(requests[i])
		}
		c.send(kmsg.NewPtrMetadataRequest())
		s.eventually("every produce reaches the lanes", func() bool { return s.fake.heldAppends() == pipelined })
		s.fake.commit(func(a *lane.Append) bool { return a.Partition.Index == 1 })
		s.fake.stopHolding()
		for i, req := range requests {
			if offset := c.produced(req)[0].BaseOffset; offset != int64(i/2) {
				t.Fatalf("request %d got offset %d", i, offset)
			}
		}
		receive[*kmsg.MetadataResponse](c, kmsg.NewPtrMetadataRequest())
	})
}

func TestAProduceThatWaitsForTheCatalogIsNotOvertaken(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.CreateTopic(t.Context(), "new", 1, nil, false)
		s.fake.change(func() { s.fake.unseen["new"], s.fake.storeDown, s.fake.holding = true, true, true })
		c := s.dial()
		first, second := produceRequest(12, "new", eventOf(10)), produceRequest(12, "events", eventOf(10))
		c.write(append(c.frame(first), c.frame(second)...))
		if synctest.Wait(); s.fake.heldAppends() != 0 {
			t.Fatal("the second request passed the first")
		}
		s.fake.change(func() { s.fake.storeDown, s.fake.holding = false, false })
		expectCode(t, "first", c.produced(first)[0].ErrorCode, nil)
		expectCode(t, "second", c.produced(second)[0].ErrorCode, nil)
	})
}

func TestAnAppendThatTheLaneSitsOnIsRefusedWithinFiveSeconds(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c, began := s.dial(), time.Now()
		req := produceRequest(13, "events", batchtest.Of([]byte("slow")), eventOf(10))
		c.send(req)
		synctest.Wait()
		s.fake.commit(func(a *lane.Append) bool { return a.Partition.Index == 1 })
		got := c.produced(req)
		expectCode(t, "undecided", got[0].ErrorCode, kerr.RequestTimedOut)
		expectCode(t, "committed", got[1].ErrorCode, nil)
		if waited := time.Since(began); waited >= 5*time.Second {
			t.Errorf("answered after %v", waited)
		}

		c.send(produceRequest(13, "events", batchtest.Of([]byte("next")), eventOf(10)))
		synctest.Wait()
		if !bytes.Contains(s.fake.held[0].Batch, []byte("slow")) {
			t.Error("the batch was overwritten while the lane had it")
		}
		s.fake.stopHolding()
		c.produced(req)
	})
}

func TestAcksZeroGetsNoReplyAndAFailureClosesTheConnection(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		unacked := produceRequest(13, "events", eventOf(10))
		unacked.Acks = 0
		c.send(unacked)
		c.received++
		if offset := c.produce(produceRequest(13, "events", eventOf(10)))[0].BaseOffset; offset != 1 {
			t.Errorf("offset %d, want 1", offset)
		}
		s.fake.change(func() { s.fake.moved[events(0)] = true })
		c.send(unacked)
		c.expectClosed()
	})
}

func TestAcksZeroIsStoredThoughTheClientLeavesAtOnce(t *testing.T) {
	onBothSockets(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c := s.dial()
		unacked := produceRequest(13, "events", eventOf(1000))
		unacked.Acks = 0
		c.write(bytes.Repeat(c.frame(unacked), 100))
		c.Close()
		s.eventually("all arrive and the connection goes", func() bool { return s.fake.heldAppends() == 100 && s.transport.Usage().Connections == 0 })
	})
}
