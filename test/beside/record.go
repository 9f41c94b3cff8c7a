package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"driftlog/test/clients"
)

// maxWrongAnswers is how many are described. All are counted.
const maxWrongAnswers = 10

// A record is what the clients sent and were told.
type record struct {
	timedFrom time.Time

	mu      sync.Mutex
	events  map[string]*event // by key
	holders map[place]*event
	wrong   []string
}

type place struct {
	partition int32
	offset    int64
}

type event struct {
	kind, producer, value string
	number                int
	due, acked            time.Time
	place                 *place
	read                  map[string]time.Time // first, by each kind's group
}

func newRecord(timedFrom time.Time) *record {
	return &record{timedFrom: timedFrom, events: map[string]*event{}, holders: map[place]*event{}}
}

func (r *record) wrongf(format string, args ...any) {
	r.wrong = append(r.wrong, fmt.Sprintf(format, args...))
}

func (r *record) sent(key string, e *event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events[key], e.read = e, map[string]time.Time{}
}

func (r *record) answered(report clients.Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.events[report.Key]
	if report.Kind != clients.Ack || e == nil {
		r.wrongf("a producer reports %+v", report)
		return
	}
	if e.acked = time.UnixMilli(report.UnixMillis); report.Offset != clients.InferredAck {
		r.locate(e, report)
	}
}

func (r *record) consumed(group string, report clients.Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch e := r.events[report.Key]; {
	case report.Kind == clients.Failure || report.Kind == clients.Reset:
		r.wrongf("%s's group reports %+v", group, report)
	case report.Kind != clients.Event:
	case e == nil || e.value != report.Value:
		r.wrongf("%s's group read something that nobody sent, at %d/%d", group, report.Partition, report.Offset)
	default:
		if r.locate(e, report); e.read[group].IsZero() {
			e.read[group] = time.UnixMilli(report.UnixMillis)
		}
	}
}

// locate holds every witness to one place for an event, and one event for a place.
func (r *record) locate(e *event, report clients.Report) {
	at := place{report.Partition, report.Offset}
	if e.place != nil && *e.place != at || cmp.Or(r.holders[at], e) != e {
		r.wrongf("%s is at %v, but was elsewhere or another was there", report.Key, at)
	}
	e.place, r.holders[at] = &at, e
}

func (r *record) allRead() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !slices.ContainsFunc(slices.Collect(maps.Values(r.events)), func(e *event) bool { return len(e.read) < len(kinds) })
}

// audit is for when the clients have stopped.
func (r *record) audit() {
	for key, e := range r.events {
		if e.acked.IsZero() || len(e.read) < len(kinds) {
			r.wrongf("%s was acknowledged: %t, and read by %d groups of %d", key, !e.acked.IsZero(), len(e.read), len(kinds))
		}
	}
	type stream struct {
		producer  string
		partition int32
	}
	next := map[stream]int{}
	for _, at := range slices.SortedFunc(maps.Keys(r.holders), func(a, b place) int { return cmp.Compare(a.offset, b.offset) }) {
		e := r.holders[at]
		if e.number < next[stream{e.producer, at.partition}] {
			r.wrongf("%s's event %d is out of order, at %v", e.producer, e.number, at)
		}
		if at.offset > 0 && r.holders[place{at.partition, at.offset - 1}] == nil {
			r.wrongf("there is a gap before %v", at)
		}
		next[stream{e.producer, at.partition}] = e.number + 1
	}
}

func (r *record) report(out io.Writer) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, kind := range kinds {
		var acks, reads []time.Duration
		for _, e := range r.events {
			if e.due.Before(r.timedFrom) || e.acked.IsZero() {
				continue
			}
			if e.kind == kind.Name {
				acks = append(acks, e.acked.Sub(e.due))
			}
			if at, read := e.read[kind.Name]; read {
				reads = append(reads, at.Sub(e.acked))
			}
		}
		fmt.Fprintf(out, "%-16s due to ack   %s\n%-16[1]s ack to read  %[3]s\n", kind.Name, describe(acks), describe(reads))
	}
	r.audit()
	if fmt.Fprintf(out, "beside: %d events, %d wrong\n", len(r.events), len(r.wrong)); len(r.wrong) > 0 {
		return fmt.Errorf("the first that were wrong:\n  %s", strings.Join(r.wrong[:min(len(r.wrong), maxWrongAnswers)], "\n  "))
	}
	return nil
}

func describe(latencies []time.Duration) string {
	if len(latencies) == 0 {
		return "none"
	}
	slices.Sort(latencies)
	at := func(share float64) int64 { return latencies[int(share*float64(len(latencies)-1))].Milliseconds() }
	within := func(limit time.Duration) float64 {
		count, _ := slices.BinarySearch(latencies, limit+1)
		return 100 * float64(count) / float64(len(latencies))
	}
	return fmt.Sprintf("p50 %d  p99 %d  max %d ms; %.3f%% within 1 s, %.3f%% within 2 s", at(0.5), at(0.99), at(1), within(time.Second), within(2*time.Second))
}
