package api

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

func TestLibrdkafkaIsRefusedTheSecondWatermarkIfItWasRefusedTheFirst(t *testing.T) {
	type step struct {
		partition       int32
		timestamp       int64
		faulty, refused bool
	}
	const low, high = earliestTimestamp, latestTimestamp
	failedLow, pause := step{0, low, true, true}, step{}
	for name, story := range map[string]struct {
		software string
		steps    []step
	}{
		"one call, and the next": {"librdkafka", []step{failedLow, {0, high, false, true}, {0, low, false, false}, {0, high, false, false}}},
		"two calls at once":      {"librdkafka", []step{failedLow, {1, low, false, false}, {1, high, false, false}, {0, high, false, true}}},
		"after a lone earliest":  {"librdkafka", []step{failedLow, failedLow, pause, {0, low, false, false}, {0, high, false, false}}},
		"after a lone latest":    {"librdkafka", []step{{0, high, true, true}, {0, low, false, false}, {0, high, false, false}}},
		"another client":         {"apache-kafka-java", []step{failedLow, {0, high, false, false}}},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dialNamed(story.software)
			for i, step := range story.steps {
				if step == pause {
					time.Sleep(watermarksApart)
					continue
				}
				s.fake.change(func() {
					if clear(s.fake.faults); step.faulty {
						s.fake.faults[events(step.partition)] = lane.ErrNotOwner
					}
				})
				req := watermarkRequest(step.partition, step.timestamp)
				if got := ask[*kmsg.ListOffsetsResponse](c, req).Topics[0].Partitions[0]; (got.ErrorCode != 0) != step.refused || (got.Offset < 0) != step.refused {
					t.Errorf("%s: step %d gets %+v", name, i, got)
				}
			}
		})
	}
}

// A consumer's own question about the end times out, while the two of a later call wait behind it.
func TestAnErrorThatTheFirstWatermarkInheritsGoesToTheSecondToo(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialNamed("librdkafka")
		s.fake.change(func() { s.fake.storeDown = true })
		c.send(watermarkRequest(0, latestTimestamp))
		time.Sleep(timing.Request / 2)
		c.send(watermarkRequest(0, earliestTimestamp))
		c.send(watermarkRequest(0, latestTimestamp))
		time.Sleep(timing.Request * 3 / 4)
		s.fake.change(func() { s.fake.storeDown = false })
		var codes [3]int16
		for i := range codes {
			codes[i] = receive[*kmsg.ListOffsetsResponse](c, watermarkRequest(0, 0)).Topics[0].Partitions[0].ErrorCode
		}
		if codes[0] == 0 || codes[1] != codes[2] {
			t.Errorf("the codes are %v", codes)
		}
	})
}

func watermarkRequest(partition int32, timestamp int64) *kmsg.ListOffsetsRequest {
	asked := kmsg.ListOffsetsRequestTopicPartition{Partition: partition, CurrentLeaderEpoch: -1, Timestamp: timestamp}
	return &kmsg.ListOffsetsRequest{Version: 7, Topics: []kmsg.ListOffsetsRequestTopic{{Topic: "events", Partitions: []kmsg.ListOffsetsRequestTopicPartition{asked}}}}
}
