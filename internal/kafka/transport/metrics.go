package transport

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Usage is what a server's clients hold just now.
type Usage struct {
	// AwaitingMemory is how many of the connections are not read because all memory is in use.
	Connections, AwaitingMemory int
	// PacedBytes is the part of InFlightBytes that is half read or half written.
	InFlightBytes, PacedBytes, KeptBytes int
	// These are for heavy calls.
	AwaitingRoom, RoomBytes int
	// ConnectionBytes is what the connections themselves take.
	ConnectionBytes int
}

// Usage takes its figures one after another, not at one instant.
func (s *Server) Usage() Usage {
	return Usage{s.connections(), s.memory.Waiting(), s.memory.InUse(), s.onTrust.InUse() + s.onTrial.InUse(), s.kept.InUse(),
		s.awaitingRoom(), s.roomInUse(), s.tabs.inUse()}
}

// Bytes counts those of all requests and replies so far.
func (s *Server) Bytes() int64 { return s.bytesIn.Load() + s.bytesOut.Load() }

// Received counts only those of requests.
func (s *Server) Received() int64 { return s.bytesIn.Load() }

// CountDropped is for a connection that the protocol will Finish because of its client.
func (s *Server) CountDropped(reason string) { s.metrics.dropped.WithLabelValues(reason).Inc() }

type metrics struct {
	dropped    *prometheus.CounterVec
	turnedAway prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, s *Server) *metrics {
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string, value func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("driftlog_kafka_connections", "Open client connections.", s.connections)
	gauge("driftlog_kafka_connection_bytes", "Memory charged for the connections themselves.", s.tabs.inUse)
	gauge("driftlog_kafka_crowding", "How many of every 64 clients the node asks to have sent elsewhere, for want of connections or processors.", s.Crowding)
	gauge("driftlog_kafka_memory_bytes", "Memory charged for requests and replies in flight.", s.memory.InUse)
	gauge("driftlog_kafka_paused_connections", "Connections that wait for memory before they are read.", s.paused)
	gauge("driftlog_kafka_heavy_bytes", "Memory charged for heavy requests, such as lists of all topics.", s.roomInUse)
	gauge("driftlog_kafka_heavy_waiting", "Heavy requests that wait for memory.", s.awaitingRoom)
	gauge("driftlog_kafka_window_bytes", "How many bytes of appends may be unanswered, because they have been late. It is 0 while there is no such limit.", s.gate.Size)
	gauge("driftlog_kafka_held_connections", "Connections whose next append waits to be admitted, because the node is overloaded.", s.gate.Waiting)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_kafka_append_target_seconds", Help: "How long an append may take before it is late. It follows the store's latency.",
	}, func() float64 { return s.gate.Target().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_kafka_throttle_seconds", Help: "How long producers are asked to wait, because their appends are queueing.",
	}, func() float64 { return s.gate.ThrottleLeft().Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "driftlog_kafka_queue_seconds", Help: "How long the oldest append has been waiting to be read.",
	}, func() float64 { return s.gate.QueueTime().Seconds() })
	total := func(name, help string, count *atomic.Int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(count.Load()) })
	}
	total("driftlog_kafka_received_bytes_total", "Bytes of requests.", &s.bytesIn)
	total("driftlog_kafka_sent_bytes_total", "Bytes of replies.", &s.bytesOut)
	return &metrics{
		dropped: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "driftlog_kafka_dropped_connections_total",
			Help: "Connections that the node closed.",
		}, []string{"reason"}),
		turnedAway: counter("driftlog_kafka_turned_away_total", "Clients refused at the connection limit."),
	}
}
