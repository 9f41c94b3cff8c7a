package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
)

// A copy of a running cluster has each lane as of another moment. Here one lane is from before a transaction, and the rest from after.
func TestVerifyFailsACopyThatHasHalfOfATransaction(t *testing.T) {
	for _, lane := range []string{"00000", "00001"} {
		t.Run(lane, func(t *testing.T) { tearATransaction(t, lane) })
	}
}

func tearATransaction(t *testing.T, lane string) {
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
	comesToSay(ctx, t, func() string { // they are written in the background
		dependents, _ := filepath.Glob(filepath.Join(bucket, format.DependentsPrefix, "*"))
		return strconv.Itoa(len(dependents))
	}, "2")
	cluster.KillNodes()

	whole := t.TempDir()
	must(t, os.CopyFS(whole, os.DirFS(bucket)))
	takeLaneFrom := func(copied string) {
		must(t, os.RemoveAll(filepath.Join(bucket, format.MilestonesPrefix))) // which may be older than any lane
		for _, kind := range []string{"epochs", "segments", "checkpoints", "checkpoint-parts", "packs"} {
			must(t, os.RemoveAll(filepath.Join(bucket, kind, lane)))
			if err := os.Rename(filepath.Join(copied, kind, lane), filepath.Join(bucket, kind, lane)); !os.IsNotExist(err) {
				must(t, err)
			}
		}
	}
	takeLaneFrom(earlier)
	report, err := runVerify(ctx, t, cluster.StoreURL)
	if err == nil || !strings.Contains(report.Problems[0].Key, "/"+lane+"/") {
		t.Fatalf("verify finds %+v", report)
	}

	node, err := cluster.NewNode()
	must(t, err)
	must(t, node.Start())
	client := admin(t, []string{node.KafkaAddr})
	wantNoShortPartition := func() string {
		briefly, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		ends, _ := client.ListEndOffsets(briefly, "payments")
		for _, end := range ends["payments"] {
			if end.Err == nil && end.Offset != 3 { // one event from before, and then the transaction's event and its marker
				t.Fatalf("partition %d is said to end at %d", end.Partition, end.Offset)
			}
		}
		return wholeLog(node)
	}
	comesToSay(ctx, t, wantNoShortPartition, report.Problems[0].Key)
	wantNoShortPartition()
	cluster.KillNodes()

	takeLaneFrom(whole)
	if report, err := runVerify(ctx, t, cluster.StoreURL); err != nil || report.Events != 3*partitions {
		t.Errorf("with all of the lane, verify finds %+v", report)
	}
}
