// Package e2e tests the driftlog program from outside: real processes, real sockets, and franz-go.
package e2e

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

const (
	repository = "../.."
	// patience only keeps a broken build from hanging. No test depends on how long a step takes.
	patience = 90 * time.Second
	poll     = 20 * time.Millisecond
)

// quickStore is uneven enough that pipelined puts land out of order.
var quickStore = localstore.Span{Min: time.Millisecond, Max: 10 * time.Millisecond}

var binary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "driftlog-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "driftlog")
	if said, err := exec.Command("go", "build", "-C", repository, "-o", binary, "./cmd/driftlog").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, said))
	}
	// Clusters begin as a quiet one comes to be, with one lane and its crew, and no test's load opens a second unless it
	// gives --lane-load. Flags override the environment, and release 0.1 ignores it.
	os.Setenv("DRIFTLOG_FIRST_LANES", "1")
	os.Setenv("DRIFTLOG_LANE_LOAD", "80MiB")
	m.Run()
}

// Go's test cache knows only the files that a test looked at, and not those that went into the binary.
func TestResultsAreNotCachedPastAChangeOfSource(t *testing.T) {
	for _, dir := range []string{"cmd", "internal"} {
		must(t, filepath.WalkDir(filepath.Join(repository, dir), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// begin lets a test run beside the others, and returns the context that ends its patience.
func begin(t *testing.T) context.Context {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// eventually calls check until it returns nil.
func eventually(ctx context.Context, t *testing.T, check func() error) {
	t.Helper()
	for err := check(); err != nil; err = check() {
		select {
		case <-ctx.Done():
			t.Fatalf("gave up waiting: %v", err)
		case <-time.After(poll):
		}
	}
}

// startCluster fails the test at its end unless every running process exits with 0 on SIGTERM.
func startCluster(ctx context.Context, t *testing.T, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	config.Binary, config.Dir, config.Latency = cmp.Or(config.Binary, binary), t.TempDir(), quickStore
	cluster, err := localcluster.Start(ctx, config)
	must(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			logRefusals(t, cluster)
		}
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
		for _, node := range cluster.Nodes() {
			if t.Failed() {
				t.Logf("the end of %s's log:\n%s", node.Name, node.LogTail())
			}
		}
		for _, door := range cluster.Doors() {
			if t.Failed() {
				t.Logf("the end of %s's log:\n%s", door.Name, door.LogTail())
			}
		}
	})
	if slices.Contains(config.Node.Flags, aLaneEach.Flags[0]) {
		waitToMeet(ctx, t, cluster)
	}
	return cluster
}

var refusals = regexp.MustCompile(`(?m)^driftlog_(kafka_refused|\w+_appends)\w*_total.* [1-9].*$`)

// logRefusals shows why appends were not taken, which no log says.
func logRefusals(t *testing.T, cluster *localcluster.Cluster) {
	for _, node := range cluster.Running() {
		briefly, cancel := context.WithTimeout(context.Background(), time.Second) // it may be frozen
		metrics, _ := get(briefly, "http://"+node.HTTPAddr+"/metrics")
		cancel()
		t.Logf("%s counts %q", node.Name, refusals.FindAllString(metrics, -1))
	}
}

// replaceNodes kills every node, and starts others at new addresses.
func replaceNodes(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, count int) {
	t.Helper()
	cluster.KillNodes()
	_, err := cluster.AddNodes(ctx, count)
	must(t, err)
}

// A test's binary has no record of its modules, so franz-go would give its version as "unknown", and be treated as 1.22.0 must be.
// withRelease says what it does in any other program. Transactions before KIP-890 go withOldRelease, so that they meet plain refusals.
var withRelease, withOldRelease = kgo.SoftwareNameAndVersion("kgo", "v1.22.4"), kgo.SoftwareNameAndVersion("kgo", "v1.20.6")

// connect differs from franz-go's defaults only in being quicker to look again after an error.
func connect(t *testing.T, brokers []string, options ...kgo.Opt) *kgo.Client {
	t.Helper()
	client, err := kgo.NewClient(append([]kgo.Opt{
		kgo.SeedBrokers(brokers...), withRelease,
		kgo.MetadataMinAge(100 * time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }),
		kgo.FetchMaxWait(200 * time.Millisecond),
	}, options...)...)
	must(t, err)
	t.Cleanup(client.Close)
	return client
}

func admin(t *testing.T, brokers []string) *kadm.Client { return kadm.NewClient(connect(t, brokers)) }
