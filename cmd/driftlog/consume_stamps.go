package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/sleep"
)

// The client multiplies a timestamp by a million, which overflows after the year 2262, as when microseconds or nanoseconds
// were sent for milliseconds. Such an event's timestamp is read again, from its batch.

// stamps are the timestamps of the events that were last read again, by offset.
type stamps struct {
	of     topicPartition
	millis map[int64]int64
}

// restamp knows an overflow by the part of a millisecond that it leaves.
func (c *consumer) restamp(ctx context.Context, r *kgo.Record) error {
	if r.Timestamp.UnixNano()%int64(time.Millisecond) == 0 {
		return nil
	}
	at := topicPartition{r.Topic, r.Partition}
	if _, has := c.stamps.millis[r.Offset]; !has || c.stamps.of != at {
		const retryPause = 250 * time.Millisecond
		millis, err := c.readStamps(ctx, at, r.Offset)
		for began := time.Now(); err != nil && time.Since(began) < clientPatience && sleep.For(ctx, retryPause); {
			millis, err = c.readStamps(ctx, at, r.Offset)
		}
		if err != nil {
			return fmt.Errorf("reading the timestamp at offset %d in partition %d of topic %q: %w", r.Offset, r.Partition, r.Topic, cmp.Or(ctx.Err(), err))
		}
		c.stamps = stamps{at, millis}
	}
	millis, has := c.stamps.millis[r.Offset]
	if !has {
		c.Warn("the event at offset %d in partition %d of topic %q has just been deleted, so its timestamp is printed as -1", r.Offset, r.Partition, r.Topic)
		millis = -1
	}
	r.Timestamp = time.UnixMilli(millis)
	return nil
}

func (c *consumer) readStamps(ctx context.Context, at topicPartition, offset int64) (map[int64]int64, error) {
	const fetchBytes, maxEvents = 1 << 20, 100_000
	asked := kmsg.NewPtrMetadataRequest()
	asked.Topics = []kmsg.MetadataRequestTopic{{Topic: &at.topic}}
	metadata, err := asked.RequestWith(ctx, c.kafka)
	if err != nil {
		return nil, err
	}
	req, leader := kmsg.NewPtrFetchRequest(), int32(-1)
	req.MaxWaitMillis, req.MinBytes, req.MaxBytes = 500, 1, fetchBytes
	for _, topic := range metadata.Topics {
		for _, p := range topic.Partitions {
			if p.Partition == at.partition {
				from := kmsg.NewFetchRequestTopicPartition()
				from.Partition, from.FetchOffset, from.PartitionMaxBytes = p.Partition, offset, fetchBytes
				leader, req.Topics = p.Leader, []kmsg.FetchRequestTopic{{Topic: at.topic, TopicID: topic.TopicID, Partitions: []kmsg.FetchRequestTopicPartition{from}}}
			}
		}
	}
	if leader < 0 {
		return nil, kerr.LeaderNotAvailable
	}
	resp, err := req.RequestWith(ctx, c.kafka.Broker(int(leader)))
	if err != nil {
		return nil, err
	} else if len(resp.Topics) != 1 || len(resp.Topics[0].Partitions) != 1 {
		return nil, cmp.Or[error](kerr.ErrorForCode(resp.ErrorCode), kerr.RequestTimedOut)
	}
	answer, millis := resp.Topics[0].Partitions[0], map[int64]int64{}
	if answer.ErrorCode != kerr.OffsetOutOfRange.Code && batch.First(answer.RecordBatches) == nil {
		return nil, cmp.Or[error](kerr.ErrorForCode(answer.ErrorCode), kerr.RequestTimedOut)
	}
	for _, event := range batch.Previews(nil, answer.RecordBatches, offset, maxEvents, 0) {
		millis[event.Offset] = event.Timestamp
	}
	return millis, nil
}
