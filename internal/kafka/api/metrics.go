package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	ackSeconds     prometheus.Histogram
	requests       *prometheus.CounterVec
	refusedBatches *prometheus.CounterVec

	steered, nudged, nudgedProducers, movedAtDoors prometheus.Counter
}

// ackBuckets are finest around one store write, where a healthy node's acks are.
var ackBuckets = []float64{.005, .01, .025, .05, .075, .1, .125, .15, .175, .2, .25, .3, .4, .5, .75, 1, 1.5, 2.5, 5}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	counters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	return &metrics{
		steered: factory.NewCounter(prometheus.CounterOpts{
			Name: "driftlog_steered_reads_total", Help: "Readers of a partition that were sent to a node in their zone.",
		}),
		nudged: factory.NewCounter(prometheus.CounterOpts{
			Name: "driftlog_nudged_reads_total", Help: "Reads that were refused to make a consumer refresh its metadata and change nodes.",
		}),
		nudgedProducers: factory.NewCounter(prometheus.CounterOpts{
			Name: "driftlog_nudged_appends_total", Help: "Batches that were refused to make a producer refresh its metadata and change nodes.",
		}),
		movedAtDoors: factory.NewCounter(prometheus.CounterOpts{
			Name: "driftlog_door_clients_moved_total", Help: "Connections through doors that were ended so that their clients would go to the right nodes.",
		}),
		ackSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "driftlog_ack_seconds",
			Help:    "From reading a produce request until all its batches are committed.",
			Buckets: ackBuckets,
		}),
		requests:       counters("driftlog_kafka_requests_total", "Requests read.", "api"),
		refusedBatches: counters("driftlog_kafka_refused_batches_total", "Batches answered with an error.", "error"),
	}
}
