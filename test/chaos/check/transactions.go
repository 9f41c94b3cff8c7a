package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"driftlog/test/chaos/history"
)

// A transaction has its Begun entry, and those of its last steps if it got so far.
type transaction struct {
	history.Entry
	committing, end history.Entry
	writes          []*write
	offers          []history.Entry
	fenced          bool
	// before is its application's last, and answers are those to the requests that it sent.
	before  *transaction
	answers []history.Entry
	// wasRead says that a reader of committed events got one of its own.
	wasRead bool
}

func (t *transaction) String() string {
	return fmt.Sprintf("transaction %d of %s (begun at %.3fs, %s at %.3fs)", t.ID, t.Client, t.At.Seconds(), t.end.Outcome, t.end.At.Seconds())
}

func (t *transaction) asked() bool { return t.committing.Kind != "" }

// denied says that the answer to its commit was no. After a rival has come, a retry is refused whatever the first attempt did.
func (t *transaction) denied() bool {
	return t.asked() && (t.end.Outcome == history.WasAborted || t.end.Outcome == history.WasRefused && !t.Contested)
}

// aborted is what its application knows.
func (t *transaction) aborted() bool { return !t.asked() || t.fenced || t.denied() }

// committed is what its application knows, or else what readers found.
func (t *transaction) committed() bool {
	return !t.aborted() && (t.end.Outcome == history.WasCommitted || t.wasRead)
}

// audited has the offset from which the audit read each partition.
func (f *features) audited() map[partitionKey]int64 {
	places := map[partitionKey]int64{}
	for _, e := range f.scans {
		if e.Final && !e.Uncommitted {
			places[placeOf(e)] = e.Offset
		}
	}
	return places
}

func (f *features) checkTransactions() {
	audited := f.audited()
	f.report.Transactions = map[history.Outcome]int64{}
	for _, t := range f.begun {
		f.report.Transactions[t.end.Outcome]++
		f.met(OffsetsAborted, len(t.offers) > 0 && t.aborted())
		// Compaction or DeleteRecords may have removed an event, so a transaction's others tell its fate. Every one has some.
		var present, absent *write
		for _, w := range t.writes {
			if w.readAt > 0 {
				present = w
				f.hold(NoAbortedReads, !t.aborted() && w.readAt > t.committing.At, w.readAt, func() string {
					return fmt.Sprintf("a reader of committed events got %v; its commit was asked for at %.3fs", w, t.committing.At.Seconds())
				})
			}
			if start, read := audited[w.place]; read && max(w.offset, 0) >= start && !f.isCompacted(w.Topic) && !w.final {
				absent = w
			}
		}
		if present != nil {
			f.expect(NotTorn, absent == nil, t.end.At, "%v was read, and the audit did not get %v", present, absent)
		}
		if t.end.Outcome == history.WasCommitted {
			f.expect(TrueAnswers, absent == nil, t.end.At, "the commit succeeded, and the audit did not get %v", absent)
		} else if t.denied() || t.end.Outcome == history.WasAborted {
			f.expect(TrueAnswers, present == nil, t.end.At, "%v was read, although its client said that it was not committed: %s", present, t.end.Text)
		}
		if t.fenced {
			f.expect(ZombiesFenced, present == nil && t.end.Outcome != history.WasCommitted, t.end.At, "%v had been fenced; of its events, %v was read", t, present)
		}
		f.checkNeedlessAbort(t)
	}
}

// checkNeedlessAbort allows an application no error but from a rival, or from a timeout that was meant to be too short.
// Any other outlasts the faults, so a transaction that runs into it was stuck.
func (f *features) checkNeedlessAbort(t *transaction) {
	expired := time.Duration(t.Value) == history.HastyTimeout && t.end.At-t.At >= history.HastyTimeout
	if failed := t.end.Text != ""; failed && (t.fenced || t.Contested || expired) {
		f.report.Promises[NoNeedlessAborts].Unbound++
	} else if f.lostItsAdd(t) {
		f.brokenBy(abortAfterALostAdd, NoNeedlessAborts, t.end.At, "%v: %s", t, t.end.Text)
	} else {
		f.expect(NoNeedlessAborts, !failed, t.end.At, "%v had no rival, and time enough: %s", t, t.end.Text)
	}
}

// checkCycles follows who had read whom before committing, and each application's own order. It leaves out the order
// of offsets: as in Kafka, two transactions' events may lie in one order here and in the other there.
func (f *features) checkCycles() {
	follows, last := map[*transaction][]*transaction{}, map[string]*transaction{}
	for _, t := range f.begun {
		if !t.committed() {
			continue
		}
		if earlier := last[t.Client]; earlier != nil {
			follows[t] = append(follows[t], earlier)
		}
		last[t.Client] = t
		read := slices.Clone(t.committing.Events)
		for _, w := range t.writes {
			read = append(read, w.Source)
		}
		for _, id := range read {
			if w := f.writes[id]; w != nil && w.transaction != nil {
				follows[t] = append(follows[t], w.transaction)
			}
		}
	}
	var path []*transaction
	done := map[*transaction]bool{}
	var visit func(*transaction)
	visit = func(t *transaction) {
		if done[t] {
			return
		} else if i := slices.Index(path, t); i >= 0 {
			f.broken(NoCycles, t.end.At, "each of these came after the next, and the last after the first: %v", path[i:])
			return
		}
		path = append(path, t)
		for _, earlier := range follows[t] {
			visit(earlier)
		}
		path, done[t] = path[:len(path)-1], true
		f.kept(NoCycles)
	}
	for _, t := range f.begun {
		visit(t)
	}
}

// checkStable takes answers that were asked for one after another.
func (f *features) checkStable() {
	last, since, final := map[partitionKey]history.Entry{}, map[partitionKey]time.Duration{}, map[partitionKey]history.Entry{}
	for _, e := range f.stable {
		place := placeOf(e)
		before := last[place]
		if e.Offset < before.Offset && e.Asked > before.At {
			f.broken(StableIsTrue, e.At, "the stable offset of %v fell from %d to %d", place, before.Offset, e.Offset)
			continue
		}
		for _, w := range from(f.logs[place], before.Offset) {
			if w.offset >= e.Offset {
				break
			} else if w.transaction != nil && w.committed() && !f.mayBeDeleted(w, e.At) { // as in Kafka, it is never below the start
				f.expect(StableIsTrue, w.decidedFrom() < e.At, e.At, "the stable offset is %d, and the commit has not been asked for of %v", e.Offset, w)
			}
		}
		if e.Offset > before.Offset || before.Offset >= before.Value {
			since[place] = e.At
		}
		f.report.LongestUnstable = max(f.report.LongestUnstable, e.At-since[place])
		if last[place] = e; e.Final {
			final[place] = e
		}
	}
	for _, place := range slices.SortedFunc(maps.Keys(final), compareKeys) {
		e := final[place]
		f.expect(NoHang, e.Offset == e.Value, e.At, "%v ends at %d, and its stable offset has been %d since %.3fs; the first event from there is %v",
			place, e.Value, e.Offset, since[place].Seconds(), slices.Concat(from(f.logs[place], e.Offset), []*write{nil})[0])
	}
	f.noteExpiries(last)
}

// noteExpiries looks for a transaction that nothing but its timeout can have ended: the last of its id, left open.
func (f *features) noteExpiries(stable map[partitionKey]history.Entry) {
	lastOfID := map[string]*transaction{}
	for _, t := range f.begun {
		lastOfID[t.Text] = t
	}
	for _, t := range lastOfID {
		expirable := !t.asked() && t.end.Outcome == history.InDoubt && time.Duration(t.Value) == history.HastyTimeout
		f.met(Expired, expirable && slices.ContainsFunc(t.writes, func(w *write) bool { return w.offset >= 0 && w.offset < stable[w.place].Offset }))
	}
}
