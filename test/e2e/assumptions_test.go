package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
)

func setForCluster(ctx context.Context, t *testing.T, brokers []string, name, value string) {
	t.Helper()
	altered, err := admin(t, brokers).AlterBrokerConfigs(ctx, []kadm.AlterConfig{{Name: name, Value: &value}})
	must(t, err)
	must(t, altered[0].Err)
}

// use asks one node for a topic as a producer does, and returns its number of partitions.
func use(ctx context.Context, node kmsg.Requestor, topic string) (int, error) {
	request := &kmsg.MetadataRequest{AllowAutoTopicCreation: true, Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}}
	answer, err := request.RequestWith(ctx, node)
	if err != nil {
		return 0, err
	}
	return len(answer.Topics[0].Partitions), kerr.ErrorForCode(answer.Topics[0].ErrorCode)
}

func TestTopicsAreCreatedOnFirstUseUntilThatIsTurnedOff(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3})
	produce := func(topic string) *kgo.Record {
		event, err := connect(t, cluster.Brokers(), kgo.AllowAutoTopicCreation()).ProduceSync(ctx, &kgo.Record{Topic: topic}).First()
		must(t, err)
		return event
	}
	produce("first") // in an empty bucket
	_, err := admin(t, cluster.Brokers()).DeleteTopic(ctx, "first")
	must(t, err)
	if again := produce("first"); again.Offset != 0 {
		t.Errorf("a deleted topic came back with %d events", again.Offset)
	}

	setForCluster(ctx, t, cluster.Brokers(), "num.partitions", "4")
	produce("second")
	setForCluster(ctx, t, cluster.Brokers(), "auto.create.topics.enable", "false")
	replaceNodes(ctx, t, cluster, 1)
	node := connect(t, cluster.Brokers()).SeedBrokers()[0]
	if partitions, err := use(ctx, node, "second"); err != nil || partitions != 4 {
		t.Errorf("%d partitions, %v", partitions, err)
	}
	if _, err := use(ctx, node, "third"); !errors.Is(err, kerr.UnknownTopicOrPartition) {
		t.Errorf("once it is off: %v", err)
	}
	if created, err := admin(t, cluster.Brokers()).CreateTopic(ctx, -1, -1, nil, "third"); err != nil || created.NumPartitions != 4 {
		t.Errorf("%+v, %v", created, err)
	}
}

func TestAStormOfFirstUsesCostsOneCatalogSlot(t *testing.T) {
	ctx, bucket := begin(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, StoreURL: "file://" + bucket})
	var clients sync.WaitGroup
	for i := range 60 {
		node := connect(t, cluster.Brokers()).SeedBrokers()[i%3]
		for range 20 {
			clients.Go(func() {
				for _, err := use(ctx, node, "payments"); err != nil; _, err = use(ctx, node, "payments") {
					if time.Sleep(poll); !errors.Is(err, kerr.LeaderNotAvailable) {
						t.Error(err)
						return
					}
				}
			})
		}
	}
	clients.Wait()
	if slots, err := filepath.Glob(filepath.Join(bucket, format.CatalogPrefix, "0*.*")); len(slots) != 1 {
		t.Errorf("the catalog has %v: %v", slots, err)
	}
}

// appendAt sends one batch to partition 0 through a node, until it is taken.
func appendAt(ctx context.Context, t *testing.T, node *localcluster.Node, topic kadm.CreateTopicResponse, b batch.Batch) (outcome kmsg.ProduceResponseTopicPartition) {
	t.Helper()
	broker := connect(t, []string{node.KafkaAddr}).SeedBrokers()[0]
	eventually(ctx, t, func() error {
		answer, err := (&kmsg.ProduceRequest{Acks: -1, Topics: []kmsg.ProduceRequestTopic{
			{Topic: topic.Topic, TopicID: topic.ID, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: b}}},
		}}).RequestWith(ctx, broker)
		if err != nil {
			return err
		}
		outcome = answer.Topics[0].Partitions[0]
		return kerr.ErrorForCode(outcome.ErrorCode)
	})
	return outcome
}

func TestARewrittenBatchIsStoredOnceAndItsRetriesGetItsTimeFromAnyNode(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3})
	settings := map[string]*string{"message.timestamp.type": new("LogAppendTime"), "compression.type": new("lz4")}
	created, err := admin(t, cluster.Brokers()).CreateTopic(ctx, 3, -1, settings, "payments")
	must(t, err)
	memberOf(ctx, t, cluster, "payments")

	const batches, eventsEach = 12, 2 // more than an entry remembers
	began := time.Now()
	batchOf := func(i int) batch.Batch {
		draft := batchtest.Draft(batchtest.Events(slices.Repeat([][]byte{[]byte(strings.Repeat(fmt.Sprint(i), 500))}, eventsEach)...)...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, int32(i*eventsEach)
		draft.FirstTimestamp = began.Add(time.Hour).UnixMilli() + int64(i) // the producer's clock is ahead
		return batchtest.Seal(batchtest.Compress(draft, batch.Codec(i%5)))
	}
	var times []int64
	for i := range batches {
		times = append(times, appendAt(ctx, t, cluster.Running()[i%3], created, batchOf(i)).LogAppendTime)
	}
	if !slices.IsSorted(times) || times[0] < began.UnixMilli() || times[batches-1] > time.Now().UnixMilli() {
		t.Fatalf("from %d on, the times are %v", began.UnixMilli(), times)
	}
	retryAll := func() {
		for i := range batches {
			node := cluster.Running()[(i+1)%len(cluster.Running())]
			if retry := appendAt(ctx, t, node, created, batchOf(i)); retry.BaseOffset != int64(i*eventsEach) || retry.LogAppendTime != times[i] {
				t.Errorf("through %s, retry %d has offset %d and time %d; its original has %d", node.Name, i, retry.BaseOffset, retry.LogAppendTime, times[i])
			}
		}
	}
	retryAll()
	replaceNodes(ctx, t, cluster, 1)
	retryAll()

	consumer := connect(t, cluster.Brokers(), kgo.ConsumeTopics("payments"))
	for read := 0; read < batches*eventsEach; {
		for _, event := range receive(ctx, t, consumer) {
			i := read / eventsEach
			if read++; event.Timestamp.UnixMilli() != times[i] || event.Attrs.TimestampType() != 1 || event.Attrs.CompressionType() != uint8(batch.LZ4) ||
				string(event.Value) != strings.Repeat(fmt.Sprint(i), 500) {
				t.Errorf("offset %d has %v and %+v", event.Offset, event.Timestamp, event.Attrs)
			}
		}
	}
	for at, want := range map[int64]int{times[7]: slices.Index(times, times[7]), times[batches-1] + 1: batches} {
		listed, err := admin(t, cluster.Brokers()).ListOffsetsAfterMilli(ctx, at, "payments")
		if found, _ := listed.Lookup("payments", 0); err != nil || found.Offset != int64(want*eventsEach) {
			t.Errorf("at %d: %+v, %v", at, found, err)
		}
	}
}
