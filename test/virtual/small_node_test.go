//go:build synctests

package virtual_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/node"
	"driftlog/test/virtual"
)

// leastMemory has 6 MiB for groups, and 20 for the catalog.
func leastMemory(c *node.Config) { c.MemoryBytes = 128 << 20 }

const bulkyGroups, bulkyPartitions = 320, 32

func bulkyOffsets(metadataBytes int) kadm.Offsets {
	offsets := kadm.Offsets{}
	for p := range int32(bulkyPartitions) {
		offsets.Add(kadm.Offset{Topic: orders, Partition: p, At: 7, Metadata: strings.Repeat("m", metadataBytes)})
	}
	return offsets
}

// commitBulkily makes groups that take 40 MiB.
func commitBulkily(t *testing.T, c *virtual.Cluster) (groups []string) {
	admin, offsets := c.Client().Admin(), bulkyOffsets(4000)
	for i := range bulkyGroups {
		groups = append(groups, fmt.Sprint("job-", i))
		c.Await("a commit is taken", func() bool { return admin.CommitAllOffsets(t.Context(), groups[i], offsets) == nil })
	}
	return groups
}

func TestTheLastNodeServesGroupsThatItHadLeftToALargerOne(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		large := c.Start(1)[0]
		c.CreateTopic(orders, bulkyPartitions)
		groups := commitBulkily(t, c)
		small := c.Launch(leastMemory)
		if time.Sleep(30 * time.Second); small.Ready() {
			t.Fatal("it does not yield")
		}
		large.Kill()
		small.AwaitReady()
		appendToEach(t, placingProducer(c), orders, 1, "", nil)
		commits, err := c.Client().Admin().FetchOffsets(t.Context(), groups[0])
		if last, _ := commits.Lookup(orders, 0); err != nil || last.At != 7 {
			t.Errorf("the group is at %d: %v", last.At, err)
		}
	})
}

// The small ones are most of the nodes, so they keep what they have taken over.
func TestSmallNodesServeMembersAndTransactionsOnceTheLargeOneHasRestarted(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		large := c.Start(1)[0]
		c.CreateTopic(orders, bulkyPartitions)
		groups := commitBulkily(t, c)
		producer := c.Client(kgo.TransactionalID("payer"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
		pay := func(events int) {
			t.Helper()
			records := make([]*kgo.Record, events)
			for i := range records {
				records[i] = &kgo.Record{Topic: orders, Partition: int32(i % bulkyPartitions)}
			}
			if err := errors.Join(producer.BeginTransaction(), producer.ProduceSync(t.Context(), records...).FirstErr(), producer.EndTransaction(t.Context(), kgo.TryCommit)); err != nil {
				t.Fatal(err)
			}
		}
		pay(8 * bulkyPartitions) // one past each commit
		small := []*virtual.Node{c.Launch(leastMemory), c.Launch(leastMemory)}
		time.Sleep(30 * time.Second)
		large.Stop()
		small[0].AwaitReady()
		small[1].AwaitReady()
		large.Restart().AwaitReady()
		time.Sleep(10 * time.Second)

		pay(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		member := c.Client(kgo.ConsumerGroup(groups[0]), kgo.ConsumeTopics(orders), kgo.DisableAutoCommit(), kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()))
		if fetches := member.PollFetches(ctx); fetches.Err() != nil || fetches.Records()[0].Offset != 7 {
			t.Errorf("a member gets %d events and %v, want those from its commit on", fetches.NumRecords(), fetches.Err())
		}
	})
}

// topicsInAShare fill the catalog's share of leastMemory, if their names are long.
const topicsInAShare = 8750

// createLongNamed makes topics through one node, until it has so many or is refused.
func createLongNamed(t *testing.T, c *virtual.Cluster, at *virtual.Node, count int) (names []string) {
	broker := c.Client(kgo.SeedBrokers(at.Address)).SeedBrokers()[0]
	for asked := 0; asked < count && len(names) == asked; {
		request := kmsg.NewPtrCreateTopicsRequest()
		for ; asked < count && len(request.Topics) < 250; asked++ {
			request.Topics = append(request.Topics, kmsg.CreateTopicsRequestTopic{Topic: fmt.Sprintf("%0240d", asked), NumPartitions: 1, ReplicationFactor: -1})
		}
		reply, err := request.RequestWith(t.Context(), broker)
		if err != nil {
			t.Fatal(err)
		}
		for _, topic := range reply.Topics {
			if topic.ErrorCode == 0 {
				names = append(names, topic.Topic)
			}
		}
	}
	return names
}

func deleteTopics(t *testing.T, c *virtual.Cluster, at *virtual.Node, names []string) {
	broker := c.Client(kgo.SeedBrokers(at.Address), kgo.MaxVersions(kversion.V2_7_0())).SeedBrokers()[0]
	for some := range slices.Chunk(names, 1000) {
		if _, err := (&kmsg.DeleteTopicsRequest{TimeoutMillis: 30_000, TopicNames: some}).RequestWith(t.Context(), broker); err != nil {
			t.Fatal(err)
		}
	}
}

func TestASmallNodeLeavesWhenTheCatalogOutgrowsItAndComesBackWhenThatFits(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		large := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		ops := operator{t, c.Client()}
		earlier := ops.deleteOrders()
		time.Sleep(5 * time.Second)
		c.CreateTopic(orders, 1)
		small := c.Start(1, leastMemory)[0]
		names := createLongNamed(t, c, large, topicsInAShare*9/4)
		c.Await("the small node yields", func() bool { return !small.Ready() })
		if owner := c.Owner(orders, 0); owner != large {
			t.Errorf("%v has the lane", owner)
		}
		deleteTopics(t, c, large, names)
		if time.Sleep(30 * time.Second); !small.Ready() {
			t.Fatal("it is not ready 30 s after the topics were deleted")
		}
		ops.restore(earlier, "earlier") // it was in the trash before that node came, and so is not purged for it
	})
}

func TestTheLastNodeServesWithACatalogThatItHadLeftToALargerOne(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		large := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		small := c.Start(1, leastMemory)[0]
		createLongNamed(t, c, large, topicsInAShare*9/4)
		c.Await("the small node yields", func() bool { return !small.Ready() })
		large.Kill()
		small.AwaitReady()
		appendToEach(t, placingProducer(c), orders, 1, "", nil)
	})
}

func TestEqualNodesRefuseNothingThatTheyHaveAdmitted(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		nodes := c.Start(3, shapes["three-lanes"], leastMemory)
		c.CreateTopic(orders, bulkyPartitions)
		admin, offsets, groups := c.Client().Admin(), bulkyOffsets(1000), 0
		for i := range bulkyGroups {
			if time.Sleep(100 * time.Millisecond); admin.CommitAllOffsets(t.Context(), fmt.Sprint("job-", i), offsets) == nil {
				groups++
			}
		}
		if groups < bulkyGroups/4 || groups > bulkyGroups*3/4 {
			t.Fatalf("%d groups fill the room", groups)
		}
		if made := len(createLongNamed(t, c, nodes[0], 2*topicsInAShare)); made < topicsInAShare*9/10 || made > topicsInAShare*11/10 {
			t.Fatalf("%d topics fill the share", made)
		}
		for ; len(nodes) > 0; nodes = nodes[1:] {
			for range 10 {
				time.Sleep(time.Second)
				for _, n := range nodes {
					if _, why := n.Get("/readyz"); !n.Ready() {
						t.Fatalf("%v, one of %d, says: %s", n, len(nodes), why)
					}
				}
			}
			nodes[0].Kill()
		}
		c.Start(1, leastMemory)
		appendToEach(t, placingProducer(c), orders, 1, "", nil)
	})
}
