package node

import (
	"context"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

const (
	// maxTakeoversKept is how many a node can tell of.
	maxTakeoversKept = 16
)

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
	Takeovers []Takeover
}

// A Bucket counts what took at most so long.
type Bucket struct{ Seconds, Count float64 }

// A Takeover is one that the reporting node made.
type Takeover struct {
	At    time.Time
	Lane  format.LaneID
	Epoch format.Epoch
	// Lost says that the last owner did not give the lane up.
	Lost bool
}

// View is this node's picture of the cluster.
func (n *Node) View() *routing.View { return n.cluster.View() }

// Catalog is as much of it as this node has read.
func (n *Node) Catalog() *catalog.Snapshot { return n.catalog.Snapshot() }

// Survey returns the reports of the nodes in reach, without those that do not answer in time.
func (n *Node) Survey(ctx context.Context) []Report {
	return askEach(ctx, n, n.View().Nodes, mesh.Report, n.report)
}

// ask puts a question to a node, which may be this one. local is the function behind the service.
func ask[Q, A any](ctx context.Context, n *Node, m *format.Statement, service mesh.Service,
	local func(context.Context, Q) (A, error), question Q) (answer A, err error) {
	if m.ID == n.self.ID {
		return local(ctx, question)
	}
	err = n.cluster.Mesh.Ask(ctx, m, service, question, &answer)
	return answer, err
}

func askEach[A any](ctx context.Context, n *Node, nodes []*format.Statement, service mesh.Service,
	local func(context.Context, struct{}) (A, error)) (answers []A) {
	ctx, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, m := range nodes {
		asking.Go(func() {
			if answer, err := ask(ctx, n, m, service, local, struct{}{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	asking.Wait()
	return answers
}

func (n *Node) report(ctx context.Context, none struct{}) (Report, error) {
	r := Report{Node: n.self.ID, Uptime: n.now(), Figures: map[string]float64{}, Groups: n.groups.Summaries()}
	r.Spans, _ = n.spans(ctx, none)
	n.mu.Lock()
	r.Takeovers = slices.Clone(n.takeovers)
	n.mu.Unlock()
	families, err := n.registry.Gather()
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
	for _, label := range metric.Label {
		if label.GetName() == "op" {
			r.Figures[name+":"+label.GetValue()] += value
		}
	}
}

func (n *Node) spans(context.Context, struct{}) (all []lane.Span, _ error) {
	for _, l := range *n.owned.Load() {
		all = append(all, l.Spans()...)
	}
	return all, nil
}

// gaveUp reports whether a lane's last owner is in reach, and has said that it owns the lane no more. A step that began
// as a watch, as when its node had just woken, can end at the seal of a hand-over.
func gaveUp(v *routing.View, id format.LaneID, owner format.NodeID) bool {
	return v.Lane(id).Role.Action == routing.Take && slices.ContainsFunc(v.Nodes, func(m *format.Statement) bool { return m.ID == owner })
}

func (n *Node) noteTakeover(state *fold.State, action routing.Action, lost bool) {
	n.metrics.takeovers.WithLabelValues(action.String()).Inc()
	n.mu.Lock()
	defer n.mu.Unlock()
	takeover := Takeover{time.Now(), state.Lane, state.Next.Epoch, lost}
	n.takeovers = append(n.takeovers[max(0, len(n.takeovers)+1-maxTakeoversKept):], takeover)
}
