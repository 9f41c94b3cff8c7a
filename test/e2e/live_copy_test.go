package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
	"driftlog/test/known"
)

// A copy of a running cluster has each lane as of another moment. Here the second lane is from before a transaction, and the rest from after.
func TestVerifyFailsACopyThatHasHalfOfATransaction(t *testing.T) {
	const partitions = 4
	ctx, bucket, earlier := begin(t), t.TempDir(), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, StoreURL: "file://" + bucket, Node: aLaneEach.Options})
	createTopic(ctx, t, cluster.Brokers(), "payments", partitions).produce(ctx, cluster.Brokers(), partitions)
	cluster.KillNodes()
	must(t, os.CopyFS(earlier, os.DirFS(bucket)))

	replaceNodes(ctx, t, cluster, 2)
	till := connect(t, cluster.Brokers(), kgo.TransactionalID("till"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	must(t, till.BeginTransaction())
	for partition := range int32(partitions) {
		must(t, till.ProduceSync(ctx, &kgo.Record{Topic: "payments", Partition: partition}).FirstErr())
	}
	must(t, till.EndTransaction(ctx, kgo.TryCommit))
	cluster.KillNodes()

	for _, folder := range []string{"opened", "epochs/00001", "segments/00001", "checkpoints/00001", "checkpoint-parts/00001", "packs/00001"} {
		must(t, os.RemoveAll(filepath.Join(bucket, folder)))
		if err := os.Rename(filepath.Join(earlier, folder), filepath.Join(bucket, folder)); !os.IsNotExist(err) {
			must(t, err)
		}
	}
	// A partition has one event from before, and then the transaction's event and its marker.
	if report, err := runVerify(ctx, t, cluster.StoreURL); err == nil && report.Events > partitions && report.Events < 3*partitions {
		known.Shows(t, "live-copy", "verify passes a bucket with %d of a transaction's %d events", (report.Events-partitions)/2, partitions)
	}
}
