package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A node answers as many of a request's seeks as it has time for. franz-go would repeat the whole request, and so never get the rest.

// seekTime moves each place to its first event from a moment on, or else to its end.
func seekTime(ctx context.Context, client *kgo.Client, topic string, moment time.Time, places []place) error {
	s := newTimeSeek(moment, places)
	broker := func(id int32) kmsg.Requestor { return client.Broker(int(id)) }
	return askInRounds(ctx, client, topic, "seeking by time", s.done, func(detail kadm.TopicDetail) (bool, error) {
		return s.askLeaders(ctx, detail, broker)
	})
}

type timeSeek struct {
	moment     time.Time
	unanswered map[int32]*place
}

func newTimeSeek(moment time.Time, places []place) timeSeek {
	s := timeSeek{moment, map[int32]*place{}}
	for i := range places {
		s.unanswered[places[i].Partition] = &places[i]
	}
	return s
}

func (s timeSeek) done() bool { return len(s.unanswered) == 0 }

func (s timeSeek) askLeaders(ctx context.Context, detail kadm.TopicDetail, broker func(id int32) kmsg.Requestor) (advanced bool, failure error) {
	byLeader, before := map[int32][]kmsg.ListOffsetsRequestTopicPartition{}, len(s.unanswered)
	for partition := range s.unanswered {
		asked, leader := kmsg.NewListOffsetsRequestTopicPartition(), detail.Partitions[partition].Leader
		asked.Partition, asked.Timestamp = partition, s.moment.UnixMilli()
		byLeader[leader] = append(byLeader[leader], asked)
	}
	for leader, partitions := range byLeader {
		req := kmsg.NewPtrListOffsetsRequest()
		req.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: detail.Topic, Partitions: partitions}}
		resp, err := req.RequestWith(ctx, broker(leader))
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		for _, topic := range resp.Topics {
			for _, answer := range topic.Partitions {
				failure = cmp.Or(failure, s.take(answer))
			}
		}
	}
	return len(s.unanswered) < before, failure
}

func (s timeSeek) take(answer kmsg.ListOffsetsResponseTopicPartition) error {
	if err := kerr.ErrorForCode(answer.ErrorCode); err != nil {
		return fmt.Errorf("partition %d: %w", answer.Partition, err)
	}
	if at := s.unanswered[answer.Partition]; at != nil {
		if at.Offset = at.end; answer.Offset >= 0 { // or else no event is so late
			at.Offset = min(max(answer.Offset, at.start), at.end)
		}
		delete(s.unanswered, answer.Partition)
	}
	return nil
}
