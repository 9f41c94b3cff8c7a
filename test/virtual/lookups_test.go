//go:build synctests

package virtual_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/node"
	"driftlog/test/virtual"
)

// librdkafka's query_watermark_offsets asks once, and Quix Streams ends if it is refused.
func TestEveryNodeTellsAPartitionsEndWhileLanesMerge(t *testing.T) {
	const partitions = 3
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, func(config *node.Config) { config.FirstLanes = partitions })
		c.CreateTopic(orders, partitions)
		merged := func() bool {
			return c.Owner(orders, 0) == c.Owner(orders, 1) && c.Owner(orders, 1) == c.Owner(orders, 2)
		}
		if time.Sleep(100 * time.Second); merged() {
			t.Fatal("the lanes have merged before the first question")
		}
		defer askForEnds(t, c.Client().SeedBrokers(), partitions)()
		c.Await("the lanes have merged", merged)
	})
}

func TestEveryNodeTellsAPartitionsEndWhileItsLaneIsHandedOver(t *testing.T) {
	const partitions = 3
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, shapes["three-lanes"])
		c.CreateTopic(orders, partitions)
		c.Owner(orders, 0).Kill()
		time.Sleep(5 * time.Second)
		defer askForEnds(t, c.Client().SeedBrokers(), partitions)()
		added := c.Start(1, shapes["three-lanes"])[0]
		c.Await("the new node has a lane", func() bool {
			return c.Owner(orders, 0) == added || c.Owner(orders, 1) == added || c.Owner(orders, 2) == added
		})
	})
}

func askForEnds(t *testing.T, brokers []*kgo.Broker, partitions int32) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	for _, broker := range brokers {
		asking.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				wantEnds(t, broker, partitions)
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	return func() { cancel(); asking.Wait() }
}

func wantEnds(t *testing.T, broker *kgo.Broker, partitions int32) {
	req := kmsg.NewPtrListOffsetsRequest()
	req.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: orders}}
	for p := range partitions {
		req.Topics[0].Partitions = append(req.Topics[0].Partitions, kmsg.ListOffsetsRequestTopicPartition{Partition: p, CurrentLeaderEpoch: -1, Timestamp: -1})
	}
	resp, err := req.RequestWith(t.Context(), broker)
	if err != nil {
		t.Error(err)
		return
	}
	for _, p := range resp.Topics[0].Partitions {
		if p.ErrorCode != 0 || p.Offset != 0 {
			t.Errorf("the empty partition %d ends at %d: %v", p.Partition, p.Offset, kerr.ErrorForCode(p.ErrorCode))
		}
	}
}
