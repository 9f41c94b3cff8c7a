//go:build synctests

package virtual_test

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

// Before Kafka 2.1, a fetch has neither a topic's id nor a leader epoch.
func TestAReaderWithoutLeaderEpochsSkipsNothingOfATopicThatIsMadeAgain(t *testing.T) {
	const before, after = 10, 30
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "remade-topic-skipped")
		c.Start(1)
		fill := func(events int) {
			c.CreateTopic(orders, 1)
			var records []*kgo.Record
			for range events {
				records = append(records, &kgo.Record{Topic: orders})
			}
			if err := c.Client().ProduceSync(t.Context(), records...).FirstErr(); err != nil {
				t.Fatal(err)
			}
		}
		reader := c.Client(kgo.ConsumeTopics(orders), kgo.MaxVersions(kversion.V2_0_0()))
		read := func() (events int) {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			for ctx.Err() == nil {
				events += reader.PollFetches(ctx).NumRecords()
			}
			return events
		}
		if fill(before); read() != before {
			t.Fatal("it has not read the first topic")
		}
		reader.PauseFetchTopics(orders)
		time.Sleep(10 * time.Second)
		if _, err := c.Client().Admin().DeleteTopic(t.Context(), orders); err != nil {
			t.Fatal(err)
		}
		fill(after)
		reader.ResumeFetchTopics(orders)

		if got := read(); got == after-before {
			known.Shows(t, "remade-topic-skipped", "it got %d of %d events", got, after)
		} else if got != after {
			t.Errorf("it got %d of %d events", got, after)
		}
	})
}
