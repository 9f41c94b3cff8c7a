package chaos

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"driftlog/test/chaos/history"
)

const (
	sampleInterval, sampleTimeout = 250 * time.Millisecond, time.Second
	// minStarvation is the least delay by the machine that is recorded, and so can excuse anything.
	minStarvation = 25 * time.Millisecond
	pulseInterval = 10 * time.Millisecond
)

// watchNode samples a node's readiness, memory and takeovers until ctx ends.
func (s *session) watchNode(ctx context.Context, t target) {
	counted := map[history.Kind]int64{}
	for ; ctx.Err() == nil; sleep(ctx, sampleInterval) {
		e := history.Entry{Kind: history.Sampled, Node: t.name, Asked: s.Now()}
		status, _ := request(ctx, http.MethodGet, "http://"+t.http+"/readyz")
		if status == 0 {
			continue
		}
		families := s.metricsOf(ctx, t)
		if len(families) == 0 {
			continue // and keep the counts, or they would be counted again
		}
		for _, metric := range families["process_resident_memory_bytes"].GetMetric() {
			e.Value = int64(metric.GetGauge().GetValue())
		}
		e.Code = int16(status)
		s.Record(e)
		for kind, name := range counters {
			var total int64
			for _, metric := range families[name].GetMetric() {
				total += int64(metric.GetCounter().GetValue())
			}
			if total > counted[kind] {
				s.recordCount(kind, t.name, total-counted[kind])
			}
			counted[kind] = total
		}
	}
}

// metricsOf finds none on a node that does not answer in full.
func (s *session) metricsOf(ctx context.Context, t target) map[string]*dto.MetricFamily {
	_, text := request(ctx, http.MethodGet, s.security.httpURL(t.http, "/metrics"))
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(text))
	if err != nil {
		return nil
	}
	return families
}

// counters are the metrics whose rises are recorded. What a node counts in its last moments is missed.
var counters = map[history.Kind]string{history.TookOver: "driftlog_takeovers_total", history.Moved: "driftlog_moved_partitions_total"}

func (s *session) recordCount(kind history.Kind, node string, rise int64) {
	s.Record(history.Entry{Kind: kind, Node: node, Value: rise})
	if kind == history.TookOver {
		s.takeovers.Add(rise)
	}
}

// request returns status 0 if there is no answer.
func request(ctx context.Context, method, url string) (status int, body string) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return 0, ""
	}
	response, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, ""
	}
	return response.StatusCode, string(text)
}

func (s *session) recordStarvation(victim string, since, lost time.Duration) {
	if lost >= minStarvation {
		s.starved.raise(int64(lost))
		s.Record(history.Entry{Kind: history.Starved, Text: victim, Asked: since, Value: int64(lost)})
	}
}

// watchSelf notices when this process is not run on time.
func (s *session) watchSelf(ctx context.Context) {
	for before := s.Now(); sleep(ctx, pulseInterval); before = s.Now() {
		s.recordStarvation(history.TheTool, before, s.Now()-before-pulseInterval)
	}
}

// watchStore notices when a put takes longer than the latency that the store was told to add, for
// want of a core or of the disk.
func (s *session) watchStore(ctx context.Context, bucketURL string, latency time.Duration) {
	for ; ctx.Err() == nil; sleep(ctx, pulseInterval) {
		before := s.Now()
		request(ctx, http.MethodPut, bucketURL+"/pulse")
		s.recordStarvation(history.TheStore, before, s.Now()-before-latency)
	}
}

// watchScheduling notices when a node's threads are ready to run and get no core. The kernel counts
// that apart from sleep and from being stopped, so a node cannot excuse itself by being slow.
func (s *session) watchScheduling(ctx context.Context, name string, pid int) {
	waited := map[string]time.Duration{}
	for before := s.Now(); sleep(ctx, sampleInterval); before = s.Now() {
		var worst time.Duration
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
		for _, thread := range threads {
			var ran, waiting time.Duration
			text, _ := os.ReadFile(thread)
			if _, err := fmt.Sscan(string(text), &ran, &waiting); err == nil {
				worst, waited[thread] = max(worst, waiting-waited[thread]), waiting
			}
		}
		s.recordStarvation(name, before, worst)
	}
}

func together[T any](all []T, do func(T)) {
	var running sync.WaitGroup
	for _, each := range all {
		running.Go(func() { do(each) })
	}
	running.Wait()
}
