package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// forever is recorded for what never happened. No real latency comes near it.
	forever = 24 * time.Hour
	// histogramShards keeps thousands of clients from queueing on one lock.
	histogramShards = 32
)

// A histogram holds latencies to three digits, and is safe for concurrent use.
type histogram [histogramShards]struct {
	sync.Mutex
	micros *hdrhistogram.Histogram
	_      [48]byte // a cache line to each
}

func newMicros() *hdrhistogram.Histogram { return hdrhistogram.New(1, forever.Microseconds(), 3) }

// record adds latencies. Any number that differs between concurrent callers will do as the client.
func (h *histogram) record(client int, latencies ...time.Duration) {
	shard := &h[client%histogramShards]
	shard.Lock()
	defer shard.Unlock()
	if shard.micros == nil {
		shard.micros = newMicros()
	}
	for _, latency := range latencies {
		_ = shard.micros.RecordValue(min(max(latency, 0), forever).Microseconds()) // fails only out of range
	}
}

// add must not be called while anything else is.
func (h *histogram) add(other *hdrhistogram.Histogram) {
	h.record(0)
	h[0].micros.Merge(other)
}

func (h *histogram) merged() *hdrhistogram.Histogram {
	all := newMicros()
	for i := range h {
		h[i].Lock()
		if h[i].micros != nil {
			all.Merge(h[i].micros)
		}
		h[i].Unlock()
	}
	return all
}

// reset forgets everything.
func (h *histogram) reset() {
	for i := range h {
		h[i].Lock()
		if h[i].micros != nil {
			h[i].micros.Reset()
		}
		h[i].Unlock()
	}
}

// shareWithin is the fraction of the latencies that are no longer than the limit.
func (h *histogram) shareWithin(limit time.Duration) float64 {
	all := h.merged() // once, since more may come meanwhile
	return ratio(float64(countWithin(all, limit)), float64(all.TotalCount()))
}

func (h *histogram) countWithin(limit time.Duration) int64 { return countWithin(h.merged(), limit) }

func countWithin(all *hdrhistogram.Histogram, limit time.Duration) (within int64) {
	for _, bar := range all.Distribution() {
		if bar.From <= limit.Microseconds() {
			within += bar.Count
		}
	}
	return within
}

// Percentiles summarise latencies.
type Percentiles struct {
	Count int64  `json:"count"`
	P50   Figure `json:"p50_ms"`
	P90   Figure `json:"p90_ms"`
	P99   Figure `json:"p99_ms"`
	P999  Figure `json:"p999_ms"`
	Max   Figure `json:"max_ms"`
}

func (h *histogram) percentiles() Percentiles {
	all := h.merged()
	at := func(percent float64) Figure {
		return millis(time.Duration(all.ValueAtPercentile(percent)) * time.Microsecond)
	}
	return Percentiles{all.TotalCount(), at(50), at(90), at(99), at(99.9), at(100)}
}

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %.1f  p90 %.1f  p99 %.1f  p99.9 %.1f  max %.1f ms", p.P50, p.P90, p.P99, p.P999, p.Max)
}

// A Figure is a number that may be infinite, which JSON has no word for: there it is null.
type Figure float64

func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(f), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(f))
}

func millis(d time.Duration) Figure {
	if d >= forever {
		return Figure(math.Inf(1))
	}
	return Figure(d.Microseconds()) / 1000
}

// ratio is zero where there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}
