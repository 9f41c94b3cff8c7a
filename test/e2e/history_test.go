package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
	"driftlog/internal/tools/verify"
)

func TestPacksAreServedTrimmedAndAudited(t *testing.T) {
	ctx, storeURL := begin(t), "file://"+t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: storeURL})
	bucket, err := driver.Open(ctx, storeURL, driver.OpenOptions{})
	must(t, err)
	tp := createTopic(ctx, t, cluster.Brokers(), "history", 2)
	tp.produce(ctx, cluster.Brokers(), 200)

	leaveOnlyPacks(ctx, t, cluster, bucket)
	tp.audit(ctx, cluster.Brokers())

	var before kadm.Offsets
	before.AddOffset(tp.name, 0, 40, -1)
	before.AddOffset(tp.name, 1, 101, -1)
	deleted, err := admin(t, cluster.Brokers()).DeleteRecords(ctx, before)
	must(t, err)
	if got := deleted[tp.name]; got[0].LowWatermark != 40 || !errors.Is(got[1].Err, kerr.OffsetOutOfRange) {
		t.Fatalf("DeleteRecords gave %+v", got)
	}

	cluster.KillNodes()
	if report, err := runVerify(ctx, t, storeURL); err != nil || report.Events != 160 {
		t.Fatalf("%+v, %v", report, err)
	}
	packs, err := bucket.List(ctx, "packs/", "", 1)
	must(t, err)
	must(t, bucket.Delete(ctx, []string{packs[0].Key}))
	report, err := runVerify(ctx, t, storeURL)
	want := []verify.Offsets{{Topic: tp.name, Partition: 0, First: 40, Last: 99}, {Topic: tp.name, Partition: 1, First: 0, Last: 99}}
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 || !slices.Equal(report.Problems[0].Lost, want) {
		t.Fatalf("%+v, %v", report, err)
	}
}

// Chores list too, at times of their own. So the first, cold reads are made while no such listing
// can be answered, and the store's counters are then compared around others.
func TestNoSegmentOrPackIsListedToServeAClient(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	tp := createTopic(ctx, t, cluster.Brokers(), "history", 8)
	listings := func(prefix string) (count int64) {
		stats, err := cluster.Admin.Stats(ctx)
		must(t, err)
		for listed, n := range stats.Listings {
			if strings.Contains(listed, prefix) {
				count += n
			}
		}
		return count
	}
	serve := func() {
		tp.audit(ctx, cluster.Brokers())
		found, err := admin(t, cluster.Brokers()).ListOffsetsAfterMilli(ctx, 1, tp.name)
		must(t, errors.Join(err, found.Error()))
	}
	tp.produce(ctx, cluster.Brokers(), 200)
	replaceNodes(ctx, t, cluster, 1)
	eventually(ctx, t, func() error { return hasPacked(ctx, cluster.Running()[0]) })
	tp.produce(ctx, cluster.Brokers(), 200)

	cluster.KillNodes()
	node, err := cluster.NewNode()
	must(t, err)
	for client, prefix := range map[string]string{localstore.Everyone: "packs/", node.Name: "segments/"} {
		must(t, cluster.Admin.SetFaults(ctx, client, localstore.Faults{Outage: "hang", Kinds: []localstore.Kind{localstore.List}, KeyContains: prefix}))
	}
	must(t, localcluster.StartNodes(ctx, node))
	serve()
	must(t, cluster.Admin.Heal(ctx))
	eventually(ctx, t, func() error {
		before := listings("packs/") + listings("segments/")
		if serve(); listings("packs/")+listings("segments/") > before {
			return errors.New("serving a client lists objects")
		}
		return nil
	})
}

func hasPacked(ctx context.Context, node *localcluster.Node) error {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTPAddr+"/metrics", nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if err == nil && bytes.Contains(metrics, []byte("\ndriftlog_packs_total 0\n")) {
		return errors.New("nothing is packed yet")
	}
	return err
}

// leaveOnlyPacks ends with one node, which has none of the events in memory.
func leaveOnlyPacks(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, bucket store.Bucket) {
	t.Helper()
	// A new owner packs what it inherits, and then collects the first epoch's segments.
	replaceNodes(ctx, t, cluster, 1)
	eventually(ctx, t, func() error {
		if slots, _ := bucket.List(ctx, "segments/00000/0000000000/", "", 2); len(slots) > 1 {
			return errors.New("more than the closing seal is left")
		}
		return nil
	})
	replaceNodes(ctx, t, cluster, 1)
}

func runVerify(ctx context.Context, t *testing.T, storeURL string) (report verify.Report, err error) {
	said, err := exec.CommandContext(ctx, binary, "verify", "--json", "--store", storeURL).Output()
	must(t, json.Unmarshal(said, &report))
	return report, err
}
