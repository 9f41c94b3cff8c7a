//go:build synctests

package virtual_test

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/node"
	"driftlog/internal/timing"
	"driftlog/test/virtual"
)

// The appends that are under way are committed together when the store is quick again. The load is four fifths of a lane's worth.
func TestTheEndOfASlowStoreSplitsNoLane(t *testing.T) {
	virtual.NeedSeeds(t)
	virtual.RunSeeds(t, 1, endOfASlowStore)
}

func endOfASlowStore(t *testing.T, c *virtual.Cluster) {
	const link, partitions, writers, gap = timing.Link(25e6), 16, 6, 25 * time.Millisecond
	rate := int(link.Scale(placement.DefaultLaneLoad)) * 4 / 5
	nodes := c.Start(4, func(config *node.Config) { config.FirstLanes, config.Limits.Link = 1, link })
	c.CreateTopic(orders, partitions)
	var clients []virtual.Client
	for range writers {
		clients = append(clients, c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.NoCompression())))
	}
	value := make([]byte, rate/int(time.Second/gap)-1<<10)
	rand.Read(value)
	var waiting atomic.Int64
	go func() {
		for i := 0; t.Context().Err() == nil; i++ {
			waiting.Add(1)
			clients[i%writers].Produce(t.Context(), &kgo.Record{Topic: orders, Partition: int32(i % partitions), Value: value}, func(_ *kgo.Record, err error) {
				if err == nil {
					waiting.Add(-1)
				}
			})
			time.Sleep(gap)
		}
	}()
	sum := func(metric string) (all float64) {
		for _, n := range nodes {
			all += n.Metric(metric)
		}
		return all
	}
	time.Sleep(15 * time.Second)
	takeovers := sum("driftlog_takeovers_total")
	virtual.For(25*time.Second, c.Store.Fault(func(_ virtual.Request, fate *virtual.Fate) { fate.Latency += 900 * time.Millisecond }))
	time.Sleep(10 * time.Second)
	if more, moved := sum("driftlog_takeovers_total")-takeovers, sum("driftlog_moved_partitions_total"); more > 0 || moved > 0 {
		t.Errorf("%v takeovers, and %v partitions moved", more, moved)
	}
	if left := waiting.Load(); left > int64(time.Second/gap) {
		t.Errorf("%d appends have no ack", left)
	}
}
