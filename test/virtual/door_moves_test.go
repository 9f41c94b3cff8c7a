//go:build synctests

package virtual_test

import (
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

// franz-go keeps its Metadata for five minutes, unless an append fails.
func TestProducersBehindADoorSettleAfterASplit(t *testing.T) {
	const partitions, settling = 8, 30 * time.Second
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1, virtual.WithDoorPort, smallLanes)
		c.CreateTopic(orders, partitions)
		c.StartDoor()
		var producers []virtual.Client
		for range 4 {
			producers = append(producers, c.Client(kgo.DefaultProduceTopic(orders), kgo.RecordPartitioner(kgo.ManualPartitioner())))
		}
		sentAwayIn := func(span time.Duration) float64 {
			before := sumOf(c, "driftlog_door_clients_moved_total", "driftlog_nudged_appends_total")
			for began := time.Now(); time.Since(began) < span; time.Sleep(time.Second) {
				for _, producer := range producers {
					var events []*kgo.Record
					for partition := range int32(partitions) {
						events = append(events, &kgo.Record{Partition: partition})
					}
					if err := producer.ProduceSync(t.Context(), events...).FirstErr(); err != nil {
						t.Fatal(err)
					}
				}
			}
			return sumOf(c, "driftlog_door_clients_moved_total", "driftlog_nudged_appends_total") - before
		}
		sentAwayIn(time.Second)
		c.Start(2, virtual.WithDoorPort, smallLanes)
		loadUntilSplit(c, partitions)
		if first, later := sentAwayIn(settling), sentAwayIn(settling); first == 0 || later > 0 {
			t.Errorf("clients were sent away %v times in the %v after the split, and %v in as long again", first, settling, later)
		}
		if nudges := sumOf(c, "driftlog_nudged_appends_total"); nudges == 0 {
			t.Error("no producer was told to ask for Metadata")
		}
	})
}

func sumOf(c *virtual.Cluster, metrics ...string) (sum float64) {
	for _, n := range c.Nodes() {
		for _, name := range metrics {
			sum += n.Metric(name)
		}
	}
	return sum
}

// One that stayed at its old broker would have that crew load and follow the partition's new lane.
func TestAReaderBehindADoorFollowsAMove(t *testing.T) {
	const partitions = 8
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1, virtual.WithDoorPort, smallLanes)
		c.CreateTopic(orders, partitions)
		c.StartDoor()
		sources := new(lastSources)
		reader := c.Client(kgo.ConsumeTopics(orders), kgo.WithHooks(sources))
		go func() {
			for t.Context().Err() == nil {
				reader.PollFetches(t.Context())
			}
		}()
		c.Start(2, virtual.WithDoorPort, smallLanes)
		loadUntilSplit(c, partitions)
		if sumOf(c, "driftlog_nudged_reads_total") == 0 {
			t.Error("the reader was not told of the move")
		}
		c.Await("each partition is read at its leader", func() bool {
			producer, astray := c.Client(kgo.DefaultProduceTopic(orders), kgo.RecordPartitioner(kgo.ManualPartitioner())), false
			defer producer.Kill()
			for partition := range int32(partitions) {
				if err := producer.ProduceSync(t.Context(), &kgo.Record{Partition: partition}).FirstErr(); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Second)
				leader, _, _ := producer.PartitionLeader(orders, partition)
				source, _ := sources.Load(partition)
				astray = astray || source != leader
			}
			return !astray
		})
	})
}

// lastSources has the broker from which each partition was last read.
type lastSources struct{ sync.Map }

func (s *lastSources) OnFetchBatchRead(broker kgo.BrokerMetadata, _ string, partition int32, _ kgo.FetchBatchMetrics) {
	s.Store(partition, broker.NodeID)
}
