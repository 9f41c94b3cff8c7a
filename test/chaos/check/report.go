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

// A Promise is one row of docs/guarantees.md.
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
	Durable, OnlyDurableReads, Dense, Rising, Identical, Whole, Once, Ordered, PlainAppends, Atomic, AtLeastOnce, FromCommit, CommitsKept, Fresh,
	Seeks, NothingEarly, NoFalseAcks, RetriableErrors, NoClientErrors, NoReset, NoRebalance, DeadMembersGo,
	LiveMembersStay, ReadableInTime, CopiesKeepUp, Refuses, Unready,
	Rerouted, GivesWay, StuckUnready, Resumes, ExpiresInTime, StopsCleanly, NoExits, WithinMemory, BucketSound,
}

// A Verdict counts the observations that bear on one promise.
type Verdict struct {
	Checked, Broken int64
	// Unbound ones were outside the promise's conditions. Starved ones were late, by less than the machine was.
	Unbound, Starved int64
	Examples         []string
	// Lacked is what the run said, as it began, that it would do without, if the promise needs that.
	Lacked history.Means `json:",omitempty"`
}

// A Report is the judgement of a history.
type Report struct {
	Name     string
	Began    time.Time
	Duration time.Duration
	Promises map[Promise]*Verdict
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
	// SlowestInherited is the longest that a dead member's partition went unread after its session.
	SlowestInherited time.Duration
	// SlowestRerouted is the longest that the partitions of a node cut off from clients went unserved.
	SlowestRerouted   time.Duration
	PeakResidentBytes int64
}

func newReport() *Report {
	r := &Report{Promises: map[Promise]*Verdict{}, Faults: map[string]int{}, Met: map[Case]int64{}, Shapes: map[int64]int{}}
	for _, p := range promises {
		r.Promises[p] = &Verdict{}
	}
	return r
}

// clock is the time to look for in the nodes' logs.
func (r *Report) clock(at time.Duration) string { return r.Began.Add(at).Format("15:04:05.000") }

// Broken lists the promises that were not kept.
func (r *Report) Broken() []Promise {
	return slices.DeleteFunc(slices.Clone(promises), func(p Promise) bool { return r.Promises[p].Broken == 0 })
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
	for _, what := range cases {
		fmt.Fprintf(w, "%s: %d times\n", what, r.Met[what])
	}
	fmt.Fprintf(w, "a dead member's partitions were read again at most %v after its session\n", r.SlowestInherited.Round(time.Millisecond))
	fmt.Fprintf(w, "a node's partitions were served again at most %v after its clients were cut off or its segments stopped landing\n", r.SlowestRerouted.Round(time.Millisecond))
	fmt.Fprintf(w, "longest wait for an ack %v, slowest to be readable %v, most memory %d MiB, expiry seen: %v\n\n",
		r.LongestWait.Round(time.Millisecond), r.SlowestReadable.Round(time.Millisecond), r.PeakResidentBytes>>20, r.SawExpiry)

	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tCHECKED\tVERDICT")
	for _, p := range promises {
		fmt.Fprintf(table, "%s\t%d\t%v\n", p, r.Promises[p].Checked, r.Promises[p])
	}
	table.Flush()
	for _, p := range r.Broken() {
		fmt.Fprintf(w, "\nBROKEN: %s\n  %s\n", p, strings.Join(r.Promises[p].Examples, "\n  "))
	}
	if !r.Audited {
		fmt.Fprintln(w, "\nThis history has no audit, so a loss may be unseen: run \"driftlog-chaos audit\".")
	}
}

func (v *Verdict) String() string {
	text := "kept"
	if v.Broken > 0 {
		text = fmt.Sprintf("BROKEN %d times", v.Broken)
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
