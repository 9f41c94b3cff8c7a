package laneio

import (
	"context"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/tail"
	"driftlog/internal/store"
)

// Metrics count a node's packing, collection and reads of old data.
type Metrics struct {
	packs, throttles  prometheus.Counter
	savedBytes        prometheus.Counter
	deleted, failures *prometheus.CounterVec
	recalls           *prometheus.CounterVec
	recallFailures    prometheus.Counter
	written           *prometheus.CounterVec
	watches           *watches

	passes, passReadBytes, passWrittenBytes, droppedEvents prometheus.Counter
	dirtyBytes                                             prometheus.Gauge
}

// NewMetrics takes a nil registerer if they are not to be shown.
func NewMetrics(registerer prometheus.Registerer, tail *tail.Tail, cold *archive.Reader) *Metrics {
	with := promauto.With(registerer)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: name, Help: help}
	}
	gauge := func(name, help string, value func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("driftlog_tail_bytes", "Bytes of recent segments that are in memory.", tail.Bytes)
	gauge("driftlog_unpacked_bytes", "Bytes of recent events that wait in memory to be packed into large objects.", tail.UnpackedBytes)
	gauge("driftlog_cold_memory_bytes", "Memory that holds data read from packs.", func() int64 { return cold.Stats().MemoryBytes })
	gauge("driftlog_cold_replays", "Consumers that are reading packs, once for each lane.", func() int64 { return int64(cold.Stats().Replays) })
	with.NewCounterFunc(counter("driftlog_cold_gets_total", "Reads from the store for consumers of old events."), func() float64 { return float64(cold.Stats().Gets) })
	with.NewCounterFunc(counter("driftlog_cold_read_bytes_total", "Bytes of old events that were read from the store for consumers."), func() float64 { return float64(cold.Stats().ReadBytes) })
	with.NewCounterFunc(counter("driftlog_cold_delivered_bytes_total", "Bytes given to consumers of old events."), func() float64 { return float64(cold.Stats().DeliveredBytes) })
	watches := &watches{open: map[*Watch]bool{}}
	if registerer != nil {
		registerer.MustRegister(watches)
	}
	m := &Metrics{
		watches:        watches,
		written:        with.NewCounterVec(counter("driftlog_chore_written_bytes_total", "Bytes that chores (packing, checkpoints and other background work) have put, by the first part of their keys."), []string{"prefix"}),
		recalls:        with.NewCounterVec(counter("driftlog_producer_recalls_total", "Appends that waited for their idle producer's state to be read from the store."), []string{"source"}),
		recallFailures: with.NewCounter(counter("driftlog_producer_recall_failures_total", "Reads of an idle producer's state that met a missing or damaged object, or a store that did not answer.")),
		packs:          with.NewCounter(counter("driftlog_packs_total", "Packs written from segments.")),
		savedBytes:     with.NewCounter(counter("driftlog_merging_saved_bytes_total", "How many fewer bytes were stored than received, in the batches that were merged or compressed at the flush.")),
		throttles:      with.NewCounter(counter("driftlog_pack_throttles_total", "Times that appends had to wait for packing, or for producers to be spilled.")),

		passes:           with.NewCounter(counter("driftlog_compaction_passes_total", "Passes over compacted partitions that have reached their end.")),
		passReadBytes:    with.NewCounter(counter("driftlog_compaction_read_bytes_total", "Bytes that compaction has read.")),
		passWrittenBytes: with.NewCounter(counter("driftlog_compaction_written_bytes_total", "Bytes that compaction has written.")),
		droppedEvents:    with.NewCounter(counter("driftlog_compaction_dropped_events_total", "Superseded or aborted events, markers and tombstones that compaction has removed.")),
		dirtyBytes:       with.NewGauge(prometheus.GaugeOpts{Name: "driftlog_compaction_due_bytes", Help: "Uncleaned bytes of the partitions that are due for a pass."}),

		deleted:  with.NewCounterVec(counter("driftlog_chore_deleted_objects_total", "Objects deleted, by chore."), []string{"chore"}),
		failures: with.NewCounterVec(counter("driftlog_chore_failures_total", "Rounds of chores that failed, for a missing or damaged object or for a request that the store would not serve."), []string{"chore", "cause"}),
	}
	m.expect(ownersChores...)
	m.expect(choreRead)
	return m
}

func (m *Metrics) countSavings(runs []format.Run) {
	var saved int64
	for i := range runs {
		saved += int64(runs[i].SavedBytes)
	}
	m.savedBytes.Add(float64(saved))
}

// A countingClient counts what is put through it.
type countingClient struct {
	store.Client
	written *prometheus.CounterVec
}

func (c countingClient) Start(ctx context.Context, r store.Request) store.Pending {
	prefix, _, _ := strings.Cut(r.Key, "/")
	for _, part := range r.Body {
		c.written.WithLabelValues(prefix).Add(float64(len(part)))
	}
	return c.Client.Start(ctx, r)
}
