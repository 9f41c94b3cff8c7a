package kafka

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	ackSeconds        prometheus.Histogram
	requests          *prometheus.CounterVec
	refusedBatches    *prometheus.CounterVec
	dropped           *prometheus.CounterVec
	bytesIn, bytesOut prometheus.Counter
	turnedAway        prometheus.Counter
}

// ackBuckets are finest around one store write, where a healthy node's acks are.
var ackBuckets = []float64{.005, .01, .025, .05, .075, .1, .125, .15, .175, .2, .25, .3, .4, .5, .75, 1, 1.5, 2.5, 5}

func newMetrics(registerer prometheus.Registerer, s *Server) *metrics {
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	counters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	gauge := func(name, help string, value func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("driftlog_kafka_connections", "Open client connections.", s.connections)
	gauge("driftlog_kafka_memory_bytes", "Memory charged for requests and replies in flight.", s.memory.inUse)
	gauge("driftlog_kafka_paused_connections", "Connections that wait for memory before they are read.", s.paused)
	return &metrics{
		ackSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "driftlog_ack_seconds",
			Help:    "From reading a produce request until all its batches are committed.",
			Buckets: ackBuckets,
		}),
		requests:       counters("driftlog_kafka_requests_total", "Requests read.", "api"),
		refusedBatches: counters("driftlog_kafka_refused_batches_total", "Batches answered with an error.", "error"),
		dropped:        counters("driftlog_kafka_dropped_connections_total", "Connections that the node closed.", "reason"),
		bytesIn:        counter("driftlog_kafka_received_bytes_total", "Bytes of requests."),
		bytesOut:       counter("driftlog_kafka_sent_bytes_total", "Bytes of replies."),
		turnedAway:     counter("driftlog_kafka_turned_away_total", "Clients refused at the connection limit."),
	}
}
