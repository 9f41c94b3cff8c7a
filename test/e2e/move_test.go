package e2e

import (
	"cmp"
	"context"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"driftlog/internal/localcluster"
)

func TestPartitionsMoveToNewNodesUnderLoad(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	traffic := startLoad(ctx, createTopic(ctx, t, cluster.Brokers(), "payments", 128), cluster.Brokers())
	traffic.waitForProgress(ctx)
	_, err := cluster.AddNodes(ctx, 1)
	must(t, err)

	waitForLeaders(ctx, t, cluster.Brokers(), "payments", 2)
	traffic.waitForProgress(ctx)
	cluster.KillNodes()
	traffic.stop()
	replaceNodes(ctx, t, cluster, 2)
	traffic.audit(ctx, cluster.Brokers())
}

// waitForLeaders returns once a topic is spread over so many owners.
func waitForLeaders(ctx context.Context, t *testing.T, brokers []string, topic string, count int) {
	t.Helper()
	client := admin(t, brokers)
	eventually(ctx, t, func() error {
		topics, err := client.ListTopics(ctx, topic)
		leaders := map[int32]bool{}
		for _, p := range topics[topic].Partitions {
			leaders[p.Leader] = true
		}
		if err != nil || len(leaders) < count || leaders[-1] {
			return fmt.Errorf("the leaders are %v: %v", leaders, err)
		}
		// A leader may be a node that only serves readers. Only an owner deletes, even nothing.
		nothing := kadm.Offsets{}
		topics.EachPartition(func(p kadm.PartitionDetail) { nothing.AddOffset(topic, p.Partition, 0, -1) })
		deleted, err := client.DeleteRecords(ctx, nothing)
		return cmp.Or(err, deleted.Error())
	})
}
