package e2e

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/bench"
	"driftlog/internal/localcluster"
	"driftlog/internal/storeio"
)

// A follower reads a topic from its start, checks that it misses nothing, and notes who serves it.
type follower struct {
	topic  *topic
	client *kgo.Client

	mu      sync.Mutex
	log     map[int32][]*kgo.Record
	readAt  map[*kgo.Record]time.Time
	servers map[int32]string // the address from which each partition last came
}

func (tp *topic) follow(ctx context.Context, brokers []string, options ...kgo.Opt) *follower {
	f := &follower{topic: tp, log: map[int32][]*kgo.Record{}, readAt: map[*kgo.Record]time.Time{}, servers: map[int32]string{}}
	f.client = connect(tp.t, brokers, append(options, kgo.ConsumeTopics(tp.name), kgo.WithHooks(f),
		kgo.RequestTimeoutOverhead(time.Second), kgo.ConsumeResetOffset(kgo.NoResetOffset().AtStart()))...)
	inBackground(ctx, tp.t, func(ctx context.Context) {
		fetches := f.client.PollFetches(ctx)
		if err := fetches.Err(); err != nil && ctx.Err() == nil {
			tp.t.Errorf("a reader was told: %v", err)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, event := range fetches.Records() {
			f.log[event.Partition], f.readAt[event] = append(f.log[event.Partition], event), time.Now()
		}
	})
	return f
}

// inBackground repeats a step until the test ends.
func inBackground(ctx context.Context, t *testing.T, step func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			step(ctx)
		}
	})
	t.Cleanup(func() { cancel(); running.Wait() })
}

func (f *follower) OnFetchBatchRead(from kgo.BrokerMetadata, _ string, partition int32, _ kgo.FetchBatchMetrics) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.servers[partition] = net.JoinHostPort(from.Host, fmt.Sprint(from.Port))
}

func (f *follower) servedBy() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Values(f.servers))
}

// waitToBeServedBy returns once new events of every partition have come from one of the nodes.
func (f *follower) waitToBeServedBy(ctx context.Context, nodes ...*localcluster.Node) {
	f.topic.t.Helper()
	f.mu.Lock()
	clear(f.servers)
	f.mu.Unlock()
	eventually(ctx, f.topic.t, func() error {
		servers := slices.DeleteFunc(f.servedBy(), func(server string) bool {
			return !slices.ContainsFunc(nodes, func(n *localcluster.Node) bool { return n.KafkaAddr == server })
		})
		if len(servers) < int(f.topic.partitions) {
			return fmt.Errorf("only %d partitions come from %s and its like", len(servers), nodes[0].Name)
		}
		return nil
	})
}

// audit waits until it has read all that is acknowledged, each event once and at its offset.
func (f *follower) audit(ctx context.Context) {
	f.topic.t.Helper()
	acked := f.topic.acknowledged()
	eventually(ctx, f.topic.t, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, sent := range acked {
			if read := f.log[sent.Partition]; sent.Offset >= int64(len(read)) || describe(read[sent.Offset]) != describe(sent) {
				return fmt.Errorf("%s is not among the %d events that were read", describe(sent), len(read))
			}
		}
		return nil
	})
}

// logSlowest audits, and reports the longest time from an ack until the event was read. No test depends on it.
func (f *follower) logSlowest(ctx context.Context) {
	f.topic.mu.Lock()
	acked, ackedAt := f.topic.acked, f.topic.ackedAt
	f.topic.mu.Unlock()
	f.audit(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	var slowest time.Duration
	for i, sent := range acked {
		slowest = max(slowest, f.readAt[f.log[sent.Partition][sent.Offset]].Sub(ackedAt[i]))
	}
	f.topic.t.Logf("the slowest read came %v after its ack", slowest.Round(time.Millisecond))
}

// trickle keeps a few events a second going to each partition.
func (tp *topic) trickle(ctx context.Context, brokers []string) {
	p := tp.producer(brokers, kgo.RequestTimeoutOverhead(time.Second), kgo.ProduceRequestTimeout(time.Second))
	inBackground(ctx, tp.t, func(ctx context.Context) {
		for range max(tp.partitions, 16) {
			p.send(ctx)
		}
		time.Sleep(2 * poll)
	})
}

func addNodeIn(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, zone string) *localcluster.Node {
	t.Helper()
	node, err := cluster.NewNode()
	must(t, err)
	node.Flags = []string{"--zone", zone}
	must(t, localcluster.StartNodes(ctx, node))
	return node
}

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
