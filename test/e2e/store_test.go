package e2e

import (
	"bytes"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

func TestAStartThatIsStuckSaysWhatItWaitsFor(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{InMemory: true})
	must(t, cluster.Admin.SetFaults(ctx, localstore.Everyone, localstore.Faults{KeyContains: format.CatalogKey(0), ErrorBeforeShare: 1}))
	node, err := cluster.NewNode()
	must(t, err)
	must(t, node.Start())
	readyz := func() string { return page(ctx, node, "/readyz") }
	comesToSay(ctx, t, readyz, "waiting for the catalog")
	comesToSay(ctx, t, readyz, "get "+format.CatalogKey(0))
	comesToSay(ctx, t, func() string { return page(ctx, node, "/metrics") }, `driftlog_not_serving_seconds{reason="starting"}`)
	comesToSay(ctx, t, node.LogTail, "InternalError")
	must(t, cluster.Admin.Heal(ctx))
	must(t, node.WaitReady(ctx))
}

func TestEventsThatAreDamagedOnTheirWayToTheStoreAreNotAcknowledged(t *testing.T) {
	ctx := begin(t)
	damaging := localcluster.Options{Flags: []string{"--damaged-body-share", "0.3"}}
	cluster := startCluster(ctx, t, localcluster.Config{InMemory: true, Nodes: 1, Store: damaging})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	producer := payments.producer(cluster.Brokers(), kgo.ProducerBatchCompression(kgo.NoCompression()))
	const events = 40
	value := bytes.Repeat([]byte("pay "), 1000)
	for range events {
		must(t, producer.ProduceSync(ctx, kgo.SliceRecord(value)).FirstErr())
	}
	replaceNodes(ctx, t, cluster, 1)
	consumer := connect(t, cluster.Brokers(), kgo.ConsumeTopics(payments.name))
	for read := 0; read < events; must(t, ctx.Err()) {
		for _, event := range consumer.PollFetches(ctx).Records() {
			if read++; !bytes.Equal(event.Value, value) {
				t.Fatalf("offset %d is not what was sent", event.Offset)
			}
		}
	}
}
