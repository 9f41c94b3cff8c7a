package laneio

import (
	"context"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/log/archive"
	"driftlog/internal/log/tail"
	"driftlog/internal/store"
)

// Metrics count a node's packing, collection and reads of old data.
type Metrics struct {
	packs, throttles  prometheus.Counter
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
		return prometheus.CounterOpts{Name: "driftlog_" + name + "_total", Help: help}
	}
	gauge := func(name, help string, value func() int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: "driftlog_" + name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("tail_bytes", "Bytes of recent segments that are in memory.", tail.Bytes)
	gauge("unpacked_bytes", "Bytes in the tail that wait to be packed.", tail.UnpackedBytes)
	gauge("cold_memory_bytes", "Memory that holds data read from packs.", func() int64 { return cold.Stats().MemoryBytes })
	gauge("cold_replays", "Consumers that are reading packs, once for each lane.", func() int64 { return int64(cold.Stats().Replays) })
	with.NewCounterFunc(counter("cold_gets", "Gets for consumers of packs."), func() float64 { return float64(cold.Stats().Gets) })
	with.NewCounterFunc(counter("cold_read_bytes", "Bytes that those gets asked for."), func() float64 { return float64(cold.Stats().ReadBytes) })
	with.NewCounterFunc(counter("cold_delivered_bytes", "Bytes given to consumers of packs."), func() float64 { return float64(cold.Stats().DeliveredBytes) })
	watches := &watches{open: map[*Watch]bool{}}
	if registerer != nil {
		registerer.MustRegister(watches)
	}
	m := &Metrics{
		watches:        watches,
		written:        with.NewCounterVec(counter("chore_written_bytes", "Bytes that chores have put, by the first part of their keys."), []string{"prefix"}),
		recalls:        with.NewCounterVec(counter("producer_recalls", "Appends that waited for a look at their producer's spill, or at the log."), []string{"source"}),
		recallFailures: with.NewCounter(counter("producer_recall_failures", "Such looks that met a missing or damaged object, or a store that did not answer.")),
		packs:          with.NewCounter(counter("packs", "Packs written from segments.")),
		throttles:      with.NewCounter(counter("pack_throttles", "Times that appends had to wait for packing, or for producers to be spilled.")),

		passes:           with.NewCounter(counter("compaction_passes", "Passes over compacted partitions that have reached their end.")),
		passReadBytes:    with.NewCounter(counter("compaction_read_bytes", "Bytes that passes have read.")),
		passWrittenBytes: with.NewCounter(counter("compaction_written_bytes", "Bytes that passes have put in bases.")),
		droppedEvents:    with.NewCounter(counter("compaction_dropped_events", "Superseded or aborted events, markers and tombstones that passes have left out.")),
		dirtyBytes:       with.NewGauge(prometheus.GaugeOpts{Name: "driftlog_compaction_due_bytes", Help: "Uncleaned bytes of the partitions that are due for a pass."}),

		deleted:  with.NewCounterVec(counter("chore_deleted_objects", "Objects deleted, by chore."), []string{"chore"}),
		failures: with.NewCounterVec(counter("chore_failures", "Rounds of chores that failed, for a missing or damaged object or for a request that the store would not serve."), []string{"chore", "cause"}),
	}
	m.expect(ownersChores...)
	m.expect(choreRead)
	return m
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
