package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"driftlog/test/chaos/history"
)

const maxExamples = 5

// A Promise is one of those in docs/guarantees.md.
type Promise string

const (
	Durable          Promise = "no acknowledged event is lost"
	OnlyDurableReads Promise = "only durable events are read"
	Dense            Promise = "offsets are dense"
	Rising           Promise = "a later append gets a higher offset"
	Identical        Promise = "an offset holds one event forever"
	Whole            Promise = "events keep their bytes"
	Once             Promise = "no event is stored twice"
	Ordered          Promise = "a producer's events keep their order"
	PlainAppends     Promise = "without idempotence, no duplicate or disorder of ours"
	MappedOrder      Promise = "without idempotence, acks keep their order when the map changes"
	NotStored        Promise = "an append refused as not stored never appears"
	ReusedSequences  Promise = "a producer that gave up gets no false ack"
	Atomic           Promise = "an append is whole or absent"
	AtLeastOnce      Promise = "a group receives every event"
	FromCommit       Promise = "a group resumes at its commit"
	CommitsKept      Promise = "commits are kept, in order"
	Fresh            Promise = "latest answers are never stale"
	Seeks            Promise = "a seek by time finds its event"
	NothingEarly     Promise = "nothing expires early"
	NoFalseAcks      Promise = "no ack without the store"
	RetriableErrors  Promise = "appends get only retriable errors"
	NoClientErrors   Promise = "applications see no errors"
	NoReset          Promise = "no consumer resets"
	NoRebalance      Promise = "takeovers do not rebalance groups"
	DeadMembersGo    Promise = "a dead member's partitions are read again"
	LiveMembersStay  Promise = "churn drops no live member"
	ReadableInTime   Promise = "readable within 2 s"
	CopiesKeepUp     Promise = "no copy passes for current 2 s behind"
	DeliveredInTime  Promise = "live groups get events within 2 s"
	CopiesAreClose   Promise = "no copy passes for current 600 ms behind"
	ListedIsServed   Promise = "ListOffsets does not run ahead of Fetch"
	Refuses          Promise = "refused within 5 s without the store"
	Unready          Promise = "not ready without the store"
	Rerouted         Promise = "served within 10 s of a cut from clients"
	GivesWay         Promise = "served within 10 s when segments never land"
	StuckUnready     Promise = "not ready while segments never land"
	Resumes          Promise = "everything resumes by itself"
	ExpiresInTime    Promise = "retention takes effect within a minute"
	StopsCleanly     Promise = "SIGTERM exits with 0 within 2 s"
	NoExits          Promise = "no node exits unasked"
	WithinMemory     Promise = "resident memory is under --memory"
	BucketSound      Promise = "the bucket passes verify"
)

var promises = []Promise{
	Durable, OnlyDurableReads, Dense, Rising, Identical, Whole, Once, Ordered, PlainAppends, MappedOrder,
	NotStored, ReusedSequences, Atomic, AtLeastOnce, FromCommit, CommitsKept, Fresh,
	Seeks, NothingEarly, NoFalseAcks, RetriableErrors, NoClientErrors, NoReset, NoRebalance, DeadMembersGo,
	LiveMembersStay, ReadableInTime, DeliveredInTime, CopiesKeepUp, CopiesAreClose, ListedIsServed, Refuses, Unready,
	Rerouted, GivesWay, StuckUnready, Resumes, ExpiresInTime, StopsCleanly, NoExits, WithinMemory, BucketSound,
}

// A Verdict counts the observations that bear on one promise.
type Verdict struct {
	Checked, Broken int64
	// Unbound ones were outside the promise's conditions. Starved ones were late, by less than the machine was.
	Unbound, Starved int64
	// Worst is the longest time that broke it, if it is a promise of time.
	Worst  time.Duration `json:",omitempty"`
	Margin *Margin       `json:",omitempty"`
	// Breaches has all that Broken counts, by the known bug whose symptom they have. The rest are under "".
	Breaches map[string]*Breaches `json:",omitempty"`
	// Lacked is what the run said, as it began, that it would do without, if the promise needs that.
	Lacked history.Means `json:",omitempty"`
}

// Breaches are observations that broke a promise.
type Breaches struct {
	Count    int64
	Examples []string
	// LeadUp has what came before the first of them, if that was a group's and no bug explains it.
	LeadUp []string `json:",omitempty"`
}

// A Report is the judgement of a history.
type Report struct {
	// crashed is the part of StopsCleanly that is not a matter of time.
	crashed bool
	// promises and cases are those of every run, and of its features.
	promises []Promise
	cases    []Case
	// doorCases are among those, if the run has doors.
	doorCases []Case

	Name     string
	Began    time.Time
	Duration time.Duration
	Promises map[Promise]*Verdict
	Gate     Gate
	// Met counts the times that each case came up. Unmet are those that never did, although the run had the means.
	Met   map[Case]int64
	Unmet []Case
	// Shapes counts the seconds for which there were so many owners.
	Shapes map[int64]int

	Sent, Acked, Read int64
	Faults            map[string]int
	Takeovers, Moves  int64
	// Audited says that the history has an audit, without which a loss can go unseen.
	Audited, SawExpiry           bool
	LongestWait, SlowestReadable time.Duration
	// SlowestDelivery is the longest that a live group waited for an acknowledged event, whatever the conditions.
	SlowestDelivery time.Duration
	// Excused is about the groups with direct members, and ExcusedAtDoors about the others.
	Excused, ExcusedAtDoors Excused
	// SlowestInherited is the longest that a dead member's partition went unread after its session.
	SlowestInherited time.Duration
	// SlowestRerouted is the longest that the partitions of a node cut off from clients went unserved.
	SlowestRerouted   time.Duration
	PeakResidentBytes int64
	// RepeatedAborts are those in which librdkafka stranded a batch, each with how many more calls it took.
	RepeatedAborts []string `json:",omitempty"`
	// Transactions counts them by outcome. LongestUnstable is the longest that a stable offset stood still, short of the end.
	Transactions    map[history.Outcome]int64 `json:",omitempty"`
	LongestUnstable time.Duration             `json:",omitempty"`
}

func newReport() *Report {
	r := &Report{promises: promises, cases: cases, Promises: map[Promise]*Verdict{}, Faults: map[string]int{}, Met: map[Case]int64{}, Shapes: map[int64]int{}}
	for _, p := range promises {
		r.Promises[p] = &Verdict{}
	}
	return r
}

// clock is the time to look for in the nodes' logs.
func (r *Report) clock(at time.Duration) string { return r.Began.Add(at).Format("15:04:05.000") }

// Broken lists the promises that were not kept.
func (r *Report) Broken() []Promise {
	return slices.DeleteFunc(slices.Clone(r.promises), func(p Promise) bool { return r.Promises[p].Broken == 0 })
}

// Write prints the report for people.
func (r *Report) Write(w io.Writer) {
	var faults []string
	for _, name := range slices.Sorted(maps.Keys(r.Faults)) {
		faults = append(faults, fmt.Sprintf("%d %s", r.Faults[name], name))
	}
	fmt.Fprintf(w, "%s: %v, %d events sent, %d acknowledged, %d read, %d takeovers, %d moves\n",
		r.Name, r.Duration.Round(time.Second), r.Sent, r.Acked, r.Read, r.Takeovers, r.Moves)
	fmt.Fprintf(w, "faults: %s\n", strings.Join(faults, ", "))
	var shapes []string
	for _, owners := range slices.Sorted(maps.Keys(r.Shapes)) {
		shapes = append(shapes, fmt.Sprintf("%d for %d s", owners, r.Shapes[owners]))
	}
	fmt.Fprintf(w, "owners: %s\n", strings.Join(shapes, ", "))
	for _, what := range r.cases {
		fmt.Fprintf(w, "%s: %d times\n", what, r.Met[what])
	}
	if len(r.Transactions) > 0 {
		fmt.Fprintf(w, "transactions: %v; a stable offset stood still for %v at most\n",
			strings.Trim(strings.TrimPrefix(fmt.Sprint(r.Transactions), "map"), "[]"), r.LongestUnstable.Round(time.Millisecond))
		fmt.Fprintf(w, "aborts that were repeated because librdkafka had stranded a batch: %d %q\n", len(r.RepeatedAborts), r.RepeatedAborts)
	}
	fmt.Fprintf(w, "a dead member's partitions were read again at most %v after its session\n", r.SlowestInherited.Round(time.Millisecond))
	fmt.Fprintf(w, "a node's partitions were served again at most %v after its clients were cut off or its segments stopped landing\n", r.SlowestRerouted.Round(time.Millisecond))
	fmt.Fprintf(w, "live groups got every event at most %v after its ack, whatever the faults\n", r.SlowestDelivery.Round(time.Millisecond))
	r.Excused.write(w, "live groups")
	r.ExcusedAtDoors.write(w, "live groups behind doors")
	fmt.Fprintf(w, "longest wait for an ack %v, slowest to be readable %v, most memory %d MiB, expiry seen: %v\n\n",
		r.LongestWait.Round(time.Millisecond), r.SlowestReadable.Round(time.Millisecond), r.PeakResidentBytes>>20, r.SawExpiry)

	r.writeMargins(w)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tCHECKED\tVERDICT")
	for _, p := range r.promises {
		fmt.Fprintf(table, "%s\t%d\t%s\n", p, r.Promises[p].Checked, r.Promises[p].describe(r.breach(p)))
	}
	table.Flush()
	for _, p := range r.Broken() {
		breaches := r.Promises[p].Breaches
		for _, name := range slices.Sorted(maps.Keys(breaches)) {
			heading := "BROKEN: " + string(p)
			if bug, expected := r.Gate.expects(name); expected {
				heading = bug.Shown(fmt.Sprintf("%s, %d times", p, breaches[name].Count))
			}
			fmt.Fprintf(w, "\n%s\n  %s\n", heading, strings.Join(breaches[name].Examples, "\n  "))
		}
	}
	if r.Gate.SafetyOnly {
		fmt.Fprintln(w, "\nOnly the promises of safety, and that clients finish, decide whether this run fails.")
	}
	if !r.Audited {
		fmt.Fprintln(w, "\nThis history has no audit, so a loss may be unseen: run \"driftlog-chaos audit\".")
	}
}

func (v *Verdict) describe(breach string) string {
	text := "kept"
	if v.Broken > 0 {
		text = fmt.Sprintf("%s %d times", breach, v.Broken)
		if v.Worst > 0 {
			text += fmt.Sprintf(" (%.2g%%), the worst %v", 100*float64(v.Broken)/float64(v.Checked), v.Worst.Round(time.Millisecond))
		}
	} else if v.Checked == 0 {
		text = "NOT PUT TO THE TEST"
		if v.Lacked != "" {
			text = "needs " + string(v.Lacked)
		}
	}
	if v.Unbound > 0 {
		text += fmt.Sprintf("; %d more outside its conditions", v.Unbound)
	}
	if v.Starved > 0 {
		text += fmt.Sprintf("; %d more late on a starved machine", v.Starved)
	}
	return text
}
