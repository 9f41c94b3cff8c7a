package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"driftlog/internal/auth"
	"driftlog/internal/lane"
)

// unreadySilence is how long the store may be silent before /readyz fails. It is longer than
// what peers are told, because a load balancer is slow to change its mind again.
const unreadySilence = 2 * time.Second

// staleAnswer is the age at which an answer no longer shows that the store can be reached. A node
// that is awake asks something every second.
const staleAnswer = 3500 * time.Millisecond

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
	mux.Handle("GET /metrics", n.guard.Require(auth.Describe, auth.Cluster, promhttp.HandlerFor(prometheus.Gatherers{n.registry, lag}, promhttp.HandlerOpts{})))
	if n.config.Console != nil {
		mux.Handle("/", n.guard.Require(auth.Describe, auth.Cluster, n.whileServing(n.config.Console(n))))
	}
	if n.config.Profiling {
		for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
			mux.Handle("/debug/pprof/"+path, n.guard.Require(auth.Alter, auth.Cluster, handler))
		}
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: maxHeaderBytes}
	server.ErrorLog = slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug) // strangers' failed handshakes
	go server.Serve(n.listeners.http)
	return func() { server.Close() }
}

func (n *Node) whileServing(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.serving.Load() {
			next.ServeHTTP(w, r)
		} else {
			http.Error(w, "starting or stopping", http.StatusServiceUnavailable)
		}
	})
}

func (n *Node) readyz(w http.ResponseWriter, _ *http.Request) {
	switch health := n.store.Health(); {
	case !n.serving.Load():
		http.Error(w, "starting or stopping", http.StatusServiceUnavailable)
	case health.Silence > max(unreadySilence, 2*health.Latency):
		http.Error(w, fmt.Sprintf("the store has not answered for %v", health.Silence.Round(time.Second)), http.StatusServiceUnavailable)
	case time.Since(health.Reached) > staleAnswer+2*health.Latency:
		http.Error(w, "the store has answered nothing recent, as after a pause", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ready")
	}
}

type metrics struct {
	takeovers *prometheus.CounterVec
	moves     prometheus.Counter

	steered, sentBack, sentAsOwner, sentAsRelay prometheus.Counter
}

func newMetrics(n *Node) (*prometheus.Registry, metrics) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	gauge := func(name, help string, value func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if !n.serving.Load() {
				return 0
			}
			return float64(value())
		})
	}
	gauge("driftlog_lanes_owned", "Lanes that this node owns.", func() int { return len(*n.owned.Load()) })
	gauge("driftlog_producer_entries", "Pairs of a producer and a partition in the lanes that this node owns.", n.producerEntries)
	gauge("driftlog_lanes", "Lanes in the cluster.", func() int { return n.catalog.Snapshot().Lanes() })
	gauge("driftlog_members", "Nodes that this one can reach, itself included.", func() int { return len(n.cluster.View().Members) })
	gauge("driftlog_lanes_without_owner", "Lanes for which this node knows no live owner.", n.lanesWithoutOwner)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "driftlog_memory_limit_bytes", Help: "The --memory that process_resident_memory_bytes is to stay under.",
	}).Set(float64(n.config.MemoryBytes))
	gauge("driftlog_relayed_partitions", "Partitions of other nodes that this one serves.", func() int { return n.relay.Copies() })
	sent := factory.NewCounterVec(prometheus.CounterOpts{Name: "driftlog_read_bytes_total", Help: "Batches sent to readers, as the owner or as a relay."}, []string{"as"})
	steered := factory.NewCounterVec(prometheus.CounterOpts{Name: "driftlog_steered_reads_total", Help: "Readers of a partition sent to a relay, or back to the owner."}, []string{"to"})
	return registry, metrics{
		sentAsOwner: sent.WithLabelValues("owner"), sentAsRelay: sent.WithLabelValues("relay"),
		steered: steered.WithLabelValues("relay"), sentBack: steered.WithLabelValues("owner"),
		moves: factory.NewCounter(prometheus.CounterOpts{Name: "driftlog_moved_partitions_total", Help: "Partitions that this node has released to other lanes."}),
		takeovers: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "driftlog_takeovers_total",
			Help: "Lanes taken over, by this node's role at the time: watch if the owner was lost, follow or take if it gave the lane up.",
		}, []string{"role"}),
	}
}

func (n *Node) producerEntries() (entries int) {
	for _, l := range *n.owned.Load() {
		l.Inspect(func(s *lane.State) { entries += s.ProducerEntries() })
	}
	return entries
}

func (n *Node) lanesWithoutOwner() (count int) {
	for _, route := range n.View().Lanes {
		if route.Owner == nil {
			count++
		}
	}
	return count
}
