//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

// The producer's timeout is longer than any grace that lets retention take effect within a minute.
func TestAnEventCanBeReadWhenItsAckComesHoweverLateThatIs(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "expired-before-its-ack")
		const timeout = 90 * time.Second
		c.Start(3, shapes["three-lanes"])
		c.CreateTopic(orders, spread)
		configure(t, c, orders, "retention.ms", "10000")
		owner := c.Owner(orders, 0)
		producer := c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProduceRequestTimeout(timeout), kgo.ProducerLinger(0))
		appendToEach(t, producer, orders, 1, "", nil)
		time.Sleep(time.Second)

		event, acked, began := &kgo.Record{Topic: orders}, make(chan error, 1), time.Now()
		producer.Produce(t.Context(), event, func(_ *kgo.Record, err error) { acked <- err })
		time.Sleep(28 * time.Millisecond) // longer than a flush interval, and shorter than a put
		defer owner.Freeze()()
		select {
		case err := <-acked:
			if err != nil || event.Offset != 1 {
				t.Fatalf("the event gets offset %d, and %v", event.Offset, err)
			}
		case <-time.After(4 * timeout):
			t.Fatal("the producer is still held up by its event")
		}
		waited := time.Since(began)

		var others []string
		for _, n := range c.Nodes() {
			if n != owner {
				others = append(others, n.Address)
			}
		}
		admin := c.Client(kgo.SeedBrokers(others...)).Admin()
		starts, err := admin.ListStartOffsets(t.Context(), orders)
		ends, endErr := admin.ListEndOffsets(t.Context(), orders)
		if err != nil || endErr != nil || starts.Error() != nil || ends.Error() != nil || ends[orders][0].Offset != 2 {
			t.Fatal(starts, ends, err, endErr)
		}
		if start := starts[orders][0].Offset; start > event.Offset {
			known.Shows(t, "expired-before-its-ack", "offset %d is acknowledged after %v, and the log starts at %d", event.Offset, waited, start)
		}
	})
}
