//go:build synctests

package virtual_test

import (
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/virtual"
)

// The owner and some others lose the store and the rest, who take the lane and delete its events.
func TestNodesThatAreCutOffServeNoEventThatTheRestHaveDeleted(t *testing.T) {
	for name, cutOff := range map[string]int{"alone": 1, "a minority": 2, "a majority": 4, "alone after a slow store": 1} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				nodes := c.Start(5, shapes["one-lane"])
				c.CreateTopic(orders, 1)
				appendToEach(t, placingProducer(c), orders, 1, "card", []byte("paid"))
				owner := slices.Index(nodes, c.Owner(orders, 0))
				nodes[0], nodes[owner] = nodes[owner], nodes[0]
				slowFor := time.Duration(0)
				if strings.HasSuffix(name, "a slow store") { // which has made the owner patient
					slowFor = 15 * time.Second
					time.AfterFunc(5*time.Second+slowFor, c.Store.Fault(func(_ virtual.Request, fate *virtual.Fate) { fate.Latency += 2500 * time.Millisecond }))
				}

				var readers sync.WaitGroup
				lastServed, end := make([]time.Time, cutOff), time.Now().Add(slowFor+30*time.Second)
				for i, n := range nodes[:cutOff] {
					readers.Go(func() { lastServed[i] = lastServedBefore(t, c, n, end) })
				}
				time.Sleep(slowFor + 5*time.Second)
				isCutOff := func(ip netip.Addr) bool {
					return slices.ContainsFunc(nodes[:cutOff], func(n *virtual.Node) bool { return n.Host.IP == ip })
				}
				for _, n := range nodes[cutOff:] {
					c.Network.Cut(func(a, b netip.Addr) bool { return a == n.Host.IP && isCutOff(b) })
				}
				for _, n := range nodes[:cutOff] {
					n.CutFromStore()
				}
				time.Sleep(3 * time.Second)
				c.Await("the rest delete the event", func() bool {
					deleted, err := c.Client(kgo.SeedBrokers(nodes[4].Address)).Admin().DeleteRecords(t.Context(), kadm.Offsets{orders: {0: {At: 1}}})
					return err == nil && deleted[orders][0].LowWatermark == 1
				})
				deletedAt := time.Now()
				readers.Wait()
				for i, at := range lastServed {
					if at.IsZero() || at.Sub(deletedAt) > 5*time.Second {
						t.Errorf("%v last served the event %v after its deletion", nodes[i], at.Sub(deletedAt))
					}
				}
			})
		})
	}
}

// lastServedBefore asks a node for the first event again and again, and returns when it sent the last fetch that got it.
func lastServedBefore(t *testing.T, c *virtual.Cluster, n *virtual.Node, end time.Time) (sentAt time.Time) {
	broker := c.Client(kgo.SeedBrokers(n.Address), kgo.MaxVersions(kversion.V2_8_0())).SeedBrokers()[0]
	for ; time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		req, partition, now := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition(), time.Now()
		partition.PartitionMaxBytes = 1 << 20
		req.MaxWaitMillis, req.MinBytes = 500, 1
		req.Topics = []kmsg.FetchRequestTopic{{Topic: orders, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
		if resp, err := req.RequestWith(t.Context(), broker); err == nil && len(resp.Topics) > 0 && len(resp.Topics[0].Partitions[0].RecordBatches) > 0 {
			sentAt = now
		}
	}
	return sentAt
}
