package node

import (
	"context"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

func TestANodeThatIsStoppedWhileItWaitsForCredentialsReportsNoError(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	machine := ThisMachine()
	machine.OpenBucket = func(ctx context.Context, _ Config, _ *slog.Logger, _ prometheus.Registerer) (store.Bucket, error) {
		stop()
		return nil, ctx.Err()
	}
	config := Config{Store: "s3://bucket/log", Listen: "127.0.0.1:0", Limits: lane.DefaultLimits, MemoryBytes: MinMemoryBytes, Logger: slog.New(slog.DiscardHandler)}
	if err := Run(ctx, config, machine); err != nil {
		t.Error(err)
	}
}
