package e2e

import (
	"os"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
)

func TestARestoredClusterGivesNoTransactionalProducerTheEpochOfOneFromAfterTheCopy(t *testing.T) {
	ctx, original, copied := begin(t), t.TempDir(), t.TempDir()
	startProducer := func(bucket string) [2]int64 {
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: "file://" + bucket})
		defer cluster.KillNodes()
		id, epoch, err := connect(t, cluster.Brokers(), kgo.TransactionalID("till")).ProducerID(ctx)
		must(t, err)
		return [2]int64{id, int64(epoch)}
	}
	startProducer(original)
	must(t, os.CopyFS(copied, os.DirFS(original)))
	if zombie := startProducer(original); startProducer(copied) == zombie {
		t.Errorf("both producers have the id and epoch %v", zombie)
	}
}
