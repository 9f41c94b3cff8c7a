package check

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"driftlog/test/chaos/history"
)

func (f *features) isCompacted(topic string) bool {
	return f.report.Promises[LastValueKept] != nil && topic != history.Postings && topic != history.Receipts && topic != history.Trimmed
}

// checkPlaces looks at each log as a whole, and links each event to the next with its key.
func (f *features) checkPlaces() {
	for _, place := range slices.SortedFunc(maps.Keys(f.logs), compareKeys) {
		byKey, byAuthor := map[string]*write{}, map[uint32]*write{}
		for i, w := range f.logs[place] {
			if i > 0 && f.logs[place][i-1].offset == w.offset {
				f.broken(KeepsItsPlace, w.At, "%v shares its offset with %v", w, f.logs[place][i-1])
			}
			if !w.committed() {
				continue
			}
			if earlier := byKey[w.Key]; earlier != nil {
				earlier.successor = w
			}
			if earlier := byAuthor[w.Event.Producer()]; earlier != nil && earlier.Event > w.Event {
				f.broken(Ordered, w.At, "%v was sent before %v", w, earlier)
			}
			byKey[w.Key], byAuthor[w.Event.Producer()] = w, w
		}
	}
}

// from returns the events of a log that are at an offset or after it.
func from(log []*write, offset int64) []*write {
	return log[sort.Search(len(log), func(i int) bool { return log[i].offset >= offset }):]
}

// checkScan asks why a reader did not get each event that it passed. Nothing is written during the audit, which so passes them all.
func (f *features) checkScan(e history.Entry) {
	got := make(map[history.EventID]bool, len(e.Events))
	for _, id := range e.Events {
		got[id] = true
	}
	// held is the last committed event of each key that the reader got.
	compacted, held := f.isCompacted(e.Topic), map[string]*write{}
	for _, w := range from(f.logs[placeOf(e)], e.Offset) {
		if w.offset >= e.Value && !e.Final {
			break
		}
		passed := func() string {
			return fmt.Sprintf("%s, reading from %d to %d, did not get %v", e.Client, e.Offset, e.Value, w)
		}
		switch {
		case !w.committed() && !e.Uncommitted:
			f.met(AbortHidden, !got[w.Event])
		case !w.committed() && !got[w.Event] && !e.Final && f.wasDeleted(w, e.At):
			// A reader that has missed only aborted events is not out of range, at either level: see docs/transactions.md.
		case !compacted:
			f.hold(NoLostWrites, got[w.Event], e.At, passed)
		case !w.committed():
			f.met(AbortCleaned, !got[w.Event])
		case got[w.Event]:
			if held[w.Key] = w; w.successor == nil {
				f.kept(LastValueKept)
			}
		case w.supersededBefore(e.At):
			f.met(Compacted, true)
		case !w.Tombstone:
			f.broken(LastValueKept, e.At, "%s, and nothing had superseded it", passed())
		case e.At-w.decidedFrom() < history.TombstoneRetention:
			f.broken(StaysDeleted, e.At, "%s, a tombstone %v old", passed(), e.At-w.decidedFrom())
		default:
			f.met(TombstoneGone, true)
			f.checkDeleted(e, w, held[w.Key])
		}
	}
}

// supersededBefore says that a later event with the same key can have been committed by some time.
func (w *write) supersededBefore(at time.Duration) bool {
	for later := w.successor; later != nil; later = later.successor {
		if later.decidedFrom() < at {
			return true
		}
	}
	return false
}

// checkDeleted is for a reader that did not get a key's last event, which is a tombstone. It may hold no value for that key,
// unless it took longer than tombstones are kept.
func (f *features) checkDeleted(e history.Entry, tombstone, held *write) {
	if holds := held == nil || held.Tombstone; !holds && e.At-e.Asked >= history.TombstoneRetention {
		f.report.Promises[StaysDeleted].Unbound++
	} else {
		f.hold(StaysDeleted, holds, e.At, func() string { return fmt.Sprintf("%s got %v, and not its tombstone, %v", e.Client, held, tombstone) })
	}
}
