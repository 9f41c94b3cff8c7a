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
	random := s.random(tideStream)
	for levels := []int{lowTide, highTide}; ctx.Err() == nil; levels = []int{halfTide, lowTide, lowTide, oneOf(random, halfTide, highTide), highTide} {
		for _, level := range levels {
			for ends := s.Now() + between(random, shortestTide, longestTide); s.Now() < ends && sleep(ctx, ballastInterval); {
				if time.Duration(s.surging.Load()) > s.Now() {
					s.sendBallast(highTide)
				} else {
					s.sendBallast(level)
				}
			}
		}
	}
}

func (s *session) sendBallast(requests int) {
	if requests == 0 || s.idle.Load() {
		return
	}
	topic, batch := kmsg.ProduceRequestTopic{Topic: s.nameOf(ballastTopic)}, batchOf(&kgo.Record{Timestamp: time.Now()})
	for _, p := range upTo(ballastPartitions) {
		topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: p, Records: batch})
	}
	request := s.produceRequest(probePatience)
	request.Topics[0] = topic
	s.goProbe(func(ctx context.Context) {
		_ = s.exchange(ctx, anyBroker(s.healthyTargets()), func(kmsg.Response) {}, slices.Repeat([]kmsg.Request{request}, requests)...) // only its weight matters
	})
}
