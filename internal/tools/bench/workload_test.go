package bench

import (
	"bytes"
	"compress/flate"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestEveryBuiltInWorkloadLoads(t *testing.T) {
	for _, name := range WorkloadNames() {
		if w, err := LoadWorkload(name); err != nil || w.About == "" {
			t.Errorf("%s: about %q, error %v", name, w.About, err)
		}
	}
}

func TestOverridesGoOverTheFileAndTheFileOverTheDefaults(t *testing.T) {
	file := filepath.Join(t.TempDir(), "mine.yaml")
	if err := os.WriteFile(file, []byte("rate: 10\nproducers: 3\ncluster: {nodes: 7}"), 0o644); err != nil {
		t.Fatal(err)
	}
	w, err := LoadWorkload(file, "rate=20", "cluster.cores=1", "topic_config.retention.bytes=5", "late_groups=[1s,2s]")
	if err != nil {
		t.Fatal(err)
	}
	if w.Name != "mine" || w.Rate != 20 || w.Producers != 3 || w.Partitions != 512 || len(w.LateGroups) != 2 ||
		w.Cluster != (Cluster{Nodes: 7, Cores: 1, Memory: "2GiB"}) ||
		w.TopicConfig["retention.bytes"] != "5" || w.TopicConfig["retention.ms"] != "10000" {
		t.Errorf("got %+v", w)
	}
}

func TestAMistakeInAWorkloadIsNamed(t *testing.T) {
	for override, want := range map[string]string{
		"rat=5": "field rat not found", "rate": "FIELD=VALUE", "rate=0": "above 0", "duration=5": "time.Duration",
	} {
		if _, err := LoadWorkload("smoke", override); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: error %v, want %q", override, err, want)
		}
	}
}

func TestArrivalsFollowTheRateThroughABurst(t *testing.T) {
	w := Workload{Producers: 2, Rate: 20_000, Warmup: time.Second, Burst: Burst{80_000, time.Second, time.Second}}
	p := producer{run: &run{Workload: w}, random: rand.New(rand.NewPCG(1, 2))}
	var got [4]float64
	for due := p.after(0); due < 4*time.Second; due = p.after(due) {
		got[due/time.Second]++
	}
	for second, want := range []float64{10_000, 10_000, 40_000, 10_000} {
		if math.Abs(got[second]/want-1) > 0.05 {
			t.Errorf("second %d has %.0f events, want about %.0f", second, got[second], want)
		}
	}
}

func TestKeysFollowZipfsLaw(t *testing.T) {
	const draws = 200_000
	keys, random, counts := newZipf(1_000_000, 0.99), rand.New(rand.NewPCG(1, 2)), map[int]float64{}
	for range draws {
		counts[keys.draw(random)]++
	}
	const sumOfWeights = 15.39
	for _, key := range []int{0, 1, 9} {
		want := draws * math.Pow(float64(key+1), -0.99) / sumOfWeights
		if math.Abs(counts[key]/want-1) > 0.1 {
			t.Errorf("key %d was drawn %.0f times, want about %.0f", key, counts[key], want)
		}
	}
}

func TestValuesDoNotCompress(t *testing.T) {
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.BestCompression)
	value, random := make([]byte, 1001), rand.NewPCG(1, 2)
	for sequence := range uint32(100) {
		stamp{sequence: sequence}.fill(value, random.Uint64())
		packer.Write(value)
	}
	packer.Close()
	if raw := 100 * len(value); packed.Len() < raw*98/100 {
		t.Errorf("%d bytes compress to %d", raw, packed.Len())
	}
}

func TestALongWarmUpsGarbageIsCollectedWhileNothingIsTimed(t *testing.T) {
	for overrides, want := range map[string]time.Duration{"warmup=5s": 0, "warmup=45s": 43 * time.Second, "warmup=90s quiet=60s": 28 * time.Second} {
		w, err := LoadWorkload("swarm", strings.Fields(overrides)...)
		if at, found := w.lastCollection(); err != nil || found != (want > 0) || found && at != want {
			t.Errorf("with %s it is at %v (%t, %v)", overrides, at, found, err)
		}
	}
}

func TestOnlyWorkloadsWithFaultsHaveShortTimeouts(t *testing.T) {
	for _, name := range WorkloadNames() {
		if w, _ := LoadWorkload(name); w.StockClients == (w.Cluster.KillBusiestAt > 0 || w.Cluster.Throttle > 0 || w.Cluster.StoreFlags != "") {
			t.Errorf("%s has stock_clients: %t", name, w.StockClients)
		}
	}
}
