package chaos

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/clients"
)

const stockValueBytes = 1000

// A place is where an event is in its topic.
type place struct {
	partition int32
	offset    int64
}

// A stockEvent is one event's story. A time is zero until it has come.
type stockEvent struct {
	key               string
	library, producer int
	due, acked        time.Time
	failed            bool
	// places are all at which it was said to be, by its ack or by a read.
	places []place
	// read is when each library's group first had it.
	read []time.Time
}

// A ledger has all that the stock clients were given, and all that they reported.
type ledger struct {
	libraries []string
	groups    int // one for each, or none

	mu     sync.Mutex
	events []*stockEvent // in the order in which each producer was given them
	byKey  map[string]*stockEvent
	// assigned has, by library and member, when that was given partitions.
	assigned []map[string][]time.Time
	// wrongs counts what must never happen, by its description, and complaints the errors that consumers reported.
	wrongs, complaints map[string]int
}

func newLedger(libraries []string, withGroups bool) *ledger {
	l := &ledger{libraries: libraries, byKey: map[string]*stockEvent{}, wrongs: map[string]int{}, complaints: map[string]int{}}
	for range libraries {
		l.assigned = append(l.assigned, map[string][]time.Time{})
	}
	if withGroups {
		l.groups = len(libraries)
	}
	return l
}

func stockValue(key string) string { return clients.Load{ValueBytes: stockValueBytes}.Value(key) }

func (l *ledger) send(library, producer int, due time.Time) (key string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := &stockEvent{key: fmt.Sprint("e", len(l.events)), library: library, producer: producer, due: due, read: make([]time.Time, l.groups)}
	l.events, l.byKey[e.key] = append(l.events, e), e
	return e.key
}

func (e *stockEvent) isAt(p place) {
	if !slices.Contains(e.places, p) {
		e.places = append(e.places, p)
	}
}

// wrong needs l.mu.
func (l *ledger) wrong(library int, what string) { l.wrongs[l.libraries[library]+": "+what]++ }

// take takes a report from one of a library's clients.
func (l *ledger) take(library int, client string, r clients.Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at, e := time.UnixMilli(r.UnixMillis), l.byKey[r.Key]
	switch {
	case r.Kind == clients.Assigned:
		l.assigned[library][client] = append(l.assigned[library][client], at)
	case r.Kind == clients.Failure && e == nil:
		l.complaints[l.libraries[library]+": "+r.Error]++
	case r.Kind == clients.Failure:
		e.failed = true
		l.wrong(library, "an append failed: "+r.Error)
	case r.Kind == clients.Reset:
		l.complaints[l.libraries[library]+": went back in a partition that it held"]++ // one that skips leaves events unread
	case r.Kind == clients.Ack && e != nil:
		e.acked = at
		e.isAt(place{r.Partition, r.Offset})
	case r.Kind == clients.Event && e != nil && r.Value == stockValue(r.Key):
		if e.isAt(place{r.Partition, r.Offset}); e.read[library].IsZero() {
			e.read[library] = at
		}
	case r.Kind == clients.Ack || r.Kind == clients.Event:
		l.wrong(library, "reported an event that nobody sent")
	}
}

// settled reports whether every event that was due in a span has failed, or has its ack and has reached every group.
func (l *ledger) settled(from, to time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !slices.ContainsFunc(l.events, func(e *stockEvent) bool {
		return e.dueIn(from, to) && !e.failed && (e.acked.IsZero() || slices.ContainsFunc(e.read, time.Time.IsZero))
	})
}

func (e *stockEvent) dueIn(from, to time.Time) bool { return !e.due.Before(from) && e.due.Before(to) }

// groupsFormed reports whether every group has so many members, and none has been given partitions since a time.
func (l *ledger) groupsFormed(members int, since time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !slices.ContainsFunc(l.assigned, func(group map[string][]time.Time) bool {
		return len(group) < members || rebalancesIn(group, since) > 0
	})
}

func rebalancesIn(group map[string][]time.Time, since time.Time) (most int) {
	for _, times := range group {
		most = max(most, len(slices.DeleteFunc(slices.Clone(times), since.After)))
	}
	return most
}

// costs are those of the events that were due in a span. No wait counts from before a time, and one that is not over counts until now.
func (l *ledger) costs(from, to, countFrom time.Time) []Cost {
	l.mu.Lock()
	defer l.mu.Unlock()
	costs, now := make([]Cost, len(l.libraries)), time.Now()
	note := func(longest *Wait, began, ended time.Time) {
		if ended.IsZero() {
			ended = now
		}
		if took := min(ended.Sub(began), ended.Sub(countFrom)); took > longest.Took {
			*longest = Wait{took, ended}
		}
	}
	acks := make([][]time.Duration, len(costs))
	for _, e := range l.events {
		if !e.dueIn(from, to) || e.failed {
			continue
		}
		if note(&costs[e.library].Ack, e.due, e.acked); e.acked.IsZero() {
			continue
		}
		acks[e.library] = append(acks[e.library], e.acked.Sub(e.due))
		for library, read := range e.read {
			note(&costs[library].Read, e.acked, read)
		}
	}
	for library := range costs {
		costs[library].Rebalances = rebalancesIn(l.assigned[library], from)
		costs[library].AckP50, costs[library].AckP99 = quantile(acks[library], 0.5), quantile(acks[library], 0.99)
	}
	return costs
}

// audit holds every report to the whole topic, whose records are in order within each partition.
func (l *ledger) audit(records []*kgo.Record) (wrongs, complaints []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	type stream struct {
		producer  int
		partition int32
	}
	stored, latest := map[*stockEvent][]place{}, map[stream]time.Time{}
	for _, r := range records {
		e := l.byKey[string(r.Key)]
		if e == nil || string(r.Value) != stockValue(e.key) {
			l.wrongs["the topic has an event that nobody sent"]++
			continue
		}
		s := stream{e.producer, r.Partition}
		if stored[e] = append(stored[e], place{r.Partition, r.Offset}); len(stored[e]) > 1 {
			l.wrong(e.library, "an event is stored twice")
		} else if e.due.Before(latest[s]) {
			l.wrong(e.library, "an event is out of order")
		} else {
			latest[s] = e.due
		}
	}
	for _, e := range l.events {
		l.auditEvent(e, stored[e])
	}
	return counted(l.wrongs), counted(l.complaints)
}

func (l *ledger) auditEvent(e *stockEvent, stored []place) {
	if slices.ContainsFunc(e.places, func(p place) bool { return !slices.Contains(stored, p) }) {
		l.wrong(e.library, "an event is not where it was acknowledged or read")
	}
	if e.acked.IsZero() {
		if !e.failed {
			l.wrong(e.library, "an append has no outcome")
		}
		return
	}
	for library, read := range e.read {
		if read.IsZero() {
			l.wrong(library, "its group never had an acknowledged event")
		}
	}
}

func counted(counts map[string]int) (lines []string) {
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		lines = append(lines, fmt.Sprintf("%s (%d times)", strings.TrimSpace(what), counts[what]))
	}
	return lines
}
