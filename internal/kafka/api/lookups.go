package api

import (
	"context"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// lookups gathers a request's questions about offsets, so that they share their round trips.
type lookups struct {
	finder  *topicFinder
	asked   []lane.Lookup
	answers []func(answer lane.Lookup, code int16)
}

// noAnswer goes with an error code.
var noAnswer = lane.Lookup{Offset: -1, Timestamp: -1, Epoch: -1}

// ask has answer called, now or by answerAll.
func (l *lookups) ask(topic string, index int32, question lane.Lookup, answer func(lane.Lookup, int16)) {
	var code int16
	if question.Partition, code = l.finder.partition(wire.TopicRef{Name: topic}, index); code != 0 {
		answer(noAnswer, code)
		return
	}
	if question.LeaderEpoch, code = connOf(l.finder.ctx).route.CheckEpoch(question.Partition.Topic, question.LeaderEpoch); code != 0 {
		answer(noAnswer, code)
		return
	}
	l.asked, l.answers = append(l.asked, question), append(l.answers, answer)
}

func (l *lookups) answerAll(ctx context.Context) {
	if len(l.asked) == 0 {
		return
	}
	l.finder.server.backend.Reader.Lookup(ctx, l.asked)
	for i, lookup := range l.asked {
		if lookup.Err != nil {
			l.answers[i](noAnswer, compat.PartitionCode(lookup.Err))
		} else {
			l.answers[i](lookup, 0)
		}
	}
}
