package feed

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics are a node's, as an owner and at the other end.
type Metrics struct {
	fed, crossZone, withheld, images prometheus.Counter
}

// NewMetrics takes the counter of what is fed to other zones.
func NewMetrics(registry prometheus.Registerer, crossZone prometheus.Counter) *Metrics {
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Metrics{
		crossZone: crossZone,
		fed:       counter("driftlog_fed_bytes_total", "Bytes sent to the nodes that keep replicas of this one's lanes."),
		withheld: counter("driftlog_withheld_bodies_total",
			"Segments that another node wanted and had to read from the store, because it was slow or this one was feeding too much."),
		images: counter("driftlog_feeds_opened_total", "Times that this node began to be fed a lane, by a new owner or after a break."),
	}
}
