package door

import (
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"driftlog/internal/door/keeper"
	"driftlog/internal/httpio"
)

// Why a client was turned away.
const (
	refusedFull   = "full"
	refusedNoNode = "no_node"
)

type metrics struct {
	registry                       *prometheus.Registry
	accepted, evicted, failedDials prometheus.Counter
	refused, resets                *prometheus.CounterVec
}

func newMetrics(d *door) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(m.registry)
	counter := func(name, help string) prometheus.CounterOpts { return prometheus.CounterOpts{Name: name, Help: help} }
	gauge := func(name, help string, value func() int) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			d.mu.Lock()
			defer d.mu.Unlock()
			return float64(value())
		})
	}
	gauge("driftlog_door_connections", "Clients' connections.", func() int { return d.connections })
	gauge("driftlog_door_max_connections", "The most connections of clients that this door takes.", func() int { return d.config.MaxConnections })
	gauge("driftlog_door_nodes_known", "Nodes in the cluster's view.", d.keeper.Known)
	gauge("driftlog_door_nodes_answering", "Nodes that answer this door.", func() int { nodes, _ := d.keeper.Answering(); return nodes })
	gauge("driftlog_door_nodes_open", "Nodes that answer, and want clients.", func() int { _, open := d.keeper.Answering(); return open })
	m.accepted = add.NewCounter(counter("driftlog_door_accepted_total", "Connections that were let in."))
	m.evicted = add.NewCounter(counter("driftlog_door_evicted_total", "Idle connections that were closed to make room."))
	m.failedDials = add.NewCounter(counter("driftlog_door_failed_dials_total", "Dials to a node that failed or were slow, after which another was tried."))
	m.refused = add.NewCounterVec(counter("driftlog_door_refused_total", "Connections that were given no node."), []string{"reason"})
	m.resets = add.NewCounterVec(counter("driftlog_door_resets_total", "Connections that were reset because their node had failed, or the door had stood still."), []string{"reason"})
	for _, reason := range []string{refusedFull, refusedNoNode} {
		m.refused.WithLabelValues(reason)
	}
	for _, reason := range []keeper.Reason{keeper.Dead, keeper.Lost, keeper.Silent, keeper.Marooned, keeper.Replaced, pausedReason} {
		m.resets.WithLabelValues(string(reason))
	}
	add.NewCounterFunc(counter("driftlog_door_client_bytes_total", "Bytes relayed from clients."), func() float64 { return float64(d.relay.Totals().FromClients) })
	add.NewCounterFunc(counter("driftlog_door_node_bytes_total", "Bytes relayed from nodes."), func() float64 { return float64(d.relay.Totals().FromNodes) })
	return m
}

func (d *door) serveHTTP() (stop func(), err error) {
	if d.config.HTTP == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", d.config.HTTP)
	if err != nil {
		return nil, fmt.Errorf("--http: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", d.readyz)
	mux.Handle("GET /metrics", httpio.InTurns(promhttp.HandlerFor(d.metrics.registry, promhttp.HandlerOpts{})))
	server := httpio.NewServer(mux)
	go server.Serve(httpio.Limit(listener))
	return func() { server.Close() }, nil
}

// readyz does not ask whether the nodes are well. If they are not, no other door would do better.
func (d *door) readyz(w http.ResponseWriter, _ *http.Request) {
	d.mu.Lock()
	stopping := d.stopping
	d.mu.Unlock()
	switch {
	case stopping:
		http.Error(w, "stopping", http.StatusServiceUnavailable)
	case d.answering() == 0:
		http.Error(w, "no node answers", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ready")
	}
}
