package e2e

import (
	"testing"

	"driftlog/internal/localcluster"
)

func TestForwardedAppendsKeepTheirOrderWhenAnOwnerDies(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true})
	gateway, err := cluster.FreeAddress()
	must(t, err)
	node, err := cluster.NewNode()
	must(t, err)
	node.Flags = []string{"--forward-listen", gateway}
	must(t, localcluster.StartNodes(ctx, node))
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 16)
	p := payments.producer([]string{gateway})
	for i := range 20_000 {
		if p.send(ctx); i == 10_000 {
			must(t, p.Flush(ctx))
		} else if i == 15_000 {
			cluster.Nodes()[0].Kill()
		}
	}
	must(t, p.Flush(ctx))
	if held := payments.audit(ctx, cluster.Brokers()); held != 20_000 {
		t.Fatalf("the topic holds %d events", held)
	}
}
