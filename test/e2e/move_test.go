package e2e

import (
	"fmt"
	"testing"

	"driftlog/internal/localcluster"
)

func TestPartitionsMoveToNewNodesUnderLoad(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	traffic := startLoad(ctx, createTopic(ctx, t, cluster.Brokers(), "payments", 128), cluster.Brokers())
	traffic.waitForProgress(ctx)
	_, err := cluster.AddNodes(ctx, 1)
	must(t, err)

	client := admin(t, cluster.Brokers())
	eventually(ctx, t, func() error {
		topics, err := client.ListTopics(ctx, "payments")
		leaders := map[int32]bool{}
		for _, p := range topics["payments"].Partitions {
			leaders[p.Leader] = true
		}
		if err != nil || len(leaders) < 2 || leaders[-1] {
			return fmt.Errorf("the leaders are %v: %v", leaders, err)
		}
		return nil
	})
	traffic.waitForProgress(ctx)
	cluster.KillNodes()
	traffic.stop()
	replaceNodes(ctx, t, cluster, 2)
	traffic.audit(ctx, cluster.Brokers())
}
