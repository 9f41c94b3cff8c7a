//go:build fixture

package e2e

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/format"
	"driftlog/internal/localcluster"
)

// The bucket is left by a crash, with each partition's events in packs, some of another lane, and in segments.
func TestWriteFixture(t *testing.T) {
	ctx, dir := begin(t), t.TempDir()
	must(t, exec.CommandContext(ctx, binary, "user", "set", fixtureUser, "--store", "file://"+dir).Run())
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: "file://" + dir})
	forever := map[string]*string{"retention.ms": new("-1")}
	_, err := admin(t, cluster.Brokers()).CreateTopic(ctx, fixturePartitions, 1, forever, fixtureTopic)
	must(t, err)
	payments := &topic{t: t, name: fixtureTopic, partitions: fixturePartitions}
	produceFixtureEvents(ctx, payments, cluster, 0)

	replaceNodes(ctx, t, cluster, 1) // which seals, and packs what it inherits
	produceFixtureEvents(ctx, payments, cluster, 1)
	owner := cluster.Running()[0]
	_, err = cluster.AddNodes(ctx, 1)
	must(t, err)
	eventually(ctx, t, func() error {
		checkpoints, _ := filepath.Glob(filepath.Join(dir, format.CheckpointsPrefix(1), "*", "*"))
		if log := owner.LogTail(); !strings.Contains(log, "partitions released") || len(checkpoints) < 2 {
			return fmt.Errorf("no move and checkpoints yet:\n%s", log)
		}
		return nil
	})
	produceFixtureEvents(ctx, payments, cluster, 2)
	commitAll(ctx, t, admin(t, cluster.Brokers()), fixtureGroup, payments, fixtureCommit)
	cluster.KillNodes()
	wantSoundBucket(ctx, t, "file://"+dir, fixturePartitions*fixtureOffsets)

	// Heartbeats would send later nodes to whatever has these ports then.
	must(t, os.RemoveAll(filepath.Join(dir, format.MembersPrefix)))
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	must(t, archive.AddFS(os.DirFS(dir)))
	must(t, archive.Close())
	must(t, os.MkdirAll("testdata", 0o755))
	must(t, os.WriteFile(presentFixture, packed.Bytes(), 0o644))
}

func produceFixtureEvents(ctx context.Context, payments *topic, cluster *localcluster.Cluster, offset int64) {
	producer := payments.producer(cluster.Brokers())
	defer producer.Close()
	var events []*kgo.Record
	for partition := range payments.partitions {
		events = append(events, fixtureEvent(partition, offset))
	}
	must(payments.t, producer.ProduceSync(ctx, events...).FirstErr())
}
