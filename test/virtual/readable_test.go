//go:build synctests

package virtual_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/virtual"
)

// readsFirstEvent is a new reader of partition 0. It asks one node where that is, and fetches there once.
func readsFirstEvent(ctx context.Context, c *virtual.Cluster, entry *virtual.Node) bool {
	asker := c.Client(kgo.SeedBrokers(entry.Address))
	defer asker.Kill()
	layout, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new(orders)}}}).RequestWith(ctx, asker.SeedBrokers()[0])
	if err != nil || len(layout.Topics[0].Partitions) == 0 {
		return false
	}
	topic := layout.Topics[0]
	i := slices.IndexFunc(layout.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == topic.Partitions[0].Leader })
	if i < 0 {
		return false
	}
	reader := c.Client(kgo.SeedBrokers(net.JoinHostPort(layout.Brokers[i].Host, strconv.Itoa(int(layout.Brokers[i].Port)))))
	defer reader.Kill()
	fetch, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	fetch.MaxWaitMillis, fetch.MinBytes, partition.PartitionMaxBytes = 250, 1, 1<<20
	fetch.Topics = []kmsg.FetchRequestTopic{{Topic: orders, TopicID: topic.TopicID, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	got, err := fetch.RequestWith(ctx, reader.SeedBrokers()[0])
	return err == nil && len(got.Topics) > 0 && len(got.Topics[0].Partitions[0].RecordBatches) > 0
}

// Whichever node is the first one's successor, it is among those that fail next, or else the only one left.
func TestAnEventIsReadableWithinTwoSecondsThoughOwnersFreezeInTurn(t *testing.T) {
	for gap := 350 * time.Millisecond; gap <= time.Second; gap += 300 * time.Millisecond {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				nodes := c.Start(4, shapes["three-lanes"])
				c.CreateTopic(orders, spread)
				time.Sleep(5 * time.Second)
				owner := c.Owner(orders, 0)
				others := slices.DeleteFunc(nodes, func(n *virtual.Node) bool { return n == owner })
				appendToEach(t, placingProducer(c), orders, 1, "", nil)

				acked, read := time.Now(), make(chan struct{}, 100)
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				defer owner.Freeze()()
				go func() {
					for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
						go func() {
							if readsFirstEvent(ctx, c, others[0]) {
								read <- struct{}{}
							}
						}()
					}
				}()
				time.Sleep(gap)
				for _, n := range others[1:] {
					defer n.Freeze()()
				}
				select {
				case <-read:
				case <-ctx.Done():
				}
				if took := time.Since(acked); took > 2*time.Second {
					t.Errorf("it was read after %v", took)
				}
				cancel()
				time.Sleep(time.Second) // for the other readers
			})
		})
	}
}
