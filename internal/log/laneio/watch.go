package laneio

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

const causeDamage, causeStore = "damage", "store"

// choreRead stands for readers, which may be alone in meeting an old pack.
const choreRead = "read"

// ownersChores begin with a takeover, and may fail before the next scrape.
var ownersChores = []string{"pack", "merge", "checkpoint", "collect", "expire", "bury", "let-go", "sweep", "sweep-chain", "rewrite", "clean", "spill", "release", "adopt", "milestone"}

// A Watch reports on one chore, of a lane or of the node, in the log and in the metrics.
// Its methods are called by the chore's own goroutine.
type Watch struct {
	metrics    *Metrics
	name       string
	logger     *slog.Logger
	complained time.Time
	// since is when the first round began that has not succeeded, or zero. The watches' lock guards it.
	since time.Time
}

// Watch begins to report on a chore.
func (m *Metrics) Watch(chore string, logger *slog.Logger) *Watch {
	w := &Watch{metrics: m, name: chore, logger: logger.With("chore", chore)}
	m.expect(chore)
	m.watches.locked(func() { m.watches.open[w] = true })
	return w
}

// expect makes the chores' series, since an alert on a rise needs a sample of the zero before it.
func (m *Metrics) expect(chores ...string) {
	for _, chore := range chores {
		m.failures.WithLabelValues(chore, causeDamage)
		m.failures.WithLabelValues(chore, causeStore)
	}
}

// ReadDamage counts a fetch that has met a missing or damaged object.
func (m *Metrics) ReadDamage() { m.failures.WithLabelValues(choreRead, causeDamage).Inc() }

// Begin says that a round starts.
func (w *Watch) Begin() {
	w.metrics.watches.locked(func() {
		if w.since.IsZero() {
			w.since = time.Now()
		}
	})
}

// End says what came of it. To have lost the lane is no failure.
func (w *Watch) End(deleted int, err error) {
	w.metrics.deleted.WithLabelValues(w.name).Add(float64(deleted))
	if err == nil || errors.Is(err, lane.ErrNotOwner) || errors.Is(err, context.Canceled) {
		w.metrics.watches.locked(func() { w.since = time.Time{} })
		return
	}
	cause, level := causeStore, slog.LevelWarn
	if errors.Is(err, format.ErrDamaged) {
		cause, level = causeDamage, slog.LevelError
	}
	w.metrics.failures.WithLabelValues(w.name, cause).Inc()
	if time.Since(w.complained) >= store.ComplaintInterval {
		w.complained = time.Now()
		w.logger.Log(context.Background(), level, "a chore failed, and will be tried again", "err", err)
	}
}

// Round is Begin and End around a round that deletes nothing worth counting.
func (w *Watch) Round(round func() error) error {
	w.Begin()
	err := round()
	w.End(0, err)
	return err
}

// Close says that there will be no more rounds.
func (w *Watch) Close() {
	w.metrics.watches.locked(func() { delete(w.metrics.watches.open, w) })
}

// watches is a [prometheus.Collector] of those that are open.
type watches struct {
	mu   sync.Mutex
	open map[*Watch]bool
}

var overdue = prometheus.NewDesc("driftlog_chore_overdue_seconds",
	"For how long a chore has been trying without success, on the lane where that is longest. It is 0 from a success until the next round begins.",
	[]string{"chore"}, nil)

func (ws *watches) locked(f func()) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	f()
}

func (ws *watches) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- overdue }

func (ws *watches) Collect(metrics chan<- prometheus.Metric) {
	longest := map[string]time.Duration{}
	ws.locked(func() {
		for w := range ws.open {
			var length time.Duration
			if !w.since.IsZero() {
				length = time.Since(w.since)
			}
			longest[w.name] = max(longest[w.name], length)
		}
	})
	for chore, length := range longest {
		metrics <- prometheus.MustNewConstMetric(overdue, prometheus.GaugeValue, length.Seconds(), chore)
	}
}
