package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/recovery"
)

func recoverBucket(ctx context.Context, t *testing.T, storeURL string, flags ...string) (report recovery.Report) {
	t.Helper()
	said, err := exec.CommandContext(ctx, binary, append([]string{"recover", "--json", "--store", storeURL}, flags...)...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		t.Fatalf("%v: %s", err, exit.Stderr)
	}
	must(t, errors.Join(err, json.Unmarshal(said, &report)))
	return report
}

// replicate copies the objects that are wanted. Heartbeats never are, which spares the wait for them to change.
func replicate(ctx context.Context, t *testing.T, from, to store.Bucket, wanted func(key string) bool) {
	objects, err := from.List(ctx, "", "", 1<<20)
	must(t, err)
	for _, object := range objects {
		if wanted(object.Key) && !strings.HasPrefix(object.Key, format.HeartbeatsPrefix) {
			if data, err := from.Get(ctx, object.Key, store.Range{}); !errors.Is(err, store.ErrNotFound) {
				must(t, errors.Join(err, to.Put(ctx, object.Key, [][]byte{data})))
			}
		}
	}
}

// wantOnlyAcknowledged reads a topic of one partition to its end, which is a spacer's.
func (tp *topic) wantOnlyAcknowledged(ctx context.Context, brokers []string) {
	tp.t.Helper()
	end, consumer := tp.ends(ctx, brokers)[tp.name][0].Offset, connect(tp.t, brokers, kgo.ConsumeTopics(tp.name), kgo.KeepControlRecords())
	defer consumer.Close()
	var held []*kgo.Record
	for next := int64(0); next < end; {
		for _, event := range receive(ctx, tp.t, consumer) {
			if next = event.Offset + 1; !event.Attrs.IsControl() {
				held = append(held, event)
			}
		}
	}
	acked := slices.SortedFunc(slices.Values(tp.acknowledged()), func(a, b *kgo.Record) int { return int(a.Offset - b.Offset) })
	if len(acked) == 0 || !slices.EqualFunc(held, acked, sameEvent) {
		tp.t.Errorf("%s has %d events, which are not the %d that were acknowledged", tp.name, len(held), len(acked))
	}
}

func TestARecoveredClusterIsAsClosedAsBeforeAndRecordsItsRecovery(t *testing.T) {
	s := startSecured(t, "--sasl", "scram-sha-512")
	bucket := " --store " + s.StoreURL + " --s3-endpoint " + s.StoreEndpoint
	s.asRoot("topic create payments -p 4")
	allowed, other := scram.Auth{User: "checkout", Pass: s.addUser("checkout")}, scram.Auth{User: "eve", Pass: s.addUser("eve")}
	s.asRoot("acl allow checkout --topic payments --operation write")
	for _, node := range s.Running() {
		must(t, errors.Join(node.Terminate(), node.Wait()))
	}
	if said, err := s.try("", "recover --yes --no-security"+bucket); err == nil || !strings.Contains(said, "never opens") {
		t.Fatalf("--no-security gives %v: %s", err, said)
	}
	said, err := s.try("", "recover --yes"+bucket)
	must(t, err)
	s.wantSaid(said, "Clients must log in")
	open := exec.CommandContext(s.ctx, binary, strings.Fields("node --listen 127.0.0.1:0"+bucket)...)
	open.Env = s.Environment("node")
	wantOneLineAndExit1(t, open, "requires authentication")

	_, err = s.AddNodes(s.ctx, 1)
	must(t, err)
	s.comesTo(s.connect(kgo.SASL(allowed.AsSha512Mechanism())), nil)
	s.comesTo(s.connect(kgo.SASL(other.AsSha512Mechanism())), kerr.TopicAuthorizationFailed)
	s.wantSaid(s.asRoot("audit"), "cluster.recover done by=Local:")
}

func TestALaggingCopyBecomesANewClusterThatLateObjectsDoNotChange(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience) // for three clusters, one after another
	t.Cleanup(cancel)
	storeURL, copyURL := "file://"+t.TempDir(), "file://"+t.TempDir()
	bucket, err := driver.Open(ctx, storeURL, driver.OpenOptions{})
	must(t, err)
	lagging, err := driver.Open(ctx, copyURL, driver.OpenOptions{})
	must(t, err)
	old := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: storeURL})
	ledger := createTopic(ctx, t, old.Brokers(), "ledger", 1)
	notices := createTopic(ctx, t, old.Brokers(), "notices", 1)
	createTopic(ctx, t, old.Brokers(), "payments", ledgerPartitions)
	ledger.produce(ctx, old.Brokers(), 100)
	leaveOnlyPacks(ctx, t, old, bucket)
	before, err := admin(t, old.Brokers()).Metadata(ctx)
	must(t, err)
	w := protocol{kgo.MaxVersions(kversion.Stable())}.writer(ctx, t, old.Brokers())
	w.begin("whole")
	w.end(kgo.TryCommit)
	w.begin("torn")
	oldProducer, _, err := w.ProducerID(ctx)
	must(t, err)
	var commits kadm.Offsets
	commits.AddOffset("ledger", 0, 150, -1)
	must(t, admin(t, old.Brokers()).CommitAllOffsets(ctx, "auditors", commits))
	arrived, err := bucket.List(ctx, "", "", 1<<20)
	must(t, err)
	old.Running()[0].Pause()
	replicate(ctx, t, bucket, lagging, func(key string) bool {
		return !strings.HasPrefix(key, "segments/") || slices.ContainsFunc(arrived, func(o store.Object) bool { return o.Key == key })
	})
	old.Running()[0].Resume()
	w.end(kgo.TryCommit)
	(&topic{t: t, name: "ledger", partitions: 1}).produce(ctx, old.Brokers(), 50)
	notices.produce(ctx, old.Brokers(), 50)
	if said, err := exec.CommandContext(ctx, binary, "recover", "--store", storeURL, "--yes").CombinedOutput(); err == nil || !strings.Contains(string(said), "in use") {
		t.Fatalf("a bucket with a live node gives %v: %s", err, said)
	}
	old.KillNodes()

	must(t, os.RemoveAll(filepath.Join(strings.TrimPrefix(copyURL, "file://"), "~drafts"))) // which is no object
	if dry := recoverBucket(ctx, t, copyURL); dry.Recovered || dry.Partitions[0].End != 100 || dry.Partitions[2].Markers != 1 {
		t.Fatalf("the dry run says %+v", dry)
	}
	report := recoverBucket(ctx, t, copyURL, "--yes")
	replicate(ctx, t, bucket, lagging, func(string) bool { return true })
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, StoreURL: copyURL})
	after, err := admin(t, cluster.Brokers()).Metadata(ctx)
	if must(t, err); after.Cluster != report.ClusterID || after.Cluster == before.Cluster || after.Topics["ledger"].ID == before.Topics["ledger"].ID {
		t.Errorf("the ids were %v and %v, and are %v and %v", before.Cluster, before.Topics["ledger"].ID, after.Cluster, after.Topics["ledger"].ID)
	}
	ledger.wantOnlyAcknowledged(ctx, cluster.Brokers())
	eventually(ctx, t, func() error {
		fetched, err := admin(t, cluster.Brokers()).FetchOffsets(ctx, "auditors")
		if commit, _ := fetched.Lookup("ledger", 0); commit.At != 100 {
			return errors.Join(err, fmt.Errorf("the commit is %+v", commit))
		}
		return nil
	})
	must(t, connect(t, cluster.Brokers()).ProduceSync(ctx, &kgo.Record{Topic: "notices", Value: []byte("new")}).FirstErr())
	outlived := connect(t, cluster.Brokers(), kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"notices": {0: kgo.NewOffset().At(50)}}))
	if read := outlived.PollRecords(ctx, 1).Records(); len(read) == 0 || string(read[0].Value) != "new" || read[0].Offset != report.Partitions[1].Next {
		t.Errorf("a consumer that had read the lost events goes on with %v", read)
	}
	w = protocol{kgo.MaxVersions(kversion.Stable())}.writer(ctx, t, cluster.Brokers())
	w.begin("new")
	w.end(kgo.TryCommit)
	if id, _, err := w.ProducerID(ctx); err != nil || id < oldProducer+1<<32 {
		t.Errorf("producer %d follows %d: %v", id, oldProducer, err)
	}
	replaceNodes(ctx, t, cluster, 2)
	wantCommitted(ctx, t, cluster.Brokers(), "whole", "new")
	if said, err := exec.CommandContext(ctx, binary, "verify", "--store", copyURL).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}

	// The next disaster strikes the recovered cluster.
	must(t, cluster.Stop())
	recoverBucket(ctx, t, copyURL, "--yes")
	cluster = startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: copyURL})
	wantCommitted(ctx, t, cluster.Brokers(), "whole", "new")
	ledger.wantOnlyAcknowledged(ctx, cluster.Brokers())
}
