package e2e

import (
	"context"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

func TestLightProducersRetryInOrderThroughAPause(t *testing.T) {
	inEachRole(t, func(t *testing.T, s shape, victimOf role) {
		ctx := begin(t)
		cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, InMemory: true, Node: s.Options})
		victim := victimOf(ctx, t, cluster, makeRoomForMembers(ctx, t, cluster))
		w, err := bench.LoadWorkload("smoke", "rate=400", "warmup=200ms", "duration=2s", "groups=1", "members=1",
			"producers=40", "light.producers=40", "light.per_connection=4", "stock_clients=false", "topic_config.retention.ms=600000")
		must(t, err)
		report, err := bench.Run(ctx, w, bench.Target{Brokers: cluster.Brokers(), Disturb: func(window context.Context) error {
			victim.Pause()
			<-window.Done()
			victim.Resume()
			return nil
		}})
		must(t, err)
		must(t, report.Err())
		if report.Failed > 0 || report.Acked == 0 {
			t.Errorf("%d were acknowledged, and %d failed: %v", report.Acked, report.Failed, report.ClientErrors)
		}
	})
}

func TestStockLightProducersSpeakTLS(t *testing.T) {
	s := startSecured(t)
	w, err := bench.LoadWorkload("smoke", "rate=200", "warmup=200ms", "duration=1s", "groups=1", "members=1", "partitions=8",
		"producers=10", "light.producers=10", "stock_clients=true", "topic_config.retention.ms=600000")
	must(t, err)
	security := kgo.DialTLSConfig(s.ca.ClientConfig(s.issue("ops").Certificate))
	report, err := bench.Run(s.ctx, w, bench.Target{Brokers: s.Brokers(), Security: []kgo.Opt{security}})
	must(t, err)
	must(t, report.Err())
	if report.Acked == 0 {
		t.Errorf("nothing was acknowledged: %v", report.ClientErrors)
	}
}
