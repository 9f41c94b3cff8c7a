package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/timing"
)

func TestANodeRepeatsAnAddIfTheCoordinatorChangesUnderIt(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		p := c.addOffsets()
		add := &kmsg.AddOffsetsToTxnRequest{TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Group: "others"}
		s.groups.closeAll()
		expectCode(t, "with no successor", ask[*kmsg.AddOffsetsToTxnResponse](c, add).ErrorCode, kerr.NotCoordinator)
		time.AfterFunc(3*timing.Tick/2, s.groups.takeOver)
		expectCode(t, "with one", ask[*kmsg.AddOffsetsToTxnResponse](c, add).ErrorCode, nil)
	})
}

// librdkafka sends EndTxn once it has sent any AddPartitionsToTxn.
func TestATransactionWhoseOnlyTopicIsMissingCanBeAborted(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		p := c.addOffsets()
		expectCode(t, "the commit", c.end(p, 3, true).ErrorCode, nil)
		added := ask[*kmsg.AddPartitionsToTxnResponse](c, &kmsg.AddPartitionsToTxnRequest{
			TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: "missing", Partitions: []int32{0}}},
		})
		expectCode(t, "the partition", added.Topics[0].Partitions[0].ErrorCode, kerr.UnknownTopicOrPartition)
		expectCode(t, "the abort", c.end(p, 3, false).ErrorCode, nil)
	})
}

func TestKafkaJSIsAskedToRepeatItsOffsetsWithTheOneCodeThatItRetries(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		p := c.addOffsets()
		pend := &kmsg.TxnOffsetCommitRequest{
			Version: 1, TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Group: "readers",
			Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: "events", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: 1}}}},
		}
		send := func(clientID string) int16 {
			c.sent++
			c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, pend, c.sent))
			return receive[*kmsg.TxnOffsetCommitResponse](c, pend).Topics[0].Partitions[0].ErrorCode
		}
		s.groups.closeAll()
		expectCode(t, "another client, with no coordinator", send("sarama"), kerr.NotCoordinator)
		expectCode(t, "with no coordinator", send("kafkajs"), kerr.UnknownTopicOrPartition)
		time.Sleep(time.Second)
		s.groups.takeOver()
		expectCode(t, "on an old connection, by any name", send("billing"), kerr.UnknownTopicOrPartition)
	})
}
