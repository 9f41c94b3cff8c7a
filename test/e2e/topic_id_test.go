package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

func TestANodeWithoutTheStoreNamesATopicThatWasMadeAgainByItsNewID(t *testing.T) {
	inEachRole(t, func(t *testing.T, s shape, victimOf role) {
		ctx := begin(t)
		cluster, victim, asking := startWithPayments(ctx, t, s, victimOf)
		must(t, cluster.Admin.SetFaults(ctx, victim.Name, localstore.Faults{Outage: localstore.Hang}))
		id := makePaymentsAgain(ctx, t, otherThan(victim, cluster))
		eventually(ctx, t, func() error { return wantPaymentsID(ctx, asking, id) })
	})
}

func TestANodeThatWakesNeverNamesATopicByAnIDThatItLostMeanwhile(t *testing.T) {
	inEachRole(t, func(t *testing.T, s shape, victimOf role) {
		const pause = 3 * time.Second // for which a node may be behind
		ctx := begin(t)
		cluster, victim, asking := startWithPayments(ctx, t, s, victimOf)
		victim.Pause()
		id := makePaymentsAgain(ctx, t, otherThan(victim, cluster))
		time.AfterFunc(pause, victim.Resume)
		must(t, wantPaymentsID(ctx, asking, id))
	})
}

// startWithPayments returns one of three nodes, and a connection on which it has named the topic.
func startWithPayments(ctx context.Context, t *testing.T, s shape, victimOf role) (*localcluster.Cluster, *localcluster.Node, *kgo.Broker) {
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true, Node: s.Options})
	created, err := admin(t, cluster.Brokers()).CreateTopic(ctx, 1, -1, nil, "payments")
	must(t, err)
	makeRoomForMembers(ctx, t, cluster)
	victim := victimOf(ctx, t, cluster, "payments")
	asking := connect(t, []string{victim.KafkaAddr}, kgo.RequestTimeoutOverhead(patience)).SeedBrokers()[0]
	must(t, wantPaymentsID(ctx, asking, created.ID))
	return cluster, victim, asking
}

// makePaymentsAgain goes by way of one node alone.
func makePaymentsAgain(ctx context.Context, t *testing.T, node *localcluster.Node) kadm.TopicID {
	const timeoutMillis = 30_000
	other := connect(t, []string{node.KafkaAddr}).SeedBrokers()[0]
	deletion := &kmsg.DeleteTopicsRequest{TimeoutMillis: timeoutMillis, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: new("payments")}}}
	_, err := deletion.RequestWith(ctx, other)
	must(t, err)
	creation := &kmsg.CreateTopicsRequest{
		TimeoutMillis: timeoutMillis, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "payments", NumPartitions: 1, ReplicationFactor: -1}},
	}
	created, err := creation.RequestWith(ctx, other)
	must(t, err)
	if code := created.Topics[0].ErrorCode; code != 0 {
		t.Fatalf("making the topic again: code %d", code)
	}
	return created.Topics[0].TopicID
}

func wantPaymentsID(ctx context.Context, node *kgo.Broker, want kadm.TopicID) error {
	answer, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("payments")}}}).RequestWith(ctx, node)
	if err == nil && answer.Topics[0].TopicID != want {
		err = fmt.Errorf("the topic's id is %v, and the node says %v", want, kadm.TopicID(answer.Topics[0].TopicID))
	}
	return err
}
