package e2e

import (
	"crypto/rand"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

// Its segments land, so the node acknowledges until its memory is full of what it cannot pack.
func TestALaneLeavesANodeWhosePacksNeverLand(t *testing.T) {
	const memoryBytes, eventBytes = 128 << 20, 500_000
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true, Node: localcluster.Options{Flags: []string{"--memory=128MiB"}}})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	must(t, cluster.Admin.SetFaults(ctx, cluster.Running()[0].Name, localstore.Faults{BodyOver: 4 << 20, ErrorBeforeShare: 1}))
	_, err := cluster.AddNodes(ctx, 1)
	must(t, err)
	producer, value := payments.producer(cluster.Brokers()), make([]byte, eventBytes)
	rand.Read(value)
	for range memoryBytes / eventBytes {
		must(t, producer.ProduceSync(ctx, kgo.SliceRecord(value)).FirstErr())
	}
}
