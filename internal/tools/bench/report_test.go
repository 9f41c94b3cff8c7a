package bench

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAFailedAppendIsInfinitelyLate(t *testing.T) {
	var h histogram
	for client := range 98 {
		h.record(client, 100*time.Millisecond)
	}
	h.record(0, forever, forever)
	report := Report{Ack: h.percentiles()}
	if p := report.Ack; math.Round(float64(p.P90)) != 100 || !math.IsInf(float64(p.P99), 1) {
		t.Errorf("got %v", p)
	}
	if share := h.shareWithin(time.Second); share != 0.98 {
		t.Errorf("%v were within a second", share)
	}
	var out bytes.Buffer
	if err := report.Write(&out, true); err != nil || !strings.Contains(out.String(), `"p99_ms":null`) {
		t.Errorf("JSON %s, error %v", &out, err)
	}
}

func TestAFailedAppendFailsTheRun(t *testing.T) {
	if sound, failed := (Report{Acked: 9}), (Report{Acked: 9, Failed: 1}); sound.Err() != nil || failed.Err() == nil {
		t.Errorf("with no failure: %v; with one: %v", sound.Err(), failed.Err())
	}
}

func TestASlowStoreDoesNotFlatterAFigureInR(t *testing.T) {
	var l latencies
	l.barePuts.record(0, time.Second)
	if unit := newUnit(l.barePuts.percentiles(), 155*time.Millisecond, Percentiles{P99: 310}, Percentiles{}); unit.AckP99 != 2 {
		t.Errorf("got %+v", unit)
	}
}

func TestANodeThatDiesIsChargedForWhatItUsed(t *testing.T) {
	var scrapes atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		n := scrapes.Add(1)
		fmt.Fprintf(w, `# TYPE process_cpu_seconds_total counter
process_cpu_seconds_total %d
# TYPE driftlog_store_requests_total counter
driftlog_store_requests_total{op="claim",class="flush",outcome="ok"} %d
driftlog_store_requests_total{op="claim",class="flush",outcome="error"} %d
driftlog_store_requests_total{op="get",class="live",outcome="ok"} %d
`, 5*n, 90*n, 10*n, 1000*n)
	}))
	r := newRun(Workload{EventBytes: 1000}, Target{Meters: []Meter{MetricsMeter(node.URL)}})
	r.usage.sample(t.Context())
	r.usage.first = []Usage{r.usage.latest[0]}
	r.usage.sample(t.Context())
	node.Close()
	r.usage.sample(t.Context())
	r.usage.last = r.usage.latest

	cost := costOf(r.usage.nodeCosts(10), &Report{AckedPerSecond: 100_000}, r.Workload)
	const dollars = (10*5 + 100*0.40) * secondsPerMonth / 1e6
	if cost.EventsPerCoreSecond != 200_000 || math.Abs(cost.CoreSecondsPerGBAppended-5) > 1e-9 ||
		math.Abs(cost.DollarsPerMonth-dollars) > 1e-9 {
		t.Errorf("got %+v", cost)
	}
}
