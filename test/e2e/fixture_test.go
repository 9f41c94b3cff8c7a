//go:build fixture

package e2e

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localcluster"
)

// The bucket is left by a crash, with each partition's events in packs, some of another lane, and in segments.
// It has spills, checkpoints with a series of parts, a record of security, a named deletion and a member's deadline.
// What it has from format 3 on is written by administer and leaveWorkUnfinished, and read back in format_3_test.go. Its merged batches are in format_4_test.go.
func TestWriteFixture(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience) // it waits for several checkpoints in turn
	t.Cleanup(cancel)
	dir := t.TempDir()
	administer(ctx, t, dir)
	cluster := startCluster(ctx, t, localcluster.Config{StoreURL: "file://" + dir, Node: aLaneEach.Options})
	first, err := cluster.NewNode()
	must(t, err)
	first.Flags = append(first.Flags, quickToSpill.Node.Flags...)
	must(t, first.Restart(ctx))
	forever := map[string]*string{"retention.ms": new("-1")}
	_, err = admin(t, cluster.Brokers()).CreateTopics(ctx, fixturePartitions, 1, forever, fixtureTopic, "crowd", "deleted")
	must(t, err)
	_, err = admin(t, cluster.Brokers()).CreateTopic(ctx, 1, 1, forever, fixtureMergedTopic)
	must(t, err)
	produceToBeMerged(ctx, t, cluster, 0)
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
	_, err = admin(t, cluster.Brokers()).DeleteTopic(ctx, "deleted") // late, so that a segment with a placement is left
	must(t, err)
	leaveWorkUnfinished(ctx, t, cluster)
	leaveSilentMember(ctx, t, cluster)
	produceToBeMerged(ctx, t, cluster, fixtureMergedEvents/2)
	produceFixtureEvents(ctx, payments, cluster, 2)
	commitAll(ctx, t, admin(t, cluster.Brokers()), fixtureGroup, payments, fixtureCommit)
	cluster.KillNodes()
	wantSoundBucket(ctx, t, "file://"+dir, fixtureEvents(format.Newest))

	if spills, _ := filepath.Glob(filepath.Join(dir, format.SpillsPrefix, "*", "*", "*")); len(spills) < fixturePartitions {
		t.Fatalf("only %d spills are left", len(spills))
	}
	wantEveryFieldOfFormat3(t, dir)
	wantEveryFieldOfFormat4(t, dir)
	// Heartbeats would send later nodes to whatever has these ports then.
	must(t, os.RemoveAll(filepath.Join(dir, format.HeartbeatsPrefix)))
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	must(t, archive.AddFS(os.DirFS(dir)))
	must(t, archive.Close())
	must(t, os.MkdirAll("testdata", 0o755))
	must(t, os.WriteFile(presentFixture, packed.Bytes(), 0o644))
}

// administer works as a user who has logged in, and leaves all of that both in the catalog's slots and in a checkpoint of it.
func administer(ctx context.Context, t *testing.T, dir string) {
	user := &fixtureAdmin{t: t, ctx: ctx, dir: dir}
	user.onBucket(fixturePassword, "user set --password-stdin "+fixtureUser)
	user.onBucket("", "security set --logins password,token --super-users "+fixtureUser)
	user.startNode()
	user.run("", "topic create protected trashed restored purged transfers --partitions 1 --config retention.ms=-1")
	user.run("", "topic create balances --partitions 1 --config cleanup.policy=compact --config max.compaction.lag.ms=1000")
	for _, name := range []string{"protected", "trashed", "restored", "purged"} {
		user.run("first\nin "+name+"\n", "produce "+name)
	}
	user.run("ann=1\nbob=2\nann=3\n", "produce balances --key-delimiter =")
	for _, line := range []string{
		"topic trim protected --offset 1",
		"topic alter-config protected --set deletion.protection=true",
		"topic delete restored purged", "topic undelete restored --as renamed", "topic purge purged",
		"acl allow checkout --topic pay --prefixed --operation write", "acl deny checkout --topic protected --operation read",
		"quota set --for-user " + fixtureUser + " max_partitions=5 max_connections=500",
		"quota set --each-user producer_byte_rate=20MB producer_id_rate=1000",
		"quota set --for-user analytics --each-client request_percentage=12.5",
		"quota set --for-client export consumer_byte_rate=1MB",
	} {
		user.run("", line)
	}
	editCatalog(ctx, t, dir)
	eventually(ctx, t, func() error {
		if said := user.run("", "consume balances -e -f %o"); said != "12" {
			return fmt.Errorf("not cleaned yet: %q", said)
		}
		return nil
	})
	rate := 0
	eventually(ctx, t, func() error {
		rate++
		user.run("", fmt.Sprint("quota set --for-client filler consumer_byte_rate=", rate)) // which takes a slot
		if len(decodeAll(t, dir, format.KindCatalogCheckpoint, format.DecodeCatalogCheckpoint)) == 0 {
			return errors.New("the catalog has no checkpoint yet")
		}
		return nil
	})
	user.run("", "quota remove --for-client filler")
	must(t, user.node.Terminate())
	user.onBucket("", "security off")
}

// editCatalog changes the cluster's settings, and deletes a topic. A client could have that kept for a year at most,
// and a fixture has to last.
func editCatalog(ctx context.Context, t *testing.T, dir string) {
	bucket, err := driver.Open(ctx, "file://"+dir, driver.OpenOptions{})
	must(t, err)
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	mark, _, err := roster.ReadMark(ctx, client)
	must(t, err)
	client.UseMark(mark, nil)
	topics := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
	must(t, topics.Refresh(ctx))
	must(t, topics.Change(ctx, func(s *catalog.Snapshot, lanes []format.LaneID) (format.CatalogChange, error) {
		change, err := catalog.Trash(s.TopicByName("trashed").ID, time.Now())(s, lanes)
		change.Stay.UntilMillis = fixtureKeptUntil.UnixMilli()
		return change, err
	}))
	must(t, topics.Change(ctx, catalog.ConfigureCluster(func(overrides map[string]string) {
		maps.Copy(overrides, fixtureSettings)
		overrides[catalog.CompressionType] = "zstd"
	})))
}

// leaveWorkUnfinished leaves a transaction open, after one that committed and one that aborted, and a member in a group of KIP-848.
func leaveWorkUnfinished(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) {
	member := connect(t, cluster.Brokers(), kgo.WithContext(ctx), kgo.ConsumerGroup(fixtureNewGroup), kgo.ConsumeTopics("renamed"), kgo.ServerSideBalancer(), kgo.DisableAutoCommit())
	must(t, member.CommitRecords(ctx, receive(ctx, t, member)[0]))
	w := transferrer(ctx, t, cluster)
	w.transfer("committed")
	w.pend(1)
	w.end(kgo.TryCommit)
	w.transfer("aborted")
	w.end(kgo.TryAbort)
	w.transfer("open")
	w.pend(2)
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
