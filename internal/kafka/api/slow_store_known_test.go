package api

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/known"
)

// kafka-go lists a partition's offsets after a fetch is refused, and KafkaJS asks for its commits after it joins anew.
// Neither fetches until it has an answer.
func TestAConsumerLearnsWhereToStartOnAStoreThatIsSlowButAnswers(t *testing.T) {
	const slow, slower = time.Second, 5 * time.Second
	for _, delay := range []time.Duration{slow, slower} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			go s.groups.Run(t.Context())
			c := s.dial()
			c.append(eventOf(10))
			s.fake.change(func() { s.fake.storeDelay = delay })
			if len(c.fetch(fetchRequestAt(10, 0))[0].RecordBatches) == 0 {
				t.Errorf("with trips of %v, a consumer that knows its offset gets no event", delay)
			}
			for _, question := range []struct {
				name    string
				ask     func() int16
				refusal *kerr.Error
			}{
				{"ListOffsets", func() int16 { return c.listOffset(1, latestTimestamp).ErrorCode }, kerr.NotLeaderForPartition},
				{"OffsetFetch", func() int16 { _, code := c.committed(4, "events"); return code }, kerr.CoordinatorNotAvailable},
			} {
				codes := slices.Compact([]int16{question.ask(), question.ask(), question.ask()})
				if delay == slower && slices.Equal(codes, []int16{question.refusal.Code}) {
					known.Shows(t, "start-on-a-slow-store", "with trips of %v, %s is refused three times in a row", delay, question.name)
				} else {
					expectCode(t, question.name, codes[len(codes)-1], nil)
				}
			}
		})
	}
}
