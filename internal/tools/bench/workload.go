// Package bench puts a load on any cluster that speaks Kafka's protocol, times it, and checks
// every answer.
//
// The load is open loop: events fall due at random whatever the cluster does, and each is timed
// from when it was due, so a stall cannot hide by slowing the load. A failed append counts as
// infinitely late. Every event that a group reads is compared with what was acknowledged.
//
// What Kafka's protocol cannot tell comes through two small interfaces, [Meter] and [Store].
package bench

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"driftlog/internal/textio"
)

// A Workload is a load and the cluster that it is meant for. README.md lists the fields.
type Workload struct {
	Name  string `yaml:"-"`
	About string `yaml:"about"`

	Partitions  int32             `yaml:"partitions"`
	TopicConfig map[string]string `yaml:"topic_config"`

	Rate     float64       `yaml:"rate"` // events a second, over all producers
	Burst    Burst         `yaml:"burst"`
	Warmup   time.Duration `yaml:"warmup"`
	Duration time.Duration `yaml:"duration"` // of the measured window, which follows the warm-up
	// Ramp is how much of the run's start the rate takes to climb, evenly, from nothing.
	Ramp time.Duration `yaml:"ramp"`
	// MaxDrain bounds the wait for the last acks and reads, after the load. With 0 it lasts while anything moves.
	MaxDrain time.Duration `yaml:"max_drain"`
	// Start is how much of the load's beginning is timed apart, whether or not it is warm-up.
	Start time.Duration `yaml:"start"`
	// Quiet is how much of the warm-up's end is timed apart, to compare the window with.
	Quiet time.Duration `yaml:"quiet"`

	Producers    int           `yaml:"producers"`
	Light        Light         `yaml:"light"`
	Transactions Transactions  `yaml:"transactions"`
	Linger       time.Duration `yaml:"linger"`
	EventBytes   int           `yaml:"event_bytes"`
	Events       Events        `yaml:"events"`
	Keys         int           `yaml:"keys"`
	ZipfExponent float64       `yaml:"zipf_exponent"`
	StockClients bool          `yaml:"stock_clients"` // false gives them RecommendedOptions
	// Compression is the producers' codec. Without it stock franz-go uses snappy, and other producers none.
	Compression string `yaml:"compression"`
	// MaxBufferedMiB bounds what all franz-go producers together hold for a cluster that has stalled.
	// An event that does not fit is a failed append: waiting for room would close the loop.
	MaxBufferedMiB int `yaml:"max_buffered_mib"`

	Groups  int `yaml:"groups"` // that read live
	Members int `yaml:"members"`
	// ReadingShares is how many of a run's last shares have all the groups and no producer.
	// With 0, every share has some of each.
	ReadingShares int `yaml:"reading_shares"`
	// WatchingShare leaves a run's first share with no clients, so that it measures R from an idle machine.
	WatchingShare bool `yaml:"watching_share"`
	// Probes is how many acks a second are followed by a new reader, to time how soon they are readable.
	Probes float64 `yaml:"probes"`
	// LateGroups each start this long into the measured window, and replay from the beginning.
	// Those that are due after its end start when the load does end.
	LateGroups []time.Duration `yaml:"late_groups"`
	// LaggingGroups each keep this far behind the load. None starts before the measured window.
	LaggingGroups []time.Duration `yaml:"lagging_groups"`

	// ListBucket asks for a [Bucket] in the report. The topic should be the only one in it.
	ListBucket bool `yaml:"list_bucket"`

	// MaxR caps R, so that neither a busy machine nor an injected tail flatters a figure given in R.
	MaxR time.Duration `yaml:"max_r"`

	Cluster Cluster `yaml:"cluster"`
}

// A Burst replaces the rate for part of the measured window.
type Burst struct {
	Rate float64       `yaml:"rate"`
	At   time.Duration `yaml:"at"`
	For  time.Duration `yaml:"for"`
}

// Light says how many of the producers are not franz-go clients but light ones. They have no linger.
type Light struct {
	Producers     int `yaml:"producers"`
	PerConnection int `yaml:"per_connection"` // how many share their connections
	// Lifetime is how long each keeps its producer id, as if it were then replaced. 0 is for ever.
	Lifetime time.Duration `yaml:"lifetime"`
	Route    Route         `yaml:"route"`
	// Timeout is for each answer after the one before. Stock clients have franz-go's instead.
	Timeout time.Duration `yaml:"timeout"`
	// MetadataAge is how often each asks for Metadata when nothing goes wrong.
	MetadataAge time.Duration `yaml:"metadata_age"`
}

// A Cluster is for whoever starts one for the workload. [Run] looks only at its Throttle.
type Cluster struct {
	Nodes         int           `yaml:"nodes"`
	Cores         int           `yaml:"cores"` // a node; 0 leaves nodes unpinned
	Zones         int           `yaml:"zones"` // over which the nodes are spread; 0 for none
	TLS           bool          `yaml:"tls"`   // between clients and nodes, and between nodes and the store
	Door          bool          `yaml:"door"`  // between clients and nodes; its processor time is not counted
	Memory        string        `yaml:"memory"`
	NodeFlags     string        `yaml:"node_flags"`
	StoreFlags    string        `yaml:"store_flags"`     // of "driftlog store", whose latency is 30 to 150 ms otherwise
	Throttle      float64       `yaml:"throttle"`        // the requests a second that the store takes in all; 0 for any number
	KillBusiestAt time.Duration `yaml:"kill_busiest_at"` // into the measured window; 0 for never
}

//go:embed defaults.yaml workloads/*.yaml
var builtIn embed.FS

// WorkloadNames lists the workloads that are built in.
func WorkloadNames() []string {
	files, _ := fs.Glob(builtIn, "workloads/*.yaml") // fails only on a bad pattern
	for i, file := range files {
		files[i] = workloadName(file)
	}
	return files
}

func workloadName(file string) string {
	return strings.TrimSuffix(filepath.Base(file), filepath.Ext(file))
}

// LoadWorkload reads a built-in workload or a file, and then applies overrides such as
// "rate=1000" and "cluster.nodes=2".
func LoadWorkload(nameOrFile string, overrides ...string) (Workload, error) {
	text, err := builtIn.ReadFile("workloads/" + nameOrFile + ".yaml")
	if err != nil {
		text, err = textio.ReadFile(nameOrFile)
	}
	if err != nil {
		return Workload{}, fmt.Errorf("workload %q is neither a readable file nor one of: %s",
			nameOrFile, strings.Join(WorkloadNames(), ", "))
	}
	defaults, _ := builtIn.ReadFile("defaults.yaml")
	w := Workload{Name: workloadName(nameOrFile)}
	if err := errors.Join(w.merge(defaults), w.merge(text)); err != nil {
		return Workload{}, fmt.Errorf("workload %s: %w", nameOrFile, err)
	}
	for _, override := range overrides {
		if err := w.override(override); err != nil {
			return Workload{}, fmt.Errorf("%s: %w", override, err)
		}
	}
	if err := w.validate(); err != nil {
		return Workload{}, fmt.Errorf("workload %s: %w", nameOrFile, err)
	}
	return w, nil
}

func (w *Workload) merge(text []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	err := decoder.Decode(w)
	var fields *yaml.TypeError
	switch {
	case errors.As(err, &fields):
		return fmt.Errorf("%s; internal/tools/bench/README.md lists the fields", strings.Join(fields.Errors, "; "))
	case errors.Is(err, io.EOF):
		return nil
	}
	return err
}

func (w *Workload) override(setting string) error {
	field, value, ok := strings.Cut(setting, "=")
	if !ok {
		return errors.New("want FIELD=VALUE, such as rate=1000")
	}
	// Only the first dot nests: the names in topic_config have dots of their own.
	return w.merge([]byte(strings.Replace(field, ".", ":\n  ", 1) + ": " + value))
}

func (w *Workload) validate() error {
	switch {
	case w.Partitions < 1 || w.Producers < 1 || w.Keys < 1 || w.Members < 1 || w.MaxBufferedMiB < 1:
		return errors.New("partitions, producers, keys, members and max_buffered_mib must each be at least 1")
	case w.Rate <= 0 || w.Duration <= 0 || w.Burst.For > 0 && w.Burst.Rate <= 0:
		return errors.New("rate, duration and a burst's rate must be above 0")
	case w.Warmup < 0 || w.Groups < 0 || w.ReadingShares < 0:
		return errors.New("warmup, groups and reading_shares cannot be negative")
	case w.Quiet > w.Warmup || slices.ContainsFunc(w.LaggingGroups, func(lag time.Duration) bool { return lag <= 0 }):
		return errors.New("quiet must fit in the warmup, and lagging_groups be above 0")
	case w.Light.Producers < 0 || w.Light.Producers > w.Producers || w.Light.PerConnection < 1:
		return errors.New("light.producers must be from 0 to producers, and light.per_connection at least 1")
	case !slices.Contains([]Route{ByMap, ByOwner, ByGateways}, w.Light.Route):
		return errors.New("light.route must be map, owner or gateways")
	case w.Light.Timeout <= 0 || w.Light.MetadataAge <= 0:
		return errors.New("light.timeout and light.metadata_age must be above 0")
	case w.Transactions.Events < 0 || !slices.Contains([]Protocol{Newest, BeforeKIP890, NoProtocol}, w.Transactions.Protocol):
		return errors.New("transactions.events cannot be negative, and transactions.protocol must be newest, old or none")
	case w.Transactions.Events > 0 && (w.Light.Producers > 0 || w.Ramp > 0 || w.Burst.For > 0):
		return errors.New("transactions go with no light producers, ramp or burst")
	case w.Ramp < 0 || w.Ramp > w.end() || w.Probes < 0:
		return errors.New("ramp must fit in the run, and probes cannot be negative")
	case w.Compression != "" && !slices.Contains(slices.Collect(maps.Keys(codecs)), w.Compression):
		return errors.New("compression must be none, gzip, snappy, lz4 or zstd")
	case w.Events != Payments && w.Events != Random:
		return errors.New("events must be payments or random")
	case w.EventBytes < stampBytes:
		return fmt.Errorf("event_bytes must be at least %d", stampBytes)
	case w.Members > int(w.Partitions):
		return errors.New("a group cannot use more members than there are partitions")
	}
	return nil
}

// end is when the load stops. Like every time in a run, it counts from the start of the warm-up.
func (w *Workload) end() time.Duration { return w.Warmup + w.Duration }

func (w *Workload) isLight(producer int) bool { return producer >= w.Producers-w.Light.Producers }

func (w *Workload) measures(due time.Duration) bool { return due >= w.Warmup }

func (w *Workload) isQuiet(due time.Duration) bool { return due >= w.Warmup-w.Quiet && due < w.Warmup }

func (w *Workload) allGroups() int { return w.Groups + len(w.LateGroups) + len(w.LaggingGroups) }

func (w *Workload) rateAt(t time.Duration) float64 {
	if start := w.Warmup + w.Burst.At; t >= start && t < start+w.Burst.For {
		return w.Burst.Rate
	}
	if t < w.Ramp {
		return w.Rate * float64(max(t, time.Millisecond)) / float64(w.Ramp)
	}
	return w.Rate
}
