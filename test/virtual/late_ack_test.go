//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

// The producer has nothing for any other node, so it waits out its timeout at the frozen one, and then sends its event again.
func TestAnEventThatWasStoredAsItsNodeFrozeOutlastsItsProducersTimeoutAndStillExpiresInTime(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const retention, timeout = 10 * time.Second, 35 * time.Second // Java's is 30 s
		c.Start(3, shapes["three-lanes"])
		c.CreateTopic(orders, spread)
		configure(t, c, orders, "retention.ms", "10000")
		owner := c.Owner(orders, 0)
		var others []string
		for _, n := range c.Nodes() {
			if n != owner {
				others = append(others, n.Address)
			}
		}
		bounds := func() (start, end int64) {
			admin := c.Client(kgo.SeedBrokers(others...)).Admin()
			starts, err := admin.ListStartOffsets(t.Context(), orders)
			ends, endErr := admin.ListEndOffsets(t.Context(), orders)
			if err != nil || endErr != nil || starts.Error() != nil || ends.Error() != nil {
				t.Fatal(starts, ends, err, endErr)
			}
			return starts[orders][0].Offset, ends[orders][0].Offset
		}
		producer := c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProduceRequestTimeout(timeout), kgo.ProducerLinger(0))
		appendToEach(t, producer, orders, 1, "", nil)
		time.Sleep(time.Second)

		acked, began := make(chan error, 1), time.Now()
		producer.Produce(t.Context(), &kgo.Record{Topic: orders}, func(_ *kgo.Record, err error) { acked <- err })
		time.Sleep(28 * time.Millisecond) // longer than a flush interval, and shorter than a put
		defer owner.Freeze()()
		time.Sleep(timeout)
		if start, end := bounds(); end != 2 || len(acked) > 0 {
			t.Fatalf("the log ends at %d, and %d acks have come", end, len(acked))
		} else if start > 1 {
			t.Error("the event has expired while its producer waits")
		}
		time.Sleep(time.Until(began.Add(retention + 50*time.Second)))
		if start, _ := bounds(); start != 2 {
			t.Errorf("the log starts at %d after %v", start, time.Since(began))
		}
	})
}

// The event gets its pack half a minute late, and a second failure keeps the grace up.
func TestAnEventThatWasPackedLateExpiresInTimeDespiteTheGraceAfterAFailure(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const retention = 10 * time.Second
		c.Start(3, shapes["one-lane"])
		c.CreateTopic(orders, 1)
		configure(t, c, orders, "retention.ms", "10000")
		appendOrder(t, c.Client())
		due := time.Now().Add(retention)
		c.Owner(orders, 0).Kill()
		virtual.For(30*time.Second, c.Store.Fault(virtual.Outage))
		time.Sleep(20 * time.Second)
		owner := c.Owner(orders, 0)
		for _, n := range c.Nodes() {
			if n != owner {
				n.Kill()
			}
		}
		admin := c.Client().Admin()
		c.Await("the event has expired", func() bool {
			starts, err := admin.ListStartOffsets(t.Context(), orders)
			return err == nil && starts[orders][0].Offset == 1
		})
		if late := time.Since(due); late > time.Minute {
			t.Errorf("it expired %v after its time", late)
		}
	})
}
