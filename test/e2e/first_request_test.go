package e2e

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

// Stock franz-go takes an orderly end during a connection's first request for a missing password,
// and fails its appends. It retries after a reset.

func TestANodeThatIsKilledDuringAFirstRequestIsNotTakenForOneThatWantsAPassword(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	node := cluster.Running()[0]
	must(t, cluster.Admin.SetFaults(ctx, node.Name, localstore.Faults{Outage: localstore.Hang}))
	outcome := make(chan error, 1)
	client := connect(t, cluster.Brokers())
	go func() { outcome <- askOnce(ctx, client) }()
	eventually(ctx, t, func() error {
		metrics, err := get(ctx, "http://"+node.HTTPAddr+"/metrics")
		if err == nil && !strings.Contains(metrics, `driftlog_kafka_requests_total{api="Metadata"} 1`) {
			err = errors.New("the node has not read the request")
		}
		return err
	})
	node.Kill()
	wantWorthRetrying(t, <-outcome)
}

func TestANodeThatStopsBeforeAFirstRequestIsNotTakenForOneThatWantsAPassword(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 1, InMemory: true})
	stop := afterGreeting(sync.OnceFunc(func() { _ = cluster.Running()[0].Terminate() }))
	wantWorthRetrying(t, askOnce(ctx, connect(t, cluster.Brokers(), kgo.WithHooks(stop))))
}

// askOnce asks about a topic that the node must look for in the store.
func askOnce(ctx context.Context, client *kgo.Client) error {
	_, err := client.SeedBrokers()[0].Request(ctx, &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("absent")}}})
	return err
}

func wantWorthRetrying(t *testing.T, err error) {
	t.Helper()
	if _, final := errors.AsType[*kgo.ErrFirstReadEOF](err); final {
		t.Errorf("the client gives up: %v", err)
	}
}

// afterGreeting is called when ApiVersions has been answered on a new connection.
type afterGreeting func()

func (do afterGreeting) OnBrokerRead(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, _ error) {
	if key == kmsg.ApiVersions.Int16() {
		do()
	}
}
