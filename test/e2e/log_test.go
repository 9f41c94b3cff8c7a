package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
)

func TestGroupsReadAndResumeOnTheLocalStore(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) { groupsReadAndResume(begin(t), t, localcluster.Config{Node: s.Options}) })
}

func TestGroupsReadAndResumeOnAFileStore(t *testing.T) {
	groupsReadAndResume(begin(t), t, localcluster.Config{StoreURL: "file://" + t.TempDir()})
}

// groupsReadAndResume is the main job, from end to end, across the loss of every node.
func groupsReadAndResume(ctx context.Context, t *testing.T, config localcluster.Config) {
	const partitions, events = 512, 4 * 512
	config.Nodes = 3
	cluster := startCluster(ctx, t, config)
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", partitions)
	payments.produce(ctx, cluster.Brokers(), events)
	wantGroupToRead(ctx, t, cluster, "ledger", payments.acknowledged())

	replaceNodes(ctx, t, cluster, 2)
	payments.produce(ctx, cluster.Brokers(), events)
	wantGroupToRead(ctx, t, cluster, "ledger", payments.acknowledged()[events:])
	wantGroupToRead(ctx, t, cluster, "fraud", payments.acknowledged())
	if held := payments.audit(ctx, cluster.Brokers()); held != 2*events {
		t.Fatalf("the topic holds %d events, not %d", held, 2*events)
	}
}

// wantGroupToRead has a new member read exactly those events, commit, and leave.
func wantGroupToRead(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, group string, events []*kgo.Record) {
	t.Helper()
	due := map[string]bool{}
	for _, event := range events {
		due[describe(event)] = true
	}
	member := connect(t, cluster.Brokers(), kgo.ConsumerGroup(group), kgo.ConsumeTopics(events[0].Topic), kgo.DisableAutoCommit())
	defer member.Close()
	for len(due) > 0 {
		for _, event := range receive(ctx, t, member) {
			if !due[describe(event)] {
				t.Fatalf("group %s read %s, which was not due", group, describe(event))
			}
			delete(due, describe(event))
		}
	}
	must(t, member.CommitUncommittedOffsets(ctx))
}

func TestEventsKeepTheirBytesUnderEveryCodec(t *testing.T) {
	ctx := begin(t)
	codecs := []kgo.CompressionCodec{ // in the order of Kafka's numbers for them
		kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression(),
	}
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	shapes := createTopic(ctx, t, cluster.Brokers(), "shapes", int32(len(codecs)))
	var sent [][]*kgo.Record
	for partition, codec := range codecs {
		events := awkwardEvents(int32(partition))
		must(t, shapes.producer(cluster.Brokers(), kgo.ProducerBatchCompression(codec)).ProduceSync(ctx, events...).FirstErr())
		sent = append(sent, events)
	}
	check := func(source string) {
		for partition, held := range shapes.read(ctx, cluster.Brokers()) {
			for i, want := range sent[partition] {
				if i >= len(held) || describe(held[i]) != describe(want) || int(held[i].Attrs.CompressionType()) != partition {
					t.Fatalf("from %s, under codec %d, event %d did not come back as it was sent", source, partition, i)
				}
			}
		}
	}
	check("memory")
	replaceNodes(ctx, t, cluster, 1)
	check("the store")
}

func awkwardEvents(partition int32) []*kgo.Record {
	events := []*kgo.Record{
		{Key: nil, Value: []byte("a null key")},
		{Key: []byte{}, Value: []byte("an empty key")},
		{Key: []byte("a null value"), Value: nil},
		{Key: []byte("an empty value"), Value: []byte{}},
		{Key: []byte{0, 0xff}, Timestamp: time.UnixMilli(1)},
		{Headers: []kgo.RecordHeader{{Key: "twice", Value: []byte{}}, {Key: "twice", Value: nil}, {Key: "", Value: []byte("x")}}},
	}
	for _, event := range events {
		// The client sends a batch as it is unless compressing pays.
		event.Headers = append(event.Headers, kgo.RecordHeader{Key: "padding", Value: bytes.Repeat([]byte("ab"), 500)})
		event.Partition = partition
	}
	return events
}

func TestATopicThatIsCreatedAgainStartsEmpty(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true, Node: s.Options})
		old := createTopic(ctx, t, cluster.Brokers(), "orders", 8)
		old.produce(ctx, cluster.Brokers(), 80)
		wantGroupToRead(ctx, t, cluster, "ledger", old.acknowledged())
		if _, err := admin(t, cluster.Brokers()).CreateTopic(ctx, 1, 1, nil, "orders"); !errors.Is(err, kerr.TopicAlreadyExists) {
			t.Fatalf("creating it twice: %v", err)
		}
		_, err := admin(t, cluster.Brokers()).DeleteTopic(ctx, "orders")
		must(t, err)

		again := createTopic(ctx, t, cluster.Brokers(), "orders", 4)
		again.produce(ctx, cluster.Brokers(), 60)
		wantGroupToRead(ctx, t, cluster, "ledger", again.acknowledged()) // the old topic's commits do not apply
		replaceNodes(ctx, t, cluster, 1)
		if held := again.audit(ctx, cluster.Brokers()); held != 60 {
			t.Fatalf("it holds %d events, not 60", held)
		}
	})
}

func TestNodesStartedAtOnceOnAnEmptyBucketFormOneCluster(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		ctx := begin(t)
		const nodes = 10
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: nodes, InMemory: true, Node: s.Options})
		views := map[string]bool{}
		for _, address := range cluster.Brokers() {
			client := connect(t, []string{address})
			eventually(ctx, t, func() error {
				view, err := askMetadata(ctx, client)
				if err != nil || len(view.Brokers) != nodes {
					return fmt.Errorf("%s knows of %+v (%v)", address, view, err)
				}
				ids := map[int32]int32{}
				for _, broker := range view.Brokers {
					ids[broker.NodeID] = broker.Port
				}
				views[fmt.Sprint(*view.ClusterID, len(ids), ids)] = true
				return nil
			})
		}
		if len(views) != 1 {
			t.Fatalf("the nodes disagree on the cluster's id or on its brokers: %v", views)
		}
		shared := createTopic(ctx, t, cluster.Brokers()[:1], "shared", 2*nodes)
		shared.produce(ctx, cluster.Brokers()[1:2], 10*nodes)
		shared.audit(ctx, cluster.Brokers()[2:3])
	})
}
