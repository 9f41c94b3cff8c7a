//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/node"
	"driftlog/test/virtual"
)

func TestACutBetweenNodesStartsNoFightWithALongFlushInterval(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const partitions = 6
		nodes := c.Start(3, func(c *node.Config) { c.Limits.FlushInterval = time.Second })
		c.CreateTopic(orders, partitions)
		producer := placingProducer(c)
		takeoversAfter := func(d time.Duration) (takeovers float64) {
			for i, began := int32(0), time.Now(); time.Since(began) < d; i++ {
				producer.Produce(t.Context(), &kgo.Record{Topic: orders, Partition: i % partitions}, nil)
				time.Sleep(20 * time.Millisecond)
			}
			for _, n := range nodes {
				takeovers += n.Metric("driftlog_takeovers_total")
			}
			return takeovers
		}
		before := takeoversAfter(15 * time.Second)
		for _, n := range nodes {
			n.CutFromPeers()
		}
		if taken := int(takeoversAfter(45*time.Second) - before); taken > len(nodes) { // each lane may be yielded once
			t.Errorf("living owners lost their lanes %d times in 45 s", taken)
		}
	})
}
