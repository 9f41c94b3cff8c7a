package monitor

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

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
	lagSecondsDescription = prometheus.NewDesc("driftlog_group_lag_seconds",
		"How long a group's oldest uncommitted event has waited, at least. Only its coordinator has the series, and only if the group has members or was active in the last day.", []string{"group", "topic"}, nil)
	omittedSeriesDescription = prometheus.NewDesc("driftlog_group_lag_omitted_series",
		"Pairs of a group and a topic whose lag this scrape leaves out: for the limit on series, or because the end of a partition is unknown.", []string{"reason"}, nil)
	omittedLagDescription = prometheus.NewDesc("driftlog_group_lag_omitted_max_events",
		"The largest lag that the limit on series leaves out, among groups that have members or were active in the last day.", nil, nil)
)

func (c *LagCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- lagDescription
	descriptions <- lagSecondsDescription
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
	groups, now := m.Groups.Summaries(), m.StoreTime()
	var live, abandoned []group.Position
	for _, g := range groups {
		if (lagSeries{hasMembers: g.Members > 0, lastActive: g.LastActive}).live(now) {
			live = append(live, g.Commits...)
		} else {
			abandoned = append(abandoned, g.Commits...)
		}
	}
	spans, waits := m.askOwners(context.Background(), append(live, abandoned...), len(live), false)
	series := map[[2]string]lagSeries{} // by labels, which two names that are not UTF-8 may share
	unknown := 0
	for _, g := range groups {
		lags, longest := spans.Lag(g), waits.Longest(g)
		for id := range topicsOf(g) {
			lag, counted := lags[id]
			seconds, dated := longest[id]
			if !counted {
				unknown++
			}
			if topic := m.Reads.Topic(id); topic != nil && (counted || dated) {
				labels := [2]string{strings.ToValidUTF8(g.Group, "?"), topic.Name}
				s := series[labels]
				series[labels] = lagSeries{
					group: labels[0], topic: labels[1], hasMembers: s.hasMembers || g.Members > 0, lastActive: g.LastActive,
					lag: s.lag + lag, counted: s.counted || counted, seconds: max(s.seconds, seconds), dated: s.dated || dated,
				}
			}
		}
	}
	gauge := func(description *prometheus.Desc, value int64, labels ...string) {
		metrics = append(metrics, prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...))
	}
	largestOmitted := int64(0)
	chosen, omitted := chooseLagSeries(slices.Collect(maps.Values(series)), now)
	for _, s := range chosen {
		if s.counted {
			gauge(lagDescription, s.lag, s.group, s.topic)
		}
		if s.dated && s.live(now) {
			gauge(lagSecondsDescription, s.seconds, s.group, s.topic)
		}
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

// topicsOf returns those in which a group has commits.
func topicsOf(g group.Summary) map[format.TopicID]bool {
	topics := map[format.TopicID]bool{}
	for _, commit := range g.Commits {
		topics[commit.Partition.Topic] = true
	}
	return topics
}
