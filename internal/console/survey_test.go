package console

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/monitor"
)

func reportOf(id format.NodeID, end int64, puts, quickAcks, allAcks float64) monitor.Report {
	return monitor.Report{
		Node: id, Spans: []lane.Span{{Partition: format.Partition{Topic: 1}, End: end}},
		Figures: map[string]float64{"driftlog_store_requests_total:claim": puts},
		Acks:    []monitor.Bucket{{Seconds: 0.1, Count: quickAcks}, {Seconds: 0.2, Count: allAcks}},
	}
}

// surveys are two seconds apart.
func surveys(rounds ...[]monitor.Report) *survey {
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
	s := surveys([]monitor.Report{reportOf(1, 1000, 10, 50, 50), zombie}, []monitor.Report{reportOf(1, 1200, 90, 100, 150), zombie, newcomer})
	if p := s.points[0]; p.Events != 100 || p.Puts != 40 || !near(p.AckMedian, 0.1) || !near(p.AckP99, 0.198) {
		t.Errorf("%+v", p)
	}
}

func TestTheBillCountsRequestsAndWhatRetentionKeeps(t *testing.T) {
	const day = 24 * 3600
	topic := Topic{Partitions: 512, Events: 10, Bytes: 10_000, Rate: 600_000, RetentionMillis: 14 * day * 1000, RetentionBytes: catalog.Unlimited}
	bill := project([]Point{{Puts: 600}, {Puts: 680, Gets: 200}}, []Topic{topic}, 0)
	if !near(bill.Puts, 8294) || !near(bill.Gets, 103.7) || !near(bill.Bytes, 600e6*14*day) || !near(bill.Storage, 15546) {
		t.Errorf("%+v", bill)
	}
}

func TestReadersThatNameNoZoneAreBilledForTheZonesThatTheyMayMiss(t *testing.T) {
	read := func(bytes float64) []monitor.Report {
		return []monitor.Report{{Node: 1, Figures: map[string]float64{"driftlog_zoneless_consumed_bytes_total": bytes}}}
	}
	for zones, want := range map[string]float64{"aaa": 0, "aab": 50.625, "abc": 67.5} {
		view := &routing.View{}
		for _, zone := range zones {
			view.Nodes = append(view.Nodes, &format.Statement{Zone: string(zone)})
		}
		if got := surveys(read(0), read(4<<20)).overview(view, &catalog.Snapshot{}).Bill.Zoneless; got != want && !near(got, want) {
			t.Errorf("with nodes in %s they cost $%v, want $%v", zones, got, want)
		}
	}
}

func TestBytesThatCrossZonesAreBilledAndEachNodesForwardingShown(t *testing.T) {
	passing := func(id format.NodeID, forwarded, crossed float64) monitor.Report {
		return monitor.Report{Node: id, Figures: map[string]float64{"driftlog_forwarded_bytes_total": forwarded, "driftlog_cross_zone_bytes_total": crossed}}
	}
	owner, member := &format.Statement{ID: 1, Broker: 1}, &format.Statement{ID: 2, Broker: 2}
	view := &routing.View{
		Nodes: []*format.Statement{owner, member},
		Lanes: []routing.Route{{Owner: owner, Crew: []*format.Statement{member}, Holdings: &format.Holdings{}}},
	}
	s := surveys([]monitor.Report{passing(1, 0, 7), passing(2, 5, 0)}, []monitor.Report{passing(1, 0, 7+3<<20), passing(2, 5+1<<20, 1<<20)})
	o := s.overview(view, &catalog.Snapshot{})
	if !near(o.Bill.Zones, 101.25) || !slices.Equal(o.Lanes[0].Members, []int32{2}) { // 2 MiB a second is 5,062 GB a month
		t.Errorf("%+v", o)
	}
	for _, n := range o.Nodes {
		if want := map[int32]float64{2: 512 << 10}[n.Broker]; n.Forwarding != want {
			t.Errorf("%+v", n)
		}
	}
}

func FuzzReports(f *testing.F) {
	seed, _ := json.Marshal([][]monitor.Report{{reportOf(1, 1, 1, 1, 1)}, {reportOf(1, 2, 2, 2, 2)}})
	f.Add(seed)
	f.Fuzz(func(_ *testing.T, data []byte) {
		var rounds [][]monitor.Report
		if json.Unmarshal(data, &rounds) == nil {
			surveys(rounds...).overview(&routing.View{Nodes: []*format.Statement{{ID: 1}}}, &catalog.Snapshot{})
		}
	})
}

func TestAProducerThatIsHeldBackIsShownOnlyToThoseWhoMayKnowItsTopic(t *testing.T) {
	report := monitor.Report{Node: 1, HeldBack: []monitor.HeldProducer{{ClientID: "checkout", Topic: "payments"}}}
	for visitor, want := range map[*auth.Session]int{auth.Unrestricted: 1, auth.NewGuard(auth.Config{Policy: func() *auth.Policy { return auth.EmptyPolicy }}).Vouched("User:stranger", ""): 0} {
		o := surveys([]monitor.Report{report}).overview(&routing.View{}, &catalog.Snapshot{})
		if o.showTo(visitor); len(o.HeldBack) != want {
			t.Errorf("%s is shown %v", o.User, o.HeldBack)
		}
	}
}
