package verify

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// maxMissingNamed bounds the objects that are named for one gap in a chain.
const maxMissingNamed = 100

// A Report is what an audit found.
type Report struct {
	Lanes      int   `json:"lanes"`
	Partitions int   `json:"partitions"`
	Events     int64 `json:"events"` // retained, counting markers and compaction's gaps
	Objects    int   `json:"objects"`
	Bytes      int64 `json:"bytes"`
	// OpenParts counts each open transaction once for each of its partitions.
	OpenParts int `json:"open_parts,omitempty"`
	// UnconfirmedParts may lack events, if the bucket is a copy that was made while nodes ran.
	UnconfirmedParts []UnconfirmedPart `json:"unconfirmed_parts,omitempty"`
	// DeadPacks are those that nothing points at. A running node deletes them.
	DeadPacks int       `json:"dead_packs"`
	Problems  []Problem `json:"problems"`
	// Doubts are what damage would explain, but so would a crash.
	Doubts []string `json:"doubts"`
}

// A Problem is one object that is missing, damaged or not served.
type Problem struct {
	Key    string `json:"key"`
	Reason string `json:"reason"`
	// Unserved says that the store failed the requests for the object. It may be whole, and its events too.
	Unserved bool `json:"unserved,omitempty"`
	// Lost are the retained events that cannot be read because of it.
	Lost []Offsets `json:"lost,omitempty"`
}

// Offsets are some events of one partition.
type Offsets struct {
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	First     int64  `json:"first"`
	Last      int64  `json:"last"`
}

// problem records the first error that is found in an object. It does nothing for nil.
func (a *audit) problem(key string, err error) {
	if _, known := a.places[key]; err != nil && !known {
		a.places[key] = len(a.report.Problems)
		reason := strings.TrimPrefix(err.Error(), "object "+key+": ")
		a.report.Problems = append(a.report.Problems, Problem{Key: key, Reason: reason, Unserved: errors.Is(err, store.ErrGivenUp)})
	}
}

// isUnserved reports whether the audit lacks an object only because the store would not serve it. Nothing follows from that lack.
func (a *audit) isUnserved(key string) bool {
	place, known := a.places[key]
	return known && a.report.Problems[place].Unserved
}

// Unserved counts the problems that are no proof of damage.
func (r *Report) Unserved() (count int) {
	for _, problem := range r.Problems {
		if problem.Unserved {
			count++
		}
	}
	return count
}

// lose records a problem that costs a partition the offsets from base up to end, if there are any.
func (a *audit) lose(key string, err error, p format.Partition, base, end int64) {
	if a.problem(key, err); base >= end {
		return
	}
	offsets := Offsets{Topic: fmt.Sprintf("#%d", p.Topic), Partition: p.Index, First: base, Last: end - 1}
	if topic := a.catalog.Kept(p.Topic); topic != nil {
		offsets.Topic = topic.Label()
	}
	problem := &a.report.Problems[a.places[key]]
	joins := slices.IndexFunc(problem.Lost, func(o Offsets) bool {
		return o.Topic == offsets.Topic && o.Partition == p.Index && o.Last == base-1
	})
	if joins >= 0 {
		problem.Lost[joins].Last = offsets.Last
	} else {
		problem.Lost = append(problem.Lost, offsets)
	}
}

func (a *audit) doubt(text string, args ...any) {
	a.report.Doubts = append(a.report.Doubts, fmt.Sprintf(text, args...))
}

// Write prints the report for a person.
func (r *Report) Write(w io.Writer) {
	for _, problem := range r.Problems {
		fmt.Fprintf(w, "%s: %s\n", problem.Key, problem.Reason)
		fate := "lost"
		if problem.Unserved {
			fate = "unreadable for now"
		}
		for _, lost := range problem.Lost {
			fmt.Fprintf(w, "    %s: topic %s, partition %d, offsets %d to %d\n", fate, lost.Topic, lost.Partition, lost.First, lost.Last)
		}
	}
	for _, doubt := range r.Doubts {
		fmt.Fprintf(w, "note: %s\n", doubt)
	}
	if unserved := r.Unserved(); unserved > 0 {
		fmt.Fprintf(w, "note: %d objects were not served, and so not checked\n", unserved)
	}
	for _, p := range r.UnconfirmedParts {
		fmt.Fprintf(w, "note: producer %d has committed, and %s has not confirmed that; a copy that was made while nodes ran may have half of that transaction\n", p.Producer, p.Place)
	}
	if r.OpenParts > 0 {
		fmt.Fprintf(w, "note: %d parts of transactions are open, and read_committed stops at each partition's first\n", r.OpenParts)
	}
	fmt.Fprintf(w, "%s events in %d partitions on %d lanes; read %s objects (%s), of which %d are dead packs; %d missing or damaged\n",
		humanize.Comma(r.Events), r.Partitions, r.Lanes, humanize.Comma(int64(r.Objects)), humanize.Bytes(uint64(r.Bytes)), r.DeadPacks, len(r.Problems)-r.Unserved())
}
