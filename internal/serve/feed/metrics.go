package feed

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics are a node's, as an owner and at the other end.
type Metrics struct {
	fed, withheld, images, lent, unlent prometheus.Counter
}

func NewMetrics(registry prometheus.Registerer) *Metrics {
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Metrics{
		fed: counter("driftlog_fed_bytes_total", "Bytes sent to the nodes that keep replicas of this one's lanes."),
		withheld: counter("driftlog_withheld_bodies_total",
			"Segments that another node wanted and had to read from the store, because it was slow or this one was feeding too much."),
		lent: counter("driftlog_lent_bytes_total", "Bytes of segments that this node has passed on to others that keep a replica of the same lane."),
		unlent: counter("driftlog_unlent_bodies_total",
			"Segments that this node had to read from the store, because the node that was to pass them on was slow or out of reach."),
		images: counter("driftlog_feeds_opened_total", "Times that this node began to be fed a lane, by a new owner or after a break."),
	}
}
