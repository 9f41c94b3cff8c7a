package e2e

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/localcluster"
)

// The members in chaos runs dial through bench.Patient. This one has franz-go's own dialer.
func TestAPlainMemberOutlivesItsCoordinatorWithoutARebalance(t *testing.T) {
	const group, partitions, events = "ledger", 6, 60
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 3, InMemory: true})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", partitions)
	var assignments atomic.Int32
	member := connect(t, cluster.Brokers(), kgo.ConsumerGroup(group), kgo.ConsumeTopics(payments.name),
		kgo.HeartbeatInterval(500*time.Millisecond),
		kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) { assignments.Add(1) }))
	readMore := func() {
		payments.produce(ctx, cluster.Brokers(), events)
		for read := 0; read < events; {
			read += len(receive(ctx, t, member))
		}
		must(t, member.CommitUncommittedOffsets(ctx))
	}

	readMore()
	coordinator := admin(t, cluster.Brokers()).FindGroupCoordinators(ctx, group)[group]
	must(t, coordinator.Err)
	for _, node := range cluster.Running() {
		if node.KafkaAddr == net.JoinHostPort(coordinator.Host, strconv.Itoa(int(coordinator.Port))) {
			node.Kill()
		}
	}
	readMore()
	if len(cluster.Running()) != 2 || assignments.Load() != 1 {
		t.Errorf("%d nodes are left, and the member was assigned its partitions %d times", len(cluster.Running()), assignments.Load())
	}
}
