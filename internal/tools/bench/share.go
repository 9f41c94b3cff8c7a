package bench

import (
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// A Share is one process's part in a run from many machines. The shares never talk to each other:
// each is told the same workload and start time, and [Merge] joins what they leave behind.
// The zero Share is a whole run.
type Share struct {
	Index, Of int
	// Start is when the warm-up begins. Latencies to a read are as good as the machines' clocks agree.
	Start time.Time
	// Outcome is where the share writes what it saw.
	Outcome io.Writer
}

func (s Share) whole() bool { return s.Of == 0 }

// hasProducer and hasMember report whether a client, by its number in the whole run, falls to this share.
// Groups tend to assign alike, so members are counted across groups first. Or one share would read the hottest partition for all of them.
func (r *run) hasProducer(number int) bool {
	return r.Share.whole() || r.sharesThatWatch()+number%r.sharesThatProduce() == r.Share.Index
}

func (r *run) hasMember(number int) bool {
	return r.Share.whole() || r.Share.Of-1-number%r.sharesThatRead() == r.Share.Index
}

func (r *run) onlyProduces() bool { return r.Share.Index < r.Share.Of-r.sharesThatRead() }

func (r *run) sharesThatRead() int {
	if r.Share.whole() {
		return 1
	}
	return cmp.Or(r.ReadingShares, r.Share.Of-r.sharesThatWatch())
}

func (r *run) sharesThatProduce() int {
	if r.Share.whole() {
		return 1
	}
	return r.Share.Of - r.ReadingShares - r.sharesThatWatch()
}

func (w *Workload) sharesThatWatch() int {
	if w.WatchingShare {
		return 1
	}
	return 0
}

// An outcome is one share's file.
type outcome struct {
	Index, Of  int
	Topic      string
	Workload   Workload
	Report     *Report
	Histograms []*hdrhistogram.Snapshot // in the order of [latencies.all]
	Histories  []history                // by partition
	Unanswered []fingerprint            // the appends that failed after being sent
	Sketch     sketch
}

func (t *tally) outcome() outcome {
	return outcome{Histories: t.histories(), Unanswered: slices.Collect(maps.Keys(t.unanswered)), Sketch: t.sketch}
}

func (r *run) writeOutcome(report *Report) error {
	o := r.checker.(*tally).outcome()
	o.Index, o.Of, o.Topic, o.Workload, o.Report = r.Share.Index, r.Share.Of, r.topic, r.Workload, report
	for _, h := range r.latencies.all() {
		o.Histograms = append(o.Histograms, h.merged().Export())
	}
	packed := gzip.NewWriter(r.Share.Outcome)
	return errors.Join(gob.NewEncoder(packed).Encode(o), packed.Close())
}

func readOutcome(file io.Reader) (o outcome, err error) {
	packed, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(packed).Decode(&o)
	}
	return o, err
}

// Merge makes one report of every share's outcome, and checks each group's reads against all acks.
func Merge(files []io.Reader) (*Report, error) {
	outcomes := make([]outcome, len(files))
	for i, file := range files {
		var err error
		if outcomes[i], err = readOutcome(file); err != nil {
			return nil, fmt.Errorf("outcome %d is not what a share writes: %w", i+1, err)
		}
	}
	slices.SortFunc(outcomes, func(a, b outcome) int { return a.Index - b.Index })
	for i, o := range outcomes {
		if o.Index != i || o.Of != len(outcomes) || o.Topic != outcomes[0].Topic {
			return nil, fmt.Errorf("want each of one run's %d shares once, and got %d outcomes", o.Of, len(outcomes))
		}
	}
	return merge(outcomes), nil
}

func merge(outcomes []outcome) *Report {
	w, first := outcomes[0].Workload, outcomes[0].Report
	report := &Report{
		Workload: w.Name, Brokers: first.Brokers, CreateTopicMillis: first.CreateTopicMillis, Owners: first.Owners,
		Replays: make([]Replay, len(w.LateGroups)), Laggers: make([]Lagger, len(w.LaggingGroups)),
		ClientErrors: map[string]int64{},
	}
	var joined latencies
	var nodes []NodeCost
	verdicts := newVerdicts(w.Producers)
	for _, o := range outcomes {
		report.add(o.Report)
		verdicts.add(o.Report.Wrong)
		for i, h := range joined.all() {
			h.add(hdrhistogram.Import(o.Histograms[i]))
		}
		if o.Report.Cost != nil {
			nodes = append(nodes, o.Report.Cost.Nodes...)
		}
	}
	joined.fill(report, w)
	report.Cost = costOf(nodes, report, w)
	auditOutcomes(&verdicts, outcomes, report)
	report.Wrong = verdicts.wrong
	return report
}

// add takes what of a share's report can be summed.
func (r *Report) add(share *Report) {
	r.AckedPerSecond += share.AckedPerSecond
	r.ReadPerSecond += share.ReadPerSecond
	r.BenchCores += share.BenchCores
	r.Setbacks = r.Setbacks.plus(share.Setbacks, 1)
	r.Acked, r.Failed = r.Acked+share.Acked, r.Failed+share.Failed
	r.Checked, r.Repeats = r.Checked+share.Checked, r.Repeats+share.Repeats
	r.LongestAckGapMillis = max(r.LongestAckGapMillis, share.LongestAckGapMillis)
	r.BarePutBytes = max(r.BarePutBytes, share.BarePutBytes)
	for message, count := range share.ClientErrors {
		r.ClientErrors[message] += count
	}
	for i, lagger := range share.Laggers {
		r.Laggers[i] = Lagger{lagger.LagSeconds, max(r.Laggers[i].LongestStallMillis, lagger.LongestStallMillis)}
	}
	for i, replay := range share.Replays {
		r.Replays[i] = newReplay(max(r.Replays[i].Seconds, replay.Seconds), r.Replays[i].Megabytes+replay.Megabytes, r.Replays[i].Unfinished || replay.Unfinished)
	}
}

func auditOutcomes(v *verdicts, outcomes []outcome, report *Report) {
	w, failed := outcomes[0].Workload, report.Failed
	for _, o := range outcomes {
		for _, event := range o.Unanswered {
			v.fail(event)
		}
	}
	var neverAcked int64
	foundAll := findFailed(v, outcomes)
	for partition := range int(w.Partitions) {
		var shares []history
		for _, o := range outcomes {
			shares = append(shares, o.Histories[partition])
		}
		var foundTo int64
		if foundAll {
			foundTo = readTo(partition%max(1, w.Groups), shares)
		}
		neverAcked += auditTallies(v, partition, w.allGroups(), shares, foundTo)
	}
	if neverAcked > failed {
		v.wrongf(unsent, "%d events were read that were never acknowledged, but only %d appends failed", neverAcked, failed)
	}
}
