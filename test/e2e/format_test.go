package e2e

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
)

// What every fixture holds. "make fixture" writes one for the present format.
const (
	fixtureTopic, fixtureGroup, fixtureUser = "payments", "ledger", "auditor"
	fixturePartitions, fixtureOffsets       = 128, 3
	fixtureCommit                           = 2
	// From format 2 on, so many producers have each put an event into each partition of another topic.
	fixtureCrowd = 24
)

var presentFixture = fmt.Sprintf("testdata/format-%d.zip", format.Newest)

func fixtureEvents(v format.Version) int64 {
	switch v {
	case 1:
		return fixturePartitions * fixtureOffsets
	case 2:
		return fixturePartitions * (fixtureOffsets + fixtureCrowd)
	case 3:
		return fixtureEvents(2) + fixtureSmallTopicsOffsets
	}
	return fixtureEvents(3) + fixtureMergedEvents
}

func fixtureEvent(partition int32, offset int64) *kgo.Record {
	return &kgo.Record{
		Partition: partition, Offset: offset, Timestamp: time.UnixMilli(1_800_000_000_000 + offset),
		Key: fmt.Append(nil, partition), Value: fmt.Append(nil, "payment ", offset),
	}
}

// unpack returns a directory that holds a copy of the fixture's bucket.
func unpack(t *testing.T, fixture string) string {
	archive, err := zip.OpenReader(fixture)
	must(t, err)
	defer archive.Close()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, archive))
	return dir
}

func TestBucketsOfEveryFormatSoFarAreReadAndCarriedOn(t *testing.T) {
	// Later builds of format 2 added objects and fields to it. Each of these fixtures is what that commit's "make fixture" wrote.
	fixtures := map[string]int{"2-7108f58": 2, "2-5b3c11be": 2, "2-5d572859": 2}
	for version := 1; version <= int(format.Newest); version++ {
		fixtures[fmt.Sprint(version)] = version
	}
	for name, version := range fixtures {
		t.Run(name, func(t *testing.T) {
			ctx, storeURL := begin(t), "file://"+unpack(t, "testdata/format-"+name+".zip")
			wantSoundBucket(ctx, t, storeURL, fixtureEvents(format.Version(version)))
			if users, err := exec.CommandContext(ctx, binary, "user", "list", "--store", storeURL).Output(); !strings.Contains(string(users), fixtureUser) {
				t.Errorf("the users are %q, %v", users, err)
			}
			said, err := exec.CommandContext(ctx, binary, "upgrade", "--no-security", "--json", "--store", storeURL).CombinedOutput()
			if want := fmt.Sprintf(`"raised":%t`, version < int(format.Newest)); err != nil || !strings.Contains(string(said), want) {
				t.Errorf("upgrade says %s, %v", said, err)
			}
			if _, err := os.Stat(filepath.Join(strings.TrimPrefix(storeURL, "file://"), format.PartsGuardKey(0))); version == int(format.Oldest) && err != nil {
				t.Errorf("the raise has not guarded the checkpoints' parts: %v", err)
			}
			cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: storeURL})
			payments := &topic{t: t, name: fixtureTopic, partitions: fixturePartitions}
			for i := range int64(fixturePartitions * fixtureOffsets) {
				payments.acknowledge(fixtureEvent(int32(i%fixturePartitions), i/fixturePartitions))
			}
			// First: in a minute the groups may be found to have expired.
			wantFixtureCommit(ctx, t, cluster, fixtureGroup, fixtureTopic, fixturePartitions-1, fixtureCommit)
			added := int64(2 * fixturePartitions)
			if version >= 3 {
				added += finishFixtureWork(ctx, t, cluster)
			}
			payments.ends(ctx, cluster.Brokers()) // once there are owners, the console reads a pack at its first try
			page, err := get(ctx, "http://"+cluster.Nodes()[0].HTTPAddr+"/api/events?topic=payments&partition=0&offset=0")
			if strings.Count(page, `"Offset"`) != fixtureOffsets {
				t.Errorf("the console shows %s, %v", page, err)
			}
			payments.produce(ctx, cluster.Brokers(), fixturePartitions)
			payments.audit(ctx, cluster.Brokers())
			replaceNodes(ctx, t, cluster, 1)
			payments.produce(ctx, cluster.Brokers(), fixturePartitions)
			payments.audit(ctx, cluster.Brokers())
			cluster.KillNodes()
			wantSoundBucket(ctx, t, storeURL, fixtureEvents(format.Version(version))+added)
		})
	}
}

func wantFixtureCommit(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, group, topic string, partition int32, want int64) {
	client := admin(t, cluster.Brokers())
	var commits kadm.OffsetResponses
	eventually(ctx, t, func() (err error) { // until the lanes have an owner
		commits, err = client.FetchOffsets(ctx, group)
		return err
	})
	if commit, _ := commits.Lookup(topic, partition); commit.At != want {
		t.Errorf("the commit of %s is %+v", group, commit)
	}
}

func wantSoundBucket(ctx context.Context, t *testing.T, storeURL string, events int64) {
	t.Helper()
	if report, err := runVerify(ctx, t, storeURL); err != nil || report.Events != events {
		t.Fatalf("verify found %+v, %v; if a format that was never released has changed, run \"make fixture\"", report, err)
	}
}

func TestANodeRefusesANewerFormatAndSaysToUpgrade(t *testing.T) {
	const advice = "written in a newer format: upgrade this node"
	for _, prefix := range []string{format.ClusterKey, format.CatalogPrefix} {
		t.Run(prefix, func(t *testing.T) {
			ctx, bucket := begin(t), unpack(t, presentFixture)
			if markAsNewer(t, filepath.Join(bucket, prefix)); prefix == format.CatalogPrefix {
				markAsNewer(t, filepath.Join(bucket, format.CatalogCopiesPrefix)) // a build writes each slot twice, and the copy decides
			}
			wantOneLineAndExit1(t, exec.CommandContext(ctx, binary, "node", "--store=file://"+bucket, "--listen=127.0.0.1:0"), advice)
		})
	}
	// A node that runs already carries on with what it can read, and leaves that lane alone.
	for _, prefix := range []string{format.CheckpointsPrefix(0), format.SlotsPrefix(0)} {
		t.Run(prefix, func(t *testing.T) {
			ctx, bucket := begin(t), unpack(t, presentFixture)
			markAsNewer(t, filepath.Join(bucket, prefix))
			older := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: "file://" + bucket}).Nodes()[0]
			eventually(ctx, t, func() error {
				if log := older.LogTail(); !strings.Contains(log, advice) || !strings.Contains(log, prefix) {
					return fmt.Errorf("the log has no advice about %s", prefix)
				}
				return nil
			})
			if strings.Contains(older.LogTail(), `"lane taken" lane=0`) {
				t.Error("the node took a lane that it cannot read")
			}
		})
	}
}

func TestARunningNodeStopsServingOnceTheWriteVersionIsAboveItsBuild(t *testing.T) {
	ctx, bucket := begin(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: "file://" + bucket})
	createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	node := cluster.Nodes()[0]
	node.Pause()
	slots, err := filepath.Glob(filepath.Join(bucket, format.CatalogPrefix, "0*.*"))
	must(t, err)
	_, mark := format.CutMark(slots[0])
	raise := &format.CatalogSlot{Slot: int64(len(slots)), Lanes: 1, Changes: []format.CatalogChange{{Action: format.RaiseVersion, Version: format.Newest + 1}}}
	must(t, os.WriteFile(filepath.Join(bucket, mark.Stored(format.CatalogKey(raise.Slot))), raise.Encode(), 0o644))
	node.Resume()
	eventually(ctx, t, func() error {
		if _, refused := net.Dial("tcp", node.KafkaAddr); refused == nil || node.Ready(ctx) || !strings.Contains(node.LogTail(), "restart it with a newer build") {
			return errors.New("the node serves on, or does not say why not")
		}
		return nil
	})
}

// markAsNewer raises the version in the envelope of each object at or below a path.
func markAsNewer(t *testing.T, root string) {
	must(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		object, err := os.ReadFile(path)
		must(t, err)
		_, headBytes, err := format.Peek(object)
		must(t, err)
		object[4] = byte(format.Newest) + 1
		(&format.Encoder{Buf: object[:headBytes]}).Object() // mends the checksum
		return os.WriteFile(path, object, 0o644)
	}))
}
