package e2e

import (
	"testing"

	"driftlog/internal/localcluster"
)

func TestPartitionsMoveToNewNodesUnderLoad(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true, Node: aLaneEach.Options})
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
