package e2e

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/tools/localcluster"
)

const loadGroup = "ledger"

// A load keeps appends and commits in flight until it is stopped.
type load struct {
	topic     *topic
	committed atomic.Int64 // the highest offset whose commit was acknowledged
	stop      func()
}

func startLoad(ctx context.Context, tp *topic, brokers []string) *load {
	const producers, eventsInFlight = 3, 200
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	l := &load{topic: tp, stop: func() { cancel(); running.Wait() }}
	tp.t.Cleanup(l.stop)
	for range producers {
		p := tp.producer(brokers, kgo.MaxBufferedRecords(eventsInFlight), kgo.ProducerLinger(0))
		running.Go(func() {
			for ctx.Err() == nil {
				p.send(ctx)
			}
			p.Close() // or it would retry for ever
		})
	}
	client := admin(tp.t, brokers)
	running.Go(func() {
		for offset := int64(1); ctx.Err() == nil; offset++ {
			commit := kadm.Offsets{}
			commit.AddOffset(tp.name, 0, offset, -1)
			if client.CommitAllOffsets(ctx, loadGroup, commit) == nil {
				l.committed.Store(offset)
			} else {
				time.Sleep(poll)
			}
		}
	})
	return l
}

// waitForProgress returns once more commits are acknowledged, and more appends on every partition.
func (l *load) waitForProgress(ctx context.Context) {
	const moreEvents, moreCommits = 2000, 3
	l.topic.t.Helper()
	events, commits := len(l.topic.acknowledged()), l.committed.Load()
	eventually(ctx, l.topic.t, func() error {
		fresh, partitions := l.topic.acknowledged()[events:], map[int32]bool{}
		for _, event := range fresh {
			partitions[event.Partition] = true
		}
		if len(fresh) < moreEvents || len(partitions) < int(l.topic.partitions) || l.committed.Load() < commits+moreCommits {
			return fmt.Errorf("only %d more events, on %d partitions, and %d more commits", len(fresh), len(partitions), l.committed.Load()-commits)
		}
		return nil
	})
}

func (l *load) audit(ctx context.Context, brokers []string) {
	t := l.topic.t
	t.Helper()
	l.topic.audit(ctx, brokers)
	var commits kadm.OffsetResponses
	client := admin(t, brokers)
	eventually(ctx, t, func() (err error) {
		commits, err = client.FetchOffsets(ctx, loadGroup)
		return cmp.Or(err, commits.Error())
	})
	if held, _ := commits.Lookup(l.topic.name, 0); held.At < l.committed.Load() {
		t.Fatalf("a commit of %d was acknowledged, and the group is at %d", l.committed.Load(), held.At)
	}
}

func TestNewNodesServeAllThatKilledOnesAcknowledged(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, Node: s.Options})
		traffic := startLoad(ctx, createTopic(ctx, t, cluster.Brokers(), "payments", 64), cluster.Brokers())
		traffic.waitForProgress(ctx)
		cluster.KillNodes()
		must(t, cluster.Store.Restart(ctx))
		traffic.stop()
		replaceNodes(ctx, t, cluster, 3)
		traffic.audit(ctx, cluster.Brokers())
	})
}

func TestClientsCarryOnWhileEachNodeIsTerminatedInTurn(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true, Node: s.Options})
		traffic := startLoad(ctx, createTopic(ctx, t, cluster.Brokers(), "payments", 16), cluster.Brokers())
		for _, node := range cluster.Nodes() {
			traffic.waitForProgress(ctx)
			must(t, node.Terminate())
			traffic.waitForProgress(ctx)
			must(t, node.Restart(ctx))
		}
		traffic.stop()
		traffic.audit(ctx, cluster.Brokers())
	})
}

func TestARetryGetsItsOriginalOffsetFromAnotherNode(t *testing.T) {
	inEachRole(t, func(t *testing.T, s shape, victimOf role) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true, Node: s.Options})
		payments := createTopic(ctx, t, cluster.Brokers(), "payments", 2)
		id, _, err := connect(t, cluster.Brokers()).ProducerID(ctx)
		must(t, err)
		victim, clientID := victimOf(ctx, t, cluster, payments.name), "kgo"
		if s.owners(2) == 1 { // so that each batch and retry is forwarded, for as long as there is a member
			clientID, _ = clientOfMember(ctx, t, cluster, payments.name)
		}
		send := func(sequence int32) {
			t.Helper()
			var offset int64
			var server *localcluster.Node
			client := connect(t, cluster.Brokers(), kgo.ClientID(clientID))
			eventually(ctx, t, func() (err error) {
				offset, server, err = sendBatch(ctx, cluster, client, payments.name, numberedBatch(id, sequence))
				if refusal, isKafkas := err.(*kerr.Error); isKafkas && !refusal.Retriable {
					t.Fatalf("sequence %d: %v", sequence, err)
				}
				return err
			})
			if offset != int64(sequence) {
				t.Fatalf("%s gave sequence %d offset %d", server.Name, sequence, offset)
			}
		}
		send(0)
		send(1)
		send(0)
		victim.Kill()
		for _, sequence := range []int32{1, 0, 2} {
			send(sequence)
		}
		if held := payments.audit(ctx, cluster.Brokers()); held != 3 {
			t.Fatalf("the topic holds %d events, not 3", held)
		}
	})
}

// No node is asked twice for a sequence, and each answer must be the one that the owner would give.
func TestBatchesAndRetriesThatEachTakeAnotherNodeAreStoredOnceAndInOrder(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		const nodes, batches = 3, 9
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: nodes, InMemory: true, Node: s.Options})
		payments := createTopic(ctx, t, cluster.Brokers(), "payments", 2*nodes)
		waitForLeaders(ctx, t, cluster.Brokers(), payments.name, s.owners(nodes))
		client := connect(t, cluster.Brokers(), kgo.MaxVersions(kversion.V3_0_0()))
		id, _, err := client.ProducerID(ctx)
		must(t, err)
		for try := range int32(batches * nodes) {
			sequence, node := try/nodes, client.SeedBrokers()[(try+try/nodes)%nodes]
			request := &kmsg.ProduceRequest{Acks: -1, TimeoutMillis: 30_000, Topics: []kmsg.ProduceRequestTopic{
				{Topic: payments.name, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: numberedBatch(id, sequence)}}},
			}}
			eventually(ctx, t, func() error {
				response, err := request.RequestWith(ctx, node)
				must(t, err)
				result := response.Topics[0].Partitions[0]
				if err = kerr.ErrorForCode(result.ErrorCode); !kerr.IsRetriable(err) && (err != nil || result.BaseOffset != int64(sequence)) {
					t.Fatalf("sequence %d got offset %d, %v", sequence, result.BaseOffset, err)
				}
				return err
			})
		}
		if held := payments.audit(ctx, cluster.Brokers()); held != batches {
			t.Fatalf("the topic holds %d events, not %d", held, batches)
		}
	})
}

func numberedBatch(producer int64, sequence int32) []byte {
	const lengthEnd, checksumEnd = 12, 21 // where the parts that each of the two fields covers begin
	record := kmsg.Record{Value: fmt.Append(nil, sequence)}
	record.Length = int32(len(record.AppendTo(nil)) - 1)
	batch := kmsg.RecordBatch{Magic: 2, ProducerID: producer, FirstSequence: sequence, NumRecords: 1, Records: record.AppendTo(nil)}
	encoded := batch.AppendTo(nil)
	batch.Length = int32(len(encoded) - lengthEnd)
	batch.CRC = int32(crc32.Checksum(encoded[checksumEnd:], crc32.MakeTable(crc32.Castagnoli)))
	return batch.AppendTo(nil)
}

// askMetadata asks the client's first seed, and no cache, about the brokers and every topic.
func askMetadata(ctx context.Context, client *kgo.Client) (*kmsg.MetadataResponse, error) {
	return kmsg.NewPtrMetadataRequest().RequestWith(ctx, client.SeedBrokers()[0])
}

// sendBatch makes one attempt to append to partition 0 of the cluster's only topic.
func sendBatch(ctx context.Context, cluster *localcluster.Cluster, client *kgo.Client, name string, batch []byte) (int64, *localcluster.Node, error) {
	view, err := kadm.NewClient(client).Metadata(ctx, name)
	if err != nil {
		return 0, nil, err
	}
	leader := view.Topics[name].Partitions[0].Leader
	server := runningNode(cluster, view.Brokers, leader)
	if server == nil {
		return 0, nil, fmt.Errorf("the leader, broker %d, is not running", leader)
	}
	request := kmsg.NewPtrProduceRequest()
	request.Topics = []kmsg.ProduceRequestTopic{{
		Topic: name, TopicID: view.Topics[name].ID, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}},
	}}
	response, err := request.RequestWith(ctx, client.Broker(int(leader)))
	if err != nil {
		return 0, nil, err
	}
	result := response.Topics[0].Partitions[0]
	return result.BaseOffset, server, kerr.ErrorForCode(result.ErrorCode)
}
