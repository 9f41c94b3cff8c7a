package lanes

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/store"
)

// A release that is refused changes the view, so a new view alone must not start the next.
func TestAMoveThatTheLaneRefusesIsNotRepeatedAtOnce(t *testing.T) {
	o := &Owner{
		Cluster: new(cluster.Cluster),
		Lanes:   laneio.Config{Metrics: laneio.NewMetrics(prometheus.NewRegistry(), nil, nil), Logger: slog.New(slog.DiscardHandler)},
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var tries []time.Time
	o.move(ctx, new(laneio.Lane), "release", func(*routing.View) error {
		if tries = append(tries, time.Now()); len(tries) > 1 {
			cancel()
			return nil
		}
		o.Cluster.Changed.Raise()
		return lane.ErrNotOwner
	})
	if gap := tries[1].Sub(tries[0]); gap < store.RetrySoon {
		t.Errorf("it was tried again after %v", gap)
	}
}
