package api

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/kafka/compat"
)

func recognize(r *workaroundLog, software, version string) compat.Set {
	matched := compat.Match(software, version)
	r.Recognized(software, version, matched)
	return matched
}

func TestAClientIsLoggedOnceAndCountedEachTime(t *testing.T) {
	var log bytes.Buffer
	registry := prometheus.NewRegistry()
	r := newWorkaroundLog(slog.New(slog.NewTextHandler(&log, nil)), registry)
	for range 3 {
		recognize(r, "kgo", "v1.22.3")
		recognize(r, "kgo", "v1.22.4")
		recognize(r, "mine", "v1.46.0")
	}
	if got := log.String(); strings.Count(got, "\n") != 2 || !strings.Contains(got, "software=kgo version=v1.22.3 workarounds=nudge,nudge-on-departure,nudge-producer,aliases,larger-fetches,open-ends,untold-ends,steady-retries,no-feature-if-capped,offsets-in-place,await-news,doubt-in-transactions,never-steer,no-fence,numbered-by-time,renew-joins\n") {
		t.Errorf("the log has\n%s", got)
	}
	families, _ := registry.Gather()
	counts := map[string]float64{}
	for _, metric := range families[0].Metric {
		counts[metric.Label[0].GetValue()] = metric.Counter.GetValue()
	}
	if got := fmt.Sprint(counts); got != "map[aliases:6 await-news:6 doubt-in-transactions:6 larger-fetches:6 never-steer:3 no-feature-if-capped:6 no-fence:6 nudge:6 nudge-on-departure:6 nudge-producer:6 numbered-by-time:6 offsets-in-place:6 open-ends:6 renew-joins:6 steady-retries:6 untold-ends:3]" {
		t.Errorf("the counts are %s", got)
	}
}

func TestClientsCannotFloodTheLogWithNames(t *testing.T) {
	var log bytes.Buffer
	r := newWorkaroundLog(slog.New(slog.NewTextHandler(&log, nil)), nil)
	for i := range 10 * maxLoggedClients {
		if !recognize(r, "librdkafka"+strings.Repeat("x", 10_000), fmt.Sprint(i)).Has(compat.NoRacks) {
			t.Fatalf("client %d was not recognised", i)
		}
	}
	if lines := strings.Count(log.String(), "\n"); lines != maxLoggedClients+1 || log.Len() > 512*lines || len(r.logged) > maxLoggedClients {
		t.Errorf("%d lines of %d bytes in all, and %d clients in memory", lines, log.Len(), len(r.logged))
	}
}
