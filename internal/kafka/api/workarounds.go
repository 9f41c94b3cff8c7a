package api

import (
	"log/slog"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/kafka/compat"
)

// Clients choose what they call themselves, even before they have logged in. These bound what
// that can cost in memory and in the log.
const (
	maxLoggedClients = 256
	maxLoggedBytes   = 64
)

// A workaroundLog tells the operator which workarounds a node's clients get. It is an [compat.Observer].
type workaroundLog struct {
	logger  *slog.Logger
	matches *prometheus.CounterVec

	mu     sync.Mutex
	logged map[introduction]bool
}

type introduction struct{ software, version string }

// newWorkaroundLog registers its metric, unless metrics is nil.
func newWorkaroundLog(logger *slog.Logger, metrics prometheus.Registerer) *workaroundLog {
	return &workaroundLog{
		logger: logger,
		logged: map[introduction]bool{},
		matches: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "driftlog_kafka_workarounds_total",
			Help: "Times that a client, on connecting, was recognised as one that gets this workaround.",
		}, []string{"workaround"}),
	}
}

// Recognized counts a client's workarounds each time, and logs them the first time.
func (r *workaroundLog) Recognized(software, version string, matched compat.Set) {
	if matched == 0 {
		return
	}
	r.count(matched)
	client := introduction{shorten(software), shorten(version)}
	first, last := r.remember(client)
	if first {
		r.logger.Info("using workarounds for a client: see docs/compatibility.md",
			"software", client.software, "version", client.version, "workarounds", strings.Join(matched.Names(), ","))
	}
	if last {
		r.logger.Warn("clients have given too many names and versions: workarounds for any more are counted, but not logged")
	}
}

func (r *workaroundLog) Suspected(matched compat.Set) { r.count(matched) }

func (r *workaroundLog) count(matched compat.Set) {
	for _, name := range matched.Names() {
		r.matches.WithLabelValues(name).Inc()
	}
}

// remember reports whether the client is new and was given a place, and whether that was the last.
func (r *workaroundLog) remember(client introduction) (first, last bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.logged[client] || len(r.logged) == maxLoggedClients {
		return false, false
	}
	r.logged[client] = true
	return true, len(r.logged) == maxLoggedClients
}

func shorten(text string) string { return strings.Clone(text[:min(len(text), maxLoggedBytes)]) }
