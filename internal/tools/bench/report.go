package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	gigabyte        = 1e9
	secondsPerMonth = 30 * 24 * 3600
	// dollarsPerCore is a month of one.
	dollarsPerCore = 30
	// maxOwnLateness is the p99 of the generator's lateness beyond which a run is suspect.
	maxOwnLateness = 20 * time.Millisecond
)

// dollarsPerMillion are S3 Standard's prices by op. Deletes are free.
var dollarsPerMillion = map[string]float64{"put": 5, "claim": 5, "list": 5, "get": 0.40}

// A Report is the outcome of a run. Rates and latencies are of the measured window; the checks,
// the failures and the peak of memory cover the warm-up as well.
type Report struct {
	Workload          string `json:"workload"`
	Brokers           int    `json:"brokers"`
	CreateTopicMillis Figure `json:"create_topic_ms"`

	DuePerSecond   float64 `json:"due_per_s"`
	AckedPerSecond float64 `json:"acked_per_s"`
	ReadPerSecond  float64 `json:"read_per_s"`

	Ack Percentiles `json:"ack"`
	// StartAck is of the events that were due as the load began: see [Workload.Start].
	StartAck Percentiles `json:"start_ack"`
	// RealAck is the franz-go clients' part of Ack, if there are light producers too.
	RealAck             Percentiles `json:"real_ack,omitzero"`
	AckedWithin500ms    float64     `json:"acked_within_500ms"`
	AckedWithin1s       float64     `json:"acked_within_1s"`
	AckedWithin2s       float64     `json:"acked_within_2s"`
	LongestAckGapMillis Figure      `json:"longest_ack_gap_ms"`
	DueToRead           Percentiles `json:"due_to_read"`
	Commits             *Commits    `json:"commits,omitempty"`
	Readable            *Readable   `json:"readable,omitempty"`
	Setbacks            Setbacks    `json:"setbacks"`
	Owners              Owners      `json:"owners"`
	Replays             []Replay    `json:"replays,omitempty"`

	Quiet    *Quiet    `json:"quiet,omitempty"`
	Laggers  []Lagger  `json:"lagging_groups,omitempty"`
	Cold     *Cold     `json:"cold,omitempty"`
	Throttle *Throttle `json:"throttle,omitempty"`
	Bucket   *Bucket   `json:"bucket,omitempty"`

	BarePutBytes int64 `json:"bare_put_bytes,omitempty"`
	R            *Unit `json:"r,omitempty"`
	Cost         *Cost `json:"cost,omitempty"`

	// Lateness is from when an event was due until the generator handed it to its client.
	// It is part of every latency above.
	Lateness   Percentiles `json:"generator_lateness"`
	BenchCores float64     `json:"bench_cores"`

	Acked        int64            `json:"acked"`
	Failed       int64            `json:"failed"`
	Checked      int64            `json:"reads_checked"`
	Repeats      int64            `json:"reads_repeated"` // after rebalances, which is allowed
	ClientErrors map[string]int64 `json:"client_errors,omitempty"`
	Wrong        WrongAnswers     `json:"wrong_answers"`
}

// A Unit is R, and the run's latencies in it.
type Unit struct {
	BarePut      Percentiles `json:"bare_put"`
	Millis       Figure      `json:"ms"` // the bare put's p99, or the workload's max_r
	AckP99       Figure      `json:"ack_p99"`
	DueToReadP99 Figure      `json:"due_to_read_p99"`
}

// A Replay is how a late group caught up.
type Replay struct {
	Seconds            float64 `json:"s"` // joining included
	Megabytes          float64 `json:"mb"`
	MegabytesPerSecond float64 `json:"mb_per_s"`
	// Unfinished says that it was still behind when the run ended.
	Unfinished bool `json:"unfinished,omitempty"`
}

func newReplay(seconds, megabytes float64, unfinished bool) Replay {
	return Replay{seconds, megabytes, ratio(megabytes, seconds), unfinished}
}

// Cost is what the nodes used. Each figure per core-second or per GB is charged all their CPU.
type Cost struct {
	Nodes                    []NodeCost `json:"nodes"`
	Cores                    float64    `json:"cores"`
	EventsPerCoreSecond      float64    `json:"events_per_core_s"`
	CoreSecondsPerGBAppended float64    `json:"core_s_per_gb_appended"`
	CoreSecondsPerGBRead     float64    `json:"core_s_per_gb_read"`
	DollarsPerMonth          float64    `json:"dollars_per_month"` // for store requests
	RequestsPerSecond        float64    `json:"store_requests_per_s"`
	// PutsPerSecond includes listings, which cost the same.
	PutsPerSecond float64 `json:"puts_and_lists_per_s"`
	// BillPerMonth is the requests and the cores that were used.
	BillPerMonth float64 `json:"bill_per_month"`
}

// A NodeCost is one node's part.
type NodeCost struct {
	Cores                float64            `json:"cores"`
	PeakResidentMiB      float64            `json:"peak_resident_mib"`
	SentMBPerSecond      float64            `json:"sent_to_readers_mb_per_s,omitempty"`
	CopiedMBPerSecond    float64            `json:"from_copies_mb_per_s,omitempty"` // of that
	CrossZoneMBPerSecond float64            `json:"to_other_zones_mb_per_s,omitempty"`
	RequestsPerSecond    map[string]float64 `json:"store_requests_per_s,omitempty"`
}

// latencies are of the measured window, of the quiet time before it, or of the start.
type latencies struct {
	ack, startAck, realAck, dueToRead, lateness, barePuts, quietAck, quietDueToRead, quietBarePuts, readable histogram
}

func (l *latencies) all() []*histogram {
	return []*histogram{&l.ack, &l.realAck, &l.dueToRead, &l.lateness, &l.barePuts, &l.quietAck, &l.quietDueToRead, &l.quietBarePuts, &l.readable, &l.startAck}
}

func (l *latencies) fill(report *Report, w Workload) {
	report.Ack, report.StartAck, report.RealAck = l.ack.percentiles(), l.startAck.percentiles(), l.realAck.percentiles()
	report.DuePerSecond = float64(report.Ack.Count) / w.Duration.Seconds()
	report.AckedWithin1s, report.AckedWithin2s = l.ack.shareWithin(time.Second), l.ack.shareWithin(2*time.Second)
	report.AckedWithin500ms, report.Readable = l.ack.shareWithin(time.Second/2), l.readability()
	report.DueToRead, report.Lateness = l.dueToRead.percentiles(), l.lateness.percentiles()
	report.R, report.Quiet = newUnit(l.barePuts.percentiles(), w.MaxR, report.Ack, report.DueToRead), l.quiet(report, w.MaxR)
}

func newUnit(puts Percentiles, maxR time.Duration, ack, dueToRead Percentiles) *Unit {
	if puts.P99 == 0 {
		return nil
	}
	unit := puts.P99
	if maxR > 0 {
		unit = min(unit, millis(maxR))
	}
	return &Unit{puts, unit, ack.P99 / unit, dueToRead.P99 / unit}
}

func (r *run) fill(report *Report) {
	first, last := r.usage.firstTotals, r.usage.lastTotals
	seconds := (last.at - first.at).Seconds()
	r.latencies.fill(report, r.Workload)
	report.Commits = r.commits(report.R)
	report.AckedPerSecond = ratio(float64(last.acked-first.acked), seconds)
	report.ReadPerSecond = ratio(float64(last.read-first.read), seconds)
	report.LongestAckGapMillis = millis(time.Duration(r.longestAckGap.Load()))
	report.Replays, report.BarePutBytes = r.replays(), r.barePutBytes.Load()
	report.Laggers, report.Cold, report.Throttle = r.laggers(), r.usage.cold(), r.usage.throttle(r.Cluster.Throttle, seconds)
	report.Cost = costOf(r.usage.nodeCosts(seconds), report, r.Workload)
	report.Setbacks = last.setbacks.plus(first.setbacks, -1)
	report.BenchCores = ratio(last.ownCPU-first.ownCPU, seconds)
	report.Acked, report.Failed, report.Repeats = r.acked.Load(), r.failed.Load(), r.repeats.Load()
	report.Checked = r.eventsRead() + report.Repeats
	report.ClientErrors = r.clientErrors.counts
	report.Wrong = r.checker.audit()
}

func (r *run) replays() (replays []Replay) {
	for _, g := range r.lateGroups() {
		until, events := g.caughtUp, g.replayed
		if until == 0 {
			until, events = r.now(), g.read.Load()
		}
		replays = append(replays, newReplay((until-g.started).Seconds(), float64(events)*float64(r.EventBytes)/1e6, g.caughtUp == 0))
	}
	return replays
}

func (u *usageLog) nodeCosts(seconds float64) (nodes []NodeCost) {
	for i, last := range u.last {
		first := u.first[i]
		node := NodeCost{
			Cores:                ratio(last.CPUSeconds-first.CPUSeconds, seconds),
			PeakResidentMiB:      u.peakResident[i] / (1 << 20),
			SentMBPerSecond:      ratio(last.SentBytes-first.SentBytes, seconds) / 1e6,
			CopiedMBPerSecond:    ratio(last.CopiedBytes-first.CopiedBytes, seconds) / 1e6,
			CrossZoneMBPerSecond: ratio(last.CrossZoneBytes-first.CrossZoneBytes, seconds) / 1e6,
			RequestsPerSecond:    map[string]float64{},
		}
		for op, count := range last.StoreRequests {
			node.RequestsPerSecond[op] = ratio(count-first.StoreRequests[op], seconds)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func costOf(nodes []NodeCost, report *Report, w Workload) *Cost {
	if len(nodes) == 0 {
		return nil
	}
	cost := &Cost{Nodes: nodes}
	for _, node := range nodes {
		cost.Cores += node.Cores
		for op, perSecond := range node.RequestsPerSecond {
			cost.DollarsPerMonth += perSecond * secondsPerMonth * dollarsPerMillion[op] / 1e6
			if cost.RequestsPerSecond += perSecond; dollarsPerMillion[op] == dollarsPerMillion["put"] {
				cost.PutsPerSecond += perSecond
			}
		}
	}
	cost.BillPerMonth = cost.DollarsPerMonth + dollarsPerCore*cost.Cores
	eventGB := float64(w.EventBytes) / gigabyte
	cost.EventsPerCoreSecond = ratio(report.AckedPerSecond, cost.Cores)
	cost.CoreSecondsPerGBAppended = ratio(cost.Cores, report.AckedPerSecond*eventGB)
	cost.CoreSecondsPerGBRead = ratio(cost.Cores, report.ReadPerSecond*eventGB)
	return cost
}

// Err is nil unless the cluster gave a wrong answer, or an append failed.
func (r *Report) Err() error {
	if r.Wrong.Count == 0 && r.Failed > 0 {
		return fmt.Errorf("%d appends failed", r.Failed)
	}
	return r.Wrong.Err()
}

// Err is nil if there were none.
func (w WrongAnswers) Err() error {
	if w.Count == 0 {
		return nil
	}
	return fmt.Errorf("of the answers, %v; the first: %s", w, w.First[0])
}

// Write writes the report as one line of JSON, or for a person, ending in [Report.Summary].
func (r *Report) Write(w io.Writer, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(w).Encode(r)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(name, format string, args ...any) { fmt.Fprintf(table, name+"\t"+format+"\n", args...) }
	row("create topic", "%.0f ms", r.CreateTopicMillis)
	row("events/s", "%.0f due, %.0f acked, %.0f read", r.DuePerSecond, r.AckedPerSecond, r.ReadPerSecond)
	row("ack", "%v", r.Ack)
	row("", "%.3f%% within 0.5 s, %.3f%% within 1 s, %.3f%% within 2 s; longest gap on a partition %.0f ms",
		100*r.AckedWithin500ms, 100*r.AckedWithin1s, 100*r.AckedWithin2s, r.LongestAckGapMillis)
	row("ack at the start", "%v", r.StartAck)
	if r.RealAck.Count > 0 {
		row("franz-go's acks", "%v", r.RealAck)
	}
	if c := r.Commits; c != nil {
		row("commit", "%v; %.0f a second", c.Percentiles, c.PerSecond)
		row("last ack to commit", "%v", c.Ending)
	}
	if r.DueToRead.Count > 0 {
		row("due to read", "%v", r.DueToRead)
	}
	if r.Readable != nil {
		row("ack to readable", "%v; %d of %d probes took over 2 s", r.Readable.Percentiles, r.Readable.Late, r.Readable.Count)
	}
	row("producers met", "%v", r.Setbacks)
	row("busy lanes", "%v", r.Owners)
	r.printCatchUp(row)
	if r.Bucket != nil {
		r.Bucket.print(row)
	}
	if r.R != nil {
		row("bare put", "%v (%d of %d KB); R = %.1f ms", r.R.BarePut, r.R.BarePut.Count, r.BarePutBytes/1000, r.R.Millis)
	}
	if r.Cost != nil {
		r.Cost.print(row)
	}
	row("generator", "late by %v; the bench used %.1f cores", r.Lateness, r.BenchCores)
	row("checked", "%d acks and %d reads (%d repeated after rebalances)", r.Acked, r.Checked, r.Repeats)
	for _, message := range slices.Sorted(maps.Keys(r.ClientErrors)) {
		row("error", "%d x %s", r.ClientErrors[message], message)
	}
	if r.Wrong.Expired > 0 {
		row("expired", "%d times a member went on at a partition's first offset after earlier events had expired: skips may be of readers that fell behind retention", r.Wrong.Expired)
	}
	if r.Wrong.UncheckedBlocks > 0 {
		row("unchecked", "%d blocks of offsets hold failed appends that could not be found, and were compared with the acks only by their counts", r.Wrong.UncheckedBlocks)
	}
	for _, kind := range r.Wrong.kinds() {
		for _, wrong := range r.Wrong.ByKind[kind].First {
			row("WRONG", "%s: %s", kind, wrong)
		}
	}
	fmt.Fprintln(table, r.Summary())
	return table.Flush()
}

func (c *Cost) print(row func(name, format string, args ...any)) {
	for i, node := range c.Nodes {
		var requests strings.Builder
		if node.SentMBPerSecond > 0 {
			fmt.Fprintf(&requests, ", %.0f MB/s to readers (%.0f from copies)", node.SentMBPerSecond, node.CopiedMBPerSecond)
		}
		if node.CrossZoneMBPerSecond > 0 {
			fmt.Fprintf(&requests, ", %.2f MB/s to other zones", node.CrossZoneMBPerSecond)
		}
		for _, op := range slices.Sorted(maps.Keys(node.RequestsPerSecond)) {
			fmt.Fprintf(&requests, ", %.1f %s/s", node.RequestsPerSecond[op], op)
		}
		row(fmt.Sprint("node ", i), "%.2f cores, peak %.0f MiB%s", node.Cores, node.PeakResidentMiB, &requests)
	}
	row("node CPU", "%.2f cores: %.0f events per core-second; %.2f core-seconds per GB appended, or %.2f per GB read",
		c.Cores, c.EventsPerCoreSecond, c.CoreSecondsPerGBAppended, c.CoreSecondsPerGBRead)
	if c.DollarsPerMonth > 0 {
		row("store requests", "%.1f a second, of which %.1f are puts and lists: $%.0f a month at S3's prices", c.RequestsPerSecond, c.PutsPerSecond, c.DollarsPerMonth)
		row("whole bill", "$%.0f a month, with cores at $%d", c.BillPerMonth, dollarsPerCore)
	}
}

// Summary is the run in one line.
func (r *Report) Summary() string {
	ack := fmt.Sprintf("ack p99 %.1f ms", r.Ack.P99)
	read := fmt.Sprintf("due-to-read p99 %.1f ms", r.DueToRead.P99)
	if r.R != nil {
		ack += fmt.Sprintf(" = %.2f R", r.R.AckP99)
		read += fmt.Sprintf(" = %.2f R", r.R.DueToReadP99)
	}
	if r.Quiet != nil {
		ack += fmt.Sprintf(" = %.2f x quiet", r.Quiet.AckP99By)
		read += fmt.Sprintf(" = %.2f x quiet", r.Quiet.DueToReadP99By)
	}
	parts := []string{fmt.Sprintf("%s: %.0f events/s", r.Workload, r.AckedPerSecond), ack}
	if r.Commits != nil {
		parts = append(parts, r.Commits.summary())
	}
	if r.DueToRead.Count > 0 {
		parts = append(parts, read)
	}
	if r.StartAck.Count > 0 {
		parts = append(parts, fmt.Sprintf("ack p99 at the start %.1f ms", r.StartAck.P99))
	}
	if r.Cost != nil {
		parts = append(parts, fmt.Sprintf("%.0f events per core-second", r.Cost.EventsPerCoreSecond))
	}
	parts = append(parts, fmt.Sprintf("%d failed, %v", r.Failed, r.Wrong))
	if r.Lateness.P99 > millis(maxOwnLateness) {
		parts = append(parts, fmt.Sprintf("BENCH OVERLOADED (its own p99 lateness is %.0f ms)", r.Lateness.P99))
	}
	return strings.Join(parts, ", ")
}
