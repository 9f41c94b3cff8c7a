//go:build synctests

package virtual_test

import (
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/virtual"
)

func TestMembersGoOnServingEventsAsTheStoreBecomesSlow(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const slowness, apart, mostInARow = 4500 * time.Millisecond, 200 * time.Millisecond, 3 // a nudge refuses one
		nodes := c.Start(3, shapes["one-lane"])
		c.CreateTopic(orders, 1)
		if err := c.Client().ProduceSync(t.Context(), &kgo.Record{Topic: orders}).FirstErr(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		slowFrom := time.Now().Add(10 * time.Second)
		c.Store.Fault(func(_ virtual.Request, fate *virtual.Fate) {
			if time.Now().After(slowFrom) {
				fate.Latency += slowness
			}
		})
		var readers sync.WaitGroup
		for _, n := range nodes {
			broker := c.Client(kgo.SeedBrokers(n.Address), kgo.MaxVersions(kversion.V2_8_0())).SeedBrokers()[0]
			readers.Go(func() {
				for refused := 0; time.Since(slowFrom) < 30*time.Second; time.Sleep(apart) {
					fetch, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
					partition.PartitionMaxBytes, fetch.MaxWaitMillis, fetch.MinBytes = 1<<20, 500, 1
					fetch.Topics = []kmsg.FetchRequestTopic{{Topic: orders, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
					if reply, err := fetch.RequestWith(t.Context(), broker); err == nil && len(reply.Topics[0].Partitions[0].RecordBatches) > 0 {
						refused = 0
					} else if refused++; refused > mostInARow {
						t.Errorf("%v into the slowness, %v has refused %d fetches in a row", time.Since(slowFrom), n, refused)
						return
					}
				}
			})
		}
		readers.Wait()
	})
}

func TestACompactedTopicHoldsUpNoOtherOfItsFetchInAnOutage(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, shapes["one-lane"])
		c.CreateTopic(orders, 1)
		producer, fetch := c.Client(), kmsg.NewPtrFetchRequest()
		if _, err := producer.Admin().CreateTopic(t.Context(), 1, 1, map[string]*string{"cleanup.policy": new("compact"), "max.compaction.lag.ms": new("1000")}, "balances"); err != nil {
			t.Fatal(err)
		}
		for _, topic := range []string{orders, "balances"} {
			if err := producer.ProduceSync(t.Context(), &kgo.Record{Topic: topic, Key: []byte("k"), Value: []byte("v")}).FirstErr(); err != nil {
				t.Fatal(err)
			}
			partition := kmsg.NewFetchRequestTopicPartition()
			partition.PartitionMaxBytes, fetch.MaxWaitMillis, fetch.MinBytes = 1<<20, 500, 1
			fetch.Topics = append(fetch.Topics, kmsg.FetchRequestTopic{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{partition}})
		}
		broker := c.Client(kgo.SeedBrokers(c.Owner(orders, 0).Address), kgo.MaxVersions(kversion.V2_8_0())).SeedBrokers()[0]
		c.Store.Fault(virtual.Outage)
		time.Sleep(4 * time.Second)

		asked := time.Now()
		reply, err := fetch.RequestWith(t.Context(), broker)
		if err != nil {
			t.Fatal(err)
		}
		plain, compacted := reply.Topics[0].Partitions[0], reply.Topics[1].Partitions[0]
		if took := time.Since(asked); took > time.Second || len(plain.RecordBatches) == 0 || len(compacted.RecordBatches) > 0 || !kerr.IsRetriable(kerr.ErrorForCode(compacted.ErrorCode)) {
			t.Errorf("after %v it has %d bytes of the one, and %d of the other with code %d", took, len(plain.RecordBatches), len(compacted.RecordBatches), compacted.ErrorCode)
		}
	})
}
