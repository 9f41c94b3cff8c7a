package console

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/monitor"
)

const (
	// maxPoints is two minutes of surveys.
	maxPoints = 120
	// After a gap this long nobody was looking, and the plots start afresh.
	maxSurveyGap = 15 * time.Second
	// rateMemory is how much of a partition's last rate its next one keeps.
	rateMemory = 0.7
)

// A survey is the nodes' reports at one moment, with the rates since the survey before.
// It never changes.
type survey struct {
	at      time.Time
	reports map[format.NodeID]monitor.Report
	spans   monitor.Spans
	// waits are those of the commits that are behind.
	waits monitor.Waits
	// rates are events a second, smoothed.
	rates map[format.Partition]float64
	// forwarding is the bytes a second that each node passes on to owners.
	forwarding map[format.NodeID]float64
	points     []Point
}

// A Point is the whole cluster between two surveys. All but the latencies are for a second.
type Point struct {
	At                        time.Time
	Events, BytesIn, BytesOut float64
	// Puts include listings, which cost the same.
	Puts, Gets float64
	// CrossZoneBytes are known to pass between zones. ZonelessBytes are fetched by readers that do not say where they are.
	CrossZoneBytes, ZonelessBytes float64
	// The latencies are in seconds, and 0 if nothing was acknowledged.
	AckMedian, AckP99 float64
}

func (last *survey) next(at time.Time, reports []monitor.Report, topics *catalog.Snapshot) *survey {
	if at.Sub(last.at) > maxSurveyGap {
		last = &survey{}
	}
	s := &survey{
		at: at, reports: map[format.NodeID]monitor.Report{}, spans: monitor.Spans{},
		rates: map[format.Partition]float64{}, forwarding: map[format.NodeID]float64{},
	}
	maps.Copy(s.spans, last.spans) // for partitions whose owner has not answered
	for _, report := range reports {
		s.reports[report.Node] = report
		s.spans.Add(report.Spans)
	}
	maps.DeleteFunc(s.spans, func(p format.Partition, _ lane.Span) bool { return topics.Deleted(p.Topic) })
	if !last.at.IsZero() {
		s.points = append(slices.Clone(last.points[max(0, len(last.points)+1-maxPoints):]), s.measureSince(last))
	}
	return s
}

// behind returns the commits that have events past them, those of groups with members first. Only owners that have just answered have any.
func behind(reports []monitor.Report) []group.Position {
	spans := monitor.Spans{}
	for _, report := range reports {
		spans.Add(report.Spans)
	}
	var byMembers [2][]group.Position
	for _, report := range reports {
		for _, g := range report.Groups {
			for _, commit := range g.Commits {
				if kind := min(g.Members, 1); commit.Offset < spans[commit.Partition].End {
					byMembers[kind] = append(byMembers[kind], commit)
				}
			}
		}
	}
	return append(byMembers[1], byMembers[0]...)
}

// measureSince also fills in the rates. Events are counted by offsets, which outlive a node.
func (s *survey) measureSince(last *survey) Point {
	seconds := s.at.Sub(last.at).Seconds()
	point := Point{At: s.at}
	for p, span := range s.spans {
		if before, known := last.spans[p]; known {
			rate := float64(span.End-before.End) / seconds
			point.Events += rate
			s.rates[p] = rateMemory*cmp.Or(last.rates[p], rate) + (1-rateMemory)*rate
		}
	}
	rise, acks := map[string]float64{}, map[float64]float64{}
	for id, report := range s.reports {
		before, known := last.reports[id]
		if !known {
			continue
		}
		for name, value := range report.Figures {
			rise[name] += (value - before.Figures[name]) / seconds
		}
		const forwarded = "driftlog_forwarded_bytes_total"
		s.forwarding[id] = (report.Figures[forwarded] - before.Figures[forwarded]) / seconds
		for i := range min(len(report.Acks), len(before.Acks)) {
			acks[report.Acks[i].Seconds] += report.Acks[i].Count - before.Acks[i].Count
		}
	}
	const requests = "driftlog_store_requests_total:"
	point.BytesIn, point.BytesOut = rise["driftlog_kafka_received_bytes_total"], rise["driftlog_kafka_sent_bytes_total"]
	point.Puts, point.Gets = rise[requests+"put"]+rise[requests+"claim"]+rise[requests+"list"], rise[requests+"get"]
	point.CrossZoneBytes, point.ZonelessBytes = rise["driftlog_cross_zone_bytes_total"], rise["driftlog_zoneless_consumed_bytes_total"]
	point.AckMedian, point.AckP99 = quantile(acks, 0.5), quantile(acks, 0.99)
	return point
}

// quantile interpolates, as Prometheus does, in counts of what took at most each bound.
func quantile(counts map[float64]float64, q float64) float64 {
	bounds := slices.Sorted(maps.Keys(counts))
	var lower, below float64
	for _, bound := range bounds {
		if rank := q * counts[bounds[len(bounds)-1]]; counts[bound] >= rank && counts[bound] > below {
			return lower + (bound-lower)*(rank-below)/(counts[bound]-below)
		}
		lower, below = bound, counts[bound]
	}
	return 0
}
