package monitor

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"driftlog/internal/audit"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/serve/lanes"
	"driftlog/internal/serve/reading"
)

// A Monitor reports on its own node, and gathers the reports of the others.
type Monitor struct {
	Self      format.NodeID
	Cluster   *cluster.Cluster
	Owned     *laneio.Owned
	Reads     *reading.Router
	Index     archive.Index
	Groups    *group.Coordinator
	Metrics   prometheus.Gatherer
	Takeovers func() []lanes.Takeover
	// InDoubt reports whether the node's ACLs are too old to show anyone events.
	InDoubt   func() bool
	Uptime    func() time.Duration
	StoreTime func() time.Time
	// OwnClients answers [mesh.Clients].
	OwnClients func(context.Context, format.ClientsQuestion) (format.ClientsPage, error)

	makeTurn    sync.Once
	listingTurn chan struct{}
}

// A Report is what a node says of itself when asked. It comes from memory, so it costs the store
// nothing, and may be a zombie's.
type Report struct {
	Node   format.NodeID
	Uptime time.Duration
	// Figures has each counter and gauge by its name, summed over its labels, and as NAME:OP by kind
	// of store request.
	Figures map[string]float64
	// Acks is the histogram of their latency.
	Acks      []Bucket
	Spans     []lane.Span
	Groups    []group.Summary
	Takeovers []lanes.Takeover
	HeldBack  []HeldProducer
}

// A HeldProducer is one whose requests in flight cannot carry its load.
type HeldProducer struct {
	ClientID, Address, Topic, Partition, Advice string
	WaitedSeconds                               float64
}

// A Bucket counts what took at most so long.
type Bucket struct{ Seconds, Count float64 }

// Survey returns the reports of the nodes in reach, without those that do not answer in time.
func (m *Monitor) Survey(ctx context.Context) []Report {
	return cluster.AskEach(ctx, m.Cluster, m.Cluster.View().Nodes, mesh.Report, m.Report)
}

// Report answers [mesh.Report].
func (m *Monitor) Report(context.Context, struct{}) (Report, error) {
	r := Report{Node: m.Self, Uptime: m.Uptime(), Figures: map[string]float64{}, Groups: m.Groups.Summaries()}
	r.Spans = m.ownSpans()
	r.Takeovers = m.Takeovers()
	families, err := m.Metrics.Gather()
	for _, family := range families {
		for _, metric := range family.Metric {
			r.add(family.GetName(), metric)
		}
	}
	return r, err
}

func (r *Report) add(name string, metric *dto.Metric) {
	if name == "driftlog_ack_seconds" {
		for _, b := range metric.Histogram.Bucket {
			r.Acks = append(r.Acks, Bucket{b.GetUpperBound(), float64(b.GetCumulativeCount())})
		}
		r.Acks[len(r.Acks)-1].Count = float64(metric.Histogram.GetSampleCount()) // with those off the scale
	}
	value := metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
	r.Figures[name] += value
	label := func(name string) string {
		for _, l := range metric.Label {
			if l.GetName() == name {
				return l.GetValue()
			}
		}
		return ""
	}
	if op := label("op"); op != "" {
		r.Figures[name+":"+op] += value
	}
	if name == "driftlog_producer_held_back_seconds" && value > 0 {
		r.HeldBack = append(r.HeldBack, HeldProducer{label("client_id"), label("address"), label("topic"), label("partition"), label("advice"), value})
	}
}

func (m *Monitor) ownSpans() (all []lane.Span) {
	for _, l := range m.Owned.All() {
		all = append(all, l.Spans()...)
	}
	return all
}

// A Source is all that the console may ask of a node.
type Source struct {
	ClusterID func() string
	View      func() *routing.View
	Catalog   func() *catalog.Snapshot
	// Survey, Waits, Clients and Browse are a [Monitor]'s.
	Survey  func(context.Context) []Report
	Waits   func(context.Context, []group.Position) map[group.Position]int64
	Clients func(context.Context, format.ClientsQuestion) (format.ClientsPage, error)
	Browse  func(context.Context, Seek) (Page, error)
	Audit   *audit.Log
	// Doors are those that watch this node.
	Doors func() []format.DoorStatus
	// Discount is the share by which the store's requests cost less than Amazon's.
	Discount float64
}
