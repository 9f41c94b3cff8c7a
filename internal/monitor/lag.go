package monitor

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// Spans are the newest known for each partition.
type Spans map[format.Partition]lane.Span

// Add prefers the longer of two accounts of a partition: the other is its last owner's.
func (s Spans) Add(spans []lane.Span) {
	for _, span := range spans {
		if span.End >= s[span.Partition].End {
			s[span.Partition] = span
		}
	}
}

// PartitionLag is the one rule for the metric, the console and the commands: how many retained events lie past a group's commit.
// A partition with no commit does not count, since only the group's members know where they begin in it.
func PartitionLag(start, end, committed int64) (lag int64, counts bool) {
	if committed < 0 {
		return 0, false
	}
	return max(0, end-max(start, committed)), true
}

// Lag sums a group's [PartitionLag] for each topic. A topic is left out if the end of a partition with a commit is not known.
func (s Spans) Lag(g group.Summary) map[format.TopicID]int64 {
	lag, unknown := map[format.TopicID]int64{}, map[format.TopicID]bool{}
	for _, commit := range g.Commits {
		span, known := s[commit.Partition]
		if behind, counts := PartitionLag(span.Start, span.End, commit.Offset); counts {
			lag[commit.Partition.Topic] += behind
			unknown[commit.Partition.Topic] = unknown[commit.Partition.Topic] || !known
		}
	}
	maps.DeleteFunc(lag, func(topic format.TopicID, _ int64) bool { return unknown[topic] })
	return lag
}

// A LagCollector gives the lag of the groups that this node coordinates. At each scrape it asks
// the owners of their partitions, so a node that has no groups asks nobody.
type LagCollector struct {
	Monitor *Monitor
	// Serving reports whether the Monitor may be used yet.
	Serving func() bool
	// gathering is shared by scrapes that overlap, since it copies every commit.
	gathering singleflight.Group
}

var (
	lagDescription = prometheus.NewDesc("driftlog_group_lag_events",
		"Retained events that a group has yet to commit. Only its coordinator has the series.", []string{"group", "topic"}, nil)
	omittedSeriesDescription = prometheus.NewDesc("driftlog_group_lag_omitted_series",
		"Pairs of a group and a topic whose lag this scrape leaves out: for the limit on series, or because the end of a partition is unknown.", []string{"reason"}, nil)
	omittedLagDescription = prometheus.NewDesc("driftlog_group_lag_omitted_max_events",
		"The largest lag that the limit on series leaves out, among groups that have members or were active in the last day.", nil, nil)
)

func (c *LagCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- lagDescription
	descriptions <- omittedSeriesDescription
	descriptions <- omittedLagDescription
}

func (c *LagCollector) Collect(metrics chan<- prometheus.Metric) {
	if !c.Serving() {
		return
	}
	shared, _, _ := c.gathering.Do("", func() (any, error) { return c.Monitor.lags(), nil })
	for _, metric := range shared.([]prometheus.Metric) {
		metrics <- metric
	}
}

func (m *Monitor) lags() (metrics []prometheus.Metric) {
	groups, spans := m.Groups.Summaries(), Spans{}
	for _, answer := range cluster.AskEach(context.Background(), m.Cluster, m.ownersFor(groups), mesh.Spans, m.OwnSpans) {
		spans.Add(answer)
	}
	series := map[[2]string]lagSeries{} // by labels, which two names that are not UTF-8 may share
	unknown := 0
	for _, g := range groups {
		lags := spans.Lag(g)
		unknown += topicsOf(g) - len(lags)
		for id, lag := range lags {
			if topic := m.Reads.Topic(id); topic != nil {
				labels := [2]string{strings.ToValidUTF8(g.Group, "?"), topic.Name}
				series[labels] = lagSeries{labels[0], labels[1], series[labels].lag + lag, series[labels].hasMembers || g.Members > 0, g.LastActive}
			}
		}
	}
	gauge := func(description *prometheus.Desc, value int64, labels ...string) {
		metrics = append(metrics, prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...))
	}
	now, largestOmitted := m.StoreTime(), int64(0)
	chosen, omitted := chooseLagSeries(slices.Collect(maps.Values(series)), now)
	for _, s := range chosen {
		gauge(lagDescription, s.lag, s.group, s.topic)
	}
	for _, s := range omitted {
		if s.live(now) {
			largestOmitted = max(largestOmitted, s.lag)
		}
	}
	gauge(omittedSeriesDescription, int64(len(omitted)), "limit")
	gauge(omittedSeriesDescription, int64(unknown), "unknown")
	gauge(omittedLagDescription, largestOmitted)
	return metrics
}

// topicsOf counts those in which a group has commits.
func topicsOf(g group.Summary) int {
	topics := map[format.TopicID]bool{}
	for _, commit := range g.Commits {
		topics[commit.Partition.Topic] = true
	}
	return len(topics)
}

// ownersFor returns the owners of the partitions in which some groups have commits.
func (m *Monitor) ownersFor(groups []group.Summary) []*format.Statement {
	view, owners := m.Cluster.View(), map[format.NodeID]*format.Statement{}
	for _, g := range groups {
		for _, commit := range g.Commits {
			if owner, _ := view.Leader(commit.Partition); owner != nil {
				owners[owner.ID] = owner
			}
		}
	}
	return slices.Collect(maps.Values(owners))
}
