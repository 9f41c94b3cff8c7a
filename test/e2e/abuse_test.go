package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

// onlyBroker is for raw requests, which name topics by name.
func onlyBroker(t *testing.T, cluster *localcluster.Cluster) *kgo.Broker {
	return connect(t, cluster.Brokers(), kgo.MaxVersions(kversion.V3_0_0())).SeedBrokers()[0]
}

func TestAFetchOfManyPartitionsOutOfRangeIsToldSoForAll(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		const partitions = 1000
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true, Node: s.Options})
		createTopic(ctx, t, cluster.Brokers(), "payments", partitions)
		asked := otherThan(ownerOf(ctx, t, cluster, "payments"), cluster) // in a crew, the member
		if s.owners(2) == 2 {
			otherThan(asked, cluster).Kill() // it then has two lanes, whose partitions alternate
		}

		topic := kmsg.FetchRequestTopic{Topic: "payments"}
		for i := range int32(partitions) {
			topic.Partitions = append(topic.Partitions, kmsg.FetchRequestTopicPartition{Partition: i, CurrentLeaderEpoch: -1, FetchOffset: 7})
		}
		request, broker := kmsg.NewPtrFetchRequest(), connect(t, []string{asked.KafkaAddr}, kgo.MaxVersions(kversion.V3_0_0())).SeedBrokers()[0]
		request.Topics = append(request.Topics, topic)
		eventually(ctx, t, func() error {
			response, err := request.RequestWith(ctx, broker)
			if err != nil {
				return err
			}
			for _, p := range response.Topics[0].Partitions {
				if p.ErrorCode != kerr.OffsetOutOfRange.Code {
					return fmt.Errorf("partition %d: %w", p.Partition, kerr.ErrorForCode(p.ErrorCode))
				}
			}
			return nil
		})
	})
}

// appendAsStrangers sends one batch from each of many producers, and returns how many were refused.
func appendAsStrangers(ctx context.Context, t *testing.T, broker *kgo.Broker, partitions int32, firstID, count int64) (refused int64) {
	topic, draft := kmsg.ProduceRequestTopic{Topic: "payments"}, batchtest.Draft(batchtest.Events(nil)...)
	for id := firstID; id < firstID+count; id++ {
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = id, 0, 0
		topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: int32(id) % partitions, Records: batchtest.Seal(draft)})
	}
	response, err := (&kmsg.ProduceRequest{Acks: -1, Topics: []kmsg.ProduceRequestTopic{topic}}).RequestWith(ctx, broker)
	must(t, err)
	for _, p := range response.Topics[0].Partitions {
		if err := kerr.ErrorForCode(p.ErrorCode); kerr.IsRetriable(err) {
			refused++
		} else {
			must(t, err)
		}
	}
	return refused
}

func TestAFloodOfNewProducersIsTakenWithinMemoryAndNoneIsForgotten(t *testing.T) {
	const firstID, perRequest, beyondMemory = 1 << 30, 10_000, 128 << 20 / 64
	for _, partitions := range []int32{1, 64} {
		t.Run(fmt.Sprint(partitions, " partitions"), func(t *testing.T) {
			ctx := begin(t)
			cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true, Node: localcluster.Options{Flags: []string{"--memory=128MiB"}}})
			payments := createTopic(ctx, t, cluster.Brokers(), "payments", partitions)
			old, broker := payments.producer(cluster.Brokers()), onlyBroker(t, cluster)
			must(t, old.ProduceSync(ctx, kgo.StringRecord("before")).FirstErr())
			var sent int64
			for ; sent <= beyondMemory; sent += perRequest {
				if refused := appendAsStrangers(ctx, t, broker, partitions, firstID+sent, perRequest); refused > 0 {
					t.Fatalf("%d producers were turned away after %d", refused, sent)
				}
			}
			must(t, old.ProduceSync(ctx, kgo.StringRecord("after")).FirstErr())
			if peak := peakResidentBytes(cluster.Running()[0]); peak > 128<<20 {
				t.Errorf("the node took %d MiB", peak>>20)
			}

			replaceNodes(ctx, t, cluster, 1)
			must(t, payments.producer(cluster.Brokers()).ProduceSync(ctx, kgo.StringRecord("later")).FirstErr())
			for _, again := range []int64{0, sent / 2, sent - perRequest} {
				if refused := appendAsStrangers(ctx, t, onlyBroker(t, cluster), partitions, firstID+again, perRequest); refused > 0 {
					t.Fatalf("%d retries were refused", refused)
				}
			}
			ends, err := admin(t, cluster.Brokers()).ListEndOffsets(ctx, payments.name)
			must(t, err)
			ends.Each(func(end kadm.ListedOffset) { sent -= end.Offset })
			if sent != -3 {
				t.Errorf("%d retries were stored again", -3-sent)
			}
		})
	}
}

func TestANodeThatHasNeverReachedTheStoreKeepsNoClientWaiting(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{InMemory: true})
	must(t, cluster.Admin.SetFaults(ctx, localstore.Everyone, localstore.Faults{Outage: localstore.Hang}))
	started := make(chan error, 1)
	node, err := cluster.NewNode()
	must(t, err)
	go func() { started <- node.Restart(ctx) }()

	var conn net.Conn
	eventually(ctx, t, func() (err error) {
		conn, err = net.Dial("tcp", node.KafkaAddr)
		return err
	})
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the node did not hang up: %v", err)
	}

	must(t, cluster.Admin.Heal(ctx))
	must(t, <-started)
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
}

func TestANodeWhoseBucketIsEmptiedStopsServing(t *testing.T) {
	ctx, bucket := begin(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: "file://" + bucket})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	objects, err := filepath.Glob(filepath.Join(bucket, "[a-z]*"))
	must(t, err)
	for _, path := range objects {
		eventually(ctx, t, func() error { return os.RemoveAll(path) })
	}
	node := cluster.Running()[0]
	eventually(ctx, t, func() error {
		if conn, err := net.Dial("tcp", node.KafkaAddr); err == nil {
			conn.Close()
			return errors.New("the node still takes clients")
		}
		return nil
	})
	if log := node.LogTail(); !strings.Contains(log, "no longer holds") || len(cluster.Running()) != 1 {
		t.Fatalf("the node is to say why, and not exit:\n%s", log)
	}
}

func TestOneRequestCreatesGrowsAndDeletesHundredsOfTopics(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	var names []string
	for i := range 500 {
		names = append(names, fmt.Sprint("payments-", i))
	}
	admin := admin(t, cluster.Brokers())
	created, err := admin.CreateTopics(ctx, 1, 1, nil, names...)
	must(t, errors.Join(err, created.Error()))
	grown, err := admin.UpdatePartitions(ctx, 2, names...)
	must(t, errors.Join(err, grown.Error()))
	deleted, err := admin.DeleteTopics(ctx, names...)
	must(t, errors.Join(err, deleted.Error()))
}

// Each client has a map of its own, so the replies share nothing.
func TestACrowdThatAsksAboutEveryPartitionIsAnsweredWithinMemory(t *testing.T) {
	const memoryBytes, topics, partitions, clients = 384 << 20, 10, 9999, 200
	ctx := begin(t)
	options := localcluster.Options{Flags: []string{fmt.Sprintf("--memory=%dMiB", memoryBytes>>20)}, Env: []string{"GOMAXPROCS=3"}}
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true, Node: options})
	createTopic(ctx, t, cluster.Brokers(), "payments", 8)
	member := memberOf(ctx, t, cluster, "payments")
	for i := range topics {
		createTopic(ctx, t, cluster.Brokers(), fmt.Sprint("wide-", i), partitions)
	}
	var crowd sync.WaitGroup
	var answered atomic.Int32
	for i := range clients {
		conn, err := net.Dial("tcp", member.KafkaAddr)
		must(t, err)
		context.AfterFunc(ctx, func() { conn.Close() })
		crowd.Go(func() {
			conn.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(fmt.Sprint(i))).AppendRequest(nil, &kmsg.MetadataRequest{Version: 9}, 0))
			size := make([]byte, 4)
			io.ReadFull(conn, size)
			if read, _ := io.CopyN(io.Discard, conn, int64((&kbin.Reader{Src: size}).Int32())); read > topics*partitions {
				answered.Add(1)
			}
		})
	}
	crowd.Wait()
	if peak := peakResidentBytes(member); peak > memoryBytes || answered.Load() == 0 {
		t.Errorf("it took %d MiB, and answered %d", peak>>20, answered.Load())
	}
}

// peakResidentBytes is 0 where the system does not say.
func peakResidentBytes(node *localcluster.Node) (bytes int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.Pid()))
	if _, line, found := strings.Cut(string(status), "VmHWM:"); found {
		fmt.Sscan(line, &bytes)
	}
	return bytes << 10
}
