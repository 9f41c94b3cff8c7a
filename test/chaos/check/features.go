package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"driftlog/test/chaos/history"
)

// The promises of the features are judged once the history is read, since a transaction's fate may show only in the audit.
const (
	KeepsItsPlace Promise = "an event keeps its offset and bytes across gaps"

	NoAbortedReads    Promise = "no aborted or open transaction is read"
	NoLostWrites      Promise = "no committed event is lost or skipped"
	NotTorn           Promise = "a transaction is whole or absent"
	NoCycles          Promise = "transactions form no cycle"
	TrueAnswers       Promise = "EndTxn's answer is true"
	ZombiesFenced     Promise = "a fenced producer commits nothing"
	NoNeedlessAborts  Promise = "no fault aborts a transaction"
	StableIsTrue      Promise = "the stable offset stops at what is open, and never falls"
	NoHang            Promise = "no transaction hangs"
	CommittedOffsets  Promise = "a group's offset is its last committed transaction's"
	OffsetsWithEvents Promise = "offsets and events are committed together"
	BankTotal         Promise = "the bank keeps its total"

	LastValueKept Promise = "a key's last value is kept"
	StaysDeleted  Promise = "a deleted key never returns"
)

// Without these cases, a run says little of its features.
const (
	EndedBeforeKIP890 Case = "a transaction ended under the protocol from before KIP-890"
	EndedSinceKIP890  Case = "a transaction ended under KIP-890's protocol"
	AbortHidden       Case = "a reader passed over an aborted event"
	Expired           Case = "the stable offset passed a transaction that was left to expire"
	OffsetsAborted    Case = "a transaction with offsets was aborted"
	ServerSideCommit  Case = "a member of a KIP-848 group committed offsets in a transaction"
	// EndedOverTLS is required only by [Gate.AllFeatures].
	EndedOverTLS Case = "a transaction ended over TLS"

	Compacted     Case = "a reader found that a superseded event was gone"
	TombstoneGone Case = "a reader found that a deleted key's tombstone was gone"
	AbortCleaned  Case = "a reader of uncommitted events found that an aborted one was gone"
)

var (
	transactionPromises = []Promise{
		NoAbortedReads, NoLostWrites, NotTorn, NoCycles, TrueAnswers, ZombiesFenced, NoNeedlessAborts,
		StableIsTrue, NoHang, CommittedOffsets, OffsetsWithEvents, BankTotal,
	}
	compactionPromises = []Promise{LastValueKept, StaysDeleted}
)

func (r *Report) use(features []history.Feature) {
	add := func(used bool, promises []Promise, cases ...Case) {
		if used {
			r.promises, r.cases = slices.Concat(r.promises, promises), slices.Concat(r.cases, cases)
			for _, p := range promises {
				r.Promises[p] = &Verdict{}
			}
		}
	}
	transactions, compaction := slices.Contains(features, history.Transactions), slices.Contains(features, history.Compaction)
	add(transactions || compaction, []Promise{KeepsItsPlace})
	add(transactions, transactionPromises, EndedBeforeKIP890, EndedSinceKIP890, AbortHidden, Expired, OffsetsAborted, ServerSideCommit)
	add(compaction, compactionPromises, Compacted, TombstoneGone)
	add(transactions && compaction, nil, AbortCleaned)
	add(slices.Contains(features, history.Deletion), deletionPromises, DeletedWhileOpen, OwnerRefused, StartOutlived)
}

// features is what a history says of transactions and compacted topics.
type features struct {
	*checker
	writes       map[history.EventID]*write
	written      []*write // in the order of sending
	transactions map[int64]*transaction
	begun        []*transaction
	// latest has each application's.
	latest map[string]*transaction
	// logs have the events whose offsets are known, in order.
	logs                     map[partitionKey][]*write
	scans, stable, positions []history.Entry
	starts                   map[partitionKey]*logStart
	// serverSide has the clients whose ConsumerGroupHeartbeat has succeeded. franz-go falls back to the classic protocol without a word.
	serverSide map[string]bool
}

// A write is an event of the features.
type write struct {
	history.Entry
	place partitionKey
	// transaction is nil for an event outside any.
	transaction *transaction
	// offset is negative until an ack or a reader has given it.
	offset  int64
	ackedAt time.Duration
	// readAt is when a reader of committed events first got it, and final says that the audit did.
	readAt time.Duration
	final  bool
	// successor is the next committed event with its key.
	successor *write
}

func (w *write) String() string {
	text := fmt.Sprintf("event %v (%s) at %v:%d", w.Event, w.Key, w.place, w.offset)
	if w.transaction != nil {
		text += fmt.Sprint(" of ", w.transaction)
	}
	return text
}

// committed is for an event that is known to be in the log.
func (w *write) committed() bool { return w.transaction == nil || w.transaction.committed() }

// decidedFrom is the earliest that a committed event can have been.
func (w *write) decidedFrom() time.Duration {
	if w.transaction != nil {
		return w.transaction.committing.At
	}
	return w.At
}

func newFeatures(c *checker) *features {
	return &features{
		checker: c, writes: map[history.EventID]*write{}, transactions: map[int64]*transaction{}, logs: map[partitionKey][]*write{},
		starts: map[partitionKey]*logStart{}, serverSide: map[string]bool{}, latest: map[string]*transaction{},
	}
}

func placeOf(e history.Entry) partitionKey { return partitionKey{e.Topic, e.Partition} }

func (f *features) take(e history.Entry) {
	const firstVersionOfKIP890 = 5
	t := f.transactions[e.ID]
	switch e.Kind {
	case history.Begun:
		f.transactions[e.ID] = &transaction{Entry: e, before: f.latest[e.Client]}
		f.latest[e.Client] = f.transactions[e.ID]
		f.begun = append(f.begun, f.transactions[e.ID])
	case history.Wrote:
		w := &write{Entry: e, place: placeOf(e), transaction: t, offset: -1}
		if f.writes[e.Event], f.written = w, append(f.written, w); t != nil {
			t.writes = append(t.writes, w)
		}
	case history.Stored:
		w := f.writes[e.Event]
		if w.ackedAt = e.At; e.Offset >= 0 {
			f.locate(e, w, e.Offset)
		}
	case history.Offered:
		t.offers = append(t.offers, e)
	case history.Fenced:
		t.fenced = true
	case history.Committing:
		t.committing = e
	case history.Ended:
		t.end = e
		f.met(ServerSideCommit, e.Outcome == history.WasCommitted && len(t.offers) > 0 && f.serverSide[t.Client])
	case history.AbortRepeated:
		f.report.RepeatedAborts = append(f.report.RepeatedAborts, fmt.Sprintf("%s at %.1fs (%d)", e.Client, e.At.Seconds(), e.Value))
	case history.Scanned:
		f.scanned(e)
	case history.Stable:
		f.stable = append(f.stable, e)
	case history.GroupAt:
		f.positions = append(f.positions, e)
	case history.Answered:
		f.takeAnswer(e)
		ended := e.Text == "EndTxn" && e.Code == 0
		f.met(EndedBeforeKIP890, ended && e.Value < firstVersionOfKIP890)
		f.met(EndedSinceKIP890, ended && e.Value >= firstVersionOfKIP890)
		f.met(EndedOverTLS, ended && e.TLS)
		f.met(EndedAtADoor, ended && e.ByDoor)
		if e.Text == "ConsumerGroupHeartbeat" && e.Code == 0 {
			f.serverSide[strings.TrimPrefix(e.Client, history.OwnClientPrefix)] = true
		}
	case history.Deleting:
		f.startOf(placeOf(e)).asked.raise(e.At, e.Offset)
	case history.Deleted, history.StartsAt:
		f.toldStart(e)
	case history.Probed:
		f.probed(e)
	}
}

// hold is expect for what is checked millions of times: it builds no text unless the promise is broken.
func (f *features) hold(p Promise, holds bool, at time.Duration, complaint func() string) {
	if holds {
		f.kept(p)
	} else {
		f.broken(p, at, "%s", complaint())
	}
}

func (f *features) locate(e history.Entry, w *write, offset int64) {
	if w.offset < 0 {
		w.offset, f.logs[w.place] = offset, append(f.logs[w.place], w)
	}
	f.hold(KeepsItsPlace, w.offset == offset, e.At, func() string { return fmt.Sprintf("%v is also %s at %d, by %s", w, e.Kind, offset, e.Client) })
}

func (f *features) scanned(e history.Entry) {
	f.scans = append(f.scans, e)
	for i, id := range e.Events {
		w, offset := f.writes[id], e.Offsets[i]
		if w == nil || w.place != placeOf(e) {
			f.broken(KeepsItsPlace, e.At, "%s read at %v:%d what was not written there (%v)", e.Client, placeOf(e), offset, id)
			continue
		}
		if offset < e.Offset || i > 0 && offset <= e.Offsets[i-1] {
			f.broken(KeepsItsPlace, e.At, "%s went back to %v", e.Client, w)
		}
		if f.locate(e, w, offset); !e.Uncommitted {
			w.readAt, w.final = earliest(w.readAt, e.At), w.final || e.Final
		}
	}
}

func (f *features) check() {
	for _, t := range f.begun {
		t.wasRead = slices.ContainsFunc(t.writes, func(w *write) bool { return w.readAt > 0 })
	}
	for _, log := range f.logs {
		slices.SortStableFunc(log, func(a, b *write) int { return cmp.Compare(a.offset, b.offset) })
	}
	f.checkPlaces()
	for _, e := range f.scans {
		f.checkScan(e)
	}
	if f.report.Promises[NoAbortedReads] != nil {
		f.checkTransactions()
		f.checkCycles()
		f.checkStable()
		f.checkPositions()
		f.checkBank()
		f.noteDeletionsWhileOpen()
	}
}
