package main

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A hurriedNode has time for two seeks of each request. Partition n's event is at offset n-1, so the first has none.
type hurriedNode struct{}

func (hurriedNode) Request(_ context.Context, req kmsg.Request) (kmsg.Response, error) {
	var answers []kmsg.ListOffsetsResponseTopicPartition
	for i, asked := range req.(*kmsg.ListOffsetsRequest).Topics[0].Partitions {
		answers = append(answers, kmsg.ListOffsetsResponseTopicPartition{Partition: asked.Partition, Offset: int64(asked.Partition) - 1})
		if i >= 2 {
			answers[i].ErrorCode, answers[i].Offset = kerr.NotLeaderForPartition.Code, -1
		}
	}
	return &kmsg.ListOffsetsResponse{Topics: []kmsg.ListOffsetsResponseTopic{{Partitions: answers}}}, nil
}

func TestASeekByTimeAsksAgainOnlyForWhatANodeHadNoTimeFor(t *testing.T) {
	var places []place
	for partition := range int32(6) {
		places = append(places, place{Partition: partition, start: 1, end: 9})
	}
	s := newTimeSeek(time.UnixMilli(1), places)
	for round := range 3 {
		advanced, err := s.askLeaders(t.Context(), kadm.TopicDetail{}, func(int32) kmsg.Requestor { return hurriedNode{} })
		if last := round == 2; !advanced || s.done() != last || (err == nil) != last {
			t.Fatalf("round %d left %d partitions: %v", round, len(s.unanswered), err)
		}
	}
	for i, want := range []int64{9, 1, 1, 2, 3, 4} {
		if places[i].Offset != want {
			t.Errorf("partition %d is at %d, and not %d", i, places[i].Offset, want)
		}
	}
}
