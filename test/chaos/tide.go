package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// This file makes lanes open and merge all through a run. A lane that splits gives up a fair sample of
// its partitions, so the main topic's move along with the ballast's.

const (
	// LaneLoad is more than the default load comes to, so that at low tide there is one lane.
	LaneLoad = 3 << 20
	// AmpleLaneLoad is more than any run comes to, so that there is always one.
	AmpleLaneLoad = 80 << 20
	// retireAfter lets lanes merge between faults. A node must have been well for so long, and none is for the usual minutes.
	retireAfter = 10 * time.Second

	// ballastTopic gets a great many tiny batches, which are not recorded, and soon expire.
	ballastTopic, ballastPartitions = "ballast", 48
	ballastInterval                 = 100 * time.Millisecond
	// These are requests in each interval. At high tide they are worth a lane for each of five nodes.
	lowTide, halfTide, highTide = 0, 8, 24
	shortestTide, longestTide   = 20 * time.Second, 45 * time.Second
	// surgeLength outlasts the time in which lanes follow the load.
	surgeLength = 35 * time.Second
	tideStream  = 1 << 42
)

// surge brings a high tide at once.
func (s *session) surge() { s.surging.raise(int64(s.Now() + surgeLength)) }

// tide begins low, and is high before the opening is over.
func (s *session) tide(ctx context.Context) {
	random, b := s.random(tideStream), &ballast{session: s}
	for levels := []int{lowTide, highTide}; ctx.Err() == nil; levels = []int{halfTide, lowTide, lowTide, oneOf(random, halfTide, highTide), highTide} {
		for _, level := range levels {
			for ends := s.Now() + between(random, shortestTide, longestTide); s.Now() < ends && sleep(ctx, ballastInterval); {
				if time.Duration(s.surging.Load()) > s.Now() {
					b.send(ctx, highTide)
				} else {
					b.send(ctx, level)
				}
			}
		}
	}
}

// A ballast is idempotent, since such a batch counts for a KiB however small it is. It never retries:
// at any trouble it starts afresh, as a new producer at another node.
type ballast struct {
	*session
	line *line
	next producerStamp
}

func (b *ballast) send(ctx context.Context, requests int) {
	if requests == 0 || b.idle.Load() || (b.line == nil || b.line.life.Err() != nil) && b.start(ctx) != nil {
		return
	}
	l := b.line
	for range requests {
		request, batch := b.produceRequest(wanderPatience), b.next.batchOf(&kgo.Record{Timestamp: time.Now()})
		b.next.sequence++
		topic := &request.Topics[0]
		for _, p := range upTo(ballastPartitions) {
			topic.Topic, topic.Partitions = b.nameOf(ballastTopic), append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: p, Records: batch})
		}
		overdue := time.AfterFunc(wanderPatience, l.hangUp)
		l.send(request, func(response kmsg.Response) {
			if overdue.Stop(); slices.ContainsFunc(appended(response), func(p kmsg.ProduceResponseTopicPartition) bool { return p.ErrorCode != 0 }) {
				l.hangUp()
			}
		})
	}
}

func (b *ballast) start(ctx context.Context) (err error) {
	address := anyBroker(b.healthyTargets())
	if b.next, err = b.newProducer(ctx, address); err == nil {
		b.line, err = b.openLine(ctx, newProbeID(), address)
	}
	return err
}
