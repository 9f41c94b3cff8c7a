package e2e

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"driftlog/internal/format"
	"driftlog/internal/tools/localcluster"
)

// What the fixtures hold from format 3 on.
const (
	fixturePassword, fixtureNewGroup = "kept-for-every-release", "server-side"
	// In the topics protected, trashed, renamed, balances and transfers, with gaps and transactions' markers.
	fixtureSmallTopicsOffsets = 1 + 2 + 2 + 3 + 5
)

var (
	fixtureSettings = map[string]string{
		"auto.create.topics.enable": "false", "bind.producer.ids": "true", "num.partitions": "7", "require.idempotence": "true", "trash.retention.ms": "0",
	}
	fixtureKeptUntil = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
)

// A fixtureAdmin runs commands as the fixture's user, on a node that asks for a password.
type fixtureAdmin struct {
	t    *testing.T
	ctx  context.Context
	dir  string
	node *localcluster.Node
}

func (a *fixtureAdmin) startNode() {
	secured := localcluster.Options{Flags: []string{"--sasl=scram-sha-512", "--super-users=" + fixtureUser}}
	a.node = startCluster(a.ctx, a.t, localcluster.Config{Nodes: 1, StoreURL: "file://" + a.dir, Node: secured}).Nodes()[0]
}

func (a *fixtureAdmin) command(input, line string, flags ...string) *exec.Cmd {
	cmd := exec.CommandContext(a.ctx, binary, append(strings.Fields(line), flags...)...)
	cmd.Stdin = strings.NewReader(input)
	return cmd
}

func (a *fixtureAdmin) throughNode(input, line string) *exec.Cmd {
	return a.command(input, line, "--brokers", a.node.KafkaAddr, "--user", fixtureUser, "--password", fixturePassword)
}

func (a *fixtureAdmin) output(cmd *exec.Cmd) string {
	a.t.Helper()
	var complaints strings.Builder
	cmd.Stderr = &complaints
	said, err := cmd.Output()
	if err != nil {
		a.t.Fatalf("%v: %v\n%s%s", cmd.Args, err, said, &complaints)
	}
	return strings.Join(strings.Fields(string(said)), " ")
}

// run returns the words that the command prints, with one space between them.
func (a *fixtureAdmin) run(input, line string) string {
	a.t.Helper()
	return a.output(a.throughNode(input, line))
}

func (a *fixtureAdmin) onBucket(input, line string) string {
	a.t.Helper()
	return a.output(a.command(input, line, "--store", "file://"+a.dir))
}

func TestWhatAnAdministratorLeftInFormat3StillHolds(t *testing.T) {
	ctx := begin(t)
	user := &fixtureAdmin{t: t, ctx: ctx, dir: unpack(t, "testdata/format-3.zip")}
	wantEveryFieldOfFormat3(t, user.dir)
	log := user.onBucket("", "audit")
	for _, action := range []string{"topic.create", "topic.delete", "topic.undelete", "topic.purge", "quota."} {
		if !strings.Contains(log, action) {
			t.Errorf("the audit log has no %s: %s", action, log)
		}
	}
	user.startNode()
	for _, step := range [][2]string{
		{"topic list", "TOPIC PARTITIONS balances 1 crowd 128 payments 128 protected 1 renamed 1 transfers 1"},
		{"topic list --deleted --json", `\[{"topic":"trashed",[^{]*"kept_until":"2200-01-01T00:00:00Z"[^{]*`},
		{"acl list", `.* NAME User:checkout \* DENY READ TOPIC LITERAL protected User:checkout \* ALLOW WRITE TOPIC PREFIXED pay`},
		{"quota list", ".* VALUE " + regexp.QuoteMeta(`(all) "export" consumer_byte_rate 1000000 `+
			`(each) (all) producer_byte_rate 20000000 (each) (all) producer_id_rate 1000 "analytics" (each) request_percentage 12.5 `+
			`"auditor" (all) max_connections 500 "auditor" (all) max_partitions 5`)},
		{"topic undelete trashed", "Topic trashed is back."},
		{"consume trashed -e -f %o:%v,", "0:first,1:in trashed,"},
		{"consume renamed -e -f %o:%v,", "0:first,1:in restored,"},
		{"consume protected -e -f %o:%v,", "1:in protected,"},
		{"consume balances -e -f %o:%k=%v,", "1:bob=2,2:ann=3,"},
	} {
		if said := user.run("", step[0]); !regexp.MustCompile("^" + step[1] + "$").MatchString(said) {
			t.Errorf("%s says %q, want %q", step[0], said, step[1])
		}
	}
	for _, step := range [][2]string{
		{"topic delete protected", "is protected"},
		{"topic undelete purged", `no deleted topic "purged"`},
		{"topic create more --partitions 1", "it has made 5, and its max_partitions is 5"},
	} {
		if said, err := user.throughNode("", step[0]).CombinedOutput(); err == nil || !strings.Contains(string(said), step[1]) {
			t.Errorf("%s says %q (%v), want a refusal with %q", step[0], said, err, step[1])
		}
	}
	login := kgo.SASL(scram.Auth{User: fixtureUser, Pass: fixturePassword}.AsSha512Mechanism())
	described, err := kadm.NewClient(connect(t, []string{user.node.KafkaAddr}, login)).DescribeBrokerConfigs(ctx)
	must(t, err)
	for key, value := range fixtureSettings {
		if !slices.ContainsFunc(described[0].Configs, func(c kadm.Config) bool { return c.Key == key && c.MaybeValue() == value }) {
			t.Errorf("the cluster's %s is not %s", key, value)
		}
	}
}

// wantEveryFieldOfFormat3 looks at the objects themselves, since a node that finds a checkpoint skips the slots before it.
func wantEveryFieldOfFormat3(t *testing.T, dir string) {
	var changes []format.CatalogChange
	for _, slot := range decodeAll(t, dir, format.KindCatalog, format.DecodeCatalogSlot) {
		changes = append(changes, slot.Changes...)
	}
	folds := decodeAll(t, dir, format.KindCatalogCheckpoint, format.DecodeCatalogCheckpoint)
	if len(folds) == 0 {
		t.Fatal("the fixture has no checkpoint of the catalog")
	}
	checkpoints, segments := decodeAll(t, dir, format.KindCheckpoint, format.DecodeCheckpoint), decodeAll(t, dir, format.KindSegment, format.DecodeSegment)
	inSlot := func(is func(format.CatalogChange) bool) bool { return slices.ContainsFunc(changes, is) }
	inFold := func(is func(format.CatalogTopic) bool) bool { return slices.ContainsFunc(folds[0].Topics, is) }
	hasTokens := func(c format.AccessChange) bool { return c.Security != nil && c.Security.Tokens }
	until, maker := fixtureKeptUntil.UnixMilli(), format.Maker{User: fixtureUser, Partitions: 1}
	quota := format.Quota{Key: "request_percentage", Value: 12.5, Entity: format.QuotaEntity{
		User: format.QuotaName{Kind: format.NameGiven, Text: "analytics"}, ClientID: format.QuotaName{Kind: format.NameDefault},
	}}
	for what, found := range map[string]bool{
		"slot with a quota":               inSlot(func(c format.CatalogChange) bool { return slices.Contains(c.Access.Quotas, quota) }),
		"slot with a maker":               inSlot(func(c format.CatalogChange) bool { return c.Maker == fixtureUser }),
		"slot with tokens":                inSlot(func(c format.CatalogChange) bool { return hasTokens(c.Access) }),
		"slot that trashes":               inSlot(func(c format.CatalogChange) bool { return c.Action == format.TrashTopic && c.Stay.UntilMillis == until }),
		"slot that restores":              inSlot(func(c format.CatalogChange) bool { return c.Action == format.RestoreTopic && c.Name == "renamed" }),
		"slot that purges":                inSlot(func(c format.CatalogChange) bool { return c.Action == format.PurgeTopic }),
		"catalog checkpoint with a quota": slices.Contains(folds[0].Access.Quotas, quota),
		"catalog checkpoint with a maker": inFold(func(t format.CatalogTopic) bool { return slices.Contains(t.Makers, maker) }),
		"catalog checkpoint with tokens":  hasTokens(folds[0].Access),
		"catalog checkpoint with a stay":  inFold(func(t format.CatalogTopic) bool { return t.Stay.UntilMillis == until }),
		"block of ids with an owner":      slices.Contains(decodeAll(t, dir, format.KindIDBlock, format.DecodeIDBlock), format.Transactors),
		"checkpoint with trash":           slices.ContainsFunc(checkpoints, func(c *format.Checkpoint) bool { return len(c.Trash) > 0 }),
		"segment with trash":              slices.ContainsFunc(segments, func(s *format.Segment) bool { return len(s.Placement.Trash) > 0 }),
	} {
		if !found {
			t.Fatalf("the fixture has no %s", what)
		}
	}
}

// decodeAll returns every object of one kind in a bucket's folder.
func decodeAll[T any](t *testing.T, dir string, kind format.Kind, decode func([]byte) (T, error)) (all []T) {
	must(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		object, _ := os.ReadFile(path) // a folder, or what a node has just deleted, is of no kind
		found, headBytes, err := format.Peek(object)
		if err != nil || found != kind || path == filepath.Join(dir, format.CatalogKey(0)) { // that one holds only the mark
			return nil
		}
		decoded, err := decode(object[:headBytes])
		all = append(all, decoded)
		return format.InObject(path, err)
	}))
	return all
}

func transferrer(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) writer {
	return protocol{kgo.MaxVersions(kversion.V3_6_0())}.writer(ctx, t, cluster.Brokers(), kgo.TransactionTimeout(30*time.Second))
}

// transfer begins a transaction, with one event.
func (w writer) transfer(value string) {
	w.t.Helper()
	must(w.t, w.BeginTransaction())
	must(w.t, w.ProduceSync(w.ctx, &kgo.Record{Topic: "transfers", Value: []byte(value)}).FirstErr())
}

// finishFixtureWork takes over the transactional id that the fixture left in a transaction, and returns how many offsets that used.
func finishFixtureWork(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) (offsets int64) {
	wantFixtureCommit(ctx, t, cluster, fixtureNewGroup, "renamed", 0, 1)
	wantFixtureCommit(ctx, t, cluster, readersGroup, fixtureTopic, 0, 1)
	w := transferrer(ctx, t, cluster)
	w.transfer("later")
	w.end(kgo.TryCommit)
	reader := connect(t, cluster.Brokers(), kgo.ConsumeTopics("transfers"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	defer reader.Close()
	var read []string
	for !slices.Contains(read, "later") {
		for _, event := range receive(ctx, t, reader) {
			read = append(read, string(event.Value))
		}
	}
	if !slices.Equal(read, []string{"committed", "later"}) {
		t.Errorf("the committed transfers are %q", read)
	}
	return 3 // the open transaction's marker, and the new one's event and marker
}
