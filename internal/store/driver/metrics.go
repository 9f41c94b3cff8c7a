package driver

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/store"
)

func (r reason) String() string { return [...]string{"needed", "late", "timeout", "scout", "copy"}[r] }

// metrics count attempts, not requests: they are what the store bills.
type metrics struct {
	requests *prometheus.CounterVec
	bytes    *prometheus.CounterVec
	twins    *prometheus.CounterVec
	overdue  *prometheus.CounterVec
	seconds  *prometheus.HistogramVec
}

func newMetrics(registerer prometheus.Registerer, d *Driver) metrics {
	factory := promauto.With(registerer)
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_store_silence_seconds",
		Help: "For how long flushes have had no decisive answer from the store.",
	}, func() float64 { return d.Health().Silence.Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_store_catchup_window_bytes",
		Help: "How many bytes catching up may have in flight. It falls when that makes flushes late.",
	}, func() (bytes float64) {
		d.locked(func(instant) { bytes = d.scheduler.window.bytes })
		return bytes
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_store_clock_doubted",
		Help: "1 while the store's Date is missing, has jumped or is far from this machine's clock. Nothing expires meanwhile.",
	}, func() float64 {
		if d.doubtsTime() {
			return 1
		}
		return 0
	})
	overdue := counter("driftlog_store_overdue_requests_total",
		"Times that a request had waited another ten seconds, or had kept failing until its deadline.", "class")
	for class := range classes {
		overdue.WithLabelValues(class.String()) // so that the first is an increase
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "driftlog_store_oldest_request_seconds", ConstLabels: prometheus.Labels{"class": class.String()},
			Help: "For how long the oldest request that the store has not decided has waited.",
		}, func() float64 {
			oldest, _ := d.Oldest(class)
			return oldest.Age.Seconds()
		})
	}
	return metrics{
		overdue: overdue,
		requests: counter("driftlog_store_requests_total",
			"Requests sent to the store, retries and twins included.", "op", "class", "outcome"),
		bytes: counter("driftlog_store_bytes_total",
			"Bytes of objects sent to the store or received from it.", "op", "class"),
		twins: counter("driftlog_store_twins_total",
			"Requests sent again while an earlier attempt was unanswered.", "op", "class", "reason"),
		seconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "driftlog_store_request_seconds",
			Help:    "How long the store took to give a decisive answer.",
			Buckets: []float64{.005, .01, .025, .05, .075, .1, .125, .15, .2, .3, .5, 1, 2, 5, 15},
		}, []string{"op", "class"}),
	}
}

func (m metrics) count(r store.Request, a store.Answer, took time.Duration) {
	op, class := r.Op.String(), r.Class.String()
	m.requests.WithLabelValues(op, class, outcomeOf(a.Err)).Inc()
	if store.Decisive(a.Err) {
		m.bytes.WithLabelValues(op, class).Add(float64(store.BodyBytes(r.Body) + int64(len(a.Data))))
		m.seconds.WithLabelValues(op, class).Observe(took.Seconds())
	}
}

func outcomeOf(err error) string {
	switch {
	case errors.Is(err, store.ErrExists):
		return "exists"
	case errors.Is(err, store.ErrNotFound):
		return "not_found"
	case store.Decisive(err):
		return "ok"
	case errors.Is(err, store.ErrThrottled):
		return "throttled"
	case errors.Is(err, store.ErrKeyBusy):
		return "key_busy"
	case errors.Is(err, context.Canceled):
		return "abandoned"
	}
	return "error"
}
