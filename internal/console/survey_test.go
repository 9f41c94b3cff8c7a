package console

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/node"
)

func reportOf(id format.NodeID, end int64, puts, quickAcks, allAcks float64) node.Report {
	return node.Report{
		Node: id, Spans: []lane.Span{{Partition: format.Partition{Topic: 1}, End: end}},
		Figures: map[string]float64{"driftlog_store_requests_total:claim": puts},
		Acks:    []node.Bucket{{Seconds: 0.1, Count: quickAcks}, {Seconds: 0.2, Count: allAcks}},
	}
}

// surveys are two seconds apart.
func surveys(rounds ...[]node.Report) *survey {
	s, at := &survey{}, time.Now()
	for _, reports := range rounds {
		at = at.Add(2 * time.Second)
		s = s.next(at, reports, &catalog.Snapshot{})
	}
	return s
}

func near(a, b float64) bool { return math.Abs(a-b) <= 1e-3*b }

func TestRatesAreNotFooledByZombiesOrNewcomers(t *testing.T) {
	zombie, newcomer := reportOf(2, 900, 7, 0, 0), reportOf(3, 0, 5000, 9, 9)
	s := surveys([]node.Report{reportOf(1, 1000, 10, 50, 50), zombie}, []node.Report{reportOf(1, 1200, 90, 100, 150), zombie, newcomer})
	if p := s.points[0]; p.Events != 100 || p.Puts != 40 || !near(p.AckMedian, 0.1) || !near(p.AckP99, 0.198) {
		t.Errorf("%+v", p)
	}
}

func TestTheBillCountsRequestsAndWhatRetentionKeeps(t *testing.T) {
	const day = 24 * 3600
	topic := Topic{Partitions: 512, Events: 10, Bytes: 10_000, Rate: 600_000, RetentionMillis: 14 * day * 1000, RetentionBytes: catalog.Unlimited}
	bill := project([]Point{{Puts: 600}, {Puts: 680, Gets: 200}}, []Topic{topic})
	if !near(bill.Puts, 8294) || !near(bill.Gets, 103.7) || !near(bill.Bytes, 600e6*14*day) || !near(bill.Storage, 15546) {
		t.Errorf("%+v", bill)
	}
}

func FuzzReports(f *testing.F) {
	seed, _ := json.Marshal([][]node.Report{{reportOf(1, 1, 1, 1, 1)}, {reportOf(1, 2, 2, 2, 2)}})
	f.Add(seed)
	f.Fuzz(func(_ *testing.T, data []byte) {
		var rounds [][]node.Report
		if json.Unmarshal(data, &rounds) == nil {
			surveys(rounds...).overview(&cluster.View{Members: []*format.Member{{ID: 1}}}, &catalog.Snapshot{})
		}
	})
}
