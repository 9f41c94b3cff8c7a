package e2e

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/store/driver"
	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

// twoZones has a reader in zone b whose partitions are all owned in zone a, to begin with.
type twoZones struct {
	*localcluster.Cluster
	owner, other *localcluster.Node
	reader       *follower
}

func startTwoZones(ctx context.Context, t *testing.T, s shape, partitions int32) twoZones {
	z := twoZones{Cluster: startCluster(ctx, t, localcluster.Config{InMemory: true, Node: s.Options})}
	z.owner = addNodeIn(ctx, t, z.Cluster, "a")
	payments := createTopic(ctx, t, z.Brokers(), "payments", partitions)
	z.other = addNodeIn(ctx, t, z.Cluster, "b")
	payments.trickle(ctx, z.Brokers())
	z.reader = payments.follow(ctx, z.Brokers(), kgo.Rack("b"))
	z.reader.waitToBeServedBy(ctx, z.other)
	return z
}

// waitForAcks returns once so many more events are acknowledged.
func (tp *topic) waitForAcks(ctx context.Context, count int) {
	tp.t.Helper()
	before := len(tp.acknowledged())
	eventually(ctx, tp.t, func() error {
		if more := len(tp.acknowledged()) - before; more < count {
			return fmt.Errorf("only %d more events are acknowledged", more)
		}
		return nil
	})
}

func TestAReaderLeavesAFrozenMemberAndReturnsWhenItThaws(t *testing.T) {
	ctx := begin(t)
	z := startTwoZones(ctx, t, oneCrew, 4)
	z.other.Pause()
	z.reader.waitToBeServedBy(ctx, z.owner)
	z.other.Resume()
	z.reader.waitToBeServedBy(ctx, z.other)
	z.reader.logSlowest(ctx)
}

var ownerFailures = map[string]func(*localcluster.Process){"killed": (*localcluster.Process).Kill, "frozen": (*localcluster.Process).Pause}

func TestAReaderAtAMemberOutlivesTheOwner(t *testing.T) {
	t.Parallel()
	for name, fail := range ownerFailures {
		t.Run(name, func(t *testing.T) {
			ctx := begin(t)
			z := startTwoZones(ctx, t, oneCrew, 4)
			addNodeIn(ctx, t, z.Cluster, "a")
			fail(&z.owner.Process)
			z.reader.topic.waitForAcks(ctx, 1000) // of which some may have been on their way already
			z.reader.logSlowest(ctx)
			z.reader.waitToBeServedBy(ctx, z.other)
		})
	}
}

func TestAReaderStaysInItsZoneWhilePartitionsMove(t *testing.T) {
	ctx := begin(t)
	z := startTwoZones(ctx, t, aLaneEach, 128)
	waitForLeaders(ctx, t, z.Brokers(), "payments", 2)
	readerInA := z.reader.topic.follow(ctx, z.Brokers(), kgo.Rack("a"))
	readerInA.waitToBeServedBy(ctx, z.owner)
	z.reader.waitToBeServedBy(ctx, z.other)
	readerInA.audit(ctx)
	z.reader.logSlowest(ctx)
}

func TestACopyReadsOldDataFromTheStore(t *testing.T) {
	ctx, storeURL := begin(t), "file://"+t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: storeURL})
	bucket, err := driver.Open(ctx, storeURL, driver.OpenOptions{})
	must(t, err)
	history := createTopic(ctx, t, cluster.Brokers(), "history", 1)
	history.produce(ctx, cluster.Brokers(), 200)
	leaveOnlyPacks(ctx, t, cluster, bucket)
	waitForLeaders(ctx, t, cluster.Brokers(), history.name, 1) // or the new node might become the owner
	guest := addNodeIn(ctx, t, cluster, "b")
	reader := history.follow(ctx, cluster.Brokers(), kgo.Rack("b"))

	// Nothing is appended, so whatever the guest serves is from packs.
	eventually(ctx, t, func() error {
		reader.audit(ctx)
		usage, err := bench.MetricsMeter(guest.HTTPAddr).Read(ctx)
		if err == nil && usage.CopiedBytes > 0 {
			return nil
		}
		reader.mu.Lock()
		clear(reader.log)
		reader.mu.Unlock()
		reader.client.SetOffsets(map[string]map[int32]kgo.EpochOffset{history.name: {0: {Epoch: -1}}})
		return fmt.Errorf("the guest has served nothing: %v", err)
	})
}

func TestAHotPartitionsReadersSpreadWithoutNamingARack(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	hot := createTopic(ctx, t, cluster.Brokers(), "hot", 1)
	createTopic(ctx, t, cluster.Brokers(), "padding", 2)
	hot.trickle(ctx, cluster.Brokers())
	readers := make([]*follower, 36)
	for i := range readers {
		readers[i] = hot.follow(ctx, cluster.Brokers(), kgo.ClientID(fmt.Sprint("reader-", i)))
		readers[i].audit(ctx)
	}
	// Their maps change with no new leader epoch, so only a nudge moves them.
	_, err := cluster.AddNodes(ctx, 2)
	must(t, err)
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

// A pinned reader asks one node about a topic's first partition, and keeps the leader epoch that it began with.
type pinned struct {
	*kgo.Broker
	topic string
	route kadm.PartitionDetail
}

func pin(ctx context.Context, t *testing.T, node *localcluster.Node, topic string) (p pinned) {
	client := connect(t, []string{node.KafkaAddr}, kgo.MaxVersions(kversion.V3_0_0()), kgo.ClientID(clientLedBy(ctx, t, node, topic)))
	eventually(ctx, t, func() error {
		topics, err := kadm.NewClient(client).ListTopics(ctx, topic)
		if p = (pinned{client.SeedBrokers()[0], topic, topics[topic].Partitions[0]}); err == nil && (len(p.route.Replicas) == 0 || p.route.Leader < 0) {
			return errors.New("the partition has no leader")
		}
		return err
	})
	return p
}

// clientLedBy returns an id whose map names a node for a topic's first partition, if that is a member.
func clientLedBy(ctx context.Context, t *testing.T, node *localcluster.Node, topic string) string {
	for i := range 64 {
		client := connect(t, []string{node.KafkaAddr}, kgo.ClientID(fmt.Sprint("pinned-", i)))
		view, _ := kadm.NewClient(client).Metadata(ctx, topic)
		client.Close()
		for _, broker := range view.Brokers {
			if broker.NodeID == view.Topics[topic].Partitions[0].Leader && fmt.Sprint(broker.Host, ":", broker.Port) == node.KafkaAddr {
				return fmt.Sprint("pinned-", i)
			}
		}
	}
	return "stray"
}

func (p pinned) fetch(ctx context.Context, t *testing.T, offset int64) kmsg.FetchResponseTopicPartition {
	request := kmsg.NewPtrFetchRequest()
	request.MinBytes, request.MaxWaitMillis = 1, 100
	request.Topics = []kmsg.FetchRequestTopic{{Topic: p.topic, Partitions: []kmsg.FetchRequestTopicPartition{
		{CurrentLeaderEpoch: p.route.LeaderEpoch, FetchOffset: offset, PartitionMaxBytes: 1 << 20},
	}}}
	response, err := request.RequestWith(ctx, p)
	must(t, err)
	return response.Topics[0].Partitions[0]
}

func (p pinned) latest(ctx context.Context, t *testing.T) (int64, error) {
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: p.topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{
		{CurrentLeaderEpoch: p.route.LeaderEpoch, Timestamp: -1},
	}}}
	response, err := request.RequestWith(ctx, p)
	must(t, err)
	answer := response.Topics[0].Partitions[0]
	return answer.Offset, kerr.ErrorForCode(answer.ErrorCode)
}

// librdkafka can end up at a former owner, with the present leader epoch, and stay through any error.
func TestAReaderThatStraysIsServedAndThenSentToItsLeader(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1).produce(ctx, cluster.Brokers(), 1)
	stray, served := pin(ctx, t, addNodeIn(ctx, t, cluster, "b"), "payments"), false
	eventually(ctx, t, func() error {
		got := stray.fetch(ctx, t, 0)
		if served = served || len(got.RecordBatches) > 0; !served || got.PreferredReadReplica != stray.route.Leader {
			return fmt.Errorf("it was sent to %d with %v, and its leader is %d", got.PreferredReadReplica, kerr.ErrorForCode(got.ErrorCode), stray.route.Leader)
		}
		return nil
	})
}

func TestAMemberGivesNoStaleAnswerThroughATakeoverAndAsksForNoNewLeaderEpoch(t *testing.T) {
	t.Parallel()
	for name, fail := range ownerFailures {
		t.Run(name, func(t *testing.T) {
			ctx := begin(t)
			cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true})
			payments := createTopic(ctx, t, cluster.Brokers(), "payments", 4)
			member := memberOf(ctx, t, cluster, payments.name)
			payments.trickle(ctx, cluster.Brokers())
			reader := pin(ctx, t, member, payments.name)
			check := func() {
				end := int64(0)
				for _, event := range payments.acknowledged() {
					if event.Partition == 0 {
						end = max(end, event.Offset+1)
					}
				}
				if got := reader.fetch(ctx, t, end); got.ErrorCode != 0 && got.ErrorCode != kerr.NotLeaderForPartition.Code {
					t.Fatalf("a fetch at %d, which is acknowledged, gets %v", end, kerr.ErrorForCode(got.ErrorCode))
				}
				if latest, err := reader.latest(ctx, t); err == nil && latest < end || err != nil && !errors.Is(err, kerr.NotLeaderForPartition) {
					t.Fatalf("the latest offset is %d (%v), after %d was acknowledged", latest, err, end-1)
				}
			}
			for _, step := range []func(){func() {}, func() { fail(&ownerOf(ctx, t, cluster, payments.name).Process) }} {
				step()
				for enough := len(payments.acknowledged()) + 1000; len(payments.acknowledged()) < enough; {
					check()
				}
			}
			eventually(ctx, t, func() error {
				_, err := reader.latest(ctx, t)
				if code := reader.fetch(ctx, t, 1<<40).ErrorCode; err == nil && code != kerr.OffsetOutOfRange.Code {
					return fmt.Errorf("an offset far beyond the end gets %v", kerr.ErrorForCode(code))
				}
				return err
			})
		})
	}
}
