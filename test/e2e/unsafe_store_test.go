package e2e

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
	"driftlog/test/gateway"
)

var gatewayEnv = []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true"}

// behindGateways returns a cluster without nodes, and the store that the test is to put its gateways before.
func behindGateways(ctx context.Context, t *testing.T) (*localcluster.Cluster, http.Handler) {
	local, err := localstore.New(localstore.Config{Latency: localstore.Span{Min: 50 * time.Millisecond, Max: 80 * time.Millisecond}})
	must(t, err)
	t.Cleanup(func() { local.Close() })
	return startCluster(ctx, t, localcluster.Config{StoreURL: localcluster.DefaultStoreURL, Node: localcluster.Options{Env: gatewayEnv}}), local
}

func serveGateway(t *testing.T, handler http.Handler) (endpoint string) {
	web := httptest.NewServer(handler)
	t.Cleanup(web.Close)
	return web.URL
}

func startThrough(t *testing.T, cluster *localcluster.Cluster, endpoint string, flags ...string) *localcluster.Node {
	node, err := cluster.NewNode()
	must(t, err)
	node.Flags = append(append(node.Flags, "--s3-endpoint", endpoint), flags...)
	must(t, node.Start())
	return node
}

func wantRefusedStart(ctx context.Context, t *testing.T, node *localcluster.Node, why string) {
	t.Helper()
	eventually(ctx, t, func() error {
		if strings.Contains(page(ctx, node, "/readyz"), "ready\n") {
			t.Fatalf("%s serves", node.Name)
		} else if node.Running() {
			return errors.New("it still runs")
		}
		return nil
	})
	comesToSay(ctx, t, node.LogTail, why)
}

func TestNodesOnGatewaysThatShareNoLockStopUntilTheStoreIsMended(t *testing.T) {
	ctx := begin(t)
	cluster, local := behindGateways(ctx, t)
	east := serveGateway(t, gateway.Gateway{Store: local, Buffers: true, Locks: new(sync.Map)})
	west := serveGateway(t, gateway.Gateway{Store: local, Buffers: true, Locks: new(sync.Map)})
	running := []*localcluster.Node{startThrough(t, cluster, east), startThrough(t, cluster, east)}
	for _, node := range running {
		must(t, node.WaitReady(ctx))
	}

	wantRefusedStart(ctx, t, startThrough(t, cluster, west), "from two nodes win one key")
	for _, node := range running {
		comesToSay(ctx, t, func() string { return page(ctx, node, "/readyz") }, "from two nodes win one key")
	}
	wantRefusedStart(ctx, t, startThrough(t, cluster, east), "has recorded")

	doctor := func(flags ...string) (string, error) {
		cmd := exec.CommandContext(ctx, running[0].Binary, append([]string{"doctor", "--store", cluster.StoreURL, "--s3-endpoint", east}, flags...)...)
		cmd.Env = gatewayEnv
		said, err := cmd.CombinedOutput()
		return string(said), err
	}
	if said, err := doctor(); err == nil || !strings.Contains(said, "from two nodes win one key") {
		t.Errorf("doctor ends with %v: %s", err, said)
	}
	if said, err := doctor("--mended"); err != nil {
		t.Fatalf("doctor --mended ends with %v: %s", err, said)
	}
	must(t, startThrough(t, cluster, east).WaitReady(ctx))
}

func TestARunningNodeStopsWhenBothCopiesOfAPutWin(t *testing.T) {
	ctx := begin(t)
	cluster, local := behindGateways(ctx, t)
	var broken atomic.Bool
	// A put that is late gets a twin, which finds the key still free.
	lateToPut := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			time.Sleep(time.Second)
		}
		local.ServeHTTP(w, r)
	})
	node := startThrough(t, cluster, serveGateway(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if broken.Load() {
			gateway.Gateway{Store: lateToPut}.ServeHTTP(w, r)
		} else {
			local.ServeHTTP(w, r)
		}
	})))
	must(t, node.WaitReady(ctx))
	producer := createTopic(ctx, t, cluster.Brokers(), "payments", 1).producer(cluster.Brokers())
	broken.Store(true)
	comesToSay(ctx, t, func() string {
		producer.TryProduce(ctx, kgo.StringRecord("pay"), nil)
		return page(ctx, node, "/readyz")
	}, "two puts with If-None-Match: * win")
	comesToSay(ctx, t, func() string { return page(ctx, node, "/metrics") }, `driftlog_not_serving_seconds{reason="unsafe_store"}`)
}

func TestANodeSaysThatALifecycleRuleWillExpireTheLog(t *testing.T) {
	ctx := begin(t)
	cluster, local := behindGateways(ctx, t)
	node := startThrough(t, cluster, serveGateway(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Amz-Expiration", `expiry-date="Fri, 23 Dec 2050 00:00:00 GMT", rule-id="tidy"`)
		local.ServeHTTP(w, r)
	})))
	comesToSay(ctx, t, func() string { return wholeLog(node) }, "a lifecycle rule will expire")
	comesToSay(ctx, t, func() string { return page(ctx, node, "/metrics") }, "driftlog_store_expiring_puts_total")
}
