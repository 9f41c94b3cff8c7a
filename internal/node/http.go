package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// unreadySilence is how long the store may be silent before /readyz fails. It is longer than
// what peers are told, because a load balancer is slow to change its mind again.
var unreadySilence = store.Wait{RoundTrips: 2, AtLeast: 2 * time.Second}

// staleAnswer is the age at which an answer no longer shows that the store can be reached. A node
// that is awake asks something every second.
var staleAnswer = store.Wait{RoundTrips: 2, Plus: 3500 * time.Millisecond}

// maxHeaderBytes is ample for a browser, and little for a stranger to make us hold.
const maxHeaderBytes = 16 << 10

// serveHTTP starts before the store is reached, so that /readyz can say that it is not.
func (n *Node) serveHTTP() (stop func()) {
	if n.listeners.http == nil {
		return func() {}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", n.readyz)
	// Lag is kept out of the node's own registry, so that gathering that never asks another node.
	lag := prometheus.NewRegistry()
	lag.MustRegister(lagCollector{n})
	scrape := promhttp.HandlerFor(prometheus.Gatherers{n.registry, lag}, promhttp.HandlerOpts{})
	// A node that may not serve the cluster, or does not know yet, shows only that.
	hindered := prometheus.NewRegistry()
	hindered.MustRegister(hindranceCollector{n})
	mux.Handle("GET /metrics", either(&n.admitted, n.guard.Require(auth.Describe, auth.Cluster, scrape), promhttp.HandlerFor(hindered, promhttp.HandlerOpts{})))
	unready := http.HandlerFunc(n.explainHindrance)
	if n.config.Console != nil {
		mux.Handle("/", either(&n.admitted, n.guard.Require(auth.Describe, auth.Cluster, either(&n.serving, n.config.Console(n), unready)), unready))
	}
	if n.config.Profiling {
		for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
			mux.Handle("/debug/pprof/"+path, either(&n.admitted, n.guard.Require(auth.Alter, auth.Cluster, handler), unready))
		}
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: maxHeaderBytes}
	server.ErrorLog = slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug) // strangers' failed handshakes
	go server.Serve(n.listeners.http)
	return func() { server.Close() }
}

func either(condition *atomic.Bool, then, otherwise http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if condition.Load() {
			then.ServeHTTP(w, r)
		} else {
			otherwise.ServeHTTP(w, r)
		}
	})
}

func (n *Node) explainHindrance(w http.ResponseWriter, _ *http.Request) {
	n.unready(w, n.hindrance.Load().detail)
}

func (n *Node) unready(w http.ResponseWriter, why string) {
	if trouble := n.storeTrouble(n.guard == nil); trouble != "" {
		why += "; " + trouble
	}
	http.Error(w, why, http.StatusServiceUnavailable)
}

func (n *Node) readyz(w http.ResponseWriter, r *http.Request) {
	switch health := n.store.Health(); {
	case !n.serving.Load():
		n.explainHindrance(w, r)
	case health.Silence > unreadySilence.At(health.Latency):
		n.unready(w, fmt.Sprintf("the store has not answered for %v", health.Silence.Round(time.Second)))
	case time.Since(health.Reached) > staleAnswer.At(health.Latency):
		http.Error(w, "the store has answered nothing recent, as after a pause", http.StatusServiceUnavailable)
	// A deserted node stays ready: a load balancer that sends it clients is how it learns that they can come.
	case n.cluster.View().Stuck, n.cluster.View().Self.Condition == format.Slow:
		http.Error(w, cmp.Or(trouble(n.cluster.View()), "stuck"), http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ready")
	}
}
