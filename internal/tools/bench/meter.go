package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
)

// meterInterval is also how much of a killed node's use can go uncounted.
const meterInterval = 500 * time.Millisecond

// A Meter reads what one node has used since it started.
type Meter interface {
	Read(context.Context) (Usage, error)
}

// Usage is one reading of a [Meter].
type Usage struct {
	CPUSeconds    float64
	ResidentBytes float64
	StoreRequests map[string]float64 // by op
	Segments      float64            // the puts that flushes won
	// SentBytes are the batches sent to readers, and CopiedBytes those of them that other nodes own.
	SentBytes, CopiedBytes float64
	CrossZoneBytes         float64
	counts                 [counters]float64
}

// A counter is one of a node's counts that tell of catch-up.
type counter int

const (
	coldGets counter = iota
	coldReadBytes
	coldDeliveredBytes
	// Each request to the store is one of these three.
	refusedRequests
	catchUpRequests
	otherRequests
	counters
)

var counterOfMetric = map[string]counter{
	"driftlog_cold_gets_total":            coldGets,
	"driftlog_cold_read_bytes_total":      coldReadBytes,
	"driftlog_cold_delivered_bytes_total": coldDeliveredBytes,
}

func counterOfRequest(labels map[string]string) counter {
	switch {
	case labels["outcome"] == "throttled":
		return refusedRequests
	case labels["class"] == "catchup":
		return catchUpRequests
	}
	return otherRequests
}

// A ProcessMeter reads CPU and memory of the process with this id, on this machine.
type ProcessMeter int

func (pid ProcessMeter) Read(context.Context) (Usage, error) {
	process, err := procfs.NewProc(int(pid))
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	return Usage{CPUSeconds: stat.CPUTime(), ResidentBytes: float64(stat.ResidentMemory())}, err
}

// A MetricsMeter reads the Prometheus metrics of the node with this --http address.
type MetricsMeter string

func (address MetricsMeter) Read(ctx context.Context) (Usage, error) {
	url := "http://" + strings.TrimPrefix(string(address), "http://") + "/metrics"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return Usage{}, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return Usage{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return Usage{}, fmt.Errorf("%s: %s", url, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return Usage{}, fmt.Errorf("%s: %w", url, err)
	}
	return usageIn(families), nil
}

func usageIn(families map[string]*dto.MetricFamily) Usage {
	usage := Usage{StoreRequests: map[string]float64{}}
	for name, c := range counterOfMetric {
		for _, metric := range families[name].GetMetric() {
			usage.counts[c] = metric.GetCounter().GetValue()
		}
	}
	for _, metric := range families["process_cpu_seconds_total"].GetMetric() {
		usage.CPUSeconds = metric.GetCounter().GetValue()
	}
	for _, metric := range families["process_resident_memory_bytes"].GetMetric() {
		usage.ResidentBytes = metric.GetGauge().GetValue()
	}
	for _, metric := range families["driftlog_read_bytes_total"].GetMetric() {
		usage.SentBytes += metric.GetCounter().GetValue()
		if slices.ContainsFunc(metric.GetLabel(), func(l *dto.LabelPair) bool { return l.GetValue() == "member" }) {
			usage.CopiedBytes += metric.GetCounter().GetValue()
		}
	}
	for _, metric := range families["driftlog_cross_zone_bytes_total"].GetMetric() {
		usage.CrossZoneBytes += metric.GetCounter().GetValue()
	}
	for _, metric := range families["driftlog_store_requests_total"].GetMetric() {
		labels := map[string]string{}
		for _, label := range metric.GetLabel() {
			labels[label.GetName()] = label.GetValue()
		}
		usage.StoreRequests[labels["op"]] += metric.GetCounter().GetValue()
		usage.counts[counterOfRequest(labels)] += metric.GetCounter().GetValue()
		if labels["op"] == "claim" && labels["class"] == "flush" && labels["outcome"] == "ok" {
			usage.Segments += metric.GetCounter().GetValue()
		}
	}
	return usage
}

// totals are the run's counts at one moment.
type totals struct {
	at          time.Duration
	acked, read int64
	ownCPU      float64
	setbacks    Setbacks
}

func (r *run) eventsRead() (events int64) {
	for _, g := range r.groups {
		events += g.read.Load()
	}
	return events
}

func (r *run) totals() totals {
	t := totals{at: r.now(), acked: r.acked.Load(), read: r.eventsRead(), setbacks: r.setbacks.read()}
	if own, err := ProcessMeter(os.Getpid()).Read(context.Background()); err == nil {
		t.ownCPU = own.CPUSeconds
	}
	return t
}

// plus adds the counts of a node's earlier lives.
func (u Usage) plus(earlier Usage) Usage {
	u.CPUSeconds, u.Segments = u.CPUSeconds+earlier.CPUSeconds, u.Segments+earlier.Segments
	u.SentBytes, u.CopiedBytes = u.SentBytes+earlier.SentBytes, u.CopiedBytes+earlier.CopiedBytes
	u.CrossZoneBytes += earlier.CrossZoneBytes
	for c, count := range earlier.counts {
		u.counts[c] += count
	}
	for op, count := range earlier.StoreRequests {
		u.StoreRequests[op] += count
	}
	return u
}

// A usageLog follows the nodes through a run. A node that dies keeps its last reading, and one that
// restarts counts on from it.
type usageLog struct {
	meters []Meter

	mu              sync.Mutex
	latest, earlier []Usage
	peakResident    []float64
	// The two latest samples give the rate of segments.
	sampledAt, previousAt      time.Time
	segments, previousSegments float64

	// The ends of the measured window. They are read only after the load.
	first, last             []Usage
	firstTotals, lastTotals totals
}

func newUsageLog(meters []Meter) *usageLog {
	n := len(meters)
	return &usageLog{meters: meters, latest: make([]Usage, n), earlier: make([]Usage, n), peakResident: make([]float64, n)}
}

func (u *usageLog) sample(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	readings, errs := make([]Usage, len(u.meters)), make([]error, len(u.meters))
	var reading sync.WaitGroup
	for i, meter := range u.meters {
		reading.Go(func() { readings[i], errs[i] = meter.Read(ctx) })
	}
	reading.Wait()

	u.mu.Lock()
	defer u.mu.Unlock()
	u.previousAt, u.previousSegments, u.sampledAt, u.segments = u.sampledAt, u.segments, time.Now(), 0
	for i, usage := range readings {
		if errs[i] == nil {
			if usage.CPUSeconds+u.earlier[i].CPUSeconds < u.latest[i].CPUSeconds {
				u.earlier[i] = u.latest[i]
			}
			u.latest[i] = usage.plus(u.earlier[i])
			u.peakResident[i] = max(u.peakResident[i], usage.ResidentBytes)
		}
		u.segments += u.latest[i].Segments
	}
	return errors.Join(errs...)
}

// segmentRate is the segments a second that all nodes have been writing just now, or 0.
func (u *usageLog) segmentRate() float64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.previousAt.IsZero() { // one sample gives no rate
		return 0
	}
	return ratio(u.segments-u.previousSegments, u.sampledAt.Sub(u.previousAt).Seconds())
}

// meter samples the nodes through the load, and exactly at both ends of the measured window.
func (r *run) meter(ctx context.Context) {
	until := func(t time.Duration) ([]Usage, totals) {
		for ended := false; !ended; {
			ended = !sleep(ctx, min(meterInterval, t-r.now())) || r.now() >= t
			_ = r.usage.sample(ctx) // a workload may kill a node
		}
		return slices.Clone(r.usage.latest), r.totals()
	}
	r.usage.first, r.usage.firstTotals = until(r.Warmup)
	r.usage.last, r.usage.lastTotals = until(r.end())
}
