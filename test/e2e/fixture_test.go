//go:build fixture

package e2e

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
)

// The bucket is left by a crash, with each partition's events in packs, some of another lane, and in segments.
// It has spills, checkpoints with a series of parts, a record of security, a named deletion and a member's deadline.
func TestWriteFixture(t *testing.T) {
	ctx, dir := begin(t), t.TempDir()
	must(t, exec.CommandContext(ctx, binary, "user", "set", fixtureUser, "--store", "file://"+dir).Run())
	must(t, exec.CommandContext(ctx, binary, "security", "set", "--logins=password", "--super-users", fixtureUser, "--store", "file://"+dir).Run())
	must(t, exec.CommandContext(ctx, binary, "security", "off", "--store", "file://"+dir).Run())
	cluster := startCluster(ctx, t, localcluster.Config{StoreURL: "file://" + dir, Node: aLaneEach.Options})
	first, err := cluster.NewNode()
	must(t, err)
	first.Flags = append(first.Flags, quickToSpill.Node.Flags...)
	must(t, first.Restart(ctx))
	forever := map[string]*string{"retention.ms": new("-1")}
	_, err = admin(t, cluster.Brokers()).CreateTopics(ctx, fixturePartitions, 1, forever, fixtureTopic, "crowd", "deleted")
	must(t, err)
	_, err = admin(t, cluster.Brokers()).DeleteTopic(ctx, "deleted")
	must(t, err)
	payments := &topic{t: t, name: fixtureTopic, partitions: fixturePartitions}
	produceFixtureEvents(ctx, payments, cluster, 0)
	client, commit := admin(t, cluster.Brokers()), int64(0)
	eventually(ctx, t, func() error {
		commit++
		commitAll(ctx, t, client, fixtureGroup, payments, commit) // which keeps the lane's clock going
		if page, err := get(ctx, "http://"+first.HTTPAddr+"/metrics"); !strings.Contains(page, "\ndriftlog_producer_entries 0\n") {
			return fmt.Errorf("not every producer is spilled: %v", err)
		}
		return nil
	})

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
	addCrowd(ctx, t, cluster, dir)
	leaveSilentMember(ctx, t, cluster)
	produceFixtureEvents(ctx, payments, cluster, 2)
	commitAll(ctx, t, admin(t, cluster.Brokers()), fixtureGroup, payments, fixtureCommit)
	cluster.KillNodes()
	wantSoundBucket(ctx, t, "file://"+dir, fixtureEvents(format.Newest))

	if spills, _ := filepath.Glob(filepath.Join(dir, format.SpillsPrefix, "*", "*", "*")); len(spills) < fixturePartitions {
		t.Fatalf("only %d spills are left", len(spills))
	}
	// Heartbeats would send later nodes to whatever has these ports then.
	must(t, os.RemoveAll(filepath.Join(dir, format.HeartbeatsPrefix)))
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	must(t, archive.AddFS(os.DirFS(dir)))
	must(t, archive.Close())
	must(t, os.MkdirAll("testdata", 0o755))
	must(t, os.WriteFile(presentFixture, packed.Bytes(), 0o644))
}

// addCrowd has more producers than a checkpoint's root holds. The last comes once the others are in parts.
func addCrowd(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, dir string) {
	crowd := &topic{t: t, name: "crowd", partitions: fixturePartitions}
	awaitCheckpoint := func(wanted func(*format.Checkpoint) bool) {
		eventually(ctx, t, func() error {
			files, _ := filepath.Glob(filepath.Join(dir, "checkpoints", "*", "*", "*"))
			for _, file := range files {
				object, _ := os.ReadFile(file)
				if c, err := format.DecodeCheckpoint(object); err == nil && wanted(c) {
					return nil
				}
			}
			return errors.New("no checkpoint with such parts yet")
		})
	}
	for range fixtureCrowd - 1 {
		crowd.produce(ctx, cluster.Brokers(), fixturePartitions)
	}
	awaitCheckpoint(func(c *format.Checkpoint) bool { return c.Parts > 0 })
	crowd.produce(ctx, cluster.Brokers(), fixturePartitions)
	awaitCheckpoint(func(c *format.Checkpoint) bool { return c.Parts > 0 && len(c.Earlier) > 0 })
}

// leaveSilentMember joins a group and never syncs, so that the deadline for that is stored.
func leaveSilentMember(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) {
	client, join := connect(t, cluster.Brokers()), kmsg.NewPtrJoinGroupRequest()
	join.Group, join.InstanceID, join.ProtocolType = "silent", new("one"), "consumer"
	join.SessionTimeoutMillis, join.RebalanceTimeoutMillis = 45_000, 45_000
	join.Protocols = []kmsg.JoinGroupRequestProtocol{{Name: "range"}}
	joined, err := join.RequestWith(ctx, client)
	must(t, err)
	must(t, kerr.ErrorForCode(joined.ErrorCode))
	time.Sleep(2 * time.Second) // deadlines are stored once a second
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
