package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/sleep"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/importer"
	"driftlog/internal/tools/localcluster"
)

// Here the source is another Driftlog. test/apps has a cutover from Apache Kafka, and test/virtual the wait for a quiet source.

// A move is two clusters, and the command between them.
type move struct {
	*testing.T
	ctx            context.Context
	source, target *localcluster.Cluster
	from, to       *kadm.Client
}

func startMove(t *testing.T, target localcluster.Config) *move {
	m := &move{T: t, ctx: begin(t)}
	m.source = startCluster(m.ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	m.target = startCluster(m.ctx, t, target)
	m.from, m.to = admin(t, m.source.Brokers()), admin(t, m.target.Seeds())
	return m
}

func (m *move) flags(more ...string) []string {
	return append([]string{"import", "--quiet-for", "0s", "--from", m.source.Brokers()[0], "--brokers", strings.Join(m.target.Seeds(), ",")}, more...)
}

func (m *move) run(more ...string) (report importer.Report) {
	m.Helper()
	cmd := exec.CommandContext(m.ctx, binary, m.flags(append(more, "--json")...)...)
	var complaints strings.Builder
	cmd.Stderr = &complaints
	said, err := cmd.Output()
	if err != nil {
		m.Fatalf("%v: %s", err, &complaints)
	}
	must(m.T, json.Unmarshal(said, &report))
	return report
}

func (m *move) wantRefusal(want string, more ...string) {
	m.Helper()
	if said, err := exec.CommandContext(m.ctx, binary, m.flags(more...)...).CombinedOutput(); err == nil || !strings.Contains(string(said), want) {
		m.Fatalf("got %v, and no %q in:\n%s", err, want, said)
	}
}

func (m *move) follow() *localcluster.Process {
	p := &localcluster.Process{Name: "import", LogPath: filepath.Join(m.TempDir(), "import.log")}
	p.Binary, p.Flags = binary, m.flags("--follow")
	must(m.T, p.Start())
	m.Cleanup(func() {
		if p.Kill(); m.Failed() {
			m.Log(p.LogTail())
		}
	})
	return p
}

// awaitCopy returns once the target has more than the source has now.
func (m *move) awaitCopy(name string) {
	m.Helper()
	theirs, err := m.from.ListCommittedOffsets(m.ctx, name)
	must(m.T, cmp.Or(err, theirs.Error()))
	eventually(m.ctx, m.T, func() error {
		ours, err := m.to.ListEndOffsets(m.ctx, name)
		theirs.Each(func(end kadm.ListedOffset) {
			if has, found := ours.Lookup(name, end.Partition); !found || has.Err != nil || has.Offset <= end.Offset {
				err = fmt.Errorf("the target has %+v of %+v", has, end)
			}
		})
		return err
	})
}

func (m *move) send(to *localcluster.Cluster, name string) (offset int64, err error) {
	stored, err := connect(m.T, to.Seeds(), kgo.RecordPartitioner(kgo.ManualPartitioner())).ProduceSync(m.ctx, &kgo.Record{Topic: name, Key: []byte("new")}).First()
	return stored.Offset, err
}

func (m *move) consume(from *localcluster.Cluster, name string) []string {
	m.Helper()
	said, err := exec.CommandContext(m.ctx, binary, "consume", name, "--brokers", from.Seeds()[0], "-e", "-f", `%p/%o %d %k=%v\n`).Output()
	must(m.T, err)
	return slices.Sorted(strings.Lines(string(said)))
}

func (m *move) wantSame(name string) {
	m.Helper()
	if theirs, ours := m.consume(m.source, name), m.consume(m.target, name); len(ours) == 0 || !slices.Equal(theirs, ours) {
		m.Fatalf("%s has %d events in the source and %d in the target, which differ: %.9q and %.9q", name, len(theirs), len(ours), theirs[:min(9, len(theirs))], ours[:min(9, len(ours))])
	}
}

// sendPositioned sends one positioned batch to partition 0.
func sendPositioned(ctx context.Context, client *kgo.Client, name string, b batch.Batch) error {
	metadata, err := kadm.NewClient(client).Metadata(ctx, name)
	if err != nil {
		return err
	}
	req := kmsg.NewPtrProduceRequest()
	req.Topics = []kmsg.ProduceRequestTopic{{Topic: name, TopicID: metadata.Topics[name].ID, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: b}}}}
	resp, err := req.RequestWith(ctx, client.Broker(int(metadata.Topics[name].Partitions[0].Leader)))
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(resp.Topics[0].Partitions[0].ErrorCode)
}

func TestAnImportOutlivesKillsOfItselfAndOfNodesAndLetsNoProducerInBeforeTheCutover(t *testing.T) {
	m := startMove(t, localcluster.Config{Nodes: 3, InMemory: true, Door: true})
	payments := createTopic(m.ctx, t, m.source.Brokers(), "payments", 6)
	paying, stop := context.WithCancel(m.ctx)
	till, closed := payments.producer(m.source.Brokers(), kgo.ProducerLinger(0)), make(chan error, 1)
	defer stop()
	go func() {
		for sleep.For(paying, time.Millisecond) {
			till.send(m.ctx)
		}
		closed <- till.Flush(m.ctx)
	}()
	follower := m.follow()
	for _, node := range m.target.Running() {
		m.awaitCopy("payments")
		follower.Kill()
		must(t, follower.Start())
		m.awaitCopy("payments")
		must(t, node.Restart(m.ctx))
	}
	if _, err := m.send(m.target, "payments"); !errors.Is(err, kerr.InvalidRecord) {
		t.Errorf("a producer got %v", err)
	}
	stop()
	must(t, <-closed)

	createTopic(m.ctx, t, m.source.Brokers(), "refunds", 1)
	straggler := connect(t, m.source.Brokers(), kgo.TransactionalID("straggler"))
	must(t, straggler.BeginTransaction())
	must(t, straggler.ProduceSync(m.ctx, &kgo.Record{Topic: "refunds"}).FirstErr())
	m.wantRefusal("the source still has producers: refunds/0")
	must(t, straggler.EndTransaction(m.ctx, kgo.TryCommit))

	var commits kadm.Offsets
	commits.Add(kadm.Offset{Topic: "payments", Partition: 1, At: 3, LeaderEpoch: -1, Metadata: "mine"})
	must(t, m.from.CommitAllOffsets(m.ctx, "ledger", commits))
	report := m.run()
	must(t, follower.Wait())
	payments.audit(m.ctx, m.target.Seeds())
	m.wantSame("refunds")
	if offset, err := m.send(m.target, "payments"); err != nil || offset != report.Topics[0].Ends[0] {
		t.Errorf("after %+v, a producer got offset %d, %v", report, offset, err)
	}
	// franz-go asks for a coordinator only once, and the old client may do so on a connection that a restart has ended.
	m.to = admin(t, m.target.Seeds())
	copied, err := m.to.FetchOffsets(m.ctx, "ledger")
	if commit, _ := copied.Lookup("payments", 1); err != nil || commit.At != 3 || commit.Metadata != "mine" {
		t.Errorf("the group has %+v, %v", copied, err)
	}
	if groups, err := m.to.ListGroups(m.ctx); err != nil || !slices.Equal(groups.Groups(), []string{"ledger"}) {
		t.Errorf("the target has the groups %v, %v", groups, err)
	}
}

func TestAnImportKeepsEveryKindOfGapThroughPacksAndCompaction(t *testing.T) {
	storeURL := "file://" + t.TempDir()
	m := startMove(t, localcluster.Config{Nodes: 2, StoreURL: storeURL})
	const far = 2*batch.MaxSpan + 5
	_, err := m.from.CreateTopic(m.ctx, 1, 1, map[string]*string{"import.lock": new("true"), "message.timestamp.type": new("LogAppendTime")}, "trimmed")
	must(t, err)
	raw := connect(t, m.source.Brokers())
	for from := int64(0); from < far; from += batch.MaxSpan {
		eventually(m.ctx, t, func() error {
			return sendPositioned(m.ctx, raw, "trimmed", batch.Spacer(from, min(far, from+batch.MaxSpan), -1))
		})
	}
	if err := sendPositioned(m.ctx, raw, "trimmed", batch.Spacer(far-1, far+9, -1)); err == nil {
		t.Fatal("a batch was stored away from its offset")
	}
	_, err = m.from.AlterTopicConfigs(m.ctx, []kadm.AlterConfig{{Op: kadm.DeleteConfig, Name: "import.lock"}}, "trimmed")
	must(t, err)
	(&topic{t: t, name: "trimmed", partitions: 1}).produce(m.ctx, m.source.Brokers(), 10)
	_, err = m.from.DeleteRecords(m.ctx, kadm.OffsetsList{{Topic: "trimmed", At: far + 4}}.Offsets())
	must(t, err)

	_, err = m.from.CreateTopic(m.ctx, 1, 1, map[string]*string{"cleanup.policy": new("compact"), "max.compaction.lag.ms": new("1000")}, "balances")
	must(t, err)
	transactor := connect(t, m.source.Brokers(), kgo.TransactionalID("bank"), kgo.DefaultProduceTopic("balances"))
	transact := func(outcome kgo.TransactionEndTry, keys ...string) {
		must(t, transactor.BeginTransaction())
		for _, key := range keys {
			must(t, transactor.ProduceSync(m.ctx, kgo.KeyStringRecord(key, fmt.Sprint(outcome))).FirstErr())
		}
		must(t, transactor.EndTransaction(m.ctx, outcome))
	}
	transact(kgo.TryCommit, "ann", "bob", "eve", "bob")
	transact(kgo.TryAbort, "ann", "eve")
	transact(kgo.TryCommit, "eve")
	transact(kgo.TryAbort, "bob")
	awaitCompaction := func(c *localcluster.Cluster) {
		eventually(m.ctx, t, func() error {
			if events := m.consume(c, "balances"); len(events) != 3 {
				return fmt.Errorf("it has %q", events)
			}
			return nil
		})
	}
	awaitCompaction(m.source)
	m.run()
	m.wantSame("balances")

	// While nobody has written to the target, it can take more.
	transact(kgo.TryCommit, "ann", "ann")
	transact(kgo.TryAbort, "ann")
	m.run()
	awaitCompaction(m.source)
	awaitCompaction(m.target)
	check := func() {
		m.wantSame("trimmed")
		m.wantSame("balances")
		if starts, err := m.to.ListStartOffsets(m.ctx, "trimmed"); err != nil || starts["trimmed"][0].Offset != far+4 {
			t.Fatalf("it starts at %+v, %v", starts, err)
		}
		if report, err := runVerify(m.ctx, t, storeURL); err != nil {
			t.Fatalf("%+v, %v", report, err)
		}
	}
	check()
	bucket, err := driver.Open(m.ctx, storeURL, driver.OpenOptions{})
	must(t, err)
	leaveOnlyPacks(m.ctx, t, m.target, bucket)
	m.to = admin(t, m.target.Seeds())
	check()
}

func TestAnImportRefusesWhatWouldMixOrLoseEvents(t *testing.T) {
	m := startMove(t, localcluster.Config{Nodes: 1, InMemory: true})
	for _, name := range []string{"empty", "new", "used", "wide"} {
		createTopic(m.ctx, t, m.source.Brokers(), name, 2).produce(m.ctx, m.source.Brokers(), 10)
	}
	createTopic(m.ctx, t, m.target.Brokers(), "empty", 1)
	createTopic(m.ctx, t, m.target.Brokers(), "used", 2).produce(m.ctx, m.target.Brokers(), 1)
	createTopic(m.ctx, t, m.target.Brokers(), "wide", 3)
	m.wantRefusal("topic used already has other events")
	m.wantRefusal("topic wide has 3 partitions", "--exclude", "used")
	m.wantRefusal(`matches "nwe"`, "--topics", "empty,nwe")
	m.wantRefusal("syntax error in pattern", "--topics", "[")
	if topics, err := m.to.ListTopics(m.ctx); err != nil || topics.Has("new") || len(topics["empty"].Partitions) != 1 {
		t.Fatalf("a refused import has changed the target: %v, %v", topics, err)
	}

	commit := func(in *kadm.Client, at int64) {
		must(t, in.CommitAllOffsets(m.ctx, "ledger", kadm.OffsetsList{{Topic: "new", At: at, LeaderEpoch: -1}}.Offsets()))
	}
	wantCommit := func(at int64) {
		t.Helper()
		if commits, err := m.to.FetchOffsets(m.ctx, "ledger"); err != nil || commits["new"][0].At != at || commits["new"][0].LeaderEpoch != -1 {
			t.Errorf("the group has %+v, %v; want %d", commits, err, at)
		}
	}
	commit(m.from, 1)
	m.run("--topics", "e*,new")
	m.wantSame("empty")
	_, err := m.send(m.target, "new")
	must(t, err)
	commit(m.from, 4) // a consumer that has drained the source after the cutover
	m.run("--topics", "new")
	wantCommit(4)
	commit(m.to, 6)
	m.run("--topics", "new")
	wantCommit(6)
	commit(m.to, 2) // an operator who wants events read again
	m.run("--topics", "new")
	wantCommit(2)

	_, err = m.send(m.source, "new")
	must(t, err)
	m.wantRefusal("cannot keep their offsets", "--topics", "new")
	if _, err := m.send(m.target, "new"); err != nil {
		t.Errorf("the topic has been locked again: %v", err)
	}
	if err := sendPositioned(m.ctx, connect(t, m.target.Brokers()), "new", batch.Spacer(7, 9, -1)); !errors.Is(err, kerr.PolicyViolation) {
		t.Errorf("after the cutover, an importer's batch got %v", err)
	}
}

func TestAnImportBetweenSecuredClustersNeedsTheRightToAlterTheTargetAndIsAudited(t *testing.T) {
	target := startSecured(t, "--sasl", "scram-sha-512")
	source := &secured{t: t, ctx: target.ctx}
	source.start("--sasl", "plain")
	source.asRoot("topic create payments --sasl-mechanism plain")
	_, err := source.try("paid\n", "produce payments --user root --sasl-mechanism plain")
	must(t, err)

	mover := target.issue("mover")
	target.asRoot("acl allow CN=mover --topic * --group * --operation all")
	line := fmt.Sprintf("import --quiet-for 0s --client-cert %s --from %s --from-tls-ca %s --from-user root --from-password %s", mover.File, source.Brokers()[0], source.ca.File, rootPassword)
	refused := func(line, want string) {
		t.Helper()
		if said, err := target.try("", line); err == nil || !strings.Contains(said, want) {
			t.Fatalf("got %v, and no %q in:\n%s", err, want, said)
		}
	}
	refused(line, "--from-sasl-mechanism")
	line += " --from-sasl-mechanism plain"
	refused(line, "the right to alter the cluster")

	target.asRoot("topic create locked -c import.lock=true")
	client := target.connect(kgo.DialTLSConfig(target.ca.ClientConfig(mover.Certificate)))
	if altered, err := kadm.NewClient(client).AlterTopicConfigsState(target.ctx, nil, "locked"); err != nil || !errors.Is(altered[0].Err, kerr.ClusterAuthorizationFailed) {
		t.Errorf("lifting the lock got %+v, %v", altered, err)
	}
	if err := sendPositioned(target.ctx, client, "locked", batch.Spacer(0, 9, -1)); !errors.Is(err, kerr.ClusterAuthorizationFailed) {
		t.Errorf("a positioned batch got %v", err)
	}

	target.asRoot("acl allow CN=mover --cluster --operation alter")
	_, err = target.try("", line)
	must(t, err)
	target.wantSaid(target.asRoot("consume payments -e"), "paid")
	log := target.asRoot("audit")
	target.wantSaid(log, "topic.create done topic=payments by=User:CN=mover")
	target.wantSaid(log, `topic.configure done topic=payments by=User:CN=mover from=127.0.0.1 via=kafka {"removed":["import.lock"]}`)
}
