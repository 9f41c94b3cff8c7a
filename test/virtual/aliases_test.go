//go:build synctests

package virtual_test

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/tools/bench"
	"driftlog/test/virtual"
)

// A busyReader reads live, counts its fetches, and notes when it last got something of each partition.
type busyReader struct {
	virtual.Client
	fetches atomic.Int64
	readAt  [spread]atomic.Int64
}

func (r *busyReader) OnBrokerWrite(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, _ error) {
	if key == kmsg.Fetch.Int16() {
		r.fetches.Add(1)
	}
}

// stalledFor is how long ago it read the partition that it has gone without for longest.
func (r *busyReader) stalledFor() (longest time.Duration) {
	for p := range r.readAt {
		longest = max(longest, time.Since(time.Unix(0, r.readAt[p].Load())))
	}
	return longest
}

// startBusyReader names its release, which a test binary does not know. Only a known one is given preferred replicas.
func startBusyReader(t *testing.T, c *virtual.Cluster, id string) *busyReader {
	r := &busyReader{}
	r.Client = c.Client(kgo.ClientID(id), kgo.SoftwareNameAndVersion("kgo", "v1.22.4"), kgo.ConsumeTopics(orders), kgo.WithHooks(r))
	go func() {
		for t.Context().Err() == nil {
			r.PollFetches(t.Context()).EachRecord(func(event *kgo.Record) { r.readAt[event.Partition].Store(time.Now().UnixNano()) })
		}
	}()
	return r
}

// One member freezes for a moment, and some readers keep another as its alias. That one is cut off from
// the owner, so it soon sends its readers back to their leaders, of which the first member is one again.
func TestAReaderIsNotSentRoundAndRoundToAnAliasOfTheNodeThatRefusesIt(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		nodes := c.Start(4, shapes["one-lane"])
		c.CreateTopic(orders, spread)
		c.ClientOptions = bench.RecommendedOptions()
		owner := c.Owner(orders, 0)
		members := slices.DeleteFunc(nodes, func(n *virtual.Node) bool { return n == owner })
		keepAppendingAt(t, c, owner)
		var readers []*busyReader
		for i := range 16 {
			readers = append(readers, startBusyReader(t, c, fmt.Sprint("reader-", i)))
		}
		time.Sleep(8 * time.Second)

		c.Network.Cut(func(a, b netip.Addr) bool { return a == owner.Host.IP && b == members[1].Host.IP })
		time.Sleep(300 * time.Millisecond)
		thaw := members[0].Freeze()
		time.Sleep(time.Second)
		for _, r := range readers {
			r.ForceMetadataRefresh()
		}
		virtual.For(300*time.Millisecond, thaw)

		time.Sleep(10 * time.Second)
		for i, r := range readers { // each needs about 300 fetches
			if r.fetches.Load() > 1000 || r.stalledFor() > 2*time.Second {
				t.Errorf("reader %d has sent %d fetches, and lacks a partition's events of the last %v", i, r.fetches.Load(), r.stalledFor())
			}
		}
	})
}

// keepAppendingAt has one node take an append to each partition ten times a second, whatever the maps say.
func keepAppendingAt(t *testing.T, c *virtual.Cluster, n *virtual.Node) {
	broker := c.Client(kgo.SeedBrokers(n.Address), kgo.MaxVersions(kversion.V3_9_0())).SeedBrokers()[0]
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			topic := kmsg.ProduceRequestTopic{Topic: orders}
			for p := range int32(spread) {
				topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: p, Records: batchtest.Seal(batchtest.Draft(batchtest.Events([]byte("paid"))...))})
			}
			_, _ = (&kmsg.ProduceRequest{Acks: -1, Topics: []kmsg.ProduceRequestTopic{topic}}).RequestWith(t.Context(), broker) // readers would miss what fails
		}
	}()
}
