// ListOffsets, v1 to v11. v0 lists the boundaries of Kafka's files, which we do not have.

package api

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// Timestamps with a meaning of their own. We answer as a Kafka without tiered storage does: the
// whole log is local, and none of it is tiered or waiting to be.
const (
	latestTimestamp        = -1
	earliestTimestamp      = -2
	maxTimestamp           = -3
	earliestLocalTimestamp = -4
	latestTieredTimestamp  = -5
	pendingUploadTimestamp = -6
)

var specialQuestions = map[int64]lane.Question{
	latestTimestamp:        lane.Latest,
	earliestTimestamp:      lane.Earliest,
	maxTimestamp:           lane.NewestTime,
	earliestLocalTimestamp: lane.Earliest,
}

// seekBytes stands for a seek's share of the memory for chunks, which [archive.Index.Search] bounds by itself.
// It keeps a crowd of seeks waiting where their timeouts have not begun.
const seekBytes = 32 << 10

func (s *Server) weighSeeks(_ *call, req *kmsg.ListOffsetsRequest) int {
	return s.upToRoom(seeksIn(req) * seekBytes)
}

// seekTimeout allows for the rounds in which seeks read their packs. librdkafka fails a whole call if one partition
// gets an error, and then asks for all of them again. The most is under the 10 s after which franz-go would drop a partial answer.
func seekTimeout(req kmsg.Request) time.Duration {
	const perSeek, atMost = 3 * time.Millisecond, 9 * time.Second
	return min(timing.Request+time.Duration(seeksIn(req.(*kmsg.ListOffsetsRequest)))*perSeek, atMost)
}

func seeksIn(req *kmsg.ListOffsetsRequest) (seeks int) {
	for _, topic := range req.Topics {
		for _, asked := range topic.Partitions {
			if asked.Timestamp >= 0 || asked.Timestamp == maxTimestamp {
				seeks++
			}
		}
	}
	return seeks
}

func (s *Server) listOffsets(ctx context.Context, req *kmsg.ListOffsetsRequest) kmsg.Response {
	callOf(ctx).conn.client.NoteListOffsets(req.Version)
	resp := &kmsg.ListOffsetsResponse{Topics: make([]kmsg.ListOffsetsResponseTopic, len(req.Topics))}
	questions := lookups{finder: s.newTopicFinder(ctx, auth.Describe)}
	resets := connOf(ctx).client.ResetsByItself()
	for i, topic := range req.Topics {
		partitions := make([]kmsg.ListOffsetsResponseTopicPartition, len(topic.Partitions))
		resp.Topics[i] = kmsg.ListOffsetsResponseTopic{Topic: topic.Topic, Partitions: partitions}
		for j, asked := range topic.Partitions {
			questions.askOffset(topic.Topic, asked, req.IsolationLevel == wire.ReadCommitted, resets, func(answer lane.Lookup, code int16) {
				partitions[j] = kmsg.ListOffsetsResponseTopicPartition{
					Partition: asked.Partition, ErrorCode: code,
					Offset: answer.Offset, Timestamp: answer.Timestamp, LeaderEpoch: connOf(ctx).client.PositionEpoch(answer.Epoch),
				}
			})
		}
	}
	if connOf(ctx).client.SlowToSettle() && seeksIn(req) == 0 {
		s.answerAsker(ctx, &questions)
	} else {
		questions.answerAll(ctx)
	}
	return resp
}

func (l *lookups) askOffset(topic string, asked kmsg.ListOffsetsRequestTopicPartition, committed, resets bool, answer func(lane.Lookup, int16)) {
	lookup := lane.Lookup{LeaderEpoch: asked.CurrentLeaderEpoch, Committed: committed}
	switch question, special := specialQuestions[asked.Timestamp]; {
	case special:
		if question == lane.Earliest && resets {
			question = lane.Readable
		}
		lookup.Question = question
		l.ask(topic, asked.Partition, lookup, answer)
	case asked.Timestamp >= 0:
		lookup.Question, lookup.Argument = lane.AtTime, asked.Timestamp
		l.ask(topic, asked.Partition, lookup, answer)
	case asked.Timestamp == latestTieredTimestamp || asked.Timestamp == pendingUploadTimestamp:
		_, code := l.finder.partition(wire.TopicRef{Name: topic}, asked.Partition)
		answer(noAnswer, code)
	default:
		answer(noAnswer, kerr.UnsupportedVersion.Code)
	}
}

const (
	// slowQuestion is several trips to a store that is well.
	slowQuestion = 500 * time.Millisecond
	// askersInterval is well within the time for which a coordinator heeds a report.
	askersInterval = time.Second
	// maxAskers bounds a report. Any more get only the wait that their coordinator reckons by itself.
	maxAskers = 1024
)

// askers are the librdkafka clients that this node keeps waiting for an offset, or has just refused one. A partition must not be
// revoked from such a client, and its coordinator cannot see its questions. See journal/bugs/l13-revoked-while-asking.md.
type askers struct {
	mu sync.Mutex
	// open counts each one's slow questions. At zero it is reported once more, since it may be about to ask again.
	open      map[group.Asker]int
	reporting bool
}

// answerAsker is [lookups.answerAll] for such a client.
func (s *Server) answerAsker(ctx context.Context, questions *lookups) {
	asker := callOf(ctx).client().Asker()
	counted := make(chan bool, 1)
	timer := time.AfterFunc(slowQuestion, func() { counted <- s.countAsker(asker, +1) })
	questions.answerAll(ctx)
	if !timer.Stop() {
		if <-counted {
			s.countAsker(asker, -1)
		}
	} else if slices.ContainsFunc(questions.asked, func(l lane.Lookup) bool { return l.Err != nil }) {
		s.countAsker(asker, 0)
	}
}

func (s *Server) countAsker(asker group.Asker, change int) (counted bool) {
	a := &s.askers
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, known := a.open[asker]; !known && len(a.open) == maxAskers {
		return false
	}
	if !a.reporting {
		a.open, a.reporting = map[group.Asker]int{}, true
		go s.reportAskers()
	}
	a.open[asker] += change
	return true
}

func (s *Server) reportAskers() {
	for s.ctx.Err() == nil {
		askers := s.askers.take()
		if len(askers) == 0 {
			return
		}
		drop := s.config.Groups.ReportAskers(askers)
		select {
		case <-time.After(askersInterval):
		case <-s.ctx.Done():
		}
		drop()
	}
}

func (a *askers) take() []group.Asker {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := slices.Collect(maps.Keys(a.open))
	maps.DeleteFunc(a.open, func(_ group.Asker, open int) bool { return open == 0 })
	a.reporting = len(all) > 0
	return all
}
