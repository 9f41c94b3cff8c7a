//go:build clients

package clients

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

var (
	otherBrokers = flag.String("brokers", "", "test the tests: run them against these brokers, such as Apache Kafka's")
	allByDoor    = flag.Bool("door", false, "send every client and tool through a door; tests of how nodes steer direct clients then fail")
	allCompress  = flag.String("compression", "", "give every test's topic this compression.type; tests of producers' own codecs then fail")
	allByTwo     = flag.Bool("two-doors", false, "like -door, but through two doors behind one name, which nodes see at two addresses")
	otherBuild   = flag.String("driftlog", "", "test the tests: run them against this binary, such as one from before a fix")
)

const (
	// patience ends a test that would hang. It is well beyond every client's default timeouts.
	patience     = 4 * time.Minute
	pollInterval = 50 * time.Millisecond
	nodes        = 3
	logTailBytes = 3 << 10
)

// driftlog is the program under test.
var driftlog string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "driftlog-clients")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	driftlog = filepath.Join(dir, "driftlog")
	if output, err := exec.Command("go", "build", "-o", driftlog, "driftlog/cmd/driftlog").CombinedOutput(); err != nil {
		log.Panicf("build driftlog: %v\n%s", err, output)
	}
	// Clusters begin as a quiet one comes to be, with one lane and its crew, and no test's load opens a second unless it
	// gives --lane-load. Flags override the environment, and release 0.1 ignores it.
	os.Setenv("DRIFTLOG_FIRST_LANES", "1")
	os.Setenv("DRIFTLOG_LANE_LOAD", "80MiB")
	m.Run()
}

// A rig is one test's cluster and topic, and an admin client that sees them from outside.
type rig struct {
	*testing.T
	ctx     context.Context
	cluster *localcluster.Cluster
	brokers []string
	admin   *kadm.Client
	// name is the topic's and the group's.
	name       string
	partitions int
	drivers    []*recorder
	codec      string // the topic's compression.type, if it has one
	firstNodes int
	nodeFlags  []string
	storeURL   string    // if the cluster is not a new one
	door       bool      // which drivers and tools go through, but not the admin client
	twoDoors   bool      // stand behind that door's address
	security   []kgo.Opt // for the admin client
}

var rigCount atomic.Int32

// newRig starts nodes on a store as slow as the cloud's, and creates a topic.
func newRig(t *testing.T, partitions int, options ...func(*rig)) *rig {
	return newRigWithin(t, partitions, patience, options...)
}

func newRigWithin(t *testing.T, partitions int, limit time.Duration, options ...func(*rig)) *rig {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	r := &rig{T: t, ctx: ctx, partitions: partitions, firstNodes: nodes, door: *allByDoor || *allByTwo, twoDoors: *allByTwo, codec: *allCompress, name: fmt.Sprintf("payments-%d-%d", os.Getpid(), rigCount.Add(1))}
	for _, option := range options {
		option(r)
	}
	if r.brokers = strings.Split(*otherBrokers, ","); *otherBrokers == "" {
		r.startCluster()
		if slices.Contains(r.nodeFlags, laneANode) {
			r.waitToMeet()
		}
	}
	r.admin = kadm.NewClient(r.connect(kgo.MetadataMinAge(pollInterval)))
	settings := map[string]*string{}
	if r.codec != "" {
		settings["compression.type"] = &r.codec
	}
	_, err := r.admin.CreateTopic(ctx, int32(partitions), -1, settings, r.name)
	r.must(err)
	r.waitFor("every partition to have a leader", func() bool {
		ends, err := r.admin.ListEndOffsets(ctx, r.name)
		return err == nil && ends.Error() == nil && len(ends[r.name]) == partitions
	})
	if r.cluster != nil && r.security == nil && !slices.Contains(r.nodeFlags, laneANode) {
		if partitions <= r.firstNodes { // a quiet lane takes no more nodes than it has partitions
			_, err := r.admin.CreateTopic(ctx, int32(r.firstNodes), -1, nil, "padding")
			r.must(err)
		}
		r.waitForCrew()
	}
	return r
}

func (r *rig) startCluster() {
	var err error
	r.cluster, err = localcluster.Start(r.ctx, localcluster.Config{
		Binary: cmp.Or(*otherBuild, driftlog), Dir: r.TempDir(), Nodes: r.firstNodes, InMemory: true, Door: r.door, Node: localcluster.Options{Flags: r.nodeFlags},
		Latency: localstore.Span{Min: 30 * time.Millisecond, Max: 150 * time.Millisecond}, StoreURL: r.storeURL,
	})
	r.must(err)
	r.brokers = r.cluster.Brokers()
	r.Cleanup(func() {
		if err := r.cluster.Stop(); err != nil {
			r.Error(err)
		}
		for _, node := range r.cluster.Nodes() {
			r.logIfFailed(node.Name, node.LogTail())
		}
		for _, door := range r.cluster.Doors() {
			r.logIfFailed(door.Name, door.LogTail())
		}
	})
	if r.twoDoors {
		DoubleDoor(r.T, r.cluster)
	}
}

func (r *rig) connect(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(slices.Concat(options, r.security, []kgo.Opt{kgo.SeedBrokers(r.brokers...)})...)
	r.must(err)
	r.Cleanup(client.Close)
	return client
}

func (r *rig) logIfFailed(name, log string) {
	if !r.Failed() {
		return
	}
	r.Logf("the end of the log of %s:\n%s", name, log[max(0, len(log)-logTailBytes):])
	// With -artifacts, go test keeps the whole of it.
	if err := os.WriteFile(filepath.Join(r.ArtifactDir(), name+".log"), []byte(log), 0o644); err != nil {
		r.Error(err)
	}
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// waitFor gives up early if a driver has died, since nothing that a test waits for survives that.
func (r *rig) waitFor(what string, condition func() bool) {
	r.Helper()
	for ; !condition(); time.Sleep(pollInterval) {
		if r.ctx.Err() != nil {
			r.Fatalf("gave up waiting for %s", what)
		}
		for _, driver := range r.drivers {
			if driver.died() {
				r.Fatalf("%s ended by itself while waiting for %s: %v", driver.name, what, driver.Driver.Stop())
			}
		}
	}
}

func (r *rig) wantMatch(text, pattern string) {
	r.Helper()
	if !regexp.MustCompile(pattern).MatchString(text) {
		r.Errorf("nothing matches %q in:\n%s", pattern, text)
	}
}

// committedToEnd reports whether the group has committed every event of the topic.
func (r *rig) committedToEnd() bool {
	ends, endsErr := r.admin.ListEndOffsets(r.ctx, r.name)
	commits, commitsErr := r.admin.FetchOffsets(r.ctx, r.name)
	if endsErr != nil || commitsErr != nil || ends.Error() != nil || len(ends[r.name]) != r.partitions {
		return false
	}
	for partition, end := range ends[r.name] {
		if commit, _ := commits.Lookup(r.name, partition); commit.At != end.Offset && end.Offset > 0 {
			return false
		}
	}
	return true
}

// forEachClient runs a test for every client that is able to take it.
func forEachClient(t *testing.T, able func(Client) bool, test func(*testing.T, Client)) {
	forEachOf(t, slices.DeleteFunc(All(), func(c Client) bool { return !able(c) }), test)
}

func forEachOf(t *testing.T, clients []Client, test func(*testing.T, Client)) {
	t.Parallel()
	for _, client := range clients {
		t.Run(client.Name, func(t *testing.T) {
			if err := client.Install(); err != nil {
				t.Fatal(err)
			}
			test(t, client)
		})
	}
}

func anyClient(Client) bool { return true }
