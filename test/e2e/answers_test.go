package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

// A route is one connection, which sends each batch once to the first partition of payments.
type route struct{ broker *kgo.Broker }

func routeTo(t *testing.T, node *localcluster.Node) route {
	byName := kversion.Stable()
	byName.SetMaxKeyVersion(kmsg.Produce.Int16(), 9)
	return route{connect(t, []string{node.KafkaAddr}, kgo.MaxVersions(byName), kgo.SoftwareNameAndVersion("test", "1")).SeedBrokers()[0]}
}

func (r route) send(ctx context.Context, draft kmsg.RecordBatch) (int64, error) {
	request := kmsg.NewPtrProduceRequest()
	request.Topics = []kmsg.ProduceRequestTopic{{Topic: "payments", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batchtest.Seal(draft)}}}}
	response, err := request.RequestWith(ctx, r.broker)
	if err != nil {
		return 0, err
	}
	result := response.Topics[0].Partitions[0]
	return result.BaseOffset, kerr.ErrorForCode(result.ErrorCode)
}

// insist retries whatever a client would.
func (r route) insist(ctx context.Context, t *testing.T, draft kmsg.RecordBatch) (offset int64, err error) {
	t.Helper()
	eventually(ctx, t, func() error {
		offset, err = r.send(ctx, draft)
		if refusal, isKafkas := errors.AsType[*kerr.Error](err); isKafkas && !refusal.Retriable {
			return nil
		}
		return err
	})
	return offset, err
}

func (r route) want(ctx context.Context, t *testing.T, draft kmsg.RecordBatch, offset int64, err error) {
	t.Helper()
	if got, gotErr := r.insist(ctx, t, draft); !errors.Is(gotErr, err) || got != offset {
		t.Fatalf("sequence %d got offset %d and %v, want %d and %v", draft.FirstSequence, got, gotErr, offset, err)
	}
}

func inSequence(sequence int32, values ...[]byte) kmsg.RecordBatch {
	draft := batchtest.Draft(batchtest.Events(values...)...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, sequence
	return draft
}

func TestABatchThatMayYetBeStoredIsNotDeniedAndNoOtherGetsItsOffset(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	producer := routeTo(t, cluster.Running()[0])
	producer.want(ctx, t, inSequence(0, []byte("before")), 0, nil)

	must(t, cluster.Admin.SetFaults(ctx, localstore.Everyone, localstore.Faults{Kinds: []localstore.Kind{localstore.Put}, Delay: localstore.Span{Min: 6 * time.Second, Max: 6 * time.Second}}))
	if _, err := producer.send(ctx, inSequence(1, []byte("during"))); !errors.Is(err, kerr.RequestTimedOut) {
		t.Fatalf("a batch on its way to the store got %v", err)
	}
	must(t, cluster.Admin.SetFaults(ctx, localstore.Everyone, localstore.Faults{}))
	producer.want(ctx, t, inSequence(1, []byte("during")), 1, nil)
	for range 2 {
		producer.want(ctx, t, inSequence(1, []byte("after")), -1, kerr.OutOfOrderSequenceNumber)
		replaceNodes(ctx, t, cluster, 1)
		producer = routeTo(t, cluster.Running()[0])
	}
}

func TestAProducerThatInsistsOnABatchBehindAGapIsToldOfIt(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	for _, node := range cluster.Running() {
		producer := routeTo(t, node)
		producer.want(ctx, t, inSequence(0, []byte("stored")), 0, nil)
		producer.want(ctx, t, inSequence(1, make([]byte, 2<<20)), -1, kerr.MessageTooLarge)
		producer.want(ctx, t, inSequence(2, []byte("behind the gap")), -1, kerr.OutOfOrderSequenceNumber)
	}
}

func TestARetryGetsItsOffsetThoughItsTopicWouldNoLongerTakeIt(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	producer := routeTo(t, cluster.Running()[0])
	large := func(sequence int32) kmsg.RecordBatch {
		return batchtest.Compress(inSequence(sequence, make([]byte, 700_000), make([]byte, 700_000)), batch.Gzip)
	}
	producer.want(ctx, t, large(0), 0, nil)
	for _, setting := range [][2]string{{"compression.type", "uncompressed"}, {"max.message.bytes", "100"}} {
		_, err := admin(t, cluster.Brokers()).AlterTopicConfigs(ctx, []kadm.AlterConfig{{Name: setting[0], Value: &setting[1]}}, "payments")
		must(t, err)
		producer.want(ctx, t, large(0), 0, nil)
		producer.want(ctx, t, large(2), -1, kerr.MessageTooLarge)
	}
}

func TestABatchWithoutIdempotenceIsRefusedOnARouteThatItsClientHasLeft(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	event := func(n int) kmsg.RecordBatch { return batchtest.Draft(batchtest.Events(fmt.Append(nil, n))...) }
	var old route
	for n, node := range append(cluster.Running(), cluster.Running()[0]) {
		next := routeTo(t, node)
		if _, err := next.insist(ctx, t, event(n)); err != nil {
			t.Fatal(err)
		}
		if n > 0 {
			if offset, err := old.send(ctx, event(-n)); !errors.Is(err, kerr.NotLeaderForPartition) {
				t.Errorf("a batch on route %d got offset %d and %v", n-1, offset, err)
			}
		}
		old = next
	}
}

// No timestamp helps here. Each late batch is on a connection that is older than a stored batch which came another way.
func TestALateBatchIsRefusedAfterTheMapHasChangedBackAndAfterATakeover(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	event := batchtest.Draft(batchtest.Events([]byte("x"))...)
	store := func(r route) route {
		if _, err := r.insist(ctx, t, event); err != nil {
			t.Fatal(err)
		}
		return r
	}
	wantRefusal := func(r route) {
		t.Helper()
		if offset, err := r.send(ctx, event); !errors.Is(err, kerr.NotLeaderForPartition) {
			t.Errorf("a late batch got offset %d and %v", offset, err)
		}
	}
	nodes := cluster.Running()
	first, second := store(routeTo(t, nodes[0])), routeTo(t, nodes[1])
	elsewhere := batchtest.Draft(batchtest.Events([]byte("x"))...)
	elsewhere.ProducerID, elsewhere.ProducerEpoch, elsewhere.FirstSequence = 7, 0, 0
	if _, err := second.insist(ctx, t, elsewhere); err != nil { // which opens its connection
		t.Fatal(err)
	}
	store(first)
	wantRefusal(second)

	owner := ownerOf(ctx, t, cluster, "payments")
	members := slices.DeleteFunc(nodes, func(n *localcluster.Node) bool { return n == owner })
	old := store(routeTo(t, members[0]))
	store(routeTo(t, members[1]))
	owner.Kill()
	elsewhere.FirstSequence = 1
	if _, err := routeTo(t, members[0]).insist(ctx, t, elsewhere); err != nil {
		t.Fatal(err)
	}
	wantRefusal(old)
}
