package compat

import (
	"log/slog"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Clients choose what they call themselves, even before they have logged in. These bound what
// that can cost in memory and in the log.
const (
	maxLoggedClients = 256
	maxLoggedBytes   = 64
)

// A Recognizer finds the workarounds for a node's clients, and tells its operator of them.
type Recognizer struct {
	logger  *slog.Logger
	matches *prometheus.CounterVec

	mu     sync.Mutex
	logged map[introduction]bool
}

type introduction struct{ software, version string }

// NewRecognizer registers its metric, unless metrics is nil.
func NewRecognizer(logger *slog.Logger, metrics prometheus.Registerer) *Recognizer {
	return &Recognizer{
		logger: logger,
		logged: map[introduction]bool{},
		matches: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "driftlog_kafka_workarounds_total",
			Help: "Times that a client, on connecting, was recognised as one that gets this workaround.",
		}, []string{"workaround"}),
	}
}

// Recognize returns the workarounds for a client that gave this name and version in ApiVersions.
// It counts them each time, and logs them the first time.
func (r *Recognizer) Recognize(software, version string) Set {
	matched := match(software, version)
	if matched == 0 {
		return 0
	}
	r.count(matched)
	client := introduction{shorten(software), shorten(version)}
	first, last := r.remember(client)
	if first {
		r.logger.Info("using workarounds for a client: see docs/compatibility.md",
			"software", client.software, "version", client.version, "workarounds", strings.Join(matched.names(), ","))
	}
	if last {
		r.logger.Warn("clients have given too many names and versions: workarounds for any more are counted, but not logged")
	}
	return matched
}

// RecognizeBy returns, and counts, the workarounds for a producer without idempotence that has given no name.
func (r *Recognizer) RecognizeBy(traits *Traits) Set {
	matched := traits.match()
	r.count(matched)
	return matched
}

// Suspect returns, and counts, those of [Traits.ForOldFranzGo].
func (r *Recognizer) Suspect(traits *Traits, has Set, clientID string, leaderEpoch int32, oldest bool) Set {
	matched := traits.ForOldFranzGo(has, clientID, leaderEpoch, oldest)
	r.count(matched)
	return matched
}

func (r *Recognizer) count(matched Set) {
	for _, name := range matched.names() {
		r.matches.WithLabelValues(name).Inc()
	}
}

// remember reports whether the client is new and was given a place, and whether that was the last.
func (r *Recognizer) remember(client introduction) (first, last bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.logged[client] || len(r.logged) == maxLoggedClients {
		return false, false
	}
	r.logged[client] = true
	return true, len(r.logged) == maxLoggedClients
}

func shorten(text string) string { return strings.Clone(text[:min(len(text), maxLoggedBytes)]) }

func (s Set) names() (names []string) {
	for _, w := range table {
		if s.Has(w.member) {
			names = append(names, w.name)
		}
	}
	return names
}
