package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/bench"
	"driftlog/internal/localcluster"
	"driftlog/internal/storeio"
)

// twoZones has a reader in zone b whose partitions are all owned in zone a.
type twoZones struct {
	*localcluster.Cluster
	owner, relay *localcluster.Node
	reader       *follower
}

func startTwoZones(ctx context.Context, t *testing.T, partitions int32) twoZones {
	z := twoZones{Cluster: startCluster(ctx, t, localcluster.Config{InMemory: true})}
	z.owner = addNodeIn(ctx, t, z.Cluster, "a")
	payments := createTopic(ctx, t, z.Brokers(), "payments", partitions)
	z.relay = addNodeIn(ctx, t, z.Cluster, "b")
	payments.trickle(ctx, z.Brokers())
	z.reader = payments.follow(ctx, z.Brokers(), kgo.Rack("b"))
	z.reader.waitToBeServedBy(ctx, z.relay)
	return z
}

func TestAReaderLeavesAFrozenRelayAndReturnsWhenItThaws(t *testing.T) {
	ctx := begin(t)
	z := startTwoZones(ctx, t, 4)
	z.relay.Pause()
	z.reader.waitToBeServedBy(ctx, z.owner)
	z.relay.Resume()
	z.reader.waitToBeServedBy(ctx, z.relay)
	z.reader.logSlowest(ctx)
}

func TestAReaderAtARelayOutlivesTheOwner(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*localcluster.Process){"killed": (*localcluster.Process).Kill, "frozen": (*localcluster.Process).Pause} {
		t.Run(name, func(t *testing.T) {
			ctx := begin(t)
			z := startTwoZones(ctx, t, 4)
			addNodeIn(ctx, t, z.Cluster, "a")
			fail(&z.owner.Process)
			// Some of what is acknowledged from now on may have been on its way already.
			acked := len(z.reader.topic.acknowledged())
			eventually(ctx, t, func() error {
				if more := len(z.reader.topic.acknowledged()) - acked; more < 1000 {
					return fmt.Errorf("only %d more events are acknowledged", more)
				}
				return nil
			})
			z.reader.logSlowest(ctx)
			z.reader.waitToBeServedBy(ctx, z.relay)
		})
	}
}

func TestAReaderStaysInItsZoneWhilePartitionsMove(t *testing.T) {
	ctx := begin(t)
	z := startTwoZones(ctx, t, 128)
	waitForLeaders(ctx, t, z.Brokers(), "payments", 2)
	readerInA := z.reader.topic.follow(ctx, z.Brokers(), kgo.Rack("a"))
	readerInA.waitToBeServedBy(ctx, z.owner)
	z.reader.waitToBeServedBy(ctx, z.relay)
	readerInA.audit(ctx)
	z.reader.logSlowest(ctx)
}

func TestARelayReadsOldDataFromTheStore(t *testing.T) {
	ctx, storeURL := begin(t), "file://"+t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: storeURL})
	bucket, err := storeio.Open(ctx, storeURL, storeio.OpenOptions{})
	must(t, err)
	history := createTopic(ctx, t, cluster.Brokers(), "history", 1)
	history.produce(ctx, cluster.Brokers(), 200)
	leaveOnlyPacks(ctx, t, cluster, bucket)
	waitForLeaders(ctx, t, cluster.Brokers(), history.name, 1) // or the relay might become the owner
	relay := addNodeIn(ctx, t, cluster, "b")
	reader := history.follow(ctx, cluster.Brokers(), kgo.Rack("b"))

	// Nothing is appended, so whatever the relay serves is from packs.
	eventually(ctx, t, func() error {
		reader.audit(ctx)
		usage, err := bench.MetricsMeter(relay.HTTPAddr).Read(ctx)
		if err == nil && usage.RelayedBytes > 0 {
			return nil
		}
		reader.mu.Lock()
		clear(reader.log)
		reader.mu.Unlock()
		reader.client.SetOffsets(map[string]map[int32]kgo.EpochOffset{history.name: {0: {Epoch: -1}}})
		return fmt.Errorf("the relay has served nothing: %v", err)
	})
}

func TestAHotPartitionsReadersSpreadWithoutNamingARack(t *testing.T) {
	ctx := begin(t)
	flags := []string{"--relay-above", "10KB"}
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true, Node: localcluster.Options{Flags: flags}})
	hot := createTopic(ctx, t, cluster.Brokers(), "hot", 1)
	hot.trickle(ctx, cluster.Brokers())
	readers := make([]*follower, 12)
	for i := range readers {
		// In a test binary franz-go cannot find out its own version.
		readers[i] = hot.follow(ctx, cluster.Brokers(), kgo.SoftwareNameAndVersion("kgo", "v1.22.4"))
	}
	eventually(ctx, t, func() error {
		served := map[string]int{}
		for _, reader := range readers {
			for _, server := range reader.servedBy() {
				served[server]++
			}
		}
		if len(served) < len(cluster.Nodes()) {
			return fmt.Errorf("the readers are at %v", served)
		}
		return nil
	})
	for _, reader := range readers {
		reader.audit(ctx)
	}
}

// librdkafka can end up at a former owner, with the present leader epoch, and stay through any error.
func TestAReaderThatStraysToANodeThatNeverRelayedIsSentToTheOwner(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	client := connect(t, []string{addNodeIn(ctx, t, cluster, "b").KafkaAddr}, kgo.MaxVersions(kversion.V3_0_0()))
	eventually(ctx, t, func() error {
		topics, err := kadm.NewClient(client).ListTopics(ctx, "payments")
		if err != nil {
			return err
		}
		route := topics["payments"].Partitions[0]
		request := kmsg.NewPtrFetchRequest()
		request.Topics = []kmsg.FetchRequestTopic{
			{Topic: "payments", Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: route.LeaderEpoch}}},
		}
		response, err := request.RequestWith(ctx, client.SeedBrokers()[0])
		if err != nil {
			return err
		}
		if got := response.Topics[0].Partitions[0]; route.Leader < 0 || got.PreferredReadReplica != route.Leader {
			return fmt.Errorf("it was sent to %d with %v, and the owner is %d", got.PreferredReadReplica, kerr.ErrorForCode(got.ErrorCode), route.Leader)
		}
		return nil
	})
}
