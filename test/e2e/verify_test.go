package e2e

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localcluster"
)

// Each new owner packs and collects within seconds, so replacing nodes has the bucket change in every way.
func TestVerifyPassesARunningClusterUntilAPackIsLost(t *testing.T) {
	ctx, storeURL := begin(t), "file://"+t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: storeURL, Node: aLaneEach.Options})
	bucket, err := driver.Open(ctx, storeURL, driver.OpenOptions{})
	must(t, err)
	createTopic(ctx, t, cluster.Brokers(), "ledger", 1).produce(ctx, cluster.Brokers(), 100)
	leaveOnlyPacks(ctx, t, cluster, bucket)
	packs, err := bucket.List(ctx, "packs/", "", 1)
	must(t, err)

	_, err = admin(t, cluster.Brokers()).CreateTopic(ctx, 128, 3, map[string]*string{"retention.bytes": new("0")}, "payments")
	must(t, err)
	traffic := startLoad(ctx, &topic{t: t, name: "payments", partitions: 128}, cluster.Brokers())
	auditing, stop := context.WithCancel(ctx)
	audits := make(chan int)
	go func() {
		count := 0
		for ; auditing.Err() == nil && !t.Failed(); count++ {
			if said, err := exec.CommandContext(ctx, binary, "verify", "--store", storeURL).Output(); err != nil {
				t.Errorf("%v: %s", err, said)
			}
		}
		audits <- count
	}()
	finish := sync.OnceFunc(func() { stop(); t.Log(<-audits, "audits") })
	defer finish()

	oldest := cluster.Running()[0]
	_, err = cluster.AddNodes(ctx, 2)
	must(t, err)
	waitForLeaders(ctx, t, cluster.Brokers(), "payments", 2)
	traffic.waitForProgress(ctx)
	oldest.Kill()
	traffic.waitForProgress(ctx)
	eventually(ctx, t, func() error {
		for _, node := range cluster.Running() {
			if metrics, _ := get(ctx, "http://"+node.HTTPAddr+"/metrics"); hasCollected.MatchString(metrics) && hasBuried.MatchString(metrics) {
				return nil
			}
		}
		return errors.New("the new owners have collected next to nothing, or deleted no pack")
	})
	client := admin(t, cluster.Brokers())
	eventually(ctx, t, func() error {
		starts, err := client.ListStartOffsets(ctx, "payments")
		for _, start := range starts["payments"] {
			if start.Offset > 0 {
				return nil
			}
		}
		return errors.Join(err, errors.New("nothing has expired"))
	})
	finish()

	must(t, bucket.Delete(ctx, []string{packs[0].Key}))
	report, err := runVerify(ctx, t, storeURL)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 || len(report.Problems) != 1 || report.Problems[0].Key != packs[0].Key {
		t.Fatalf("without %s: %+v, %v", packs[0].Key, report, err)
	}
}

var (
	hasCollected = regexp.MustCompile(`chore_deleted_objects_total{chore="collect"} [1-9][0-9]`)
	hasBuried    = regexp.MustCompile(`chore_deleted_objects_total{chore="bury"} [1-9]`)
)

func TestUnusedNamesAreFreeWhileALaneIsDamagedForGood(t *testing.T) {
	const deletions, unused = 1000, 100
	ctx, storeURL := begin(t), "file://"+t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, StoreURL: storeURL, Node: aLaneEach.Options})
	bucket, err := driver.Open(ctx, storeURL, driver.OpenOptions{})
	must(t, err)
	names := func(prefix string, count int) (names []string) {
		for i := range count {
			names = append(names, fmt.Sprint(prefix, i))
		}
		return names
	}
	client := admin(t, cluster.Brokers())
	created, err := client.CreateTopics(ctx, 1, 1, nil, names("old-", deletions)...)
	must(t, errors.Join(err, created.Error()))
	var checkpoints []store.Object
	eventually(ctx, t, func() (err error) {
		if checkpoints, err = bucket.List(ctx, format.CheckpointsPrefix(1), "", 1); len(checkpoints) == 0 {
			return errors.New("the second lane has no checkpoint")
		}
		return err
	})

	cluster.KillNodes()
	checkpoints, err = bucket.List(ctx, format.CheckpointsPrefix(1), "", store.MaxListKeys)
	must(t, err)
	for _, checkpoint := range checkpoints {
		must(t, bucket.Put(ctx, checkpoint.Key, [][]byte{[]byte("rot")}))
	}
	replaceNodes(ctx, t, cluster, 2)
	// Only now, since a name is rightly free if the nodes learn that the lane has committed its deletion.
	deleter := admin(t, cluster.Brokers())
	deleter.SetTimeoutMillis(int32(patience.Milliseconds()))
	deleted, err := deleter.DeleteTopics(ctx, names("old-", deletions)...)
	must(t, errors.Join(err, deleted.Error()))
	client = admin(t, cluster.Brokers())
	created, err = client.CreateTopics(ctx, 1, 1, nil, append(names("new-", unused), "old-7")...)
	must(t, err)
	for name, topic := range created {
		if used := strings.HasPrefix(name, "old-"); used != (topic.Err != nil) {
			t.Errorf("creating %s gave %v", name, topic.Err)
		}
	}
}
