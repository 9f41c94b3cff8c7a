package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

func wantOneLineAndExit1(t *testing.T, cmd *exec.Cmd, mentions string) {
	t.Helper()
	var said bytes.Buffer
	cmd.Stderr = &said
	err := cmd.Run()
	if cmd.ProcessState.ExitCode() != 1 || strings.Count(said.String(), "\n") != 1 || !strings.Contains(said.String(), mentions) {
		t.Fatalf("want exit status 1 and one line that mentions %q; got %v and:\n%s", mentions, err, &said)
	}
	t.Log(&said)
}

func TestANodeThatIsSetUpWronglySaysWhatToDoInOneLine(t *testing.T) {
	ctx := begin(t)
	strict := localcluster.Options{Flags: []string{"--strict-buckets", "--access-key", "node"}}
	cluster := startCluster(ctx, t, localcluster.Config{InMemory: true, Store: strict})
	right := []string{"node", "--store", cluster.StoreURL, "--s3-endpoint", cluster.StoreEndpoint,
		"--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0", "--http", "127.0.0.1:0"}
	for name, c := range map[string]struct{ accessKey, flag, mentions string }{
		"an unknown flag":         {"node", "--stroe=x", "driftlog node --help"},
		"no store":                {"node", "--store=", "--store"},
		"an unknown scheme":       {"node", "--store=ftp://bucket", "s3://"},
		"a memory that's no size": {"node", "--memory=lots", "--memory"},
		"a port in use":           {"node", "--listen=" + strings.TrimPrefix(cluster.StoreEndpoint, "http://"), "--listen"},
		"a wrong bucket":          {"node", "--store=s3://misspelt/log", "misspelt"},
		"a wrong credential":      {"stranger", "--store=" + cluster.StoreURL, "AWS_ACCESS_KEY_ID"},
		"a store without locking": {"node", "--s3-endpoint=" + storeThatIgnoresConditions(t), "If-None-Match"},
	} {
		t.Run(name, func(t *testing.T) {
			node := exec.CommandContext(ctx, binary, append(slices.Clone(right), c.flag)...)
			node.Env = cluster.Environment(c.accessKey)
			wantOneLineAndExit1(t, node, c.mentions)
		})
	}
}

func storeThatIgnoresConditions(t *testing.T) (endpoint string) {
	store, err := localstore.New(localstore.Config{})
	must(t, err)
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("If-None-Match")
		store.ServeHTTP(w, r)
	}))
	t.Cleanup(web.Close)
	t.Cleanup(func() { must(t, store.Close()) })
	return web.URL
}

func TestADamagedObjectIsNamedAndNeverServed(t *testing.T) {
	ctx, bucket := begin(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, StoreURL: "file://" + bucket})
	payments := createTopic(ctx, t, cluster.Brokers(), "payments", 1)
	const sent, forged = "pay 100 to Alice", "pay 900 to Alice"
	producer := payments.producer(cluster.Brokers(), kgo.ProducerBatchCompression(kgo.NoCompression()))
	must(t, producer.ProduceSync(ctx, kgo.StringRecord(sent)).FirstErr())
	cluster.KillNodes()
	keys := rewriteObjects(t, bucket, sent, forged)

	replaceNodes(ctx, t, cluster, 1)
	consumer := connect(t, cluster.Brokers(), kgo.ConsumeTopics(payments.name), kgo.KeepRetryableFetchErrors(), kgo.DisableFetchCRCValidation())
	eventually(ctx, t, func() error {
		if events := consumer.PollFetches(ctx).Records(); len(events) > 0 {
			t.Fatalf("a reader was given %q", events[0].Value)
		}
		log := cluster.Running()[0].LogTail()
		if !slices.ContainsFunc(keys, func(key string) bool { return strings.Contains(log, key) }) {
			return fmt.Errorf("the node's log names none of %q", keys)
		}
		return nil
	})
}

// rewriteObjects replaces text wherever a file store holds it, and returns those objects' keys.
func rewriteObjects(t *testing.T, bucket, from, to string) (keys []string) {
	must(t, fs.WalkDir(os.DirFS(bucket), ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		object, err := os.ReadFile(filepath.Join(bucket, key))
		if err != nil || !bytes.Contains(object, []byte(from)) {
			return err
		}
		keys = append(keys, key)
		return os.WriteFile(filepath.Join(bucket, key), bytes.ReplaceAll(object, []byte(from), []byte(to)), 0o644)
	}))
	if len(keys) == 0 {
		t.Fatalf("no object holds %q", from)
	}
	return keys
}
